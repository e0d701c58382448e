package winnow.query.split;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.rows.segment.Values;
import winnow.verdict.shard.KeyLookup;

/**
 * Compares some losers with their winners, in the columns that the table had when each loser came.
 * So no later drop changes a finding. For one use.
 */
final class Differences {
  private final Batch losers;
  private final List<Field> fields;
  private final long @Nullable [] loserSeqs;
  private final long[] winners;

  // The losers of each winner, as chains of their rows that end in -1.
  private final long[] seqs;
  private final int[] firsts;
  private final int[] next;

  /**
   * The losers have the columns that are compared, in the table's form. An expired winner is
   * absent, and its losers' answer is NULL.
   *
   * @param loserSeqs null unless it {@link #needsNumbers}
   */
  Differences(Batch losers, List<Field> fields, long @Nullable [] loserSeqs, long[] winners) {
    this.fields = fields;
    this.loserSeqs = loserSeqs;
    this.losers = losers;
    this.winners = winners;

    seqs = Arrays.stream(winners).sorted().distinct().toArray();
    firsts = new int[seqs.length];
    next = new int[losers.rows()];
    Arrays.fill(firsts, -1);
    for (int row = 0; row < next.length; row++) {
      int winner = Arrays.binarySearch(seqs, winners[row]);
      next[row] = firsts[winner];
      firsts[winner] = row;
    }
  }

  /**
   * Each page of winners is compared as it comes, so wide winners of narrow losers fit too.
   *
   * @param found the winners' values, and then their numbers
   */
  Column find(Table table, Batches found) {
    long[] differs = new long[losers.rows()];
    int paired = 0;
    for (Batch batch = found.next(); batch != null; batch = found.next()) {
      long[] numbers = ((LongColumn) batch.columns().getLast()).values();
      for (int winner = 0; winner < batch.rows(); winner++) {
        for (int row = firstLoserOf(numbers[winner]); row >= 0; row = next[row]) {
          differs[row] = differ(row, batch, winner) ? 1 : 0;
          paired++;
        }
      }
    }
    boolean[] expired = paired == losers.rows() ? null : new boolean[losers.rows()];
    for (int row = 0; expired != null && row < expired.length; row++) {
      expired[row] = winners[row] == KeyLookup.ABSENT;
      paired += expired[row] ? 1 : 0;
    }
    if (paired != losers.rows()) {
      throw noWinner(table);
    }
    return new LongColumn(differs, expired, differs.length);
  }

  private int firstLoserOf(long seq) {
    int winner = Arrays.binarySearch(seqs, seq);
    return winner < 0 ? -1 : firsts[winner];
  }

  private boolean differ(int row, Batch found, int winner) {
    for (int i = 0; i < losers.columns().size(); i++) {
      if (!Values.same(losers.column(i), row, found.column(i), winner)
          && (loserSeqs == null || fields.get(i).outlasts(loserSeqs[row]))) {
        return true;
      }
    }
    return false;
  }

  /** Whether these columns count only for losers with some sequence numbers. */
  static boolean needsNumbers(Table table, List<Integer> compared) {
    return compared.stream().anyMatch(column -> table.fields().get(column).isDropped());
  }

  static WinnowException noWinner(Table table) {
    return new WinnowException(
        SqlState.DATA_CORRUPTED,
        "the key index names no winner for an excluded row of " + table.name(),
        "Run winnow verify.");
  }
}
