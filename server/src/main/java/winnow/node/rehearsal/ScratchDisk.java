package winnow.node.rehearsal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;

/**
 * A folder of another disk, which can be closed under those who use it. A node's parts never close
 * their files, since they end with the process.
 */
public final class ScratchDisk implements Disk, AutoCloseable {
  private final Disk real;
  private final String prefix;
  private final List<DiskFile> opened = new ArrayList<>();
  private boolean closed;

  public ScratchDisk(Disk real, String folder) {
    this.real = real;
    this.prefix = folder + "/";
  }

  @Override
  public DiskFile create(String name, DiskClaim claim) {
    return keep(() -> real.create(prefix + name, claim));
  }

  @Override
  public DiskFile open(String name) {
    return keep(() -> real.open(prefix + name));
  }

  private synchronized DiskFile keep(Supplier<DiskFile> opening) {
    requireOpen();
    opened.add(opening.get());
    return opened.getLast();
  }

  private void requireOpen() {
    if (closed) {
      throw new UncheckedIOException(new IOException("the rehearsal is over"));
    }
  }

  @Override
  public boolean exists(String name) {
    return real.exists(prefix + name);
  }

  @Override
  public List<String> list(String folder) {
    return real.list(prefix + folder);
  }

  @Override
  public synchronized void rename(String from, String to) {
    requireOpen();
    real.rename(prefix + from, prefix + to);
  }

  @Override
  public void delete(String name) {
    real.delete(prefix + name);
  }

  @Override
  public void syncFolder(String folder) {
    real.syncFolder(prefix + folder);
  }

  @Override
  public long freeBytes() {
    return real.freeBytes();
  }

  @Override
  public synchronized void close() {
    closed = true;
    opened.forEach(DiskFile::close);
  }
}
