package winnow.verdict.shard;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.KeyEncoding;
import winnow.base.row.SeqMap;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.rows.store.Copy;
import winnow.rows.store.Store;
import winnow.verdict.index.HashRange;
import winnow.verdict.index.KeyHash;
import winnow.verdict.index.KeyPiece;
import winnow.verdict.index.KeySums;
import winnow.verdict.index.PackedKeys;
import winnow.verdict.index.Stretch;
import winnow.verdict.shard.Messages.Part;
import winnow.verdict.shard.Messages.Span;
import winnow.verdict.shard.SharedKeys.Chunk;

/** Reads keys from this node's raw rows, and sorts them by hash. Safe from any thread. */
record KeyReader(Store store) {
  static final int CHUNK_ROWS = 8192;
  private static final Logger LOG = LoggerFactory.getLogger(KeyReader.class);
  private static final int MAX_SCAN_ROWS = 1 << 20;

  /** A chunk of long keys ends at about this size, since it is copied several times. */
  private static final int CHUNK_BYTES = 1 << 20;

  /** A small read begins with as many rows as would fit at this size, and then doubles them. */
  private static final int USUAL_KEY_BYTES = 64;

  /**
   * The keys of a slice's rows at offsets {@code [first, end)}, packed for each crew.
   *
   * @param packed is told the size of each chunk, and may throw to end the reading
   */
  List<List<Part>> split(
      LedgerState state,
      Round.Slice slice,
      int first,
      int end,
      Extent extent,
      KeyLayout layout,
      LongConsumer packed) {
    KeyHash hash = new KeyHash(state.cluster().hashSeed());
    List<List<Part>> byCrew = new ArrayList<>();
    long seqBase = slice.firstSeq() - slice.from();
    int origin = KeySums.origin(slice.extent(), seqBase);
    Span span =
        new Span(
            slice.table(),
            slice.extent(),
            extent.key(),
            extent.versioned(),
            seqBase + first,
            seqBase + end);
    layout.crews().forEach(_ -> byCrew.add(new ArrayList<>(0)));
    return withTwoViews(
        state,
        slice.table(),
        slice.extent(),
        (copy, second) -> {
          // The store vouches only for numbered rows. Others may have gone as their extent closed.
          if (Math.min(copy.rows().rows(), second.rows().rows()) < end) {
            throw new WinnowException(
                SqlState.UNAVAILABLE, "extent " + slice.extent() + " ends before row " + end);
          }
          for (int from = first, to; from < end; from = to) {
            int most = end - from <= CHUNK_ROWS ? end : chunkEnd(from, end);
            Chunk chunk = chunk(hash, copy, second, span, from, most);
            packed.accept(layout.pack(chunk, origin, byCrew));
            to = chunk.end();
          }
          return byCrew;
        });
  }

  /**
   * The keys of a span in one range. It stops early, and says where, at about {@code maxBytes}.
   * Such a read is a rebuild's, and leaves out the losers: their winners' stubs may be gone.
   */
  Stretch read(LedgerState state, Span span, HashRange range, long maxBytes, SharedKeys shared) {
    return read(state, span, range, maxBytes, shared, false);
  }

  /** The same for rows that are to be judged, with all their keys. */
  Stretch readWithLosers(LedgerState state, Span span, HashRange range, long maxBytes) {
    return read(state, span, range, maxBytes, new SharedKeys(0), true);
  }

  private Stretch read(
      LedgerState state,
      Span span,
      HashRange range,
      long maxBytes,
      SharedKeys shared,
      boolean withLosers) {
    KeyHash hash = new KeyHash(state.cluster().hashSeed());
    return withTwoViews(
        state,
        span.table(),
        span.extent(),
        (copy, second) -> {
          SeqMap seqs = copy.seqs();
          RoaringBitmap losers = withLosers ? new RoaringBitmap() : copy.losers();
          List<KeyPiece> pieces = new ArrayList<>();
          long bytes = 0;
          int first = seqs.rowsBelow(span.firstSeq());
          int end = seqs.rowsBelow(span.endSeq());
          int firstRows = Math.clamp(maxBytes / USUAL_KEY_BYTES, 1, CHUNK_ROWS);
          for (int from = first, to; from < end; from = to) {
            boolean longScan = from - first >= MAX_SCAN_ROWS && !withLosers;
            if (bytes >= maxBytes || longScan) {
              return new Stretch(pieces, seqs.seqAt(from));
            }
            int most = Math.min(chunkEnd(from, end), from + Math.max(firstRows, from - first));
            int start = from;
            Chunk chunk =
                shared.get(
                    span.extent(),
                    from,
                    most,
                    until -> chunk(hash, copy, second, span, start, until));
            to = endWithin(chunk, range, from, Math.min(end, chunk.end()), maxBytes);
            for (KeyPiece piece : select(span, range, chunk, from, to, seqs, losers)) {
              pieces.add(piece);
              bytes += piece.sizeBytes();
            }
          }
          return new Stretch(pieces, span.endSeq());
        });
  }

  /**
   * Every copy of a range gets its keys and their sums from here, so none could notice a key that
   * is misread here. The tags therefore come from a second reading, which checks the writer's
   * checksums anew and shares no buffer with the first.
   */
  private static Chunk chunk(KeyHash hash, Copy copy, Copy second, Span span, int from, int to) {
    int[] columns = Ints.toArray(span.key());
    boolean versioned = span.versioned();
    BytesColumn keys = keys(copy.rows().readWithin(columns, from, to, CHUNK_BYTES), versioned);
    BytesColumn again = keys(second.rows().read(columns, from, from + keys.size()), versioned);
    return chunk(hash, span.table(), span.extent(), from, keys, again);
  }

  /** The same from two such readings of the rows that begin at an offset. */
  static Chunk chunk(
      KeyHash hash, long table, long extent, int from, BytesColumn keys, BytesColumn again) {
    long[] tags = KeySums.tags(hash, table, again, from);
    if (!areEqual(keys, again)) {
      LOG.error("two readings of extent {} differ: check this machine's memory", extent);
      throw new WinnowException(
          SqlState.UNAVAILABLE, "two readings of extent " + extent + " differ");
    }
    return new Chunk(from, keys, tags);
  }

  private static boolean areEqual(BytesColumn some, BytesColumn others) {
    int rows = some.size();
    int[] starts = some.offsets();
    int[] otherStarts = others.offsets();
    int differing = 0;
    for (int row = 1; row <= rows; row++) {
      differing |= (starts[row] - starts[0]) ^ (otherStarts[row] - otherStarts[0]);
    }
    return differing == 0
        && Arrays.equals(
            some.data(), starts[0], starts[rows], others.data(), otherStarts[0], otherStarts[rows]);
  }

  /**
   * The row at which the range's keys among rows {@code [from, to)} reach a size, or {@code to}.
   */
  private static int endWithin(Chunk chunk, HashRange range, int from, int to, long maxBytes) {
    int end = from;
    for (long bytes = 0; end < to && bytes < maxBytes; end++) {
      int row = end - chunk.first();
      bytes += range.contains(chunk.place(row)) ? chunk.keys().length(row) : 0;
    }
    return end;
  }

  /** One piece for each stretch of consecutive numbers that has keys in the range. */
  private static List<KeyPiece> select(
      Span span,
      HashRange range,
      Chunk chunk,
      int firstOffset,
      int endOffset,
      SeqMap numbers,
      RoaringBitmap leftOut) {
    long[] seqs = numbers.seqs(firstOffset, endOffset);
    List<KeyPiece> pieces = new ArrayList<>();
    int[] picked = new int[seqs.length];
    int count = 0;
    for (int row = 0; row < seqs.length; row++) {
      picked[count] = firstOffset + row - chunk.first();
      boolean inRange = range.contains(chunk.place(picked[count]));
      count += inRange && !leftOut.contains(firstOffset + row) ? 1 : 0;
      if (count > 0 && (row + 1 == seqs.length || seqs[row + 1] != seqs[row] + 1)) {
        long seqBase = seqs[row] - firstOffset - row;
        int[] rows = Arrays.copyOf(picked, count);
        pieces.add(piece(span, seqBase, numbers, chunk, rows));
        count = 0;
      }
    }
    return pieces;
  }

  /** Turns {@code rows} into the piece's offsets. Its sum takes their numbers from the map anew. */
  private static KeyPiece piece(Span span, long seqBase, SeqMap numbers, Chunk chunk, int[] rows) {
    BytesColumn gathered = chunk.keys().gather(rows, rows.length);
    int sum = 0;
    for (int i = 0; i < rows.length; i++) {
      sum += KeySums.term(chunk.tags()[rows[i]]);
      rows[i] += chunk.first();
    }
    sum += rows.length * KeySums.origin(span.extent(), numbers.seqAt(rows[0]) - rows[0]);
    return new KeyPiece(span.table(), span.extent(), seqBase, rows, gathered, sum);
  }

  /** Chunks are aligned, as a segment's blocks are. */
  private static int chunkEnd(int from, int end) {
    return (int) Math.min(end, (from / CHUNK_ROWS + 1L) * CHUNK_ROWS);
  }

  static BytesColumn keys(Batch keyColumns, boolean versioned) {
    return PackedKeys.of(KeyEncoding.encode(keyColumns), versioned);
  }

  private <T> T withTwoViews(
      LedgerState state, long table, long extent, BiFunction<Copy, Copy, T> work) {
    Copy placeholder = PlaceholderKeys.of(state, store, extent);
    if (placeholder != null) {
      return work.apply(placeholder, placeholder);
    }
    try (Copy copy = store.open(state, table, extent);
        Copy second = store.open(state, table, extent)) {
      try {
        return work.apply(copy, second);
      } catch (WinnowException failure) {
        if (failure.state().equals(SqlState.DATA_CORRUPTED)) {
          store.reportDamage(table, extent);
        }
        throw failure;
      }
    }
  }
}
