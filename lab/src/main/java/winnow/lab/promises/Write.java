package winnow.lab.promises;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.SplittableRandom;

/**
 * The rows of one statement. Every row names its statement and line, and its other values follow
 * from those, so any row that comes back can be traced and checked.
 *
 * @param id its place in the history's list
 * @param keys each line's key, as a number
 */
record Write(int id, Form form, Ids ids, int[] keys) {
  static final int VENUES = 7;
  static final String COLUMNS = "venue, id, write_id, line, day, amount";
  static final LocalDate OLD_BEFORE = LocalDate.of(2020, 1, 1);
  private static final LocalDate TODAY = LocalDate.of(2026, 1, 5);

  /** How the rows are sent. */
  enum Form {
    COPY,
    BINARY_COPY,
    INSERT,
    /** Two INSERTs and COMMIT. */
    TRANSACTION,
    /** A prepared INSERT for each row, and COMMIT. */
    BATCH,
    /** A prepared INSERT for each row with no BEGIN, which only the pipeline's end acknowledges. */
    PIPELINE,
    /** CSV posted to the same node's HTTP port. */
    HTTP,
    /** The same with gzipped JSON Lines. */
    HTTP_JSON,
    /** A COPY too large to become readable all at once. */
    BULK,
    /** A file given to {@code winnow load}. */
    LOAD,
    /** A message that a broker acknowledges, and that the cluster fetches when it can. */
    KAFKA,
    /** Must store nothing. */
    ROLLBACK,
    /** A COPY that ends in a bad row, and must store nothing. */
    MALFORMED;

    boolean isHttp() {
      return this == HTTP || this == HTTP_JSON;
    }

    /** Whether one attempt may store its rows several times. */
    boolean resendsItself() {
      return this == LOAD || this == KAFKA;
    }

    /** Whether a success means that the cluster has numbered the rows. */
    boolean isAcknowledged() {
      return stores() && this != KAFKA;
    }

    boolean stores() {
      return this != ROLLBACK && this != MALFORMED;
    }
  }

  /** What a row has for its day. */
  enum Day {
    RECENT,
    OLD,
    UNKNOWN
  }

  static String createTable(String table, Ids ids) {
    return "CREATE TABLE IF NOT EXISTS "
        + table
        + " (venue text, id "
        + ids.type()
        + ", write_id int, line int, day date, amount numeric(18,2),"
        + " PRIMARY KEY (venue, id))";
  }

  static String venue(int key) {
    return "V" + key % VENUES;
  }

  private long bits(int line) {
    return new SplittableRandom((long) id << 32 | line).nextLong() >>> 1;
  }

  long cents(int line) {
    return bits(line) % 100_000_000 - 1_000_000;
  }

  /** One row in 50 has a day years old, and one has none. */
  Day day(int line) {
    long drawn = (bits(line) >>> 40) % 50;
    return drawn == 0 ? Day.OLD : drawn == 1 ? Day.UNKNOWN : Day.RECENT;
  }

  String[] values(int line) {
    return row(line).split("\\|");
  }

  /** The row as a query returns it. */
  String row(int line) {
    int back = (int) (bits(line) >>> 50);
    Object day =
        switch (day(line)) {
          case RECENT -> TODAY.plusDays(id / 1000);
          case OLD -> OLD_BEFORE.minusDays(1 + back);
          case UNKNOWN -> "";
        };
    return venue(keys[line])
        + "|"
        + ids.value(keys[line] / VENUES)
        + "|"
        + id
        + "|"
        + line
        + "|"
        + day
        + "|"
        + BigDecimal.valueOf(cents(line), 2);
  }
}
