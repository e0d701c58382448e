package winnow.lab.promises;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.summarizingLong;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the raw rows of {@link Amendments} give at ever later watermarks, without the cluster's
 * verdicts.
 */
final class AmendedTrades {
  static final int ACCOUNTS = 5;

  /** A query, and its rows joined by spaces. */
  record Question(String sql, Function<AmendedTrades, String> answer) {}

  private record Row(long seq, int id, int version, boolean cancelled, int account, long amount) {
    static Row parse(String text) {
      String[] cells = text.split("\\|", -1);
      return new Row(
          Long.parseLong(cells[0]),
          Integer.parseInt(cells[1]),
          Integer.parseInt(cells[2]),
          cells[3].startsWith("t"),
          Integer.parseInt(cells[4]),
          Long.parseLong(cells[5]));
    }
  }

  private final List<Row> raw;
  private final Set<List<Integer>> keys = new HashSet<>();
  private final Map<Integer, Row> highest = new HashMap<>();

  /** By trade, each winner's version and the one that it replaced. */
  private final Map<Integer, List<String>> replacements = new HashMap<>();

  private int taken;

  AmendedTrades(List<String> rawRows) {
    raw = rawRows.stream().map(Row::parse).toList();
  }

  static String rawRowsOf(String table) {
    return "SELECT _seq, id, version, cancelled, account, amount FROM raw." + table + " ORDER BY 1";
  }

  static Question anyQuestion(String table, SplittableRandom random, IntSupplier anyTrade) {
    String latest = " FROM latest." + table;
    String totals = "count(*), coalesce(sum(amount), 0)" + latest;
    int account = random.nextInt(ACCOUNTS);
    List<Integer> ids =
        IntStream.generate(anyTrade)
            .limit(random.nextBoolean() ? 1 : 20)
            .sorted()
            .distinct()
            .boxed()
            .toList();
    String ofIds = ids.stream().map(String::valueOf).collect(joining(", ", " WHERE id IN (", ")"));
    return switch (random.nextInt(7)) {
      case 0 -> new Question("SELECT " + totals, model -> totals(model.latest()));
      case 1 ->
          new Question(
              "SELECT " + totals + " WHERE account = " + account,
              model -> totals(model.latest().filter(row -> row.account == account)));
      case 2 ->
          new Question(
              "SELECT account, " + totals + " GROUP BY 1 ORDER BY 1", AmendedTrades::byAccount);
      case 3 ->
          new Question(
              "SELECT coalesce(sum(_seq + amount), 0)" + latest,
              model -> String.valueOf(model.latest().mapToLong(row -> row.seq + row.amount).sum()));
      case 4 ->
          new Question(
              "SELECT version, _replaced_version FROM %s WHERE id = %d ORDER BY _seq DESC LIMIT 10"
                  .formatted(table, ids.getLast()),
              model ->
                  model.replacements.getOrDefault(ids.getLast(), List.of()).reversed().stream()
                      .limit(10)
                      .collect(joining(" ")));
      default ->
          new Question(
              "SELECT _seq, amount" + latest + ofIds + " ORDER BY id", model -> model.rowsOf(ids));
    };
  }

  static String createViews(String table) {
    return """
        CREATE MATERIALIZED VIEW IF NOT EXISTS %1$s_sums AS
          SELECT account, id %% 500 AS lot, count(*) AS n, sum(amount) AS total FROM latest.%1$s GROUP BY 1, 2;
        CREATE MATERIALIZED VIEW IF NOT EXISTS %1$s_highest AS SELECT max(amount) AS highest FROM latest.%1$s WHERE id < 100"""
        .formatted(table);
  }

  static Question viewQuestion(String table, SplittableRandom random) {
    String totals = "SELECT coalesce(sum(n), 0), coalesce(sum(total), 0) FROM " + table + "_sums";
    int account = random.nextInt(ACCOUNTS);
    return switch (random.nextInt(3)) {
      case 0 -> new Question(totals, model -> totals(model.latest()));
      case 1 ->
          new Question(
              totals + " WHERE account = " + account,
              model -> totals(model.latest().filter(row -> row.account == account)));
      default ->
          new Question(
              "SELECT coalesce(highest, 0) FROM " + table + "_highest",
              model ->
                  String.valueOf(
                      model
                          .latest()
                          .filter(row -> row.id < 100)
                          .mapToLong(Row::amount)
                          .max()
                          .orElse(0)));
    };
  }

  AmendedTrades advanceTo(long watermark) {
    for (; taken < raw.size() && raw.get(taken).seq < watermark; taken++) {
      Row row = raw.get(taken);
      if (keys.add(List.of(row.id, row.version))) {
        Row before = highest.get(row.id);
        highest.put(row.id, before != null && before.version > row.version ? before : row);
        replacements
            .computeIfAbsent(row.id, _ -> new ArrayList<>())
            .add(row.version + "|" + (before == null ? "" : Math.min(before.version, row.version)));
      }
    }
    return this;
  }

  private Stream<Row> latest() {
    return highest.values().stream().filter(row -> !row.cancelled);
  }

  private String rowsOf(List<Integer> ids) {
    return ids.stream()
        .map(highest::get)
        .filter(Objects::nonNull)
        .filter(row -> !row.cancelled)
        .map(row -> row.seq + "|" + row.amount)
        .collect(joining(" "));
  }

  private String byAccount() {
    return latest()
        .collect(groupingBy(Row::account, TreeMap::new, summarizingLong(Row::amount)))
        .entrySet()
        .stream()
        .map(group -> group.getKey() + "|" + totals(group.getValue()))
        .collect(joining(" "));
  }

  private static String totals(Stream<Row> rows) {
    return totals(rows.collect(summarizingLong(Row::amount)));
  }

  private static String totals(LongSummaryStatistics amounts) {
    return amounts.getCount() + "|" + amounts.getSum();
  }
}
