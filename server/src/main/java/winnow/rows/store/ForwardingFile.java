package winnow.rows.store;

import java.nio.ByteBuffer;
import winnow.base.host.DiskFile;

/** A file that passes on to another whatever its subclass does not change. */
abstract class ForwardingFile implements DiskFile {
  final DiskFile file;

  ForwardingFile(DiskFile file) {
    this.file = file;
  }

  @Override
  public long size() {
    return file.size();
  }

  @Override
  public void read(long position, ByteBuffer into) {
    file.read(position, into);
  }

  @Override
  public void write(long position, ByteBuffer from) {
    file.write(position, from);
  }

  @Override
  public void sync() {
    file.sync();
  }

  @Override
  public void truncate(long size) {
    file.truncate(size);
  }
}
