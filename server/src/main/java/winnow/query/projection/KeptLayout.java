package winnow.query.projection;

import com.google.common.hash.Hashing;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.Release;
import winnow.query.exec.Typing;
import winnow.query.exec.aggregate.CallParts;
import winnow.query.exec.function.CallContext;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.function.Constants;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.sql.rel.Rel;

/**
 * What is stored of an aggregate, and how its results follow from that. A stored row has its {@link
 * GroupPositions position}, the stored keys, and a state for each stored call.
 *
 * <p>Rows leave {@code latest}, so there each state must be able to take a row back. A count of
 * rows tells when a group is gone, and one of values when a sum is NULL again. What cannot be
 * subtracted becomes a further key: the argument of min or max, and the scale of a number if that
 * varies. So does what tells equal keys apart, such as 1.0 and 1.00, or a group would go on showing
 * that of a row which has left.
 */
public final class KeptLayout {
  private static final AggregateCall ROWS = Typing.aggregate("count");

  private final KeptAggregate shown;
  private final KeptAggregate stored;
  private final KeptAggregate bound;
  private final BitSet columnsToldApart;
  private final @Nullable String zone;
  private final List<Type> types;
  private final String digest;

  /** By the column of each sum that is subtracted from, the column that counts its values. */
  private final Map<Integer, Integer> countOfSum = new HashMap<>();

  /** The id is that of its view, and the zone that in which it is computed. */
  public KeptLayout(long id, KeptAggregate shown, String zone) {
    this.shown = shown;
    this.zone = shown.readsZone() ? ZoneId.of(zone).normalized().getId() : null;
    Set<Expr> keys = new LinkedHashSet<>();
    Set<AggregateCall> calls = new LinkedHashSet<>(subtracts() ? List.of(ROWS) : List.of());
    for (AggregateCall call : shown.calls()) {
      CallParts.of(call).forEach(part -> store(part, keys, calls));
    }
    if (subtracts()) {
      Rel.concat(shown.keys(), List.copyOf(keys)).stream()
          .filter(key -> key.type().equalsMayDiffer())
          .forEach(key -> keys.add(spellingOf(key)));
    }
    shown.keys().forEach(keys::remove);
    stored =
        new KeptAggregate(
            shown.table(),
            shown.mode(),
            shown.terms(),
            Rel.concat(shown.keys(), List.copyOf(keys)),
            List.copyOf(calls));
    bound = stored.map(this::folded);
    columnsToldApart = columnsOfKeysAndTerms(bound);
    types =
        Stream.of(
                Stream.of(Type.INT8),
                stored.keys().stream().map(Expr::type),
                calls.stream().map(AggregateCall::type))
            .flatMap(some -> some)
            .toList();
    calls.stream()
        .filter(this::needsCount)
        .forEach(sum -> countOfSum.put(column(sum), column(countOf(sum))));
    // Another release may hash or compute otherwise, so it keeps its own.
    digest =
        Hashing.sha256()
            .newHasher()
            .putLong(id)
            .putBytes(Codec.encode(KeptAggregate.class, stored))
            .putUnencodedChars(this.zone + " " + Release.OWN.name())
            .hash()
            .toString()
            .substring(0, 32);
  }

  private Expr folded(Expr expr) {
    return new Constants(new Compiler(new CallContext(Bindings.NONE, zone()))).fold(expr, true);
  }

  private void store(AggregateCall part, Set<Expr> keys, Set<AggregateCall> calls) {
    if (isKey(part)) {
      keys.add(valueOf(part));
      return;
    }
    calls.add(part);
    if (needsCount(part)) {
      calls.add(countOf(part));
      if (part.type().kind() == Kind.NUMERIC && part.type().scale() == Type.ANY) {
        keys.add(spellingOf(valueOf(part)));
      }
    }
  }

  /** Differs between equal values that are shown differently. */
  private static Expr spellingOf(Expr value) {
    Expr text = Typing.cast(value, Type.TEXT);
    return switch (value.type().kind()) {
      case NUMERIC -> Typing.call("scale", List.of(value));
      case CHAR -> Typing.call("concat", List.of(value));
      case INTERVAL -> text;
      default -> Expr.onlyIf(Typing.call("=", List.of(value, Expr.Literal.of(0, Type.INT4))), text);
    };
  }

  private boolean isKey(AggregateCall part) {
    return subtracts() && (part.function().equals("min") || part.function().equals("max"));
  }

  private boolean needsCount(AggregateCall part) {
    return subtracts() && part.function().equals("sum");
  }

  private static Expr valueOf(AggregateCall part) {
    return Expr.onlyIf(part.filter(), part.arguments().getFirst());
  }

  private static AggregateCall countOf(AggregateCall sum) {
    return Typing.aggregate("count", sum.arguments(), false, sum.filter(), List.of());
  }

  /** The column that counts the values of a sum which is subtracted from; -1 for any other. */
  int countOfSum(int column) {
    return countOfSum.getOrDefault(column, -1);
  }

  /** The column that counts a group's rows, if it {@link #subtracts}. */
  int countOfRows() {
    return column(ROWS);
  }

  /** Whether rows can leave it. */
  public boolean subtracts() {
    return shown.mode() != Plan.Mode.WINNERS;
  }

  public KeptAggregate shown() {
    return shown;
  }

  /** Its first keys are those that are shown. */
  public KeptAggregate stored() {
    return stored;
  }

  /** What is stored, in the form that binding gives to a query's expressions. */
  public KeptAggregate bound() {
    return bound;
  }

  public static BitSet columnsOfKeysAndTerms(KeptAggregate aggregate) {
    BitSet columns = new BitSet();
    aggregate.keys().forEach(key -> columns.or(key.columns()));
    aggregate.terms().forEach(term -> columns.or(term.columns()));
    return columns;
  }

  /**
   * Whether its keys and terms read all these columns, as they must to choose and group by them.
   */
  public boolean tellsApart(BitSet columns) {
    return columns.stream().allMatch(columnsToldApart::get);
  }

  /** The state of a part of a bound call, over a row of stored keys and states; null if none is. */
  public @Nullable Expr stateOf(AggregateCall part) {
    // Taking a call apart puts a cast on its argument, even on a constant.
    boolean ofConstant = part.arguments().stream().anyMatch(value -> value.columns().isEmpty());
    int call = bound.calls().indexOf(ofConstant ? part.mapExprs(this::folded) : part);
    return call < 0 ? null : new Expr.Ref(bound.keys().size() + call, part.type());
  }

  /** Those of a stored row. */
  public List<Type> types() {
    return types;
  }

  public ZoneId zone() {
    return zone == null ? ZoneOffset.UTC : ZoneId.of(zone);
  }

  public boolean holdsIn(ZoneId other) {
    return zone == null || zone.equals(other.normalized().getId());
  }

  /** Equal just for those that store the same of a table's rows. */
  public String name() {
    return digest;
  }

  private int column(AggregateCall call) {
    return 1 + stored.keys().size() + stored.calls().indexOf(call);
  }

  /**
   * Leaves out the groups that have no rows left, and makes a sum of no values NULL. It is only for
   * the sum of all runs from the first on: in a later one, a count of 0 may stand beside a changed
   * sum.
   */
  Batch settled(Batch merged) {
    if (!subtracts() || merged.rows() == 0) {
      return merged;
    }
    List<Column> columns = new ArrayList<>(merged.columns());
    countOfSum.forEach(
        (sum, count) ->
            columns.set(sum, Vectors.withNulls(columns.get(sum), zeros(columns.get(count)))));
    Batch all = new Batch(merged.rows(), columns);
    boolean[] empty = zeros(all.column(column(ROWS)));
    if (empty == null) {
      return all;
    }
    int[] kept = IntStream.range(0, all.rows()).filter(row -> !empty[row]).toArray();
    return all.gather(kept, kept.length);
  }

  private static boolean @Nullable [] zeros(Column counts) {
    long[] values = Vectors.longs(counts);
    boolean[] zeros = null;
    for (int row = 0; row < counts.size(); row++) {
      if (values[row] == 0) {
        zeros = Vectors.mark(zeros, row, counts.size());
      }
    }
    return zeros;
  }

  /** Of keys and states, makes those that take their rows back. */
  public List<Expr> negation() {
    List<Expr> columns = new ArrayList<>(Expr.refs(types.subList(1, types.size())));
    columns
        .subList(stored.keys().size(), columns.size())
        .replaceAll(state -> Typing.call("-", List.of(state)));
    return columns;
  }
}
