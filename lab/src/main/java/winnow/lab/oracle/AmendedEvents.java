package winnow.lab.oracle;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import winnow.lab.cluster.Sql;

/**
 * A growing table {@code events} whose trades are amended, cancelled and resent in any order.
 * PostgreSQL gets every row that is sent, and works out the table and its latest rows by plain
 * queries.
 */
final class AmendedEvents {
  private static final String COLUMNS =
      "venue text, id bigint, version int, cancelled boolean, account text, day date, quantity bigint, amount numeric(18,2)";
  private static final String NAMES =
      "venue, id, version, cancelled, account, day, quantity, amount";
  private static final String VIEW =
      "CREATE VIEW holdings AS SELECT account, sum(quantity) AS held FROM latest.events GROUP BY account";
  private static final int ROWS_PER_COPY = 900;
  private static final int STEPS = 4;

  private record Cut(long watermark, int rows) {}

  private final Connection winnow;
  private final Connection postgres;
  private final Dice dice;
  private int sent;
  private int trades;

  private AmendedEvents(Connection winnow, Connection postgres, long seed) {
    this.winnow = winnow;
    this.postgres = postgres;
    this.dice = new Dice(seed);
  }

  /**
   * Compares the queries of {@code amendments.sql} as the table grows, and then at each past size.
   */
  static void compare(Oracle oracle, Connection winnow, Connection postgres, long seed, int rows)
      throws SQLException {
    AmendedEvents table = new AmendedEvents(winnow, postgres, seed);
    List<String> queries = Oracle.lines("amendments.sql");
    table.create();
    List<Cut> cuts = new ArrayList<>();
    for (int step = 0; step <= STEPS; step++) {
      cuts.add(table.grow(step < STEPS ? rows / STEPS : 20));
      table.derive(cuts.getLast());
      oracle.compareWritten(queries);
    }
    for (Cut cut : cuts) {
      Sql.execute(winnow, "SET winnow.as_of = " + cut.watermark);
      table.derive(cut);
      oracle.compareWritten(queries);
    }
    Sql.execute(winnow, "RESET winnow.as_of");
  }

  private void create() throws SQLException {
    Sql.execute(winnow, "DROP TABLE IF EXISTS events CASCADE");
    Sql.execute(
        winnow,
        "CREATE TABLE events (%s, PRIMARY KEY (venue, id, version)) WITH (version_column = version, cancel_column = cancelled)"
            .formatted(COLUMNS));
    Sql.execute(winnow, VIEW);
    Sql.execute(postgres, "CREATE SCHEMA IF NOT EXISTS latest; DROP TABLE IF EXISTS sent_events");
    Sql.execute(postgres, "CREATE TABLE sent_events (n int, " + COLUMNS + ")");
  }

  private void derive(Cut cut) throws SQLException {
    Sql.execute(
        postgres,
        """
      DROP TABLE IF EXISTS events, latest.events CASCADE;
      CREATE TABLE events AS SELECT %s, CASE WHEN before IS NOT NULL THEN least(before, version) END AS _replaced_version FROM (
        SELECT *, max(version) OVER (PARTITION BY venue, id ORDER BY n ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS before
        FROM (SELECT DISTINCT ON (venue, id, version) * FROM sent_events WHERE n < %d ORDER BY venue, id, version, n) w) b;
      CREATE TABLE latest.events AS SELECT * FROM (
        SELECT DISTINCT ON (venue, id) %1$s FROM events ORDER BY venue, id, version DESC) l WHERE cancelled IS NOT TRUE;
      ALTER TABLE latest.events ADD PRIMARY KEY (venue, id);
      ANALYZE events, latest.events"""
            .formatted(NAMES, cut.rows));
    Sql.execute(postgres, VIEW);
  }

  private Cut grow(int rows) throws SQLException {
    for (int end = sent + rows; sent < end; ) {
      StringBuilder plain = new StringBuilder();
      StringBuilder numbered = new StringBuilder();
      for (int last = Math.min(end, sent + ROWS_PER_COPY); sent < last; sent++) {
        String line = line();
        plain.append(line);
        numbered.append(sent).append(',').append(line);
      }
      Sql.copy(winnow, "events", plain.toString());
      Sql.copy(postgres, "sent_events", numbered.toString());
    }
    return new Cut(Sql.number(winnow, "SELECT watermark()"), sent);
  }

  /** The first three trades are amended all the time. */
  private String line() {
    int id =
        dice.percent(60)
            ? trades++
            : dice.pick(
                List.of(
                    dice.between(0, 2),
                    dice.between(0, trades),
                    Math.max(0, trades - dice.between(1, 50))));
    return "%s,%d,%d,%s,%s,2026-03-%02d,%s,%d.%02d\n"
        .formatted(
            List.of("XLON", "XNYS", "é").get(id % 3),
            id,
            dice.between(-1, 3) + (id < 3 ? sent / 20 : 0),
            dice.percent(10) ? "t" : dice.pick("f", "f", ""),
            dice.percent(5) ? "" : "A" + dice.between(0, dice.percent(2) ? 400 : 30),
            1 + id / 2000 % 28,
            dice.percent(10) ? "" : dice.between(-500, 500),
            dice.between(-9000, 9000),
            dice.between(0, 99));
  }
}
