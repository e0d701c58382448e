package winnow.rows.segment;

import org.jspecify.annotations.Nullable;
import winnow.base.row.BytesColumn;
import winnow.base.row.ColumnDecoder;
import winnow.base.row.ColumnSink;

/**
 * Reads blocks of byte strings into one column.
 *
 * <pre>
 * block = lengths:{@link LongBlock} (RAW bytes | WORDS count:byte words* | PACKED column)
 * words = {@link WordPacking} packed
 * column = values too long for words, as {@link winnow.base.row.ColumnEncoder} packs them
 * </pre>
 *
 * <p>The n-th {@code words} holds the n-th 8 bytes of every row, each at the same width, so one row
 * is read without its neighbours.
 */
final class BytesBlock {
  static final byte RAW = 0;
  static final byte WORDS = 1;
  static final byte PACKED = 2;

  private static final int LEAST_ROWS_IN_PASSES = 16;

  /**
   * Values are filled in word by word, so many bytes at a time that they stay in the nearest cache.
   */
  private static final int CACHED_BYTES = 24 << 10;

  private final Selection rows;
  private final int[] starts;
  private byte[] data = {};
  private long[] unpacked = {};
  private boolean @Nullable [] nulls;

  /** Prepares to collect these rows, which the calls of {@link #add} then cover in order. */
  BytesBlock(Selection rows) {
    this.rows = rows;
    this.starts = new int[rows.count() + 1];
  }

  /** Decodes the selection's places {@code [from, to)} from the block that starts at first. */
  void add(Slices slices, int first, int blockRows, int from, int to) {
    LongBlock header = new LongBlock(slices, blockRows);
    byte[] block = slices.bytes;
    slices.need(header.end(), header.end() + 2);
    int[] offsets = rows.offsets();
    nulls = header.markNulls(rows, from, to, first, nulls);
    boolean raw = block[header.end()] == RAW;
    int skipped = raw && !header.isConstant() ? 0 : offsets[from] - first;
    int[] lengths = new int[offsets[to - 1] - first + 1 - skipped];
    header.unpack(skipped, skipped + lengths.length, lengths, 0);
    for (int i = from; i < to; i++) {
      starts[i + 1] = Math.addExact(starts[i], lengths[offsets[i] - first - skipped]);
    }
    reserve(to);
    if (raw) {
      copyRaw(slices, header.end() + 1 + skipped * lengths[0], lengths, first + skipped, from, to);
    } else if (block[header.end()] == PACKED) {
      slices.need(0, block.length);
      copyPacked(block, header.end() + 1, first, blockRows, from, to);
    } else {
      int step = Math.ceilDiv(to - from, 1 + (starts[to] - starts[from]) / CACHED_BYTES);
      for (int at = from; at < to; at += step) {
        copyWords(
            slices,
            header.end() + 1,
            first,
            blockRows,
            header.isConstant(),
            at,
            Math.min(to, at + step));
      }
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
    int needed = starts[places] + 2 * BitPacking.SLACK_BYTES;
    if (needed > data.length) {
      long likely = (long) needed * rows.count() / places;
      long cautious = (long) needed + Math.max(needed, 1 << 20);
      data = ColumnSink.grown(data, places, needed, Math.min(likely + likely / 16, cautious));
    }
  }

  /** The lengths and the bytes begin with those of the row at offset {@code first}. */
  private void copyRaw(Slices block, int start, int[] lengths, int first, int from, int to) {
    int[] offsets = rows.offsets();
    int at = start;
    int row = 0;
    for (int i = from; i < to; ) {
      for (; row < offsets[i] - first; row++) {
        at += lengths[row];
      }
      int end = i + 1;
      while (end < to && offsets[end] == offsets[end - 1] + 1) {
        end++;
      }
      block.need(at, at + starts[end] - starts[i]);
      System.arraycopy(block.bytes, at, data, starts[i], starts[end] - starts[i]);
      i = end;
    }
  }

  private void copyPacked(byte[] block, int start, int first, int blockRows, int from, int to) {
    int[] offsets = rows.offsets();
    ColumnDecoder decoder = new ColumnDecoder(ColumnSink.continuing(data, starts, from, to));
    if (offsets[to - 1] - offsets[from] == to - 1 - from) {
      decoder.add(block, start, blockRows, offsets[from] - first, offsets[to - 1] - first + 1);
    } else {
      decoder.pick(block, start, blockRows, offsets, from, to, first);
    }
    data = ((BytesColumn) decoder.build()).data();
  }

  /** Last words first: what one spills into the next rows is then overwritten by their first. */
  private void copyWords(
      Slices slices, int start, int first, int blockRows, boolean isConstant, int from, int to) {
    byte[] block = slices.bytes;
    int[] offsets = rows.offsets();
    boolean isEven = isConstant && offsets[to - 1] - offsets[from] == to - 1 - from;
    int length = starts[from + 1] - starts[from];
    int[] places = starts;
    byte[] out = data;
    int shortest = length;
    for (int i = from; i < to && !isConstant; i++) {
      shortest = Math.min(shortest, places[i + 1] - places[i]);
    }
    boolean isDense =
        offsets[to - 1] - offsets[from] < (to - from) * (Chunk.SLICE_BYTES / Long.BYTES);
    int together = isDense ? to - from : 1;
    int[] words = locateWords(slices, start, blockRows);
    for (int word = words.length - 1; word >= 0; word--) {
      WordPacking packing = WordPacking.get(block, words[word]);
      int packed = words[word] + WordPacking.BYTES;
      int width = packing.width();
      int skipped = word * Long.BYTES;
      for (int i = from; !slices.isWhole() && i < to; i += together) {
        slices.need(
            packed + (offsets[i] - first) * width / Byte.SIZE,
            packed + BitPacking.bytesFor(offsets[i + together - 1] - first + 1, width));
      }
      if (to - from >= LEAST_ROWS_IN_PASSES
          && width > 0
          && (packing.hex() != 0 || !BitPacking.WIDE)) {
        long[] values = unpack(block, packed, packing, first, from, to);
        if (skipped < shortest) {
          Words.store(values, to - from, out, places, from, skipped);
        } else {
          storeEnds(values, skipped, from, to);
        }
        continue;
      }
      if (isEven && skipped < length && width > 0 && packing.hex() == 0) {
        int bit = (offsets[from] - first) * width;
        copyEven(block, packed, bit, packing, places[from] + skipped, length, to - from);
        continue;
      }
      if (width == 0 && skipped < shortest) {
        long shared = packing.unpack(0);
        for (int i = from; i < to; i++) {
          BitPacking.putWord(out, places[i] + skipped, shared);
        }
        continue;
      }
      boolean hex = packing.hex() != 0;
      long varying = packing.varying();
      long fixed = packing.template() & ~varying;
      for (int i = from; i < to; i++) {
        int at = places[i] + skipped;
        if (at < places[i + 1]) {
          long bits = BitPacking.bitsAt(block, packed, (offsets[i] - first) * width);
          BitPacking.putWord(
              out, at, hex ? packing.unpack(bits) : fixed | Long.expand(bits, varying));
        }
      }
    }
  }

  /**
   * One word of some rows, by {@link Words}. Without the optimising compiler, {@link Long#expand}
   * takes several times as long.
   */
  private long[] unpack(
      byte[] block, int packed, WordPacking packing, int first, int from, int to) {
    unpacked = unpacked.length < to - from ? new long[to - from] : unpacked;
    long[] words = unpacked;
    int[] offsets = rows.offsets();
    int width = packing.width();
    boolean wide =
        BitPacking.WIDE
            && width <= WideUnpacking.MAX_LONG_BITS
            && offsets[to - 1] - offsets[from] == to - 1 - from
            && WideUnpacking.UNPACK_LONGS.isDone();
    int bit = packed * Byte.SIZE + (offsets[from] - first) * width;
    int done = wide ? WideUnpacking.unpack(block, bit, width, 0, 1, words, 0, to - from) : 0;
    for (int i = from + done; i < to; i++) {
      words[i - from] = BitPacking.bitsAt(block, packed, (offsets[i] - first) * width);
    }
    packing.unpackAll(words, to - from);
    return words;
  }

  /** Leaves out the words of values that end before them. */
  private void storeEnds(long[] words, int skipped, int from, int to) {
    int[] places = starts;
    byte[] out = data;
    for (int i = from; i < to; i++) {
      if (places[i] + skipped < places[i + 1]) {
        BitPacking.putWord(out, places[i] + skipped, words[i - from]);
      }
    }
  }

  /** One word without hex digits, of consecutive rows of one length. */
  private void copyEven(
      byte[] block, int packed, int bit, WordPacking packing, int at, int length, int count) {
    byte[] out = data;
    int width = packing.width();
    long varying = packing.varying();
    long fixed = packing.template() & ~varying;
    for (int i = 0; i < count; i++) {
      long bits = BitPacking.bitsAt(block, packed, bit + i * width);
      BitPacking.putWord(out, at + i * length, fixed | Long.expand(bits, varying));
    }
  }

  /**
   * Narrows the rows of a block down to a few that may hold a value, by its most telling word.
   *
   * @param found has room for all of them
   */
  static Selection candidates(
      byte[] block, int first, int blockRows, byte[] value, Selection rows, int[] found) {
    int start = new LongBlock(block, blockRows).end();
    if (block[start] != WORDS) {
      return rows;
    }
    int[] words = locateWords(new Slices(block), start + 1, blockRows);
    int bestWidth = 0;
    int packed = 0;
    long wanted = 0;
    long compared = 0;
    for (int word = 0; word * Long.BYTES < value.length; word++) {
      if (word == words.length) {
        return Selection.NONE;
      }
      WordPacking packing = WordPacking.get(block, words[word]);
      int left = Math.min(Long.BYTES, value.length - word * Long.BYTES);
      long present = BitPacking.mask(Byte.SIZE * left);
      long bytes = BitPacking.leading(value, word * Long.BYTES, left);
      if ((packing.unpack(packing.pack(bytes)) & present) != bytes) {
        return Selection.NONE;
      }
      long telling = Long.compress(present, packing.varying());
      if (Long.bitCount(telling) > Long.bitCount(compared)) {
        bestWidth = packing.width();
        packed = words[word] + WordPacking.BYTES;
        wanted = packing.pack(bytes) & telling;
        compared = telling;
      }
    }
    int count = 0;
    for (int row = rows.first() - first, end = rows.end() - first; row < end; row++) {
      if ((BitPacking.bitsAt(block, packed, row * bestWidth) & compared) == wanted) {
        found[count++] = first + row;
      }
    }
    return rows.only(found, 0, count);
  }

  private static int[] locateWords(Slices slices, int start, int blockRows) {
    byte[] block = slices.bytes;
    int[] words = new int[block[start]];
    for (int word = 0, at = start + 1; word < words.length; word++) {
      words[word] = at;
      slices.need(at, at + WordPacking.BYTES);
      at += WordPacking.BYTES + BitPacking.bytesFor(blockRows, WordPacking.get(block, at).width());
    }
    return words;
  }
}
