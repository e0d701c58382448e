package winnow.verdict.index;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import winnow.base.row.BytesColumn;

/**
 * Pieces that are judged together, end to end, and what is known of each of their rows. In a large
 * cluster a piece has only a few rows, so nothing but the pieces' bounds is kept for each.
 */
final class KeyBatch {
  private static final int MAX_KEY_BYTES = 2 << 20;

  /** This many rows in a row that may be old may be a replay. */
  private static final int STREAK_ROWS = 8;

  final List<? extends HeldKeys> pieces;

  /** Where each piece's rows begin, and then where the last one's end. */
  final int[] firstRows;

  final BytesColumn keys;
  final int[] offsets;

  /** As in {@link KeyRows}, and {@link KeyRows#UNKNOWN} for each piece's first. */
  final char[] shared;

  final long[] hashes;

  /** What each row added to its piece's {@link KeySums sum} when that was checked. */
  final int[] terms;

  /** Whether the row's key was above its prefix's maximum, and so is new. */
  final boolean[] rose;

  /** Whether the filter may have had the row's key. */
  final boolean[] passed;

  private int[] replayed = {};

  private KeyBatch(List<? extends HeldKeys> pieces, int rows, int keyBytes, KeyHash hash) {
    this.pieces = pieces;
    firstRows = new int[pieces.size() + 1];
    KeyRows all = KeyRows.withRoomFor(rows, keyBytes);
    keys = all.keys();
    offsets = all.offsets();
    shared = all.shared();
    hashes = new long[rows];
    terms = new int[rows];
    rose = new boolean[rows];
    passed = new boolean[rows];
    for (int i = 0; i < pieces.size(); i++) {
      HeldKeys piece = pieces.get(i);
      firstRows[i + 1] = firstRows[i] + piece.rows();
      piece.unpack(all, firstRows[i]);
      shared[firstRows[i]] = KeyRows.UNKNOWN;
      hash.all(piece.table(), keys, firstRows[i], firstRows[i + 1], hashes);
      KeySums.check(piece, takeTerms(piece, firstRows[i], firstRows[i + 1]));
    }
  }

  private int takeTerms(HeldKeys piece, int from, int to) {
    int origin = KeySums.origin(piece.extent(), piece.seqBase());
    int sum = 0;
    for (int row = from; row < to; row++) {
      terms[row] = origin + KeySums.term(KeySums.tag(hashes[row], keys, row, offsets[row]));
      sum += terms[row];
    }
    return sum;
  }

  private KeyBatch(KeyBatch same, BytesColumn keys) {
    this.keys = keys;
    pieces = same.pieces;
    firstRows = same.firstRows;
    offsets = same.offsets;
    shared = same.shared;
    hashes = same.hashes;
    terms = same.terms;
    rose = same.rose;
    passed = same.passed;
  }

  /** A row's key with its {@link VersionedKeys branch}, and the hash of that. */
  record Branched(int row, byte[] key, long hash) {}

  /** The batch with other keys for some ascending rows. This one is of no more use. */
  KeyBatch with(List<Branched> changes) {
    int[] old = keys.offsets();
    int[] starts = new int[old.length];
    byte[] data = new byte[keys.data().length + changes.size() * VersionedKeys.MAX_NUMBER_BYTES];
    int from = 0;
    for (Branched change : changes) {
      int row = change.row;
      copyKeys(from, row, data, starts);
      System.arraycopy(change.key, 0, data, starts[row], change.key.length);
      starts[row + 1] = starts[row] + change.key.length;
      int base = VersionedKeys.baseEnd(change.key, 0, change.key.length);
      for (int beside = row; beside < Math.min(rows(), row + 2); beside++) {
        shared[beside] = (char) Math.min(shared[beside], base);
      }
      hashes[row] = change.hash;
      from = row + 1;
    }
    copyKeys(from, rows(), data, starts);
    return new KeyBatch(this, new BytesColumn(data, starts, null, rows()));
  }

  private void copyKeys(int from, int to, byte[] data, int[] starts) {
    int[] old = keys.offsets();
    System.arraycopy(keys.data(), old[from], data, starts[from], old[to] - old[from]);
    for (int row = from, shift = starts[from] - old[from]; row < to; row++) {
      starts[row + 1] = old[row + 1] + shift;
    }
  }

  boolean hasVersions() {
    return IntStream.range(0, pieces.size()).anyMatch(this::isVersioned);
  }

  /** For rows that are known to win: only what a version supersedes has to be sought. */
  void suspectOnlyVersions() {
    for (int piece = 0; piece < pieces.size(); piece++) {
      if (!isVersioned(piece)) {
        Arrays.fill(passed, firstRows[piece], firstRows[piece + 1], false);
      }
    }
  }

  /** For rows that no filter has taken in: those whose hash an earlier one has are suspects. */
  void suspectRepeats() {
    int[] earlier = new int[Integer.highestOneBit(4 * rows() + 1)];
    for (int row = 0; row < rows(); row++) {
      int slot = (int) hashes[row] & (earlier.length - 1);
      while (earlier[slot] != 0 && hashes[earlier[slot] - 1] != hashes[row]) {
        slot = (slot + 1) & (earlier.length - 1);
      }
      if (earlier[slot] != 0) {
        passed[row] = true;
        rose[row] = false;
      }
      earlier[slot] = row + 1;
    }
  }

  boolean isVersioned(int piece) {
    int row = firstRows[piece];
    return row < firstRows[piece + 1]
        && VersionedKeys.is(keys.data(), keys.offsets()[row], keys.offsets()[row + 1]);
  }

  long version(int row) {
    return VersionedKeys.version(keys.data(), keys.offsets()[row], keys.offsets()[row + 1]);
  }

  /** Unpacks pieces a batch at a time, so that little of a large round is unpacked at once. */
  static void forEach(
      List<? extends HeldKeys> held, KeyHash hash, IntSupplier maxRows, Consumer<KeyBatch> work) {
    for (int first = 0, end = 0; first < held.size(); first = end) {
      int rows = 0;
      int keyBytes = 0;
      int most = maxRows.getAsInt();
      for (; end < held.size() && rows < most && keyBytes < MAX_KEY_BYTES; end++) {
        rows += held.get(end).rows();
        keyBytes += held.get(end).keyBytes();
      }
      work.accept(new KeyBatch(held.subList(first, end), rows, keyBytes, hash));
    }
  }

  int rows() {
    return hashes.length;
  }

  long seq(int piece, int row) {
    return pieces.get(piece).seqBase() + offsets[row];
  }

  /** The piece that has a row, given one that is not after it. */
  int pieceOf(int row, int earliest) {
    int piece = earliest;
    while (firstRows[piece + 1] <= row) {
      piece++;
    }
    return piece;
  }

  /** Where the pieces end that have the same table as this one. */
  int endOfTable(int first) {
    long table = pieces.get(first).table();
    int end = first + 1;
    while (end < pieces.size() && pieces.get(end).table() == table) {
      end++;
    }
    return end;
  }

  /** The keys that the index may have had before their rows. */
  Wanted suspects(int fingerprintBits) {
    int[] rows = new int[rows() + 1];
    int count = 0;
    for (int row = 0; row < passed.length; row++) {
      rows[count] = row;
      count += passed[row] && !rose[row] ? 1 : 0;
    }
    Wanted wanted = new Wanted(count, fingerprintBits);
    int[] streaks = new int[count];
    int kept = 0;
    int end = 0;
    for (int i = 0, piece = 0, streak = 0; i < count; i++) {
      int row = rows[i];
      piece = pieceOf(row, piece);
      streak = i > 0 && row == rows[i - 1] + 1 ? streak + 1 : 1;
      end = streak == 1 ? kept : end;
      int fresh = wanted.count();
      if (wanted.add(hashes[row], pieces.get(piece).table(), keys, row) == fresh) {
        streaks[end++] = fresh;
      }
      kept = streak >= STREAK_ROWS ? end : kept;
    }
    replayed = Arrays.copyOf(streaks, kept);
    return wanted;
  }

  /** The numbers of those {@link #suspects} that came in a row, as a replay's do. */
  int[] replayed() {
    return replayed;
  }
}
