package winnow.verdict.index;

import winnow.base.row.BytesColumn;

/**
 * Unpacked keys, end to end.
 *
 * @param offsets each row's, in its extent
 * @param shared how many leading bytes each key shares with the one before it in its piece. It says
 *     nothing for a piece's first.
 */
public record KeyRows(BytesColumn keys, int[] offsets, char[] shared) {
  /** More than any key has. */
  static final char UNKNOWN = Character.MAX_VALUE;

  static KeyRows withRoomFor(int rows, int keyBytes) {
    byte[] data = new byte[keyBytes + KeyBytes.SLACK];
    return new KeyRows(
        new BytesColumn(data, new int[rows + 1], null, rows), new int[rows], new char[rows]);
  }
}
