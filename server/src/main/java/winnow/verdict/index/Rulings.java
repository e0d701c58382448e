package winnow.verdict.index;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/** Which rows of a batch win, once its suspects have been looked for. */
final class Rulings {
  /** Takes how many of a table's winners rose, and how many did not. */
  interface Tally {
    void add(long table, int risen, int others);
  }

  /** The first {@code count} are the rows that have to enter the index, ascending. */
  final int[] winners;

  int count;

  /** The rows whose base an earlier row has, in order. {@link VersionRulings} rules on those. */
  final List<VersionRulings.Row> laterVersions = new ArrayList<>();

  private final KeyBatch batch;

  private Rulings(KeyBatch batch) {
    this.batch = batch;
    this.winners = new int[batch.rows()];
  }

  /** For rows that are known to be the first with their keys. */
  static Rulings allWin(KeyBatch batch) {
    Rulings all = new Rulings(batch);
    for (; all.count < batch.rows(); all.count++) {
      all.winners[all.count] = all.count;
    }
    return all;
  }

  /**
   * @param judged rows below this number were ruled on before, and have their winners in the index
   * @param inconsistent takes the table of any such row that has none
   */
  static Rulings on(
      KeyBatch batch, Wanted suspects, long judged, LongConsumer losers, Set<Long> inconsistent) {
    Rulings rulings = new Rulings(batch);
    for (int piece = 0; piece < batch.pieces.size(); piece++) {
      if (!rulings.rule(piece, suspects, judged, losers)) {
        inconsistent.add(batch.pieces.get(piece).table());
      }
    }
    return rulings;
  }

  /** Takes in more winners, which ascend. */
  void add(List<KeyBatch.Branched> more) {
    int old = count;
    count += more.size();
    for (int left = more.size(); left > 0; ) {
      int row = more.get(left - 1).row();
      if (old > 0 && winners[old - 1] > row) {
        old--;
        winners[old + left] = winners[old];
      } else {
        left--;
        winners[old + left] = row;
      }
    }
  }

  /** Counts the winners, for each stretch of pieces of one table. */
  void count(Tally tally) {
    for (int first = 0, end, i = 0; first < batch.pieces.size(); first = end) {
      end = batch.endOfTable(first);
      int from = i;
      int risen = 0;
      for (int endRow = batch.firstRows[end]; i < count && winners[i] < endRow; i++) {
        risen += batch.rose[winners[i]] ? 1 : 0;
      }
      tally.add(batch.pieces.get(first).table(), risen, i - from - risen);
    }
  }

  /** A row that is no suspect is new, but a later one of the batch may repeat it. */
  private boolean rule(int position, Wanted suspects, long judged, LongConsumer losers) {
    HeldKeys piece = batch.pieces.get(position);
    long seqBase = piece.seqBase();
    long table = piece.table();
    int[] starts = batch.keys.offsets();
    int won = count;
    boolean consistent = true;
    for (int row = batch.firstRows[position], end = batch.firstRows[position + 1];
        row < end;
        row++) {
      long seq = seqBase + batch.offsets[row];
      long hash = batch.hashes[row];
      int key =
          suspects.mayHave(hash)
              ? suspects.numberOf(hash, table, batch.keys.data(), starts[row], starts[row + 1])
              : Wanted.NONE;
      boolean found = key != Wanted.NONE && suspects.isFound(key);
      if (!found && seq >= judged) {
        winners[won++] = row;
        if (key != Wanted.NONE) {
          suspects.found(key, seq, piece.extent(), batch.offsets[row], batch.version(row));
        }
      } else if (!found || suspects.winnerSeq(key) > seq) {
        consistent = false;
      } else if (suspects.winnerSeq(key) < seq && batch.isVersioned(position)) {
        Winner self = new Winner(seq, piece.extent(), batch.offsets[row], batch.version(row));
        laterVersions.add(new VersionRulings.Row(table, row, key, self));
      } else if (suspects.winnerSeq(key) < seq) {
        losers.accept(seq);
      }
    }
    count = won;
    return consistent;
  }
}
