package winnow.lab.oracle;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.lab.oracle.Dataset.Table;
import winnow.lab.oracle.Terms.Value;

/** Writes random queries that have exactly one right answer. */
final class Queries {
  /**
   * A query to compare.
   *
   * @param ordered whether its ORDER BY decides the order of all rows
   * @param total whether every part of it is computed for every row, so that errors must agree
   */
  record Case(String sql, boolean ordered, boolean total) {}

  /** A FROM item, or a query, and its columns. */
  private record Rows(String sql, List<Value> columns) {}

  private static final int DEPTH = 2;
  private static final List<String> AGGREGATES =
      List.of(
          "I count(*)",
          "I count({X})",
          "I count(distinct {X})",
          "N sum({I})::numeric",
          "N sum({N})",
          "N sum(distinct round({N}, 1))",
          "N avg({N})",
          "N avg({I})",
          "I {min|max}({I})",
          "N {min|max}(round({N}, 3))",
          "T {min|max}({T}::text)",
          "D {min|max}({D})",
          "S {min|max}({S})",
          "B bool_{and|or}({B})",
          "N percentile_disc({0|0.3|1}) within group (order by round({N}, 2) {asc|desc})",
          "F percentile_cont({0.5|0.75}) within group (order by {I})",
          "T mode() within group (order by {T}::text {asc|desc}) filter (where {B})",
          "I bit_xor({I})",
          "T string_agg(distinct {T}::text, '{,|}')",
          "T array_agg(distinct {I}) filter (where {B})::text",
          "T array_to_string(array_agg(distinct {D}), '/', '-')",
          "N sum({N}) filter (where {B})",
          "I count(*) filter (where {B})");
  private static final List<String> WINDOWS =
      List.of(
          "rank() over (%1$s %2$s)",
          "dense_rank() over (%1$s %2$s)",
          "{percent_rank|cume_dist}() over (%1$s %2$s)",
          "count({X}) over (%1$s)",
          "sum({N}) over (%1$s %2$s)",
          "sum({I}) over (%1$s %2$s groups between {1|2} preceding and {current row|1 following})",
          "row_number() over (%1$s %2$s, %3$s)",
          "ntile({1|3|50}) over (%1$s %2$s, %3$s)",
          "{lag|lead}({X}{|, 2|, 0}) over (%1$s %2$s, %3$s)",
          "{first|last}_value({X}) over (%1$s %2$s, %3$s)",
          "{sum|count|max}({I}) over (%1$s %2$s {range|groups} between {unbounded preceding|current row} and {current row|unbounded following} exclude {current row|group|ties})",
          "{first|last}_value({X}) over (%1$s %2$s, %3$s rows between {1|3} preceding and {0|2} following exclude current row)",
          "{sum|avg|min|max|count}({I}) over (%1$s %2$s, %3$s rows between {2 preceding|unbounded preceding|current row} and {current row|3 following|unbounded following})",
          "{sum|count}({N}) over (%1$s order by k {asc|desc} range between {0|2} preceding and {1|5} following)");

  private final Dice dice;
  private int aliases;

  Queries(long seed) {
    this.dice = new Dice(seed);
  }

  Case next() {
    int shape = dice.between(0, 99);
    if (shape < 30) {
      Rows from = table(Dataset.T);
      return new Case(
          "select " + terms(from).any(dice.between(1, 3)).sql() + " from " + from.sql(),
          false,
          true);
    } else if (shape < 38) {
      return new Case(windowed(), false, false);
    } else if (shape < 40) {
      return new Case(recursive(), false, false);
    }
    Rows query = query(DEPTH, List.of());
    return dice.percent(25)
        ? new Case(sorted(query, 50).sql(), true, false)
        : new Case(query.sql(), false, false);
  }

  private Terms terms(Rows from) {
    return new Terms(dice, from.columns());
  }

  /** The outputs are c0, c1 and so on. {@code outer} are an enclosing query's columns. */
  private Rows query(int depth, List<Value> outer) {
    int shape = dice.between(0, 99);
    if (depth > 0 && shape < 12) {
      return combined(depth, outer);
    }
    if (depth > 0 && shape < 17) {
      Rows named = query(depth - 1, outer);
      String name = "q" + aliases++;
      Rows from = join(named(name, named.columns()), named(name, named.columns()), 0);
      Rows body = select(from, 0, outer, List.of(terms(from).key(1), terms(from).key(0)), "");
      return new Rows("with " + name + " as (" + named.sql() + ") " + body.sql(), body.columns());
    }
    Rows from = from(depth, outer);
    Terms terms = terms(from);
    if (shape < 50) {
      return grouped(from, depth, outer);
    }
    List<Value> outputs = new ArrayList<>(dice.several(1, 3, () -> terms.key(dice.between(0, 2))));
    if (depth > 0 && dice.percent(30)) {
      outputs.add(
          dice.percent(50) ? scalar(from, depth) : new Value(test(from, depth), Sort.BOOLEAN));
    }
    Rows plain = select(from, depth, outer, outputs, "");
    return dice.percent(15)
        ? new Rows(plain.sql().replaceFirst("select", "select distinct"), plain.columns())
        : plain;
  }

  private Rows select(Rows from, int depth, List<Value> outer, List<Value> outputs, String rest) {
    List<String> conditions =
        new ArrayList<>(dice.several(0, 1, () -> terms(from).of(Sort.BOOLEAN, 2)));
    if (!outer.isEmpty()) {
      conditions.add(link(from.columns(), outer));
    }
    if (depth > 0 && dice.percent(30)) {
      conditions.add(
          test(from, depth) + (dice.percent(20) ? " or " + terms(from).of(Sort.BOOLEAN, 1) : ""));
    }
    List<Value> columns =
        IntStream.range(0, outputs.size())
            .mapToObj(i -> new Value("c" + i, outputs.get(i).sort()))
            .toList();
    String list =
        IntStream.range(0, outputs.size())
            .mapToObj(i -> outputs.get(i).sql() + " as c" + i)
            .collect(joining(", "));
    String where =
        conditions.isEmpty() ? "" : " where (" + String.join(") and (", conditions) + ")";
    return new Rows("select " + list + " from " + from.sql() + where + rest, columns);
  }

  private Rows grouped(Rows from, int depth, List<Value> outer) {
    Terms terms = terms(from);
    List<Value> keys = dice.several(0, 2, () -> terms.key(dice.between(0, 1)));
    String positions =
        IntStream.rangeClosed(1, keys.size()).mapToObj(String::valueOf).collect(joining(", "));
    String rest =
        keys.isEmpty()
            ? ""
            : " group by "
                + (dice.percent(20) && areDistinctColumns(keys)
                    ? dice.pick("rollup", "cube") + "(" + positions + ")"
                    : positions);
    if (dice.percent(25)) {
      rest +=
          " having "
              + aggregate(terms).sql()
              + dice.pick(" is not null", " is null or count(*) > 2");
    }
    List<Value> results = dice.several(1, 3, () -> aggregate(terms));
    boolean outermost = depth == DEPTH;
    return select(
        from,
        depth,
        outer,
        concat(keys, outermost ? results : results.stream().map(Terms::asKey).toList()),
        rest);
  }

  /** Before version 18, PostgreSQL mixes up constant or repeated keys of grouping sets. */
  private static boolean areDistinctColumns(List<Value> keys) {
    return Set.copyOf(keys).size() == keys.size()
        && keys.stream()
            .allMatch(key -> key.sql().matches("(round)?\\(?a\\d+\\.\\w+(, 2\\)|\\)::text)?"));
  }

  private Value aggregate(Terms terms) {
    String template = dice.pick(AGGREGATES);
    String sql = terms.fill(template.substring(2), sort -> terms.of(sort, dice.between(0, 1)));
    Sort sort = Sort.of(template.charAt(0));
    return new Value(sql, sort);
  }

  private Rows combined(int depth, List<Value> outer) {
    Rows first = query(depth - 1, outer);
    Rows from = from(0, outer);
    List<Value> outputs = first.columns().stream().map(c -> terms(from).key(c.sort(), 0)).toList();
    String operator =
        dice.pick("union", "union all", "intersect", "intersect all", "except", "except all");
    String second = select(from, 0, dice.percent(50) ? outer : List.of(), outputs, "").sql();
    Rows both =
        derived(
            new Rows("(" + first.sql() + ") " + operator + " (" + second + ")", first.columns()),
            "");
    List<Value> spelled = both.columns().stream().map(Terms::asKey).toList();
    return dice.percent(30) ? grouped(both, 0, List.of()) : select(both, 0, List.of(), spelled, "");
  }

  /** Follows a table's links from some of its rows, for a few steps. */
  private String recursive() {
    Rows seed = table(Dataset.U);
    Rows step = table(dice.percent(50) ? Dataset.T : Dataset.W);
    return "with recursive r (n, hops) as (select (%s)::bigint, 0 from %s where %s union select (%s)::bigint, hops + 1 from r join %s on %s = r.n where hops < 3) select * from r"
        .formatted(
            terms(seed).of(Sort.INTEGER, 0),
            seed.sql(),
            terms(seed).of(Sort.BOOLEAN, 1),
            terms(step).of(Sort.INTEGER, 0),
            step.sql(),
            terms(step).of(Sort.INTEGER, 0));
  }

  private Rows sorted(Rows query, int limitPercent) {
    String order =
        query.columns().stream()
            .map(c -> c.sql() + dice.pick("", "", " desc", " nulls first", " desc nulls last"))
            .collect(joining(", "));
    String limit =
        dice.percent(limitPercent)
            ? dice.pick(
                " limit 1",
                " limit 7",
                " limit 5 offset 2",
                " offset 3",
                " fetch first 2 rows with ties",
                " limit (select count(*) from w)")
            : "";
    return new Rows(query.sql() + " order by " + order + limit, query.columns());
  }

  /** Inside a correlated subquery the tables are small, as PostgreSQL runs it for each row. */
  private Rows from(int depth, List<Value> outer) {
    Rows first = source(depth, outer, outer.isEmpty() && depth == DEPTH);
    for (int joins = 0; joins < 2 && dice.percent(depth > 0 ? 35 : 10); joins++) {
      first = join(first, source(depth, List.of(), false), depth);
    }
    if (dice.percent(4)) {
      String end = "(" + terms(first).of(Sort.INTEGER, 0) + " % 4)::int";
      Rows series =
          named(
              "(select n from generate_series(1, " + end + ") n)",
              List.of(new Value("n", Sort.INTEGER)));
      return new Rows(
          first.sql() + dice.pick(" join", " left join") + " lateral " + series.sql() + " on true",
          concat(first.columns(), series.columns()));
    }
    if (depth > 0 && dice.percent(6)) {
      Rows lateral = derived(limited(query(depth - 1, first.columns())), "lateral ");
      return new Rows(
          first.sql() + dice.pick(" join ", " left join ") + lateral.sql() + " on true",
          concat(first.columns(), lateral.columns()));
    }
    return first;
  }

  private Rows limited(Rows query) {
    return dice.percent(30) ? sorted(query, 100) : query;
  }

  private Rows source(int depth, List<Value> outer, boolean large) {
    if (depth > 0 && dice.percent(20)) {
      return derived(limited(query(depth - 1, dice.percent(50) ? outer : List.of())), "");
    }
    if (large && dice.percent(65)) {
      return table(Dataset.T);
    }
    return table(dice.percent(4) ? Dataset.NOTHING : dice.percent(50) ? Dataset.U : Dataset.W);
  }

  private Rows table(Table table) {
    return named(
        table.name(),
        table.columns().stream()
            .flatMap(c -> Stream.ofNullable(c.sort()).map(sort -> new Value(c.name(), sort)))
            .toList());
  }

  private Rows derived(Rows query, String prefix) {
    return named(prefix + "(" + query.sql() + ")", query.columns());
  }

  private Rows named(String source, List<Value> columns) {
    String alias = "a" + aliases++;
    return new Rows(
        source + " " + alias,
        columns.stream().map(c -> new Value(alias + "." + c.sql(), c.sort())).toList());
  }

  private Rows join(Rows left, Rows right, int depth) {
    String kind = dice.pick("join", "join", "left join", "left join", "right join", "full join");
    List<Value> both = concat(left.columns(), right.columns());
    String condition = comparison(left.columns(), right.columns(), "=");
    if (dice.percent(35)) {
      condition += " and " + new Terms(dice, both).of(Sort.BOOLEAN, 1);
    } else if (depth > 0 && dice.percent(5)) {
      condition += " and " + test(right, 1);
    }
    return new Rows(left.sql() + " " + kind + " " + right.sql() + " on " + condition, both);
  }

  private String link(List<Value> inner, List<Value> outer) {
    String link =
        comparison(inner, outer, dice.pick("=", "=", "=", "=", "<", "<>", "is not distinct from"));
    return dice.percent(15)
        ? link
            + dice.pick(" or ", " and ")
            + new Terms(dice, concat(inner, outer)).of(Sort.BOOLEAN, 1)
        : link;
  }

  private String comparison(List<Value> lefts, List<Value> rights, String operator) {
    List<Value> shared =
        lefts.stream().filter(l -> rights.stream().anyMatch(r -> r.sort() == l.sort())).toList();
    if (shared.isEmpty()) {
      return "length("
          + dice.pick(lefts).sql()
          + "::text) = length("
          + dice.pick(rights).sql()
          + "::text)";
    }
    Value left = dice.pick(shared);
    Value right = dice.pick(rights.stream().filter(r -> r.sort() == left.sort()).toList());
    return left.sql() + " " + operator + " " + right.sql();
  }

  private Rows subquery(Rows from, int depth) {
    return query(depth - 1, dice.percent(70) ? from.columns() : List.of());
  }

  private Value scalar(Rows from, int depth) {
    Rows rows = derived(subquery(from, depth), "");
    Value first = rows.columns().getLast();
    if (dice.percent(50)) {
      return new Value("(select count(" + first.sql() + ") from " + rows.sql() + ")", Sort.INTEGER);
    }
    return new Value(
        "(select "
            + first.sql()
            + " from "
            + rows.sql()
            + " order by 1 "
            + dice.pick("asc", "desc")
            + " limit 1)",
        first.sort());
  }

  private String test(Rows from, int depth) {
    Rows query = limited(subquery(from, depth));
    if (dice.percent(35)) {
      return dice.pick("exists (", "not exists (") + query.sql() + ")";
    }
    boolean row = query.columns().size() > 1 && dice.percent(50);
    List<Value> compared = row ? query.columns() : query.columns().subList(0, 1);
    String left =
        compared.stream().map(c -> terms(from).of(c.sort(), 0)).collect(joining(", ", "(", ")"));
    String right =
        row || query.columns().size() == 1
            ? query.sql()
            : "select c0 from " + derived(query, "").sql();
    return left
        + " "
        + dice.pick("in", "in", "not in", "not in", "< any", ">= all", "<> any", "= all")
        + " ("
        + right
        + ")";
  }

  private String windowed() {
    Rows from = table(Dataset.T);
    Terms terms = terms(from);
    String column = dice.pick(from.columns()).sql();
    String partition =
        dice.percent(30) ? "" : "partition by " + dice.pick("k", "b", "s", "k % 3, b");
    String order = "order by " + column + dice.pick("", " desc", " nulls first");
    if (dice.percent(10)) {
      return "select distinct on (k) id, %s from %s order by k, %s desc, id"
          .formatted(column, from.sql(), column);
    }
    List<String> calls =
        dice.several(
            1,
            3,
            () ->
                terms
                    .fill(dice.pick(WINDOWS), sort -> terms.of(sort, 0).replace("%", "%%"))
                    .formatted(partition, order, "id"));
    return "select id, " + String.join(", ", calls) + " from " + from.sql();
  }

  private static List<Value> concat(List<Value> first, List<Value> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
