package winnow.judge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import winnow.index.Fingerprints;
import winnow.index.HashRange;
import winnow.index.KeyHash;
import winnow.index.Piece;
import winnow.index.Stretch;
import winnow.judge.Messages.Span;
import winnow.ledger.KeyMap;
import winnow.ledger.LedgerState;
import winnow.ledger.Round;
import winnow.row.BytesColumn;
import winnow.row.KeyEncoding;
import winnow.row.SeqMap;
import winnow.row.SqlState;
import winnow.row.WinnowException;
import winnow.store.Copy;
import winnow.store.Store;

/** As {@link KeyReader}, but its pieces hold {@link Fingerprints}. Safe from any thread. */
record FingerprintReader(Store store) {
  static final int CHUNK_ROWS = 8192;
  private static final int MAX_SCAN_ROWS = 1 << 20;

  /** The keys of a slice's rows at offsets {@code [first, end)}, for each range of a layout. */
  List<List<Piece>> split(
      LedgerState state, Round.Slice slice, int first, int end, List<Integer> key, Layout layout) {
    KeyHash hash = new KeyHash(state.cluster().hashSeed());
    long seqBase = slice.firstSeq() - slice.from();
    List<List<Piece>> byRange = new ArrayList<>();
    for (int range = 0; range < layout.ranges(); range++) {
      byRange.add(new ArrayList<>(0));
    }
    return withCopy(
        state,
        slice.table(),
        slice.extent(),
        copy -> {
          for (int from = first, to; from < end; from = to) {
            to = chunkEnd(from, end);
            long[] keys = Fingerprints.hashes(hash, slice.table(), keys(copy, key, from, to));
            int[][] picked = rowsByRange(layout.map(), keys);
            for (int range = 0; range < picked.length; range++) {
              if (picked[range].length > 0) {
                Piece piece =
                    piece(slice.table(), slice.extent(), seqBase, from, keys, picked[range]);
                byRange.get(range).add(piece);
              }
            }
          }
          return byRange;
        });
  }

  /** The keys of a span in one range. It stops early, and says where, at about {@code maxBytes}. */
  Stretch read(LedgerState state, Span span, HashRange range, long maxBytes) {
    KeyHash hash = new KeyHash(state.cluster().hashSeed());
    return withCopy(
        state,
        span.table(),
        span.extent(),
        copy -> {
          SeqMap seqs = copy.seqs();
          List<Piece> pieces = new ArrayList<>();
          long bytes = 0;
          int first = seqs.rowsBelow(span.firstSeq());
          int end = seqs.rowsBelow(span.endSeq());
          for (int from = first, to; from < end; from = to) {
            boolean longScan = from - first >= MAX_SCAN_ROWS && maxBytes != Messages.ReadKeys.WHOLE;
            if (bytes >= maxBytes || longScan) {
              return new Stretch(pieces, seqs.seqAt(from));
            }
            to = chunkEnd(from, end);
            long[] keys = Fingerprints.hashes(hash, span.table(), keys(copy, span.key(), from, to));
            for (Piece piece : select(span, range, from, keys, seqs.seqs(from, to))) {
              pieces.add(piece);
              bytes += piece.sizeBytes();
            }
          }
          return new Stretch(pieces, span.endSeq());
        });
  }

  /** Ranges are nearly always equal, so the first guess at a key's is nearly always right. */
  private static int[][] rowsByRange(KeyMap map, long[] hashes) {
    long[] ends = map.ranges().stream().mapToLong(KeyMap.Range::to).toArray();
    int[] ranges = new int[hashes.length];
    int[] counts = new int[ends.length];
    for (int row = 0; row < hashes.length; row++) {
      long place = hashes[row] >>> Integer.SIZE;
      int range = (int) (place * ends.length >>> Integer.SIZE);
      if (place >= ends[range] || (range > 0 && place < ends[range - 1])) {
        range = map.indexAt(place);
      }
      ranges[row] = range;
      counts[range]++;
    }
    int[][] rows = new int[ends.length][];
    Arrays.setAll(rows, range -> new int[counts[range]]);
    for (int row = hashes.length - 1; row >= 0; row--) {
      rows[ranges[row]][--counts[ranges[row]]] = row;
    }
    return rows;
  }

  /** One piece for each stretch of consecutive numbers that has keys in the range. */
  private static List<Piece> select(
      Span span, HashRange range, int firstOffset, long[] keys, long[] seqs) {
    List<Piece> pieces = new ArrayList<>();
    int[] picked = new int[seqs.length];
    int count = 0;
    for (int row = 0; row < seqs.length; row++) {
      picked[count] = row;
      count += range.contains(keys[row] >>> Integer.SIZE) ? 1 : 0;
      if (count > 0 && (row + 1 == seqs.length || seqs[row + 1] != seqs[row] + 1)) {
        long seqBase = seqs[row] - firstOffset - row;
        int[] rows = Arrays.copyOf(picked, count);
        pieces.add(piece(span.table(), span.extent(), seqBase, firstOffset, keys, rows));
        count = 0;
      }
    }
    return pieces;
  }

  /** Turns {@code rows} into the piece's offsets. */
  private static Piece piece(
      long table, long extent, long seqBase, int firstOffset, long[] keys, int[] rows) {
    BytesColumn gathered = Fingerprints.gather(keys, rows);
    for (int i = 0; i < rows.length; i++) {
      rows[i] += firstOffset;
    }
    return new Piece(table, extent, seqBase, rows, gathered);
  }

  /** Chunks are aligned, as a segment's blocks are. */
  private static int chunkEnd(int from, int end) {
    return (int) Math.min(end, (from / CHUNK_ROWS + 1L) * CHUNK_ROWS);
  }

  private static BytesColumn keys(Copy copy, List<Integer> key, int from, int to) {
    int[] columns = new int[key.size()];
    Arrays.setAll(columns, key::get);
    return KeyEncoding.encode(copy.rows().read(columns, from, to));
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
