package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.roaringbitmap.RoaringBitmap;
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
import winnow.verdict.index.PackedKeys;
import winnow.verdict.index.Stretch;
import winnow.verdict.shard.Messages.Span;
import winnow.verdict.shard.SharedKeys.Chunk;

/** Reads keys from this node's raw rows, and sorts them by hash. Safe from any thread. */
record KeyReader(Store store) {
  static final int CHUNK_ROWS = 8192;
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
  List<List<byte[]>> split(
      LedgerState state,
      Round.Slice slice,
      int first,
      int end,
      Extent extent,
      KeyLayout layout,
      LongConsumer packed) {
    KeyHash hash = new KeyHash(state.cluster().hashSeed());
    List<List<byte[]>> byCrew = new ArrayList<>();
    layout.crews().forEach(_ -> byCrew.add(new ArrayList<>(0)));
    return withCopy(
        state,
        slice.table(),
        slice.extent(),
        copy -> {
          for (int from = first, to; from < end; from = to) {
            BytesColumn keys =
                keys(
                    copy,
                    extent.key(),
                    extent.versioned(),
                    from,
                    end - from <= CHUNK_ROWS ? end : chunkEnd(from, end));
            packed.accept(layout.pack(hash, slice.table(), keys, from, byCrew));
            to = from + keys.size();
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
    return withCopy(
        state,
        span.table(),
        span.extent(),
        copy -> {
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
                    span.extent(), from, most, until -> chunk(hash, copy, span, start, until));
            to = endWithin(chunk, range, from, Math.min(end, chunk.end()), maxBytes);
            for (KeyPiece piece : select(span, range, chunk, from, seqs.seqs(from, to), losers)) {
              pieces.add(piece);
              bytes += piece.sizeBytes();
            }
          }
          return new Stretch(pieces, span.endSeq());
        });
  }

  private static Chunk chunk(KeyHash hash, Copy copy, Span span, int from, int to) {
    BytesColumn keys = keys(copy, span.key(), span.versioned(), from, to);
    long[] places = new long[keys.size()];
    Arrays.setAll(places, row -> hash.place(span.table(), keys, row));
    return new Chunk(from, keys, places);
  }

  /**
   * The row at which the range's keys among rows {@code [from, to)} reach a size, or {@code to}.
   */
  private static int endWithin(Chunk chunk, HashRange range, int from, int to, long maxBytes) {
    int end = from;
    for (long bytes = 0; end < to && bytes < maxBytes; end++) {
      int row = end - chunk.first();
      bytes += range.contains(chunk.places()[row]) ? chunk.keys().length(row) : 0;
    }
    return end;
  }

  /** One piece for each stretch of consecutive numbers that has keys in the range. */
  private static List<KeyPiece> select(
      Span span,
      HashRange range,
      Chunk chunk,
      int firstOffset,
      long[] seqs,
      RoaringBitmap leftOut) {
    List<KeyPiece> pieces = new ArrayList<>();
    int[] picked = new int[seqs.length];
    int count = 0;
    for (int row = 0; row < seqs.length; row++) {
      picked[count] = firstOffset + row - chunk.first();
      boolean inRange = range.contains(chunk.places()[picked[count]]);
      count += inRange && !leftOut.contains(firstOffset + row) ? 1 : 0;
      if (count > 0 && (row + 1 == seqs.length || seqs[row + 1] != seqs[row] + 1)) {
        long seqBase = seqs[row] - firstOffset - row;
        int[] rows = Arrays.copyOf(picked, count);
        pieces.add(piece(span.table(), span.extent(), seqBase, chunk.first(), chunk.keys(), rows));
        count = 0;
      }
    }
    return pieces;
  }

  /** Turns {@code rows} into the piece's offsets. */
  private static KeyPiece piece(
      long table, long extent, long seqBase, int firstOffset, BytesColumn keys, int[] rows) {
    BytesColumn gathered = keys.gather(rows, rows.length);
    for (int i = 0; i < rows.length; i++) {
      rows[i] += firstOffset;
    }
    return new KeyPiece(table, extent, seqBase, rows, gathered);
  }

  /** Chunks are aligned, as a segment's blocks are. */
  private static int chunkEnd(int from, int end) {
    return (int) Math.min(end, (from / CHUNK_ROWS + 1L) * CHUNK_ROWS);
  }

  /** Those of rows {@code [from, to)}, or of the first few if they are long. */
  private static BytesColumn keys(
      Copy copy, List<Integer> key, boolean versioned, int from, int to) {
    int[] columns = new int[key.size()];
    Arrays.setAll(columns, key::get);
    return PackedKeys.of(
        KeyEncoding.encode(copy.rows().readWithin(columns, from, to, CHUNK_BYTES)), versioned);
  }

  private <T> T withCopy(LedgerState state, long table, long extent, Function<Copy, T> work) {
    try (Copy copy = store.open(state, table, extent)) {
      try {
        return work.apply(copy);
      } catch (WinnowException failure) {
        if (failure.state().equals(SqlState.DATA_CORRUPTED)) {
          store.reportDamage(table, extent);
        }
        throw failure;
      }
    }
  }
}
