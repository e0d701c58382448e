package winnow.tools.files;

import java.io.IOException;
import java.io.InputStream;

/** Text that must end with a line end. A pipe has no other sign that its writer died. */
final class EndedLines extends InputStream {
  private static final String ENDS = "\n\r\u001a";

  private final InputStream text;
  private int last = '\n';

  EndedLines(InputStream text) {
    this.text = text;
  }

  @Override
  public int read() throws IOException {
    byte[] one = readNBytes(1);
    return one.length == 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int from, int length) throws IOException {
    int count = text.read(into, from, length);
    if (count > 0) {
      last = into[from + count - 1] & 0xff;
    } else if (count < 0 && ENDS.indexOf(last) < 0) {
      throw Problems.of(
          "its last line has no line end, so the pipe may have been cut",
          "If that line is whole, say --skip-footer 0.");
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
