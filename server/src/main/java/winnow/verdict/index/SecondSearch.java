package winnow.verdict.index;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.verdict.index.VersionSearch.Goal;

/**
 * What an index's checksummed entries and key log alone say of the rows of one judged piece: each
 * key's winner, and what that superseded. It uses neither the filter nor the maxima.
 */
final class SecondSearch {
  private final KeyPiece piece;
  private final @Nullable Winner[] winners;
  private final @Nullable Winner[] superseded;

  SecondSearch(KeyPiece piece) {
    this.piece = piece;
    winners = new Winner[piece.rows()];
    superseded = new Winner[piece.rows()];
  }

  /** Takes each base's first head, and seeks the other versions. Only in the search's turn. */
  void run(Wanted firstHeads, int[] numbers, VersionSearch versions) {
    for (int row = 0; row < numbers.length; row++) {
      winners[row] = firstHeads.winner(numbers[row]);
    }
    int[] later = IntStream.range(0, piece.rows()).filter(this::hasOtherVersion).toArray();
    List<Goal> goals = IntStream.of(later).mapToObj(this::goalOf).toList();
    versions.findExact(goals);
    for (int i = 0; i < later.length; i++) {
      winners[later[i]] = goals.get(i).found;
    }
    versions.stepToSuperseded(goals);
    for (int i = 0; i < later.length; i++) {
      superseded[later[i]] = wins(later[i]) ? goals.get(i).found : null;
    }
  }

  /** Whether just the rows with these numbers lose. */
  boolean hasLosers(LongPredicate lost) {
    for (int row = 0; row < winners.length; row++) {
      Winner winner = winners[row];
      long seq = piece.seq(row);
      if (winner == null || (lost.test(seq) ? winner.seq() >= seq : !wins(row))) {
        return false;
      }
    }
    return true;
  }

  /** Whether its rows superseded just what was recorded. Other rows' records are passed over. */
  boolean hasSupersessions(Supersessions recorded) {
    int at = 0;
    for (int row = 0; row < superseded.length; row++) {
      while (at < recorded.size() && recorded.causes()[at] < piece.seq(row)) {
        at++;
      }
      boolean isRecorded = at < recorded.size() && recorded.causes()[at] == piece.seq(row);
      Winner due = superseded[row];
      if (due == null ? isRecorded : !isRecorded || !recorded.names(at, due)) {
        return false;
      }
    }
    return true;
  }

  private boolean wins(int row) {
    Winner winner = winners[row];
    return winner != null && winner.seq() == piece.seq(row);
  }

  private boolean hasOtherVersion(int row) {
    Winner first = winners[row];
    int[] starts = piece.keys().offsets();
    return first != null
        && first.version()
            != VersionedKeys.version(piece.keys().data(), starts[row], starts[row + 1]);
  }

  private Goal goalOf(int row) {
    Goal goal = Goal.exact(piece.table(), piece.keys(), row);
    goal.take(winners[row]);
    return goal;
  }
}
