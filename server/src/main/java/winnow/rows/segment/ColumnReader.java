package winnow.rows.segment;

import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.LongColumn;
import winnow.rows.segment.ColumnIndex.Block;

/** Decodes selected rows of one column of a segment. Safe from any thread. */
final class ColumnReader {
  /** Fewer rows than this are looked up page by page, and returned as plain bytes. */
  private static final int ROWS_WORTH_A_DICTIONARY = 32;

  /** About this many consecutive rows are read for the price of one. */
  private static final int NEIGHBOURS = 32;

  /** Gets the selection's places {@code [from, to)}, which all lie in the block. */
  private interface BlockVisitor {
    void visit(int position, Block block, int from, int to);
  }

  /** Gets a block's rows {@code [from, to)}, which start at this place of the selection. */
  private interface RunVisitor {
    void visit(LongBlock values, int from, int to, int place);
  }

  private final ChunkReader in;
  private final ColumnIndex.Head head;
  private final DecodedColumn decoded;

  ColumnReader(ChunkReader in, Chunk index, int rows, LongConsumer onHeapUse) {
    this(in, new DecodedColumn(ColumnIndex.Head.read(in, index), onHeapUse));
    if (!index.sliced() || head.blocks() != Math.ceilDiv(rows, Segment.WINDOW_ROWS)) {
      index();
    }
  }

  ColumnReader(ChunkReader in, DecodedColumn decoded) {
    this.in = in;
    this.head = decoded.head;
    this.decoded = decoded;
  }

  DecodedColumn decoded() {
    return decoded;
  }

  ColumnIndex index() {
    ColumnIndex loaded = decoded.index();
    return loaded != null ? loaded : decoded.loadIndex(in);
  }

  ChunkReader chunks() {
    return in;
  }

  Column read(Selection rows, Supply supply) {
    if (rows.count() > 1) {
      index();
    }
    if (!head.isBytes()) {
      return readLongs(rows, supply);
    }
    if (rows.count() >= ROWS_WORTH_A_DICTIONARY
        && rows.end() <= index().codedRows()
        && head.entries() > 0) {
      BytesColumn entries = dictionary();
      int[] codes = supply.ints(rows.count());
      return new DictColumn(codes, entries, readCodes(rows, codes), rows.count());
    }
    return readBytes(rows);
  }

  /** The values of a column of longs, or the codes of coded rows. */
  LongColumn readLongs(Selection rows, Supply supply) {
    long[] values = supply.longs(rows.count());
    if (rows.isRuns()) {
      boolean[] nulls =
          forEachRun(rows, (block, from, to, at) -> block.unpack(from, to, values, at));
      return new LongColumn(values, nulls, rows.count());
    }
    boolean[] nulls = null;
    int[] offsets = rows.offsets();
    for (int from = 0, to; from < rows.count(); from = to) {
      Block block = block(blockAt(offsets[from]));
      to = Selection.lowerBound(offsets, from, rows.count(), block.end());
      LongBlock packed = load(block, to - from);
      packed.gather(offsets, from, to, block.first(), values);
      nulls = packed.markNulls(rows, from, to, block.first(), nulls);
    }
    return new LongColumn(values, nulls, rows.count());
  }

  LongBlock load(Block block) {
    return new LongBlock(in.borrow(block.chunk()), block.rows());
  }

  /** For reading about this many rows that lie apart. */
  LongBlock load(Block block, int rows) {
    return new LongBlock(in.borrow(block.chunk(), rows), block.rows());
  }

  /** One page of the dictionary. */
  BytesColumn entries(int page) {
    int first = page * ColumnIndex.PAGE_ENTRIES;
    return readEntries(
        Selection.range(first, Math.min(head.entries(), first + ColumnIndex.PAGE_ENTRIES)));
  }

  BytesColumn dictionary() {
    BytesColumn entries = decoded.dictionary();
    return entries != null
        ? entries
        : decoded.loadDictionary(() -> readEntries(Selection.range(0, head.entries())));
  }

  void verify() {
    ColumnIndex parts = index();
    in.verify(head.index());
    parts.blocks().forEach(block -> in.verify(block.chunk()));
    parts.dictionary().forEach(in::verify);
    parts.filter().forEach(in::verify);
    in.verify(parts.outliers());
    if (parts.directory() != null) {
      in.verify(parts.directory());
    }
  }

  private int blockAt(int offset) {
    ColumnIndex loaded = decoded.index();
    return loaded == null ? offset / Segment.WINDOW_ROWS : loaded.blockAt(offset);
  }

  private Block block(int position) {
    ColumnIndex loaded = decoded.index();
    return loaded == null ? head.block(in, position) : loaded.blocks().get(position);
  }

  private Chunk dictionaryPage(int page) {
    ColumnIndex loaded = decoded.index();
    return loaded == null ? head.dictionaryPage(in, page) : loaded.dictionary().get(page);
  }

  private BytesColumn readEntries(Selection codes) {
    BytesBlock entries = new BytesBlock(codes);
    int[] wanted = codes.offsets();
    for (int from = 0, to; from < codes.count(); from = to) {
      int page = wanted[from] / ColumnIndex.PAGE_ENTRIES;
      int first = page * ColumnIndex.PAGE_ENTRIES;
      int size = Math.min(ColumnIndex.PAGE_ENTRIES, head.entries() - first);
      to = Selection.lowerBound(wanted, from, codes.count(), first + size);
      entries.add(in.borrow(dictionaryPage(page), to - from), first, size, from, to);
    }
    return entries.build();
  }

  private boolean @Nullable [] readCodes(Selection rows, int[] codes) {
    if (rows.isRuns()) {
      return forEachRun(rows, (block, from, to, at) -> block.unpack(from, to, codes, at));
    }
    boolean[][] nulls = {null};
    forEachBlock(
        rows,
        (_, block, from, to) -> {
          LongBlock packed = load(block, to - from);
          packed.gather(rows.offsets(), from, to, block.first(), codes);
          nulls[0] = packed.markNulls(rows, from, to, block.first(), nulls[0]);
        });
    return nulls[0];
  }

  private BytesColumn readBytes(Selection rows) {
    BytesBlock values = new BytesBlock(rows);
    forEachBlock(
        rows,
        (position, block, from, to) -> {
          if (position < head.codedBlocks()) {
            int[] offsets = Arrays.copyOfRange(rows.offsets(), from, to);
            addCoded(readLongs(Selection.of(offsets, to - from), Supply.FRESH), values, from);
          } else {
            int span = rows.offsets()[to - 1] - rows.offsets()[from];
            int filled = (int) ((long) block.chunk().slices() * (to - from) / block.rows());
            Slices bytes =
                in.borrow(
                    block.chunk(), Math.max(filled, Math.min(to - from, 1 + span / NEIGHBOURS)));
            values.add(bytes, block.first(), block.rows(), from, to);
          }
        });
    return values.build();
  }

  private void addCoded(LongColumn codes, BytesBlock values, int place) {
    BytesColumn whole =
        codes.size() >= ROWS_WORTH_A_DICTIONARY ? dictionary() : decoded.dictionary();
    for (int i = 0; i < codes.size(); i++) {
      int code = (int) codes.values()[i];
      if (codes.isNull(i)) {
        values.addNull(place + i);
      } else if (whole != null) {
        values.add(place + i, whole, code);
      } else {
        values.add(place + i, readEntries(Selection.range(code, code + 1)), 0);
      }
    }
  }

  private void forEachBlock(Selection rows, BlockVisitor visitor) {
    int[] offsets = rows.offsets();
    for (int from = 0, to; from < rows.count(); from = to) {
      int position = blockAt(offsets[from]);
      Block block = block(position);
      to = Selection.lowerBound(offsets, from, rows.count(), block.end());
      visitor.visit(position, block, from, to);
    }
  }

  /** Returns the selection's NULLs. */
  private boolean @Nullable [] forEachRun(Selection rows, RunVisitor visitor) {
    int[] runs = rows.runs();
    boolean[] nulls = null;
    int place = 0;
    int run = 0;
    for (int offset = runs[0]; run < runs.length; ) {
      Block block = block(blockAt(offset));
      LongBlock packed = load(block, rows.count());
      int firstPlace = place;
      while (run < runs.length && offset < block.end()) {
        int end = Math.min(runs[run + 1], block.end());
        visitor.visit(packed, offset - block.first(), end - block.first(), place);
        place += end - offset;
        offset = end;
        if (end == runs[run + 1]) {
          run += 2;
          offset = run < runs.length ? runs[run] : end;
        }
      }
      nulls = packed.markNulls(rows, firstPlace, place, block.first(), nulls);
    }
    return nulls;
  }
}
