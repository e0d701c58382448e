package winnow.query.coordination;

import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import winnow.base.row.Batch;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Workspace;
import winnow.query.exec.memory.Reservation;
import winnow.query.plan.Datum;
import winnow.query.schedule.Priority;

/**
 * Lets equal queries on one coordinator share a run. One runs at a time, and those that come
 * meanwhile wait for its answer. Those for whom that is too old share the next run. Safe from any
 * thread.
 */
public final class EqualQueries {
  /** For a query that may read at any watermark from its own on. */
  public static final long ANY_LATER = -1;

  /** All that an answer depends on. The statement includes the version of its catalog. */
  public record Key(
      Object statement,
      List<Datum> arguments,
      ZoneId zone,
      LocalDate today,
      Priority priority,
      long watermark) {}

  /** How a run ended, for those who waited. */
  public sealed interface Ending {
    /** The state is the one at which the rows were read. */
    record Answer(LedgerState state, long watermark, List<Batch> rows) implements Ending {}

    /** Its own asker stopped it, or saw nobody waiting, so another takes over. */
    record Stopped() implements Ending {}

    /** It failed or has too many rows, so each runs its own. */
    record NotShared() implements Ending {}
  }

  /** One run. The memory of its answer is freed when the last asker has left. */
  public final class Run {
    private final Key key;
    private final CompletableFuture<Ending> ending = new CompletableFuture<>();
    private final Reservation memory = workspace.scratch().reserve();
    private final AtomicInteger askers = new AtomicInteger();
    private final AtomicBoolean led = new AtomicBoolean();
    private volatile long heldBytes;

    private Run(Key key) {
      this.key = key;
    }

    /** True for one asker, who has to run the query and then call {@link #end}. */
    public boolean takeLead() {
      return !led.getAndSet(true);
    }

    public boolean isAwaited() {
      return askers.get() > 1;
    }

    public boolean tryHold(long bytes) {
      boolean held =
          bytes <= workspace.memoryBytes() / POOL_PER_ANSWER && memory.tryResizeIfPlenty(bytes);
      if (held) {
        heldBytes = bytes;
      }
      return held;
    }

    public long bytesForEachAsker() {
      return heldBytes / Math.max(1, askers.get());
    }

    public void end(Ending how) {
      runs.remove(key, this);

      ending.complete(how);
    }

    public Ending await() {
      return WinnowException.await(ending);
    }

    public void leave() {
      if (askers.decrementAndGet() == 0) {
        memory.close();
      }
    }
  }

  private static final int POOL_PER_ANSWER = 16;

  private final Workspace workspace;
  private final Map<Key, Run> runs = new ConcurrentHashMap<>();

  public EqualQueries(Workspace workspace) {
    this.workspace = workspace;
  }

  /** The run under way, or a new one. The caller leaves it when it needs its rows no more. */
  public Run join(Key key) {
    return runs.compute(
        key,
        (_, known) -> {
          Run run = known == null ? new Run(key) : known;
          run.askers.incrementAndGet();
          return run;
        });
  }
}
