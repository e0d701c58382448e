package winnow.node;

import com.google.common.collect.Multiset;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Type;
import winnow.cluster.ledger.RunningReads;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.query.coordination.QueryContext;
import winnow.query.engine.QueryEngine;
import winnow.query.exec.memory.Reservation;
import winnow.query.rewrite.TypedCalls;
import winnow.query.schedule.Priority;

/**
 * Times the queries of tables that this node coordinates. The time in which a client does not ask
 * for more rows is left out.
 */
record TimedQueries(QueryEngine engine, Timer timer) implements QueryEngine {
  static QueryEngine of(Host host, QueryEngine engine) {
    Duration[] buckets =
        LongStream.of(1, 5, 25, 100, 250, 1000, 5000, 15_000, 60_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);
    Timer.Builder timer = Timer.builder("winnow.query").serviceLevelObjectives(buckets);
    return new TimedQueries(engine, timer.register(host.meters()));
  }

  @Override
  public Prepared prepare(
      Catalog catalog, String sql, List<@Nullable Type> parameters, Set<Integer> keys) {
    return engine.prepare(catalog, sql, parameters, keys);
  }

  @Override
  public boolean readsColumn(Catalog catalog, String sql, long table, int column) {
    return engine.readsColumn(catalog, sql, table, column);
  }

  @Override
  public Multiset<TypedCalls.Call> typedCalls(Catalog catalog, String sql) {
    return engine.typedCalls(catalog, sql);
  }

  @Override
  public Prepared forOutsider(Catalog catalog, Prepared query) {
    return engine.forOutsider(catalog, query);
  }

  @Override
  public Batches execute(Prepared query, Batch arguments, QueryContext context) {
    long start = System.nanoTime();
    Batches rows = engine.execute(query, arguments, context);
    return query.tables().isEmpty() ? rows : new Timed(rows, timer, System.nanoTime() - start);
  }

  @Override
  public RunningReads runningReads() {
    return engine.runningReads();
  }

  @Override
  public Reservation reserve() {
    return engine.reserve();
  }

  private static final class Timed implements Batches {
    private final Batches rows;
    private final Timer timer;
    private long nanos;
    private boolean recorded;

    Timed(Batches rows, Timer timer, long nanos) {
      this.rows = rows;
      this.timer = timer;
      this.nanos = nanos;
    }

    @Override
    public @Nullable Batch next() {
      long start = System.nanoTime();
      try {
        return rows.next();
      } finally {
        nanos += System.nanoTime() - start;
      }
    }

    @Override
    public long heldBytes() {
      return rows.heldBytes();
    }

    @Override
    public void close() {
      rows.close();
      if (!recorded) {
        recorded = true;
        timer.record(nanos, TimeUnit.NANOSECONDS);
      }
    }
  }

  @Override
  public void runAsReader(Priority priority, Runnable step) {
    engine.runAsReader(priority, step);
  }
}
