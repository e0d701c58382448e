package winnow.cluster.raft;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import winnow.base.host.Disk;
import winnow.base.host.DiskCalls;
import winnow.base.host.DiskFile;

/**
 * A disk that passes a gate when the Raft log's files are looked for, as before each sync.
 *
 * @param beforeRename told the new name of each file that is put in place
 */
record GatedDisk(Disk real, Runnable gate, Consumer<String> beforeRename, DiskCalls watched)
    implements Disk {
  @Override
  public List<String> list(String folder) {
    if (folder.equals(RaftFolder.LOG)) {
      gate.run();
    }
    return real.list(folder);
  }

  @Override
  public DiskFile create(String name) {
    return real.create(name);
  }

  @Override
  public DiskFile open(String name) {
    return real.open(name);
  }

  @Override
  public boolean exists(String name) {
    if (name.startsWith(RaftFolder.LOG + "/log_")) {
      gate.run();
    }
    return real.exists(name);
  }

  @Override
  public void rename(String from, String to) {
    beforeRename.accept(to);
    real.rename(from, to);
  }

  @Override
  public void delete(String name) {
    real.delete(name);
  }

  @Override
  public void syncFolder(String folder) {
    real.syncFolder(folder);
  }

  @Override
  public long freeBytes() {
    return real.freeBytes();
  }

  @Override
  public Optional<DiskCalls> calls() {
    return Optional.of(watched);
  }
}
