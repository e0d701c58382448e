package winnow.lab.promises;

import com.dynatrace.hash4j.hashing.Hashing;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * A read path, as SQL and as the answer that it must give. The SQL adds {@code watermark()} as a
 * last column, which the expected rows leave out.
 */
interface Query {
  String sql(String table);

  List<String> expected(Truth truth, long watermark);

  /** A hash of the rows that ignores their order, and counts a repeated row twice. */
  static long digest(List<String> rows) {
    return rows.stream().mapToLong(Hashing.komihash5_0()::hashCharsToLong).sum();
  }

  /** The three faces of a table. */
  enum View {
    WINNERS("", ""),
    RAW("raw.", ", _excluded"),
    EXCLUDED("excluded.", ", _winner_seq, _differs");

    private final String schema;
    private final String columns;

    View(String schema, String columns) {
      this.schema = schema;
      this.columns = columns;
    }

    String of(String table) {
      return schema + table;
    }

    boolean shows(boolean excluded) {
      return this == RAW || excluded == (this == EXCLUDED);
    }

    String select(String table) {
      return "SELECT "
          + Write.COLUMNS
          + ", _seq"
          + columns
          + ", watermark() FROM "
          + schema
          + table;
    }

    String text(Truth truth, int row) {
      return truth.text(row)
          + switch (this) {
            case WINNERS -> "";
            case RAW -> truth.isExcluded(row) ? "|t" : "|f";
            case EXCLUDED ->
                "|" + truth.seq(truth.winner(row)) + (truth.differs(row) ? "|t" : "|f");
          };
    }
  }

  /** The watermark alone. */
  record Watermark() implements Query {
    @Override
    public String sql(String table) {
      return "SELECT 1, watermark()";
    }

    @Override
    public List<String> expected(Truth truth, long watermark) {
      return List.of("1");
    }
  }

  /** Count and sum over all history, of all rows or only those with an old day. */
  record Totals(View view, boolean byVenue, boolean oldOnly) implements Query {
    @Override
    public String sql(String table) {
      return "SELECT %scount(*), sum(amount), watermark() FROM %s%s%s"
          .formatted(
              byVenue ? "venue, " : "",
              view.schema + table,
              oldOnly ? " WHERE day < DATE '" + Write.OLD_BEFORE + "'" : "",
              byVenue ? " GROUP BY venue" : "");
    }

    @Override
    public List<String> expected(Truth truth, long watermark) {
      long[] totals = truth.totals(-1, 0, watermark);
      long[] counts = new long[Write.VENUES];
      long[] cents = new long[Write.VENUES];
      for (int venue = 0; venue < Write.VENUES; venue++) {
        for (int kind = 0; kind < 2 * Write.Day.values().length; kind++) {
          Write.Day day = Write.Day.values()[kind / 2];
          boolean excluded = kind % 2 == 1;
          if (view.shows(excluded) && (day == Write.Day.OLD || !oldOnly)) {
            counts[byVenue ? venue : 0] += totals[Truth.place(venue, day, excluded)];
            cents[byVenue ? venue : 0] += totals[Truth.place(venue, day, excluded) + 1];
          }
        }
      }
      List<String> rows = new ArrayList<>();
      for (int venue = 0; venue < Write.VENUES; venue++) {
        if (counts[venue] > 0) {
          String name = byVenue ? Write.venue(venue) + "|" : "";
          rows.add(name + counts[venue] + "|" + BigDecimal.valueOf(cents[venue], 2));
        }
      }
      return rows.isEmpty() && !byVenue ? List.of("0|") : rows;
    }
  }

  /** The rows in a range of sequence numbers. */
  record Scan(View view, long from, long to) implements Query {
    @Override
    public String sql(String table) {
      return view.select(table) + " WHERE _seq >= " + from + " AND _seq < " + to;
    }

    @Override
    public List<String> expected(Truth truth, long watermark) {
      List<String> rows = new ArrayList<>();
      int end = truth.rowsBelow(Math.min(to, watermark));
      for (int row = truth.rowsBelow(from); row < end; row++) {
        if (view.shows(truth.isExcluded(row))) {
          rows.add(view.text(truth, row));
        }
      }
      return rows;
    }
  }

  /** The last rows, which each holder picks and the coordinator merges. */
  record Newest(View view) implements Query {
    private static final int ROWS = 20;

    @Override
    public String sql(String table) {
      return view.select(table) + " ORDER BY _seq DESC LIMIT " + ROWS;
    }

    @Override
    public List<String> expected(Truth truth, long watermark) {
      List<String> rows = new ArrayList<>();
      for (int row = truth.rowsBelow(watermark) - 1; row >= 0 && rows.size() < ROWS; row--) {
        if (view.shows(truth.isExcluded(row))) {
          rows.add(view.text(truth, row));
        }
      }
      return rows;
    }
  }

  /** Some raw rows joined to their keys' winners. Both sides must be read at one watermark. */
  record WinnersOf(long from, long to) implements Query {
    @Override
    public String sql(String table) {
      return "SELECT r._seq, w._seq, watermark() FROM raw.%s r JOIN %s w USING (venue, id) WHERE r._seq >= %d AND r._seq < %d"
          .formatted(table, table, from, to);
    }

    @Override
    public List<String> expected(Truth truth, long watermark) {
      return IntStream.range(truth.rowsBelow(from), truth.rowsBelow(Math.min(to, watermark)))
          .mapToObj(row -> truth.seq(row) + "|" + truth.seq(truth.winner(row)))
          .toList();
    }
  }

  /** The keys that occur twice or more in a range of sequence numbers, found among many groups. */
  record RepeatedKeys(Ids ids, View view, long from, long to) implements Query {
    @Override
    public String sql(String table) {
      return "SELECT venue, id, count(*), watermark() FROM %s WHERE _seq >= %d AND _seq < %d GROUP BY venue, id HAVING count(*) > 1"
          .formatted(view.schema + table, from, to);
    }

    @Override
    public List<String> expected(Truth truth, long watermark) {
      Map<Integer, Integer> counts = new HashMap<>();
      IntStream.range(truth.rowsBelow(from), truth.rowsBelow(Math.min(to, watermark)))
          .filter(row -> view.shows(truth.isExcluded(row)))
          .forEach(row -> counts.merge(truth.key(row), 1, Integer::sum));
      List<String> rows = new ArrayList<>();
      counts.forEach(
          (key, count) -> {
            if (count > 1) {
              rows.add(Write.venue(key) + "|" + ids.value(key / Write.VENUES) + "|" + count);
            }
          });
      return rows;
    }
  }

  /** One row by its whole key, which goes through the key index. */
  record LookUp(Ids ids, int key) implements Query {
    @Override
    public String sql(String table) {
      return View.WINNERS.select(table)
          + " WHERE venue = '"
          + Write.venue(key)
          + "' AND id = "
          + ids.literal(key / Write.VENUES);
    }

    @Override
    public List<String> expected(Truth truth, long watermark) {
      List<String> rows = new ArrayList<>();
      truth.ifWinner(key, watermark, row -> rows.add(truth.text(row)));
      return rows;
    }
  }

  /** The winners of some neighbouring keys, found by scanning all history. */
  record KeyRange(Ids ids, int firstId, int endId) implements Query {
    @Override
    public String sql(String table) {
      return View.WINNERS.select(table)
          + " WHERE id >= "
          + ids.literal(firstId)
          + " AND id < "
          + ids.literal(endId);
    }

    @Override
    public List<String> expected(Truth truth, long watermark) {
      List<String> rows = new ArrayList<>();
      IntConsumer add = row -> rows.add(truth.text(row));
      for (long key = (long) firstId * Write.VENUES; key < (long) endId * Write.VENUES; key++) {
        truth.ifWinner(key, watermark, add);
      }
      return rows;
    }
  }
}
