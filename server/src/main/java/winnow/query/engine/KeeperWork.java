package winnow.query.engine;

import java.time.ZoneId;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import winnow.query.exec.memory.Ticket;
import winnow.query.plan.Bindings;
import winnow.query.schedule.Priority;
import winnow.query.schedule.WorkKind;

/**
 * Runs a keeper's work, each piece as a query of its own. Readers wait for it while they hold their
 * turns, so it takes none, and has its own limits.
 */
final class KeeperWork {
  /** Work of one sort never waits for a place behind another. */
  enum Sort {
    BUILD(1),
    STEP(2),
    TAIL(2),
    MERGE(3),
    PAGE(8);

    private final int atOnce;

    Sort(int atOnce) {
      this.atOnce = atOnce;
    }
  }

  private final Queries.Shared shared;
  private final Map<Sort, Semaphore> places = new EnumMap<>(Sort.class);

  KeeperWork(Queries.Shared shared) {
    this.shared = shared;
    for (Sort sort : Sort.values()) {
      places.put(sort, new Semaphore(sort.atOnce, true));
    }
  }

  static <T> CompletableFuture<T> inBackground(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
  }

  /** Its query reads at the bindings' watermark, and uses nothing that is kept. */
  <T> T run(Sort sort, Bindings bindings, Function<Query, T> work) {
    Semaphore place = Objects.requireNonNull(places.get(sort));
    place.acquireUninterruptibly();
    WorkKind kind = new WorkKind(Priority.of(bindings.settings()), sort.name().hashCode());
    try (Ticket ticket = shared.workspace().ticket(kind, false)) {
      ticket.waive();
      QueryEngine.Context context =
          new QueryEngine.Context(
              shared.ledger().state(),
              bindings.watermark(),
              ZoneId.of(bindings.zone()),
              bindings.nowMicros(),
              bindings.statementMicros(),
              bindings.settings(),
              UnaryOperator.identity(),
              _ -> true,
              null);
      Query query = new Query(shared, context.withoutCache(), bindings.arguments(), ticket);
      return query.once(() -> work.apply(query));
    } finally {
      place.release();
    }
  }
}
