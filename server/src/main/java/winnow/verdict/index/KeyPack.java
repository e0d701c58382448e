package winnow.verdict.index;

import static winnow.verdict.index.KeyBytes.putNumber;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.BytesColumn;

/**
 * Keys of one extent as they travel, in labelled sections that are read on their own. A key is
 * written as its difference from the one before, and a section's first from the pack's model. So a
 * section of two or three keys is still small, as those of a cluster with hundreds of ranges are.
 *
 * <pre>
 * pack    = base offset   model's length   model   directory's length   entry...   section...
 * entry   = label   rows   bytes of its keys   bytes of its section
 * section = record...
 * record  = offset less the one before   2 x new bytes + 1 if the length differs   [length]   new bytes
 * </pre>
 *
 * Numbers are unsigned LEB128. A section's first offset counts from the base.
 */
public final class KeyPack {
  private static final int MAX_NUMBER_BYTES = 5;
  private static final int SECTION_OBJECT_BYTES = 64;

  private KeyPack() {}

  /** Makes packs from the rows of one column, one after another. A row goes into one at most. */
  public static final class Writer {
    private final byte[] keys;
    private final int[] starts;
    private final int[] offsets;
    private final byte[] records;
    private byte[] directory = new byte[8 * MAX_NUMBER_BYTES];
    private int recordsEnd;
    private int directoryEnd;
    private int model;

    /**
     * @param offsets ascending, one for each key
     */
    public Writer(BytesColumn column, int[] offsets) {
      this.keys = column.data();
      this.starts = column.offsets();
      this.offsets = offsets;
      int keyBytes = starts[column.size()] - starts[0];
      this.records = new byte[keyBytes + 2 * MAX_NUMBER_BYTES * column.size() + KeyBytes.SLACK];
    }

    public boolean isEmpty() {
      return directoryEnd == 0;
    }

    /** Adds a section of the ascending {@code rows[from..to)}, unless there are none. */
    public void add(int label, int[] rows, int from, int to) {
      if (from == to) {
        return;
      }
      model = isEmpty() ? rows[from] : model;
      int start = recordsEnd;
      int keyBytes = putRecords(rows, from, to);
      if (directoryEnd + 4 * MAX_NUMBER_BYTES > directory.length) {
        directory = Arrays.copyOf(directory, 2 * directory.length);
      }
      int at = putNumber(directory, putNumber(directory, directoryEnd, label), to - from);
      directoryEnd = putNumber(directory, putNumber(directory, at, keyBytes), recordsEnd - start);
    }

    /** The pack of the sections that were added since the last one, of which there must be some. */
    public byte[] finish() {
      int modelLength = starts[model + 1] - starts[model];
      byte[] head = new byte[3 * MAX_NUMBER_BYTES + modelLength];
      int at = putNumber(head, putNumber(head, 0, offsets[0]), modelLength);
      System.arraycopy(keys, starts[model], head, at, modelLength);
      at = putNumber(head, at + modelLength, directoryEnd);
      byte[] pack = Arrays.copyOf(head, at + directoryEnd + recordsEnd);
      System.arraycopy(directory, 0, pack, at, directoryEnd);
      System.arraycopy(records, 0, pack, at + directoryEnd, recordsEnd);
      directoryEnd = 0;
      recordsEnd = 0;
      return pack;
    }

    private int putRecords(int[] rows, int from, int to) {
      int at = recordsEnd;
      int lastOffset = offsets[0];
      int lastStart = starts[model];
      int lastLength = starts[model + 1] - lastStart;
      int keyBytes = 0;
      for (int i = from; i < to; i++) {
        int row = rows[i];
        int start = starts[row];
        int length = starts[row + 1] - start;
        int shared = KeyBytes.shared(keys, start, keys, lastStart, Math.min(length, lastLength));
        int rest = length - shared;
        at = putNumber(records, at, offsets[row] - lastOffset);
        at =
            length == lastLength
                ? putNumber(records, at, 2L * rest)
                : putNumber(records, putNumber(records, at, 2L * rest + 1), length);
        KeyBytes.copy(keys, start + shared, records, at, rest);
        at += rest;
        keyBytes += length;
        lastOffset = offsets[row];
        lastStart = start;
        lastLength = length;
      }
      recordsEnd = at;
      return keyBytes;
    }
  }

  /**
   * Passes each section of a pack, with its label. No key is read until it is unpacked.
   *
   * @param sums of each section, if the pack came with them
   */
  public static void open(
      byte[] pack,
      int @Nullable [] sums,
      long table,
      long extent,
      long seqBase,
      ObjIntConsumer<HeldKeys> sections) {
    KeyBytes.Reader in = new KeyBytes.Reader(pack, 0);
    int baseOffset = (int) in.readNumber();
    int modelLength = (int) in.readNumber();
    Head head = new Head(pack, table, extent, seqBase, baseOffset, in.at, modelLength);
    in.at += modelLength;
    int directoryBytes = (int) in.readNumber();
    int directoryEnd = in.at + directoryBytes;
    for (int start = directoryEnd, section = 0; in.at < directoryEnd; section++) {
      int label = (int) in.readNumber();
      int rows = (int) in.readNumber();
      int keyBytes = (int) in.readNumber();
      int end = start + (int) in.readNumber();
      int sum = sums == null ? KeySums.NONE : sums[section];
      sections.accept(new Section(head, rows, sum, keyBytes, start, end), label);
      start = end;
    }
  }

  /** The sums of a pack that was made as if its rows' numbers were their offsets. */
  public static int[] numberedSums(byte[] pack, int[] sums, long extent, long seqBase) {
    int shift = KeySums.origin(extent, seqBase) - KeySums.origin(extent, 0);
    IntStream.Builder numbered = IntStream.builder();
    open(pack, sums, 0, extent, 0, (keys, _) -> numbered.add(keys.sum() + keys.rows() * shift));
    return numbered.build().toArray();
  }

  private record Head(
      byte[] pack,
      long table,
      long extent,
      long seqBase,
      int baseOffset,
      int modelAt,
      int modelLength) {}

  private record Section(Head head, int rows, int sum, int keyBytes, int start, int end)
      implements HeldKeys {
    @Override
    public long table() {
      return head.table;
    }

    @Override
    public long extent() {
      return head.extent;
    }

    @Override
    public long seqBase() {
      return head.seqBase;
    }

    @Override
    public long position() {
      return head.seqBase + head.baseOffset;
    }

    @Override
    public long sizeBytes() {
      return (long) SECTION_OBJECT_BYTES + head.modelLength + end - start;
    }

    @Override
    public void unpack(KeyRows into, int firstRow) {
      byte[] keys = into.keys().data();
      int[] starts = into.keys().offsets();
      int[] offsets = into.offsets();
      char[] shared = into.shared();
      KeyBytes.Reader in = new KeyBytes.Reader(head.pack, start);
      int offset = head.baseOffset;
      byte[] lastKeys = head.pack;
      int last = head.modelAt;
      int length = head.modelLength;
      int at = starts[firstRow];
      for (int row = firstRow; row < firstRow + rows; row++) {
        offset += (int) in.readNumber();
        int header = (int) in.readNumber();
        length = (header & 1) == 0 ? length : (int) in.readNumber();
        int rest = header >>> 1;
        KeyBytes.copy(lastKeys, last, keys, at, length - rest);
        lastKeys = keys;
        last = at;
        at += length;
        KeyBytes.copy(in.bytes, in.at, keys, at - rest, rest);
        in.at += rest;
        shared[row] = (char) (length - rest);
        offsets[row] = offset;
        starts[row + 1] = at;
      }
    }
  }
}
