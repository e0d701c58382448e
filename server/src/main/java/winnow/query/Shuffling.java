package winnow.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.exchange.Exchanges;
import winnow.exec.Typing;
import winnow.host.Host;
import winnow.plan.Expr;
import winnow.plan.Plan;
import winnow.read.Fragment;
import winnow.row.Batches;

/**
 * Decides which operators are too large for the coordinator, and puts shuffles under them. The plan
 * is then still open: it gives the same rows when run separately on each bucket of the shuffles.
 */
final class Shuffling {
  private static final int REMEMBERED_SHAPES = 1024;
  private static final Duration REMEMBERED_FOR = Duration.ofMinutes(5);
  private static final int BYTES_PER_ROW = 64;

  private final Exchanges exchanges;
  private final long minRows;

  /** Inputs that were large a short while ago, whatever constants their filters had. */
  private final Cache<Plan, Boolean> large =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(REMEMBERED_SHAPES)
          .expireAfterWrite(REMEMBERED_FOR)
          .build();

  Shuffling(Host host, Exchanges exchanges) {
    this.exchanges = exchanges;
    this.minRows = host.settings().getLong("exchange.minRows", 1 << 18);
  }

  long minRows() {
    return minRows;
  }

  /** The rows of a sealed plan that has shuffles. */
  Batches open(Query query, Fragment fragment) {
    return exchanges.open(query.state(), fragment, query.execution());
  }

  /**
   * What an operator that works key by key should read: an open plan's rows on the coordinator if
   * they turn out to be few, or else a shuffle of them.
   */
  Plan byKey(Query query, Plan open, List<Expr> keys, UnaryOperator<Plan> seal) {
    Plan.Shuffle shuffle = new Plan.Shuffle(open, keys);
    if (keys.isEmpty() || !mayShuffle(shuffle)) {
      return seal.apply(open);
    }
    Plan shape = shapeOf(shuffle);
    if (minRows == 0
        || Plans.has(open, Plan.Shuffle.class::isInstance)
        || large.getIfPresent(shape) != null) {
      return shuffle;
    }
    Pulled rows = new Pulled(query.run(seal.apply(open)), minRows, minRows * BYTES_PER_ROW);
    if (rows.isWhole()) {
      return query.input(open.types(), rows);
    }
    rows.close();
    large.put(shape, true);
    return shuffle;
  }

  /** The join of two open plans, with both shuffled by its keys; null if that cannot be done. */
  static @Nullable Plan join(Plan.Join join, Plan left, Plan right) {
    Plan shuffled =
        new Plan.Join(
            join.kind(),
            new Plan.Shuffle(left, join.keys().stream().map(Plan.JoinKey::left).toList()),
            new Plan.Shuffle(right, join.keys().stream().map(Plan.JoinKey::right).toList()),
            join.keys(),
            join.residual());
    return !join.keys().isEmpty() && shuffled.children().stream().allMatch(Shuffling::mayShuffle)
        ? shuffled
        : null;
  }

  /** A retry must find the same rows in each bucket, and a look-up by key is never large. */
  private static boolean mayShuffle(Plan plan) {
    return Plans.hasScan(plan) && isRepeatableScan(plan);
  }

  private static boolean isRepeatableScan(Plan plan) {
    List<Expr> own = new ArrayList<>();
    plan.map(
        child -> child,
        expr -> {
          own.add(expr);
          return expr;
        });
    return own.stream().noneMatch(Typing::isVolatile)
        && !(plan instanceof Plan.Scan scan && KeySearch.keysOf(scan) != null)
        && plan.children().stream().allMatch(Shuffling::isRepeatableScan);
  }

  private static Plan shapeOf(Plan plan) {
    return plan.map(Shuffling::shapeOf, Shuffling::shapeOf);
  }

  private static Expr shapeOf(Expr expr) {
    return switch (expr) {
      case Expr.Literal literal -> Expr.Literal.ofNull(literal.type());
      case Expr.In in -> new Expr.In(shapeOf(in.operand()), List.of());
      default -> expr.mapOperands(Shuffling::shapeOf);
    };
  }
}
