package winnow.lab.promises;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.lab.promises.Write.Day;

/**
 * Counts and sums that a server may answer from totals instead of rows: filtered or grouped by
 * columns that repeat, and over ranges that take in some segments whole and cut through others.
 *
 * @param venues the venues to keep, or none for all
 * @param write the one statement whose rows to keep, or -1
 * @param from the lowest sequence number to keep
 * @param to the first one not to keep
 */
record Sums(View view, By by, Set<Integer> venues, Days days, int write, long from, long to)
    implements Query {
  /** The grouping. */
  enum By {
    NOTHING(""),
    VENUE("venue"),
    LOWER_VENUE("lower(venue)"),
    DAY_UNKNOWN("day IS NULL");

    private final String sql;

    By(String sql) {
      this.sql = sql;
    }

    private String label(int venue, Day day) {
      return switch (this) {
        case NOTHING -> "";
        case VENUE -> Write.venue(venue) + "|";
        case LOWER_VENUE -> "v" + venue + "|";
        case DAY_UNKNOWN -> day == Day.UNKNOWN ? "t|" : "f|";
      };
    }
  }

  /** The filter on the day. */
  enum Days {
    ALL("", Day.values()),
    KNOWN("day IS NOT NULL", Day.RECENT, Day.OLD),
    UNKNOWN("day IS NULL", Day.UNKNOWN),
    RECENT("day >= DATE '" + Write.OLD_BEFORE + "'", Day.RECENT),
    OLD("day < DATE '" + Write.OLD_BEFORE + "'", Day.OLD),
    /** As {@link #KNOWN}, but as a range, which a summary must not apply to NULLs. */
    ANY("day > DATE '1900-01-01'", Day.RECENT, Day.OLD);

    private final String sql;
    private final int kept;

    Days(String sql, Day... kept) {
      this.sql = sql;
      this.kept = Stream.of(kept).mapToInt(day -> 1 << day.ordinal()).sum();
    }

    private List<Day> kept() {
      return Stream.of(Day.values()).filter(day -> (kept >> day.ordinal() & 1) == 1).toList();
    }
  }

  /** Most draws test or group by one column only, as stored totals require. */
  static Sums draw(RandomGenerator random, View view, long watermark, int writes) {
    int column = random.nextInt(8);
    boolean venue = column <= 2 || column == 7;
    boolean day = column == 3 || column == 4 || column == 7;
    Set<Integer> venues = new TreeSet<>();
    for (int left = venue ? random.nextInt(3) : 0; left > 0; left--) {
      venues.add(random.nextInt(Write.VENUES));
    }
    By grouped = !venue ? By.DAY_UNKNOWN : random.nextBoolean() ? By.VENUE : By.LOWER_VENUE;
    int back = random.nextInt(random.nextBoolean() ? writes + 1 : Math.min(writes + 1, 500));
    long from = random.nextInt(4) == 0 ? random.nextLong(watermark + 1) : 0;
    return new Sums(
        view,
        (venue || day) && random.nextBoolean() ? grouped : By.NOTHING,
        venues,
        day ? Days.values()[random.nextInt(Days.values().length)] : Days.ALL,
        column == 5 ? writes - back : -1,
        from,
        random.nextInt(4) == 0 ? random.nextLong(from, watermark + 1) : Long.MAX_VALUE);
  }

  @Override
  public String sql(String table) {
    String names =
        venues.stream().map(at -> "'" + Write.venue(at) + "'").collect(Collectors.joining(", "));
    String where =
        List.of(
                venues.isEmpty()
                    ? ""
                    : venues.size() == 1 ? "venue = " + names : "venue IN (" + names + ")",
                days.sql,
                write < 0 ? "" : "write_id = " + write,
                from == 0 ? "" : "_seq >= " + from,
                to == Long.MAX_VALUE ? "" : "_seq < " + to)
            .stream()
            .filter(test -> !test.isEmpty())
            .collect(Collectors.joining(" AND "));
    return "SELECT %scount(*), sum(amount), sum(line), watermark() FROM %s%s%s"
        .formatted(
            by == By.NOTHING ? "" : by.sql + ", ",
            view.of(table),
            where.isEmpty() ? "" : " WHERE " + where,
            by == By.NOTHING ? "" : " GROUP BY 1");
  }

  @Override
  public List<String> expected(Truth truth, long watermark) {
    long[] totals = truth.totals(write, from, Math.min(to, watermark));
    Map<String, long[]> groups = new TreeMap<>();
    for (int venue = 0; venue < Write.VENUES; venue++) {
      for (Day day : days.kept()) {
        for (boolean excluded : new boolean[] {false, true}) {
          int at = Truth.place(venue, day, excluded);
          if (totals[at] > 0
              && view.shows(excluded)
              && (venues.isEmpty() || venues.contains(venue))) {
            long[] sums = groups.computeIfAbsent(by.label(venue, day), _ -> new long[Truth.SUMS]);
            for (int sum = 0; sum < Truth.SUMS; sum++) {
              sums[sum] += totals[at + sum];
            }
          }
        }
      }
    }
    if (groups.isEmpty() && by == By.NOTHING) {
      return List.of("0||");
    }
    return groups.entrySet().stream()
        .map(group -> group.getKey() + text(group.getValue()))
        .toList();
  }

  private static String text(long[] sums) {
    return sums[0] + "|" + BigDecimal.valueOf(sums[1], 2) + "|" + sums[2];
  }
}
