package winnow.tools.files;

import java.io.IOException;
import java.io.InputStream;
import winnow.tools.client.Problems;
import winnow.tools.client.WatchedStream;

/** Text that must end with a line end. A pipe has no other sign that its writer died. */
final class EndedLines extends WatchedStream {
  private static final String ENDS = "\n\r\u001a";

  private int last = '\n';

  EndedLines(InputStream text) {
    super(text);
  }

  @Override
  protected void see(byte[] bytes, int from, int count) {
    if (count > 0) {
      last = bytes[from + count - 1] & 0xff;
    } else if (count < 0 && ENDS.indexOf(last) < 0) {
      throw Problems.of(
          "its last line has no line end, so the pipe may have been cut",
          "If that line is whole, say --skip-footer 0.");
    }
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}
