package winnow.tools.files;

import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import winnow.base.value.ByteSink;
import winnow.tools.files.Records.Encoded;

/**
 * Gives a parser at most one line for each read, so that it never holds text beyond its last record
 * and the lines after that can be taken past it. It gets an empty line for each of those, which
 * keeps its line numbers right.
 */
final class LineFeed extends Reader {
  private static final int BUFFER_CHARS = 1 << 17;

  private final Reader text;
  private final char[] buffer = new char[BUFFER_CHARS];
  private int start;
  private int end;
  private char last = '\n';
  private long nextLine = 1;
  private long owedLines;

  LineFeed(Reader text) {
    this.text = text;
  }

  /** Takes the next lines for as long as they are plain and in the buffer, perhaps none. */
  @Nullable Encoded takePlain(PlainLines plain, ByteSink scratch) throws IOException {
    if (last != '\n') {
      return null;
    }
    if (end - start < BUFFER_CHARS / 2) {
      fill();
    }
    scratch.truncate(0);
    int rows = 0;
    for (int next; (next = plain.write(buffer, start, end, scratch)) >= 0; rows++) {
      start = next;
    }
    if (rows == 0) {
      return null;
    }
    nextLine += rows;
    owedLines += rows;
    return new Encoded(nextLine - rows, rows, scratch.toBytes());
  }

  @Override
  public int read(char[] into, int from, int length) throws IOException {
    if (start == end) {
      fill();
    }
    if (start == end) {
      return -1;
    }
    if (owedLines > 0) {
      int count = (int) Math.min(owedLines, length);
      Arrays.fill(into, from, from + count, '\n');
      owedLines -= count;
      return count;
    }
    int limit = start + Math.min(length, end - start);
    int stop = start;
    while (stop < limit && buffer[stop] != '\n' && buffer[stop] != '\r') {
      stop++;
    }
    if (stop < limit) {
      nextLine += stop == start && last == '\r' && buffer[stop] == '\n' ? 0 : 1;
      stop += buffer[stop] == '\r' && stop + 1 < limit && buffer[stop + 1] == '\n' ? 2 : 1;
    }
    int count = stop - start;
    System.arraycopy(buffer, start, into, from, count);
    last = count == 0 ? last : buffer[stop - 1];
    start = stop;
    return count;
  }

  private void fill() throws IOException {
    System.arraycopy(buffer, start, buffer, 0, end - start);
    end -= start;
    start = 0;
    end += Math.max(0, text.read(buffer, end, buffer.length - end));
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
