package winnow.query.plan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Effort;
import winnow.base.row.Table;
import winnow.base.row.Type;

/**
 * A tree of relational operators. Plans are values: equal ones compute the same rows, and any can
 * be sent to another node. An operator's expressions read the columns of its input.
 */
public sealed interface Plan {
  /** The types of the columns that it yields. */
  List<Type> types();

  /** A plan whose rows come from outside the executor. */
  sealed interface Leaf extends Plan {}

  /** Which covered rows of a table are read. */
  enum Mode {
    WINNERS,
    RAW,
    /** The key columns of all raw rows, also of those that have expired. */
    KEYS,
    EXCLUDED,

    /** The winners that are neither superseded nor cancels. */
    LATEST,

    /** The winners that are not cancels, for rows whose versions the key shards have chosen. */
    UNCANCELLED;

    public boolean dropsLosers() {
      return this == WINNERS || dropsCancels();
    }

    public boolean dropsCancels() {
      return this == LATEST || this == UNCANCELLED;
    }

    /** The positions of the columns that tell a table's winners apart. */
    public List<Integer> keyOf(Table table) {
      return this == LATEST ? table.key().subList(0, table.key().size() - 1) : table.key();
    }
  }

  /**
   * The rows of a table that pass a filter.
   *
   * @param columns positions in the table, or the negative constants for hidden columns
   * @param filter reads {@code columns}, by their place in that list; TRUE for all rows
   */
  record Scan(Table table, Mode mode, List<Integer> columns, Expr filter) implements Leaf {
    public static final int SEQ = -1;
    public static final int EXCLUDED = -2;
    public static final int WINNER_SEQ = -3;
    public static final int DIFFERS = -4;

    /**
     * {@link #DIFFERS} as a holder has kept it. One that lacks it for a row leaves that to another.
     */
    public static final int KEPT_DIFFERS = -5;

    /** Whether the holder lacks {@link #KEPT_DIFFERS}. */
    public static final int UNCOMPARED = -6;

    /** False only if the holder knows that the loser equals its winner. */
    public static final int MAY_DIFFER = -7;

    public static final int EXTENT = -8;
    public static final int OFFSET = -9;

    /** The version of the row that a winner superseded, or NULL. */
    public static final int REPLACED_VERSION = -10;

    public Scan inMode(Mode other) {
      return new Scan(table, other, columns, filter);
    }

    /** The scan of rows that the key shards have named for this one. */
    public Scan afterLookUp() {
      return mode == Mode.LATEST ? inMode(Mode.UNCANCELLED) : this;
    }

    /** See {@link Mode#keyOf}. */
    public List<Integer> key() {
      return mode.keyOf(table);
    }

    public static Type typeOf(Table table, int column) {
      return switch (column) {
        case SEQ, WINNER_SEQ, EXTENT, OFFSET -> Type.INT8;
        case EXCLUDED, DIFFERS, KEPT_DIFFERS, UNCOMPARED, MAY_DIFFER -> Type.BOOL;
        case REPLACED_VERSION -> typeOf(table, table.key().getLast());
        default -> table.fields().get(column).type();
      };
    }

    @Override
    public List<Type> types() {
      return columns.stream().map(column -> typeOf(table, column)).toList();
    }
  }

  /**
   * All columns of a system table.
   *
   * @param relations the tables and views whose rows it must have; null for all
   */
  record SystemScan(String schema, String name, List<Type> types, @Nullable List<String> relations)
      implements Leaf {
    public SystemScan(String schema, String name, List<Type> types) {
      this(schema, name, types, null);
    }
  }

  /** Rows that were computed elsewhere, such as a fragment's answers. The id is its maker's. */
  record Input(int id, List<Type> types) implements Leaf {}

  /** Rows of expressions that read no column. SELECT without FROM has one empty row. */
  record Values(List<List<Expr>> rows, List<Type> types) implements Plan {}

  /**
   * Each row beside each value that a function such as {@code generate_series} makes of it: the
   * input's columns, then the value, then its number from 1.
   */
  record Expand(Plan input, String function, List<Expr> arguments) implements Plan {
    /** The values have the type of the first argument. */
    @Override
    public List<Type> types() {
      return Stream.concat(
              input.types().stream(), Stream.of(arguments.getFirst().type(), Type.INT8))
          .toList();
    }
  }

  /**
   * WITH RECURSIVE: the seed's rows, and what the step makes of the rows made last, until that is
   * nothing. The coordinator runs it.
   *
   * @param id of the {@link Input} through which the step reads the rows made last; negative
   * @param distinct whether rows that were made before are dropped
   */
  record Recursion(int id, Plan seed, Plan step, boolean distinct) implements Plan {
    @Override
    public List<Type> types() {
      return seed.types();
    }
  }

  record Filter(Plan input, Expr condition) implements Plan {
    @Override
    public List<Type> types() {
      return input.types();
    }
  }

  record Project(Plan input, List<Expr> outputs) implements Plan {
    @Override
    public List<Type> types() {
      return Expr.types(outputs);
    }

    /** An expression over its columns as one over its input's, or null if that is too large. */
    public @Nullable Expr beneath(Expr expr) {
      Expr written = expr.substitute(outputs::get);
      return expr instanceof Expr.Ref || Inlining.isModest(expr, written) ? written : null;
    }

    /** Those of the expressions that can be stated over its input's columns, so stated. */
    public List<Expr> beneath(List<Expr> exprs) {
      return exprs.stream().map(this::beneath).filter(Objects::nonNull).toList();
    }

    public boolean canInline(List<Expr> exprs) {
      return beneath(exprs).size() == exprs.size();
    }
  }

  /** Whether an aggregate takes rows or partial states, and yields states or results. */
  enum Phase {
    COMPLETE,
    PARTIAL,
    MERGE,
    FINAL;

    public boolean takesStates() {
      return this == MERGE || this == FINAL;
    }

    public boolean yieldsStates() {
      return this == PARTIAL || this == MERGE;
    }
  }

  /**
   * GROUP BY, or DISTINCT when it has no calls. It yields the keys, then each call's result or
   * state. A phase that takes states reads that same layout, and uses its expressions only for
   * their types. A phase that yields states may yield a group more than once. A group takes its
   * rows in their order.
   */
  record Aggregate(Plan input, List<Expr> keys, List<AggregateCall> calls, Phase phase)
      implements Plan {
    /** Another phase of the same aggregate. */
    public Aggregate as(Phase other, Plan source) {
      return new Aggregate(source, keys, calls, other);
    }

    @Override
    public List<Type> types() {
      List<Type> types = new ArrayList<>(Expr.types(keys));
      calls.forEach(
          call -> types.addAll(phase.yieldsStates() ? call.state() : List.of(call.type())));
      return List.copyOf(types);
    }
  }

  record Sort(Plan input, List<SortKey> keys) implements Plan {
    @Override
    public List<Type> types() {
      return input.types();
    }
  }

  /**
   * LIMIT and OFFSET, as bigint expressions that read no column; absent or NULL means none. Over a
   * sort it runs as a top-N.
   */
  record Limit(Plan input, @Nullable Expr count, @Nullable Expr offset) implements Plan {
    @Override
    public List<Type> types() {
      return input.types();
    }
  }

  /** SEMI and ANTI yield only the left columns. */
  enum JoinKind {
    INNER,
    LEFT,
    RIGHT,
    FULL,
    SEMI,
    ANTI;

    /** Whether right rows that match nothing are yielded. */
    public boolean keepsRight() {
      return this == RIGHT || this == FULL;
    }

    public boolean yieldsRight() {
      return this != SEMI && this != ANTI;
    }
  }

  /**
   * An equality of a join, made by {@code exec.Typing}. Each expression reads its own side.
   *
   * @param nullsMatch IS NOT DISTINCT FROM, rather than =
   */
  record JoinKey(Expr left, Expr right, boolean nullsMatch) {}

  /**
   * The left columns, then the right. The right side is held in a hash table, so it should be the
   * smaller.
   *
   * @param residual the rest of the condition, over the columns of both sides; TRUE for none
   */
  record Join(JoinKind kind, Plan left, Plan right, List<JoinKey> keys, Expr residual)
      implements Plan {
    @Override
    public List<Type> types() {
      return kind.yieldsRight()
          ? Stream.concat(left.types().stream(), right.types().stream()).toList()
          : left.types();
    }
  }

  /** UNION ALL of inputs that have the same types. */
  record Union(List<Plan> inputs) implements Plan {
    @Override
    public List<Type> types() {
      return inputs.getFirst().types();
    }
  }

  /**
   * The input's columns, then one for each call. Its input is sorted by partition and then order.
   */
  record Window(Plan input, List<Expr> partition, List<SortKey> order, List<WindowCall> calls)
      implements Plan {
    /** The window over rows in any order. */
    public static Window sorting(
        Plan rows, List<Expr> partition, List<SortKey> order, List<WindowCall> calls) {
      List<SortKey> keys =
          Stream.concat(partition.stream().map(SortKey::ascending), order.stream()).toList();
      return new Window(keys.isEmpty() ? rows : new Sort(rows, keys), partition, order, calls);
    }

    @Override
    public List<Type> types() {
      return Stream.concat(input.types().stream(), calls.stream().map(WindowCall::type)).toList();
    }
  }

  /** Rows that are computed once in a run, and replayed wherever the same id occurs. */
  record Shared(int id, Plan input) implements Plan {
    @Override
    public List<Type> types() {
      return input.types();
    }
  }

  /**
   * Moves rows between nodes, into buckets by their keys. The operators above it run once for each
   * bucket.
   */
  record Shuffle(Plan input, Spread spread) implements Plan {
    @Override
    public List<Type> types() {
      return input.types();
    }
  }

  /** An operator on losers that consults their winners, and so waits for other nodes. */
  sealed interface OnWinners extends Plan {
    Plan input();
  }

  /**
   * Replaces the last columns, which are the table's key, by its winner's number, extent and
   * offset.
   *
   * @param replaced whether it is the row that the winner superseded, with its version in place of
   *     its number
   */
  record Locate(Plan input, Table table, boolean replaced) implements OnWinners {
    public static final List<Type> PLACE = List.of(Type.INT8, Type.INT8, Type.INT8);

    /** How many columns come before the key, and so before the place. */
    public int kept() {
      return input.types().size() - table.key().size();
    }

    @Override
    public List<Type> types() {
      List<Type> types = new ArrayList<>(input.types().subList(0, kept()));
      types.addAll(PLACE);
      if (replaced) {
        types.set(kept(), Scan.typeOf(table, Scan.REPLACED_VERSION));
      }
      return List.copyOf(types);
    }
  }

  /**
   * Adds whether a located loser differs from its winner. The input ends with the loser's values of
   * these columns of the table, and then the place. If one of them is dropped, the loser's sequence
   * number comes before them.
   */
  record Compare(Plan input, Table table, List<Integer> columns) implements OnWinners {
    @Override
    public List<Type> types() {
      return Stream.concat(input.types().stream(), Stream.of(Type.BOOL)).toList();
    }
  }

  default List<Plan> children() {
    List<Plan> children = new ArrayList<>();
    mapChildren(
        child -> {
          children.add(child);
          return child;
        });
    return children;
  }

  /** This operator's own expressions. */
  default List<Expr> exprs() {
    List<Expr> own = new ArrayList<>();
    map(
        child -> child,
        expr -> {
          own.add(expr);
          return expr;
        });
    return own;
  }

  /** A copy with each direct input replaced. */
  default Plan mapChildren(UnaryOperator<Plan> change) {
    return map(change, UnaryOperator.identity());
  }

  /** A copy with each direct input, and each of this operator's own expressions, replaced. */
  default Plan map(UnaryOperator<Plan> child, UnaryOperator<Expr> expr) {
    Effort.tick();
    return switch (this) {
      case Scan p -> new Scan(p.table, p.mode, p.columns, expr.apply(p.filter));
      case SystemScan _, Input _ -> this;
      case Values p ->
          new Values(p.rows.stream().map(row -> Expr.map(row, expr)).toList(), p.types);
      case Expand p -> new Expand(child.apply(p.input), p.function, Expr.map(p.arguments, expr));
      case Recursion p -> new Recursion(p.id, child.apply(p.seed), child.apply(p.step), p.distinct);
      case Filter p -> new Filter(child.apply(p.input), expr.apply(p.condition));
      case Project p -> new Project(child.apply(p.input), Expr.map(p.outputs, expr));
      case Aggregate p ->
          new Aggregate(
              child.apply(p.input),
              Expr.map(p.keys, expr),
              p.calls.stream().map(call -> call.mapExprs(expr)).toList(),
              p.phase);
      case Sort p -> new Sort(child.apply(p.input), SortKey.map(p.keys, expr));
      case Limit p ->
          new Limit(
              child.apply(p.input),
              p.count == null ? null : expr.apply(p.count),
              p.offset == null ? null : expr.apply(p.offset));
      case Join p ->
          new Join(
              p.kind,
              child.apply(p.left),
              child.apply(p.right),
              p.keys.stream()
                  .map(
                      key ->
                          new JoinKey(expr.apply(key.left), expr.apply(key.right), key.nullsMatch))
                  .toList(),
              expr.apply(p.residual));
      case Shared p -> new Shared(p.id, child.apply(p.input));
      case Shuffle p -> new Shuffle(child.apply(p.input), p.spread.map(expr));
      case Locate p -> new Locate(child.apply(p.input), p.table, p.replaced);
      case Compare p -> new Compare(child.apply(p.input), p.table, p.columns);
      case Union p -> new Union(p.inputs.stream().map(child).toList());
      case Window p ->
          new Window(
              child.apply(p.input),
              Expr.map(p.partition, expr),
              SortKey.map(p.order, expr),
              p.calls.stream().map(call -> call.mapExprs(expr)).toList());
    };
  }

  /**
   * For a plan that may run separately on parts of its rows: plans that make its rows together, one
   * for each branch of its unions. What lies below a shuffle is left as it is.
   */
  default List<Plan> branches() {
    if (this instanceof Union union) {
      return union.inputs.stream().flatMap(input -> input.branches().stream()).toList();
    }
    if (this instanceof Shuffle || children().isEmpty()) {
      return List.of(this);
    }
    List<Plan> below = children().getFirst().branches();
    return below.size() == 1 ? List.of(this) : below.stream().map(this::withFirstChild).toList();
  }

  private Plan withFirstChild(Plan first) {
    Deque<Plan> inputs = new ArrayDeque<>(children());
    inputs.pop();
    inputs.push(first);
    return mapChildren(_ -> inputs.pop());
  }
}
