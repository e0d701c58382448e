package winnow.query.exec.function;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import winnow.base.row.BytesColumn;
import winnow.base.row.Effort;

/** Finds some bytes in each value of a column, by one search through all its values. */
final class ByteSearch {
  private static final int SHORT_PART = 32;

  private ByteSearch() {}

  /** As String's, which for a long part may take hours and cannot be stopped. */
  static int indexOf(String text, String part, int from) {
    if (part.length() <= SHORT_PART) {
      return text.indexOf(part, from);
    }
    String start = part.substring(0, SHORT_PART);
    int at = text.indexOf(start, from);
    while (at >= 0 && !text.startsWith(part, at)) {
      Effort.check();
      at = text.indexOf(start, at + 1);
    }
    return at;
  }

  /** For each value, where the part first starts in the column's data, or -1. It is not empty. */
  static int[] firstIn(BytesColumn text, byte[] part) {
    int[] offsets = text.offsets();
    int start = offsets[0];
    Effort.allocating(text.sizeBytes());
    // A String holds such characters as bytes, and searches them with vector instructions.
    String all = new String(text.data(), start, offsets[text.size()] - start, ISO_8859_1);
    String sought = new String(part, ISO_8859_1);
    int[] found = new int[text.size()];
    Arrays.fill(found, -1);
    for (int row = 0, index; (index = indexOf(all, sought, offsets[row] - start)) >= 0; row++) {
      int at = start + index;
      while (offsets[row + 1] <= at) {
        row++;
      }
      found[row] = at + part.length <= offsets[row + 1] ? at : -1;
    }
    return found;
  }
}
