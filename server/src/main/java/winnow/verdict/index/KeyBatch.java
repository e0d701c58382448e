package winnow.verdict.index;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import winnow.base.row.BytesColumn;

/** Pieces that are judged together, and what is known of each of their rows, in order. */
final class KeyBatch {
  private static final int MAX_ROWS = 1 << 16;
  private static final int MAX_BYTES = 2 << 20;

  /** This many rows in a row that pass the filter may be a replay. */
  private static final int STREAK_ROWS = 32;

  /** Rows {@code [from, to)} of a piece, whose row 0 is the batch's row {@code base}. */
  record Chunk(KeyPiece piece, int base, int from, int to) {}

  final long[] hashes;

  /** Whether the filter may have had the row's key. */
  final boolean[] passed;

  private final List<KeyPiece> pieces;

  /** For a row that passed, its key's number among the {@link #passers}. */
  private int[] numbers = new int[0];

  private boolean hasStreak;

  private KeyBatch(List<KeyPiece> pieces, int rows, KeyHash hash) {
    this.pieces = pieces;
    hashes = new long[rows];
    passed = new boolean[rows];
    int base = 0;
    for (KeyPiece piece : pieces) {
      hash.all(piece.table(), piece.keys(), hashes, base);
      base += piece.rows();
    }
  }

  /** Unpacks pieces a batch at a time, so that little of a large round is unpacked at once. */
  static void forEach(List<? extends HeldKeys> held, KeyHash hash, Consumer<KeyBatch> work) {
    for (Iterator<? extends HeldKeys> rest = held.iterator(); rest.hasNext(); ) {
      List<KeyPiece> pieces = new ArrayList<>();
      int rows = 0;
      for (long bytes = 0; rest.hasNext() && rows < MAX_ROWS && bytes < MAX_BYTES; ) {
        KeyPiece piece = rest.next().unpack();
        pieces.add(piece);
        rows += piece.rows();
        bytes += piece.sizeBytes();
      }
      work.accept(new KeyBatch(pieces, rows, hash));
    }
  }

  /** Passes all rows in order. The work takes one or more of a chunk, and says where it stopped. */
  void inChunks(int maxRows, ToIntFunction<Chunk> work) {
    int base = 0;
    for (KeyPiece piece : pieces) {
      for (int from = 0; from < piece.rows(); ) {
        from =
            work.applyAsInt(new Chunk(piece, base, from, Math.min(piece.rows(), from + maxRows)));
      }
      base += piece.rows();
    }
  }

  /** The keys of the rows that passed the filter. */
  Wanted passers(int fingerprintBits) {
    int count = 0;
    for (boolean passes : passed) {
      count += passes ? 1 : 0;
    }
    Wanted wanted = new Wanted(count, fingerprintBits);
    numbers = new int[count == 0 ? 0 : passed.length];
    int base = 0;
    for (KeyPiece piece : pieces) {
      for (int row = 0, streak = 0; row < piece.rows(); row++) {
        if (passed[base + row]) {
          numbers[base + row] = wanted.add(hashes[base + row], piece.table(), piece.keys(), row);
          hasStreak |= ++streak >= STREAK_ROWS;
        } else {
          streak = 0;
        }
      }
      base += piece.rows();
    }
    return wanted;
  }

  /** Whether the {@link #passers} look like a replay. */
  boolean hasStreak() {
    return hasStreak;
  }

  /** The number of a row's key among the {@link #passers}, or {@link Wanted#NONE}. */
  int numberIn(Wanted passers, KeyPiece piece, int base, int row) {
    if (passed[base + row]) {
      return numbers[base + row];
    }
    BytesColumn keys = piece.keys();
    return passers.numberOf(
        hashes[base + row],
        piece.table(),
        keys.data(),
        keys.offsets()[row],
        keys.offsets()[row + 1]);
  }
}
