package winnow.lab.bench;

import java.sql.SQLException;
import java.util.stream.LongStream;
import winnow.lab.cluster.Client;
import winnow.lab.larchmere.Report;
import winnow.lab.larchmere.Workload;

/** The checks at the end of a run. */
record Audit(Client client, Workload workload, Figures figures) {
  /**
   * @param winners of each feed
   * @param totals of all parts: the rows sent, the differing ones, and those sent again
   */
  void check(Questions questions, long[] winners, long[] totals) throws SQLException {
    Tables.recordWinners(client, winners);
    client.retrying(connection -> questions.aggregate(connection, "trades", Report.R1, 0));
    questions.checkAnswers(client);
    long all = LongStream.of(winners).sum();
    figures.check("winners", countAll("", ""), all);
    checkWithin("excluded rows", countAll("excluded.", ""), totals[0] - all, totals[2]);
    checkWithin("differing rows", countAll("excluded.", " WHERE _differs"), totals[1], totals[2]);
  }

  /** A statement that was cut off and sent again may have been stored twice. */
  private void checkWithin(String what, long count, long least, long sentAgain) {
    figures.check(what, count, Math.clamp(count, least, least + sentAgain));
  }

  private long countAll(String schema, String condition) throws SQLException {
    long count = 0;
    for (int table = 0; table < workload.shape().tables(); table++) {
      String sql = "SELECT count(*) FROM " + schema + Workload.tableName(table) + condition;
      count += client.number(sql);
    }
    return count;
  }
}
