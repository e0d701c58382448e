package winnow.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Judges one table anew. It takes lines of "key fields, sequence number, t or f for excluded",
 * separated by tabs and sorted, so that the rows of a key arrive together.
 */
final class Audit {
  private static final int EXAMPLES = 10;

  private final List<String> examples = new ArrayList<>();
  private byte[] keyLine = {};
  private int keyEnd = -1;
  private long lowestSeq;
  private boolean lowestIsShown;
  private int shown;
  private long rows;
  private long keys;
  private long wrongKeys;

  void accept(byte[] line) {
    int flag = lastTab(line, line.length) + 1;
    int end = lastTab(line, flag - 1);
    long seq = Long.parseLong(new String(line, end + 1, flag - end - 2, UTF_8));
    boolean isShown = line[flag] == 'f';
    if (keyEnd < 0 || !Arrays.equals(line, 0, end, keyLine, 0, keyEnd)) {
      finishKey();
      keyLine = line;
      keyEnd = end;
      lowestSeq = Long.MAX_VALUE;
      shown = 0;
      keys++;
    }
    rows++;
    shown += isShown ? 1 : 0;
    if (seq < lowestSeq) {
      lowestSeq = seq;
      lowestIsShown = isShown;
    }
  }

  /** Call after the last line. */
  void finishKey() {
    if (keyEnd >= 0 && (shown != 1 || !lowestIsShown) && wrongKeys++ < EXAMPLES) {
      examples.add(
          "key (%s): row %d should be its one winner; %d rows are shown, %s"
              .formatted(
                  new String(keyLine, 0, keyEnd, UTF_8).replace("\t", ", "),
                  lowestSeq,
                  shown,
                  lowestIsShown ? "that one among them" : "and that one is excluded"));
    }
    keyEnd = -1;
  }

  long rows() {
    return rows;
  }

  long keys() {
    return keys;
  }

  long wrongKeys() {
    return wrongKeys;
  }

  List<String> examples() {
    return examples;
  }

  private static int lastTab(byte[] line, int before) {
    int at = before - 1;
    while (line[at] != '\t') {
      at--;
    }
    return at;
  }
}
