package winnow.query.exec.function;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import winnow.base.row.BytesColumn;

/** Finds some bytes in each value of a column, by one search through all its values. */
final class ByteSearch {
  private ByteSearch() {}

  /** For each value, where the part first starts in the column's data, or -1. It is not empty. */
  static int[] firstIn(BytesColumn text, byte[] part) {
    int[] offsets = text.offsets();
    int start = offsets[0];
    // A String holds such characters as bytes, and searches them with vector instructions.
    String all = new String(text.data(), start, offsets[text.size()] - start, ISO_8859_1);
    String sought = new String(part, ISO_8859_1);
    int[] found = new int[text.size()];
    Arrays.fill(found, -1);
    for (int row = 0, index; (index = all.indexOf(sought, offsets[row] - start)) >= 0; row++) {
      int at = start + index;
      while (offsets[row + 1] <= at) {
        row++;
      }
      found[row] = at + part.length <= offsets[row + 1] ? at : -1;
    }
    return found;
  }
}
