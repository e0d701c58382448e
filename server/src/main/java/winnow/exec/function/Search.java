package winnow.exec.function;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import winnow.row.BytesColumn;

/**
 * Finds some bytes in each value of a column, by one search through all its values. The JDK's own
 * search uses vector instructions, and a Latin-1 string is just bytes.
 */
final class Search {
  private Search() {}

  /** For each value, where the part first starts in the column's data, or -1. It is not empty. */
  static int[] firstIn(BytesColumn text, byte[] part) {
    int[] offsets = text.offsets();
    int base = offsets[0];
    String all =
        new String(text.data(), base, offsets[text.size()] - base, StandardCharsets.ISO_8859_1);
    String sought = new String(part, StandardCharsets.ISO_8859_1);
    int[] found = new int[text.size()];
    Arrays.fill(found, -1);
    for (int row = 0, at = all.indexOf(sought);
        at >= 0;
        at = all.indexOf(sought, offsets[++row] - base)) {
      while (offsets[row + 1] <= base + at) {
        row++;
      }
      found[row] = base + at + part.length <= offsets[row + 1] ? base + at : -1;
    }
    return found;
  }
}
