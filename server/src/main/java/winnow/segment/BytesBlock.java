package winnow.segment;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import winnow.row.BytesColumn;

/**
 * Reads blocks of byte strings into one column.
 *
 * <pre>
 * block  = lengths:{@link LongBlock} (RAW bytes | PLANES longest:byte plane*)
 * plane  = width:byte (width = 8: byte* | alphabet:byte[2^width] packed)
 * </pre>
 *
 * <p>Plane p holds byte p of every row, as a place in the alphabet of that position. So a shared
 * prefix, a separator or a date costs nothing, a digit or hex digit four bits, and one row is still
 * read without its neighbours.
 */
final class BytesBlock {
  static final byte RAW = 0;
  static final byte PLANES = 1;

  private final Selection rows;
  private final int[] starts;
  private byte[] data = {};
  private boolean @Nullable [] nulls;

  /** Prepares to collect these rows, which the calls of {@link #add} then cover in order. */
  BytesBlock(Selection rows) {
    this.rows = rows;
    this.starts = new int[rows.count() + 1];
  }

  /** Decodes the selection's places {@code [from, to)} from the block that starts at first. */
  void add(byte[] block, int first, int blockRows, int from, int to) {
    LongBlock header = new LongBlock(block, blockRows);
    int[] offsets = rows.offsets();
    nulls = header.markNulls(rows, from, to, first, nulls);
    int[] lengths = new int[offsets[to - 1] - first + 1];
    boolean raw = block[header.end()] == RAW;
    int skipped = raw && !header.isConstant() ? 0 : offsets[from] - first;
    header.unpack(skipped, lengths.length, lengths, skipped);
    for (int i = from; i < to; i++) {
      starts[i + 1] = Math.addExact(starts[i], lengths[offsets[i] - first]);
    }
    reserve(to);
    if (raw) {
      copyRaw(
          block, header.end() + 1 + skipped * lengths[skipped], lengths, skipped, first, from, to);
    } else {
      copyPlanes(block, header.end() + 1, first, blockRows, from, to);
    }
  }

  /** Adds the selection's next place from a column that is decoded already. */
  void add(int place, BytesColumn source, int row) {
    starts[place + 1] = Math.addExact(starts[place], source.length(row));
    reserve(place + 1);
    System.arraycopy(source.data(), source.offsets()[row], data, starts[place], source.length(row));
  }

  void addNull(int place) {
    nulls = nulls == null ? new boolean[rows.count()] : nulls;
    nulls[place] = true;
    starts[place + 1] = starts[place];
  }

  BytesColumn build() {
    return new BytesColumn(data, starts, nulls, rows.count());
  }

  /** Makes room for the first places, and for the rest if they are alike. */
  private void reserve(int places) {
    int needed = starts[places];
    if (needed > data.length) {
      long likely = (long) needed * rows.count() / places;
      data =
          Arrays.copyOf(
              data, Math.clamp(likely + likely / 16, needed, needed + Math.max(needed, 1 << 20)));
    }
  }

  private void copyRaw(
      byte[] block, int start, int[] lengths, int startRow, int first, int from, int to) {
    int[] offsets = rows.offsets();
    int at = start;
    int row = startRow;
    for (int i = from; i < to; ) {
      for (; row < offsets[i] - first; row++) {
        at += lengths[row];
      }
      int end = i + 1;
      while (end < to && offsets[end] == offsets[end - 1] + 1) {
        end++;
      }
      System.arraycopy(block, at, data, starts[i], starts[end] - starts[i]);
      i = end;
    }
  }

  private void copyPlanes(byte[] block, int start, int first, int blockRows, int from, int to) {
    int[] offsets = rows.offsets();
    byte[] out = data;
    int longest = block[start] & 0xFF;
    int at = start + 1;
    for (int position = 0; position < longest; position++) {
      int width = block[at++];
      if (width == Byte.SIZE) {
        for (int i = from; i < to; i++) {
          if (starts[i] + position < starts[i + 1]) {
            out[starts[i] + position] = block[at + offsets[i] - first];
          }
        }
      } else {
        int alphabet = at;
        int mask = (1 << width) - 1;
        at += mask + 1;
        for (int i = from; i < to; i++) {
          if (starts[i] + position < starts[i + 1]) {
            int code = (int) BitPacking.bitsAt(block, at, (offsets[i] - first) * width) & mask;
            out[starts[i] + position] = block[alphabet + code];
          }
        }
      }
      at += BitPacking.bytesFor(blockRows, width);
    }
  }
}
