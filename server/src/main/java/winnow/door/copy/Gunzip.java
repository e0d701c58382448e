package winnow.door.copy;

import com.google.common.io.CountingInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/**
 * Unpacks gzip to the very end of its input. The JDK takes a damaged header of a later member for
 * the end of the data, which would drop rows without an error.
 */
public final class Gunzip extends GZIPInputStream {
  private static final int TRAILER_BYTES = 8;

  private final CountingInputStream packed;
  private long bufferedUpTo;

  public Gunzip(InputStream packed, int bufferBytes) throws IOException {
    this(new CountingInputStream(packed), bufferBytes);
  }

  private Gunzip(CountingInputStream packed, int bufferBytes) throws IOException {
    super(packed, bufferBytes);
    this.packed = packed;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    bufferedUpTo = packed.getCount();
  }

  @Override
  public int read(byte[] into, int from, int length) throws IOException {
    int count = super.read(into, from, length);
    if (count < 0) {
      long memberEnd = bufferedUpTo - inf.getRemaining() + TRAILER_BYTES;
      if (packed.getCount() != memberEnd || packed.read() >= 0) {
        throw new ZipException("the gzip data is damaged after byte " + memberEnd);
      }
    }
    return count;
  }
}
