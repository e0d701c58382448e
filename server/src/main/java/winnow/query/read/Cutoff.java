package winnow.query.read;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Column;
import winnow.base.row.Type;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.rows.segment.Condition;
import winnow.rows.segment.Segment;
import winnow.rows.segment.Selection;

/**
 * Drops rows that cannot be among a top-N by their first sort key, before their other columns are
 * decoded. A minimum or maximum is a top-1. The bound that one worker finds serves all of a turn's,
 * since the rows that beat it exist, whoever accounts for them. Safe from any thread.
 */
public final class Cutoff {
  private static final int SEED_ROWS = 2 * Segment.WINDOW_ROWS;

  /** One worker's best rows so far. */
  interface Best {
    /** Those of the rows with these values that tie with the N-th best so far, or beat it. */
    Selection select(Column values, Selection rows);
  }

  private final int place;
  private final SortKey key;
  private final int wanted;
  private final AtomicLong rank = new AtomicLong(Long.MIN_VALUE);
  private final AtomicReference<byte @Nullable []> text = new AtomicReference<>();

  private Cutoff(int place, SortKey key, int wanted) {
    this.place = place;
    this.key = key;
    this.wanted = wanted;
  }

  /** Null unless the plan is a top-N of a scan, first by a column of longs or of plain bytes. */
  static @Nullable Cutoff of(Plan plan) {
    if (plan instanceof Plan.Limit(Plan.Sort sort, Expr.Literal(Datum.Word(long wanted), _), _)
        && wanted > 0
        && !sort.keys().isEmpty()) {
      return of(sort.input(), sort.keys().getFirst(), Math.toIntExact(wanted));
    }
    if (plan instanceof Plan.Aggregate(Plan input, List<Expr> keys, List<AggregateCall> calls, _)
        && keys.isEmpty()
        && calls.size() == 1) {
      SortKey extreme = orderOf(calls.getFirst());
      // Other text repeats, and its extremes are found sooner by dictionary.
      boolean suits =
          extreme != null
              && (extreme.value().type().form() == Type.Form.LONG
                  || startsKey(input, extreme.value()));
      return extreme != null && suits ? of(input, extreme, 1) : null;
    }
    return null;
  }

  /** The order whose first row a call gives, if it is a minimum or a maximum of all rows. */
  private static @Nullable SortKey orderOf(AggregateCall call) {
    boolean greatest = call.function().equals("max");
    return (greatest || call.function().equals("min")) && call.filter().equals(Expr.Literal.TRUE)
        ? new SortKey(call.arguments().getFirst(), greatest, false)
        : null;
  }

  private static boolean startsKey(Plan rows, Expr value) {
    return rows instanceof Plan.Scan scan
        && value instanceof Expr.Ref(int place, _)
        && scan.columns().get(place).equals(scan.table().key().getFirst());
  }

  /** Whether holders skip rows for this plan. */
  public static boolean serves(Plan plan) {
    return of(plan) != null;
  }

  private static @Nullable Cutoff of(Plan rows, SortKey key, int wanted) {
    Expr value = key.value();
    Plan input = rows;
    while (input instanceof Plan.Project project && value instanceof Expr.Ref column) {
      value = project.outputs().get(column.index());
      input = project.input();
    }
    return input instanceof Plan.Scan
            && value instanceof Expr.Ref(int place, Type type)
            && (type.form() == Type.Form.LONG ? !type.kind().isFloat() : TextRange.suits(type))
        ? new Cutoff(place, key, wanted)
        : null;
  }

  /** Where the sort key is among the scan's columns. */
  int place() {
    return place;
  }

  boolean takesNullsFirst() {
    return key.nullsFirst();
  }

  Best forWorker() {
    return key.value().type().form() == Type.Form.LONG
        ? new BestLongs(key, wanted, rank)
        : new BestTexts(key, wanted, text);
  }

  /**
   * What the values that are not NULL now have to meet, if they are longs and anything is known.
   */
  @Nullable Condition condition(int column) {
    long least = rank.get();
    if (least == Long.MIN_VALUE) {
      return null;
    }
    return key.descending()
        ? new Condition.Between(column, least, Long.MAX_VALUE)
        : new Condition.Between(column, Long.MIN_VALUE, ~least);
  }

  /** The same for text. */
  TextRange range() {
    return key.descending() ? new TextRange(text.get(), null) : new TextRange(null, text.get());
  }

  /**
   * Times and numbers tend to rise, so the greatest are sought in the newest pieces first, and each
   * one's last rows go before it. The bound is then high from the start.
   */
  List<ReadPiece> arrange(List<ReadPiece> pieces) {
    if (!key.descending()) {
      return pieces;
    }
    List<ReadPiece> arranged = new ArrayList<>();
    for (ReadPiece piece : pieces.reversed()) {
      int cut = piece.rows() > 2 * SEED_ROWS ? ExtentScan.windowOf(piece.end() - SEED_ROWS / 2) : 0;
      Stream.of(piece.within(cut, piece.end()), piece.within(0, cut))
          .filter(part -> !part.isEmpty())
          .forEach(arranged::add);
    }
    return arranged;
  }
}
