package winnow.query.sql;

import static java.util.stream.Collectors.joining;

import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.base.row.ObjectColumn;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.value.ValueWriter;
import winnow.query.exec.function.KeyFilter;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.query.sql.rel.Rel;

/** Writes a plan for EXPLAIN: one operator a line, each above its inputs. */
public final class PlanText {
  static final String SEQ = "_seq";
  static final String REPLACED_VERSION = "_replaced_version";

  private static final int MAX_NAME_CHARS = 120;
  private static final int MAX_LISTED_VALUES = 10;

  private PlanText() {}

  public static List<String> lines(Plan plan) {
    List<String> lines = new ArrayList<>();
    write(plan, 0, lines);
    return lines;
  }

  static String columnName(Table table, int column) {
    return switch (column) {
      case Plan.Scan.SEQ -> SEQ;
      case Plan.Scan.EXCLUDED -> "_excluded";
      case Plan.Scan.WINNER_SEQ -> "_winner_seq";
      case Plan.Scan.DIFFERS, Plan.Scan.KEPT_DIFFERS -> "_differs";
      case Plan.Scan.REPLACED_VERSION -> REPLACED_VERSION;
      case Plan.Scan.UNCOMPARED -> "_uncompared";
      case Plan.Scan.MAY_DIFFER -> "_may_differ";
      case Plan.Scan.EXTENT -> "_extent";
      case Plan.Scan.OFFSET -> "_offset";
      default -> table.fields().get(column).name();
    };
  }

  /** An operator's line, and what to call its columns in the lines above it. */
  private record Step(String line, List<String> columns) {}

  private static List<String> write(Plan plan, int depth, List<String> lines) {
    int own = lines.size();
    lines.add("");
    List<List<String>> inputs = new ArrayList<>();
    plan.children().forEach(child -> inputs.add(write(child, depth + 1, lines)));
    Step step = step(plan, inputs);
    lines.set(own, (depth == 0 ? "" : "  ".repeat(2 * depth - 1) + "->  ") + step.line());
    return step.columns().stream()
        .map(
            name ->
                name.length() > MAX_NAME_CHARS ? name.substring(0, MAX_NAME_CHARS) + "..." : name)
        .toList();
  }

  private static Step step(Plan plan, List<List<String>> inputs) {
    List<String> in = inputs.isEmpty() ? numbered(plan.types()) : inputs.getFirst();
    return switch (plan) {
      case Plan.Scan scan -> scan(scan);
      case Plan.SystemScan scan -> {
        String few =
            scan.relations() == null ? "" : " (relations: " + scan.relations().size() + ")";
        yield new Step("Scan " + scan.schema() + "." + scan.name() + few, in);
      }
      case Plan.Values values -> new Step("Values (" + values.rows().size() + " rows)", in);
      case Plan.Expand expand ->
          new Step(
              "Expand " + call(expand.function(), texts(expand.arguments(), in)),
              Rel.concat(in, List.of(expand.function(), "ordinality")));
      case Plan.Filter filter -> new Step("Filter " + text(filter.condition(), in), in);
      case Plan.Project project -> {
        List<String> outputs = texts(project.outputs(), in);
        yield new Step("Project " + list(outputs), outputs);
      }
      case Plan.Aggregate aggregate -> aggregate(aggregate, in);
      case Plan.Sort sort -> new Step("Sort by " + order(sort.keys(), in), in);
      case Plan.Limit limit ->
          new Step(
              "Limit "
                  + (limit.count() == null ? "all" : text(limit.count(), in))
                  + (limit.offset() == null ? "" : " offset " + text(limit.offset(), in)),
              in);
      case Plan.Join join -> join(join, in, inputs.getLast());
      case Plan.Input input ->
          new Step(
              "Input " + input.id(),
              in.stream().map(name -> "input" + input.id() + "." + name).toList());
      case Plan.Window window -> window(window, in);
      default ->
          new Step(
              plan.getClass().getSimpleName(),
              plan.types().size() == in.size() ? in : numbered(plan.types()));
    };
  }

  private static List<String> numbered(List<Type> types) {
    return IntStream.rangeClosed(1, types.size()).mapToObj(i -> "column" + i).toList();
  }

  private static Step scan(Plan.Scan scan) {
    List<String> columns = scan.columns().stream().map(c -> columnName(scan.table(), c)).toList();
    String schema = scan.mode() == Plan.Mode.WINNERS ? "" : lower(scan.mode()) + ".";
    String line = "Scan " + schema + scan.table().name() + " (" + list(columns) + ")";
    return new Step(line + where(scan.filter(), columns), columns);
  }

  private static Step aggregate(Plan.Aggregate aggregate, List<String> in) {
    boolean merges = aggregate.phase().takesStates();
    List<String> keys =
        merges ? in.subList(0, aggregate.keys().size()) : texts(aggregate.keys(), in);
    List<String> calls = new ArrayList<>();
    List<String> columns = new ArrayList<>(keys);
    for (AggregateCall call : aggregate.calls()) {
      calls.add(merges ? call.function() + "(...)" : text(call, in));
      columns.addAll(
          Collections.nCopies(
              aggregate.phase().yieldsStates() ? call.state().size() : 1, calls.getLast()));
    }
    String phase =
        aggregate.phase() == Plan.Phase.COMPLETE ? "" : "(" + lower(aggregate.phase()) + ") ";
    String line =
        ("Aggregate " + phase + list(calls)).strip() + (keys.isEmpty() ? "" : " by " + list(keys));
    return new Step(line, columns);
  }

  private static Step join(Plan.Join join, List<String> left, List<String> right) {
    List<String> both = Rel.concat(left, right);
    String keys =
        join.keys().stream()
            .map(key -> text(key.left(), left) + " = " + text(key.right(), right))
            .collect(joining(" and "));
    String line =
        keys.isEmpty()
            ? "Loop " + lower(join.kind()) + " join"
            : "Hash " + lower(join.kind()) + " join on " + keys;
    return new Step(line + where(join.residual(), both), join.kind().yieldsRight() ? both : left);
  }

  private static Step window(Plan.Window window, List<String> in) {
    List<String> calls =
        window.calls().stream()
            .map(call -> call.function() + "(" + list(texts(call.arguments(), in)) + ")")
            .toList();
    String line =
        "Window "
            + list(calls)
            + (window.partition().isEmpty()
                ? ""
                : " partition by " + list(texts(window.partition(), in)))
            + (window.order().isEmpty() ? "" : " order by " + order(window.order(), in));
    return new Step(line, Rel.concat(in, calls));
  }

  private static String where(Expr condition, List<String> in) {
    return condition.equals(Expr.Literal.TRUE) ? "" : " where " + text(condition, in);
  }

  private static String order(List<SortKey> keys, List<String> in) {
    return list(
        keys.stream().map(k -> text(k.value(), in) + (k.descending() ? " desc" : "")).toList());
  }

  private static String text(AggregateCall call, List<String> in) {
    String arguments = call.arguments().isEmpty() ? "*" : list(texts(call.arguments(), in));
    String distinct = call.distinct() ? "distinct " : "";
    return call.function() + "(" + distinct + arguments + where(call.filter(), in) + ")";
  }

  private static List<String> texts(List<Expr> exprs, List<String> in) {
    return exprs.stream().map(expr -> text(expr, in)).toList();
  }

  private static String text(Expr expr, List<String> in) {
    return switch (expr) {
      case Expr.Ref ref -> in.get(ref.index());
      case Expr.Literal literal -> literal(literal);
      case Expr.Parameter parameter -> "$" + (parameter.index() + 1);
      case Expr.Cast cast -> text(cast.operand(), in) + "::" + cast.type();
      case Expr.Call call when KeyFilter.isTest(call) ->
          text(call.arguments().getFirst(), in) + " among a join's keys";
      case Expr.Call call -> call(call.function(), texts(call.arguments(), in));
      case Expr.In(Expr operand, List<Expr> values) ->
          text(operand, in)
              + " in ("
              + (values.size() > MAX_LISTED_VALUES
                  ? values.size() + " values"
                  : list(texts(values, in)))
              + ")";
      case Expr.Case choice ->
          IntStream.range(0, choice.conditions().size())
              .mapToObj(
                  i ->
                      "when %s then %s"
                          .formatted(
                              text(choice.conditions().get(i), in),
                              text(choice.results().get(i), in)))
              .collect(joining(" ", "case ", " else " + text(choice.otherwise(), in) + " end"));
      default -> "?";
    };
  }

  private static String call(String name, List<String> arguments) {
    boolean infix = !Character.isLetter(name.charAt(0)) || name.matches("and|or|i?like|is .*");
    if (!infix) {
      return name + "(" + list(arguments) + ")";
    }
    if (arguments.size() > 1) {
      return "(" + String.join(" " + name + " ", arguments) + ")";
    }
    return name.startsWith("is ")
        ? "(" + list(arguments) + " " + name + ")"
        : name + list(arguments);
  }

  private static String literal(Expr.Literal literal) {
    if (literal.isNull()) {
      return "NULL";
    }
    Kind kind = literal.type().kind();
    Column value =
        switch (literal.value()) {
          case Datum.Word(long word) -> new LongColumn(new long[] {word}, null, 1);
          case Datum.Bytes(byte[] b) -> new BytesColumn(b, new int[] {0, b.length}, null, 1);
          case Datum.Decimal decimal -> new ObjectColumn(new Object[] {decimal.value()}, 1);
          case Datum.Span span -> new ObjectColumn(new Object[] {span.value()}, 1);
          case Datum.Null _ -> Column.allNull(literal.type(), 1);
        };
    String text = ValueWriter.text(literal.type(), ZoneOffset.UTC).string(value, 0);
    return kind.isInteger() || kind.isFloat() || kind == Kind.NUMERIC ? text : "'" + text + "'";
  }

  private static String list(List<String> items) {
    return String.join(", ", items);
  }

  private static String lower(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
