package winnow.base.host;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** A file that asks its claim before each write. */
record ClaimedFile(DiskFile file, DiskClaim claim) implements DiskFile {
  @Override
  public void write(long position, ByteBuffer from) {
    claim.take(from.remaining());
    file.write(position, from);
  }

  @Override
  public void writeLazily(long position, ByteBuffer from) {
    claim.take(from.remaining());
    file.writeLazily(position, from);
  }

  @Override
  public void writeDeferrably(long position, ByteBuffer from) {
    claim.take(from.remaining());
    file.writeDeferrably(position, from);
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
  public void sync() {
    file.sync();
  }

  @Override
  public void truncate(long size) {
    file.truncate(size);
  }

  @Override
  public MemorySegment map() {
    return file.map();
  }

  @Override
  public MemorySegment mapForProbes() {
    return file.mapForProbes();
  }

  @Override
  public void readOnce(long from, long to, Runnable reading) {
    file.readOnce(from, to, reading);
  }

  @Override
  public void evict(long from, long to) {
    file.evict(from, to);
  }

  @Override
  public void close() {
    file.close();
  }
}
