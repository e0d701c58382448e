package winnow.lab.promises;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * The statements with the highest amounts, which a server may find without making every group.
 *
 * @param filtered adds a test that all rows pass, but which stored totals cannot answer
 */
record TopWrites(View view, boolean filtered) implements Query {
  private static final int ROWS = 5;

  private record Group(int write, long rows, long cents) {}

  @Override
  public String sql(String table) {
    return "SELECT write_id, count(*), sum(amount), watermark() FROM %s%s GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT %d"
        .formatted(view.of(table), filtered ? " WHERE line + 1 > 0" : "", ROWS);
  }

  @Override
  public List<String> expected(Truth truth, long watermark) {
    Comparator<Group> worstFirst =
        Comparator.comparingLong(Group::cents).thenComparingInt(group -> -group.write);
    PriorityQueue<Group> best = new PriorityQueue<>(worstFirst);
    int end = truth.rowsBelow(watermark);
    for (int write = 0; write < truth.writes(); write++) {
      long[] sums = truth.sumsOfWrite(write, view, end);
      if (sums[0] > 0) {
        best.add(new Group(write, sums[0], sums[1]));
      }
      if (best.size() > ROWS) {
        best.remove();
      }
    }
    return best.stream()
        .map(group -> group.write + "|" + group.rows + "|" + BigDecimal.valueOf(group.cents, 2))
        .toList();
  }
}
