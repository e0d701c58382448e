package winnow.lab.peers;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import winnow.lab.larchmere.Report;

/** A running database with an empty {@code trades} table, in a comparison. */
interface Contender extends AutoCloseable {
  /**
   * One way to run the reports.
   *
   * @param preparation statements to run first, untimed
   * @param table what follows FROM
   * @param exact false when it leaves the duplicates in
   */
  record Variant(String name, List<String> preparation, String table, boolean exact) {}

  /** Durably stores a CSV file. Each session is used by one thread at a time. */
  void load(int session, Path csv) throws Exception;

  /** Returns once all that was loaded can be read. */
  default void awaitReadable(long winners) throws Exception {}

  List<Variant> variants();

  /** Adapts a report's SQL. {@code day} counts only for reports on one day. */
  default String tune(String sql, Report report, int day) {
    return sql;
  }

  /** Runs a statement, and returns its rows with '|' between values. */
  List<String> query(String sql) throws Exception;

  /** The processes whose CPU time counts, with their descendants. */
  List<ProcessHandle> processes();

  @Override
  void close() throws IOException;
}
