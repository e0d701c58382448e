package winnow.exec.function;

import java.util.Arrays;
import winnow.exec.vector.ByteRanges;
import winnow.row.BytesColumn;

/** Finds some bytes in each value of a column, by one search through all its values. */
final class Search {
  private Search() {}

  /** For each value, where the part first starts in the column's data, or -1. It is not empty. */
  static int[] firstIn(BytesColumn text, byte[] part) {
    int[] offsets = text.offsets();
    int end = offsets[text.size()];
    int[] found = new int[text.size()];
    Arrays.fill(found, -1);
    for (int row = 0, at;
        (at = ByteRanges.indexOf(part, part.length, text.data(), offsets[row], end)) >= 0;
        row++) {
      while (offsets[row + 1] <= at) {
        row++;
      }
      found[row] = at + part.length <= offsets[row + 1] ? at : -1;
    }
    return found;
  }
}
