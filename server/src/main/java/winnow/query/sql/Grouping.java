package winnow.query.sql;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Expr.Ref;
import winnow.query.plan.Plan;
import winnow.query.sql.rel.Exprs;
import winnow.query.sql.rel.Facts;
import winnow.query.sql.rel.Rel;
import winnow.query.sql.rel.Rel.Def;
import winnow.query.sql.rel.RelVariables;
import winnow.query.sql.syntax.QuerySyntax;
import winnow.query.sql.syntax.Tokens;

/** Builds a SELECT's groups, and restates its later expressions over them. */
final class Grouping {
  private static final int MAX_GROUPING_ARGUMENTS = 31;

  private final Block block;
  private final RelVariables variables;
  private final Names names;
  private final Map<Expr, Ref> keys = new LinkedHashMap<>();
  private final BitSet ungrouped = new BitSet();
  private final BitSet dependent = new BitSet();
  private final QuerySyntax.Select select;
  private List<List<Expr>> groupedBy = List.of();

  Grouping(QuerySyntax.Select select, Block block, Names names) {
    this.select = select;
    this.block = block;
    this.variables = block.statement().variables();
    this.names = names;
  }

  /** The stage after grouping by each of the sets. */
  SelectStage group(SelectStage before, List<List<Expr>> sets) {
    Rel from = before.rel();
    groupedBy = sets;
    ungrouped.or(from.yielded());
    Map<Expr, Expr> taken = new LinkedHashMap<>();
    for (List<Expr> set : sets) {
      for (Expr key : set) {
        keys.computeIfAbsent(key, _ -> variables.fresh(key.type()));
        taken.computeIfAbsent(key, before::takeFixed);
      }
    }
    List<Def<AggregateCall>> calls = new ArrayList<>();
    block
        .aggregates()
        .forEach(
            (name, call) -> calls.add(new Def<>(name, before.takeFixed(inOrderOf(from, call)))));
    addDependentColumns(from, sets, calls);
    if (sets.size() > 1 && !before.rel().free().isEmpty() && !Facts.isRepeatable(before.rel())) {
      return new SelectStage(block, inOneReading(before.rel(), sets, taken, calls), this::regroup);
    }
    Rel input = sets.size() == 1 ? before.rel() : variables.rereadable(before.rel());
    List<Rel.Branch> branches = new ArrayList<>();
    List<Ref> results = Def.variables(calls);
    for (List<Expr> set : sets) {
      List<Def<Expr>> own = new ArrayList<>();
      List<Expr> values = new ArrayList<>();
      taken.forEach(
          (key, value) -> {
            Ref variable = variableOf(key);
            if (set.contains(key)) {
              own.add(new Def<>(variable, value));
            }
            values.add(set.contains(key) ? variable : Expr.Literal.ofNull(key.type()));
          });
      values.addAll(results);
      block.groupings().keySet().forEach(arguments -> values.add(mask(arguments, set)));
      Rel rows = branches.isEmpty() ? input : variables.copy(input);
      branches.add(new Rel.Branch(new Rel.Aggregate(rows, own, calls), values));
    }
    if (sets.size() == 1 && block.groupings().isEmpty()) {
      return new SelectStage(block, branches.getFirst().input(), this::regroup);
    }
    List<Ref> outputs = new ArrayList<>(taken.keySet().stream().map(this::variableOf).toList());
    outputs.addAll(results);
    outputs.addAll(block.groupings().values());
    return new SelectStage(block, new Rel.Union(branches, outputs), this::regroup);
  }

  /**
   * For correlated rows that could differ between readings, and cannot be kept. Each is paired with
   * the number of each set. If there are none, a padded row gives an empty set its group.
   */
  private Rel inOneReading(
      Rel input, List<List<Expr>> sets, Map<Expr, Expr> taken, List<Def<AggregateCall>> calls) {
    Ref number = variables.fresh(Type.INT8);
    List<List<Expr>> numbers =
        IntStream.range(0, sets.size()).mapToObj(i -> List.of(Exprs.bigint(i))).toList();
    Def<Expr> mark = variables.define(Expr.Literal.TRUE);
    Expr real = Exprs.call("is not null", mark.variable());
    Rel pairs =
        new Rel.Filter(
            new Rel.Join(
                Plan.JoinKind.LEFT,
                new Rel.Source(new Plan.Values(numbers, List.of(Type.INT8)), List.of(number)),
                new Rel.Extend(input, List.of(mark)),
                Expr.Literal.TRUE),
            Exprs.call("or", real, isAmong(number, sets, List::isEmpty)));
    List<Def<Expr>> groups = new ArrayList<>(List.of(new Def<>(number, number)));
    taken.forEach(
        (key, value) ->
            groups.add(
                new Def<>(
                    variableOf(key),
                    Expr.onlyIf(isAmong(number, sets, set -> set.contains(key)), value))));
    List<Def<AggregateCall>> ofRealRows =
        calls.stream().map(call -> new Def<>(call.variable(), call.value().onlyFor(real))).toList();
    List<Expr> tests =
        Expr.map(
            numbers.stream().map(List::getFirst).toList(), each -> Exprs.call("=", number, each));
    List<Def<Expr>> masks = new ArrayList<>();
    block
        .groupings()
        .forEach(
            (arguments, name) -> {
              List<Expr> values = sets.stream().map(set -> mask(arguments, set)).toList();
              masks.add(
                  new Def<>(
                      name,
                      variables.copy(
                          Typing.caseOf(tests, values, Expr.Literal.ofNull(Type.INT4)))));
            });
    return new Rel.Extend(new Rel.Aggregate(pairs, groups, ofRealRows), masks);
  }

  private Expr isAmong(Ref number, List<List<Expr>> sets, Predicate<List<Expr>> wanted) {
    List<Expr> numbers =
        IntStream.range(0, sets.size())
            .filter(i -> wanted.test(sets.get(i)))
            .mapToObj(Exprs::bigint)
            .toList();
    return variables.copy(Typing.in(number, numbers));
  }

  /** PostgreSQL lists values in the order of a sorted subquery, and queries rely on that. */
  private static AggregateCall inOrderOf(Rel rows, AggregateCall call) {
    boolean lists = call.function().equals("string_agg") || call.function().equals("array_agg");
    return lists && call.order().isEmpty()
        ? Typing.aggregate(
            call.function(), call.arguments(), false, call.filter(), Facts.order(rows))
        : call;
  }

  private Ref variableOf(Expr key) {
    return Objects.requireNonNull(keys.get(key));
  }

  /**
   * Grouping by a table's key settles all its columns. Those that nothing reads are dropped later.
   */
  private void addDependentColumns(
      Rel from, List<List<Expr>> sets, List<Def<AggregateCall>> calls) {
    for (Rel.Scan scan : Facts.scans(from)) {
      if (sets.stream().allMatch(set -> set.containsAll(scan.key()))) {
        for (Ref column : scan.variables()) {
          if (!keys.containsKey(column)) {
            calls.add(variables.define(Typing.onlyValue(column)));
            keys.put(column, calls.getLast().variable());
            dependent.set(column.index());
          }
        }
      }
    }
  }

  /** GROUPING's value: a bit for each argument that the set lacks. */
  private Expr mask(List<Expr> written, List<Expr> set) {
    List<Expr> arguments = Expr.map(written, key -> block.draws().among(keys.keySet(), key));
    if (arguments.size() > MAX_GROUPING_ARGUMENTS || !keys.keySet().containsAll(arguments)) {
      throw SqlErrors.grouping(
          "arguments to GROUPING must be grouping expressions of the associated query level");
    }
    long mask = 0;
    for (Expr argument : arguments) {
      mask = mask << 1 | (set.contains(argument) ? 0 : 1);
    }
    return Expr.Literal.of(mask, Type.INT4);
  }

  private Expr regroup(Expr expr, SelectStage.Place place) {
    return switch (place) {
      case ITEM -> {
        Ref key = use(Typing.typed(expr));
        yield key != null && !block.mayBeImpliedWhole(expr) ? key : regroupOperand(expr);
      }
      case OPERAND -> regroupOperand(expr);
      case SUBQUERY -> regroupInSubquery(expr);
    };
  }

  /**
   * A subquery reads the groups by their columns, and its own expressions stay. Only one with a
   * column that is no key can mean nothing but a key that is written the same.
   */
  private Expr regroupInSubquery(Expr expr) {
    if (expr instanceof Ref ref) {
      return ungrouped.get(ref.index()) ? regroupOperand(ref) : ref;
    }
    return keys.containsKey(expr) && readsColumnThatIsNoKey(expr)
        ? variableOf(expr)
        : expr.mapOperands(this::regroupInSubquery);
  }

  private boolean readsColumnThatIsNoKey(Expr expr) {
    return expr instanceof Ref ref
        ? ungrouped.get(ref.index()) && !keys.containsKey(ref)
        : expr.operands().stream().anyMatch(this::readsColumnThatIsNoKey);
  }

  /** The groups' variable for an expression, if they have one. */
  private @Nullable Ref use(Expr expr) {
    if (expr instanceof Ref column && dependent.get(column.index())) {
      block.statement().noteDependent(select, names.path(column));
    }
    Draws draws = block.draws();
    Expr key = draws.among(keys.keySet(), expr);
    if (!key.equals(expr) && draws.hasIdentity(draws.spelling(expr))) {
      // PostgreSQL draws it again, from columns that the groups no longer have.
      throw Tokens.unsupported(
          "repeating a grouping key that has a subquery with random values",
          "Draw it in a subquery in FROM, and group by that column.");
    }
    return keys.get(key);
  }

  /** An implied cast or test looks like a written one, but would mean the other key. */
  private void refuseIfImplied(Expr key) {
    if (key instanceof Expr.Cast(Expr operand, Type to)
        && Typing.widens(operand.type(), to)
        && isKeyOfOtherSets(operand, key)) {
      throw Tokens.unsupported(
          "computing with a value that is a grouping key both as it is and cast to a wider type");
    }
    if (readsKeyOfOtherSets(key, key) && block.mayBeImplied(key)) {
      throw Tokens.unsupported(
          "negating or implying a test that is a grouping key beside the value that it tests",
          "Compute the test in a subquery in FROM, and group by that column.");
    }
  }

  private boolean isKeyOfOtherSets(Expr part, Expr key) {
    return keys.containsKey(part)
        && groupedBy.stream().anyMatch(set -> set.contains(key) != set.contains(part));
  }

  private boolean readsKeyOfOtherSets(Expr expr, Expr key) {
    return expr.operands().stream()
        .filter(part -> !(part instanceof Expr.Literal))
        .anyMatch(part -> isKeyOfOtherSets(part, key) || readsKeyOfOtherSets(part, key));
  }

  private Expr regroupOperand(Expr expr) {
    Ref key = expr instanceof Expr.Literal ? null : use(expr);
    if (key != null) {
      refuseIfImplied(expr);
      return key;
    }
    if (expr instanceof Ref ref && ungrouped.get(ref.index())) {
      throw SqlErrors.grouping(
          "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function"
              .formatted(names.describe(ref)));
    }
    refuseIfRespelled(expr);
    return expr.mapOperands(this::regroupOperand);
  }

  /** Computed anew, a key's subquery would have a value also in the sets that lack the key. */
  private void refuseIfRespelled(Expr expr) {
    Block.Wanted value = block.wanted(expr);
    if (value == null || groupedBy.size() < 2) {
      return;
    }
    for (Expr key : keys.keySet()) {
      if (!Draws.holds(key, expr)
          && !groupedBy.stream().allMatch(set -> set.contains(key))
          && block.wantedBy(key).stream()
              .anyMatch(own -> SubqueryShape.areAlike(own, value, ungrouped))) {
        throw Tokens.unsupported(
            "repeating a subquery of a grouping set's key in another spelling",
            "Write it as in GROUP BY, or group by the output's number.");
      }
    }
  }
}
