package winnow.tools.client;

import java.io.IOException;
import java.io.InputStream;

/** Passes on another stream's bytes, and sees each of them, also those that are skipped. */
public abstract class WatchedStream extends InputStream {
  public final InputStream source;

  public WatchedStream(InputStream source) {
    this.source = source;
  }

  /** The count is -1 at the end. */
  protected abstract void see(byte[] bytes, int from, int count) throws IOException;

  @Override
  public final int read() throws IOException {
    byte[] one = readNBytes(1);
    return one.length == 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public final int read(byte[] into, int from, int length) throws IOException {
    int count = source.read(into, from, length);
    see(into, from, count);
    return count;
  }
}
