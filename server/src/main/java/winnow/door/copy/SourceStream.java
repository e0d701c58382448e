package winnow.door.copy;

import java.io.InputStream;

/** A client's data, for libraries that read streams. */
public final class SourceStream extends InputStream {
  private final ByteSource source;

  public SourceStream(ByteSource source) {
    this.source = source;
  }

  @Override
  public int read() {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int from, int length) {
    return source.read(into, from, length);
  }
}
