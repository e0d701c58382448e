package winnow.door.copy;

import java.io.IOException;
import java.io.InputStream;
import winnow.base.value.Texts;

/**
 * Passes on well-formed UTF-8 without a zero byte, for parsers that would read a malformed sequence
 * as some character. It fails only once all before the fault has been read, so the parser knows the
 * line.
 */
public final class Utf8Stream extends InputStream {
  private static final int BUFFER_BYTES = 8 << 10;
  private static final int MAX_SEQUENCE_BYTES = 4;

  private final InputStream source;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int start;
  private int checkedEnd;
  private int end;

  public Utf8Stream(InputStream source) {
    this.source = source;
  }

  @Override
  public int read() throws IOException {
    return isReady() ? buffer[start++] & 0xff : -1;
  }

  @Override
  public int read(byte[] into, int from, int length) throws IOException {
    if (!isReady()) {
      return -1;
    }
    int count = Math.min(length, checkedEnd - start);
    System.arraycopy(buffer, start, into, from, count);
    start += count;
    return count;
  }

  private boolean isReady() throws IOException {
    while (start == checkedEnd) {
      System.arraycopy(buffer, start, buffer, 0, end - start);
      end -= start;
      start = 0;
      int count = end < MAX_SEQUENCE_BYTES ? source.read(buffer, end, buffer.length - end) : -1;
      end += Math.max(0, count);
      checkedEnd = Texts.wellFormedEnd(buffer, 0, end);
      if (count < 0) {
        Texts.countCharacters(buffer, 0, end);
        return end > 0;
      }
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}
