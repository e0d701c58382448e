package winnow.query.rewrite;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.base.row.Type;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;

/**
 * The tables whose winners a query is shown to keep when it fills another table: none of their
 * losers can win there, and the order of a scan chooses no winner. It errs only towards too few.
 *
 * @param replays whether it gives one table's raw rows in their order. That keeps the winners only
 *     if the target has the rows before the query's {@link TableTail}.
 * @param copiesRows whether each of its rows is one row of a single scan, and keeps that one's key
 */
public record KeptWinners(Set<Long> tables, boolean replays, boolean copiesRows) {
  public static final KeptWinners NONE = new KeptWinners(Set.of(), false, false);

  /** Stands for an output that is not simply one of the input's columns. */
  private static final int COMPUTED = Integer.MIN_VALUE;

  /** For a plan whose outputs at these places fill the target's key. */
  public static KeptWinners of(Plan plan, Set<Integer> keys) {
    if (keys.isEmpty()) {
      return NONE;
    }
    boolean onlyKeys = keys.size() == plan.types().size();
    if (TableTail.of(plan) != null && replays(plan, keys, onlyKeys)) {
      return new KeptWinners(Plans.tables(plan), true, true);
    }
    if (!onlyKeys && !isUnique(plan, keys)) {
      return NONE;
    }
    Set<Long> withOthers =
        Plans.scans(plan)
            .filter(scan -> scan.mode() != Plan.Mode.WINNERS)
            .map(scan -> scan.table().id())
            .collect(Collectors.toSet());
    return new KeptWinners(
        Plans.tables(plan).stream()
            .filter(table -> !withOthers.contains(table))
            .collect(Collectors.toUnmodifiableSet()),
        false,
        copiesRows(plan, keys));
  }

  /** Whether it keeps this table's winners, and gives no row that is not a copy of one. */
  public boolean hasOnlyRowsOf(long table) {
    return copiesRows && tables.contains(table);
  }

  private static boolean copiesRows(Plan plan, Set<Integer> keys) {
    return switch (plan) {
      case Plan.Scan scan -> stored(scan, keys).containsAll(scan.key());
      case Plan.Project project -> copiesRows(project.input(), inputs(project.outputs(), keys));
      case Plan.Filter _, Plan.Sort _, Plan.Limit _, Plan.Shared _, Plan.Window _ -> {
        Plan input = plan.children().getFirst();
        yield copiesRows(input, part(keys, 0, input));
      }
      case Plan.Aggregate groups -> copiesRows(groups.input(), grouped(groups, keys));
      default -> false;
    };
  }

  /** Whether it gives raw rows under their own key, and each key's winner first. */
  private static boolean replays(Plan plan, Set<Integer> keys, boolean ordered) {
    return switch (plan) {
      case Plan.Project project ->
          replays(project.input(), inputs(project.outputs(), keys), ordered);
      case Plan.Sort sort -> {
        SortKey first = sort.keys().getFirst();
        boolean bySeq = !first.descending() && isSeq(sort.input(), first.value());
        yield (ordered || bySeq) && replays(sort.input(), keys, true);
      }
      case Plan.Scan scan ->
          ordered
              && scan.mode() == Plan.Mode.RAW
              && stored(scan, keys).equals(Set.copyOf(scan.key()));
      default -> false;
    };
  }

  private static boolean isSeq(Plan plan, Expr value) {
    return value instanceof Expr.Ref(int at, _)
        && switch (plan) {
          case Plan.Project project -> isSeq(project.input(), project.outputs().get(at));
          case Plan.Scan scan -> scan.columns().get(at) == Plan.Scan.SEQ;
          default -> false;
        };
  }

  /** Whether no two rows agree in all of these columns. */
  private static boolean isUnique(Plan plan, Set<Integer> columns) {
    return switch (plan) {
      case Plan.Scan scan ->
          stored(scan, columns).contains(Plan.Scan.SEQ)
              || (scan.mode().dropsLosers() && stored(scan, columns).containsAll(scan.key()));
      case Plan.Project project -> isUnique(project.input(), inputs(project.outputs(), columns));
      case Plan.Filter _, Plan.Sort _, Plan.Limit _, Plan.Shared _, Plan.Window _ -> {
        Plan input = plan.children().getFirst();
        yield isUnique(input, part(columns, 0, input));
      }
      case Plan.Aggregate groups ->
          IntStream.range(0, groups.keys().size()).allMatch(columns::contains)
              || hasOneRowEach(groups, columns);
      case Plan.Values values -> values.rows().size() <= 1;
      case Plan.Join join -> isUniqueJoin(join, columns);
      default -> false;
    };
  }

  /** Whether those of the columns that are its keys tell the input's rows apart already. */
  private static boolean hasOneRowEach(Plan.Aggregate groups, Set<Integer> columns) {
    return !groups.phase().takesStates() && isUnique(groups.input(), grouped(groups, columns));
  }

  /** The input's columns that are its keys at these places. */
  private static Set<Integer> grouped(Plan.Aggregate groups, Set<Integer> places) {
    List<Expr> keys = groups.keys();
    return columns(places.stream().filter(at -> at >= 0 && at < keys.size()).map(keys::get));
  }

  private static boolean isUniqueJoin(Plan.Join join, Set<Integer> columns) {
    Set<Integer> left = part(columns, 0, join.left());
    if (!join.kind().yieldsRight()) {
      return isUnique(join.left(), left);
    }
    Set<Integer> right = part(columns, join.left().types().size(), join.right());
    Set<Integer> leftKeys = columns(join.keys().stream().map(Plan.JoinKey::left));
    Set<Integer> rightKeys = columns(join.keys().stream().map(Plan.JoinKey::right));
    boolean keepsLeft = join.kind() == Plan.JoinKind.LEFT || join.kind() == Plan.JoinKind.FULL;
    return (!join.kind().keepsRight()
            && isUnique(join.left(), left)
            && isUnique(join.right(), rightKeys))
        || (!keepsLeft && isUnique(join.right(), right) && isUnique(join.left(), leftKeys));
  }

  /** Those that belong to an input whose columns begin at this place, by their places in it. */
  private static Set<Integer> part(Set<Integer> columns, int start, Plan input) {
    int end = start + input.types().size();
    return columns.stream()
        .filter(at -> at >= start && at < end)
        .map(at -> at - start)
        .collect(Collectors.toSet());
  }

  private static Set<Integer> stored(Plan.Scan scan, Collection<Integer> columns) {
    return columns.stream()
        .map(at -> at == COMPUTED ? COMPUTED : scan.columns().get(at))
        .collect(Collectors.toSet());
  }

  private static Set<Integer> inputs(List<Expr> outputs, Set<Integer> places) {
    return places.stream()
        .map(at -> at == COMPUTED ? COMPUTED : column(outputs.get(at)))
        .collect(Collectors.toSet());
  }

  private static Set<Integer> columns(Stream<Expr> values) {
    return values.map(KeptWinners::column).collect(Collectors.toSet());
  }

  /** The column whose different values stay different in this expression. */
  private static int column(Expr value) {
    return switch (value) {
      case Expr.Ref ref -> ref.index();
      case Expr.Cast(Expr operand, Type type) when widens(operand.type(), type) -> column(operand);
      default -> COMPUTED;
    };
  }

  private static boolean widens(Type from, Type to) {
    boolean exact = to.kind().isInteger() || to.kind() == Type.NUMERIC.kind();
    return from.equals(to)
        || to.equals(Type.TEXT)
        || (from.kind().isInteger() && exact)
        || (from.kind() == to.kind()
            && exact
            && (to.scale() == Type.ANY || (from.scale() >= 0 && to.scale() >= from.scale())));
  }
}
