package winnow.door.copy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** A stream's header as it was written, by which that of a second, joined file is known. */
final class HeaderLine {
  private final Set<ByteBuffer> names;

  /** Of the row that was scanned last, and is not yet decoded. */
  HeaderLine(RowScanner row, byte[] bytes) {
    names = valuesOf(row, bytes);
  }

  /** Throws if a row that is not yet decoded has these names, in any order. */
  void refuseRepeat(RowScanner row, byte[] bytes) {
    if (names.contains(ByteBuffer.wrap(bytes, row.start(0), row.end(0) - row.start(0)))
        && names.equals(valuesOf(row, bytes))) {
      throw new WinnowException(
          SqlState.BAD_FILE,
          "the line has the header's names, and so may be the header of another file",
          "Send each file by itself. If the line is a row, quote its values otherwise than the header's.");
    }
  }

  private static Set<ByteBuffer> valuesOf(RowScanner row, byte[] bytes) {
    Set<ByteBuffer> values = new HashSet<>();
    for (int at = 0; at < Math.min(row.values(), RowScanner.MAX_VALUES); at++) {
      values.add(ByteBuffer.wrap(Arrays.copyOfRange(bytes, row.start(at), row.end(at))));
    }
    return values;
  }
}
