package winnow.query.exchange;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Network;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.exec.Execution;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.store.BlockReader;
import winnow.query.exec.store.RowPage;
import winnow.query.exec.store.RowStore;
import winnow.query.exec.vector.Streams;
import winnow.query.plan.Plan;
import winnow.query.plan.Spread;
import winnow.query.read.LocalScan;
import winnow.query.read.ReadPlan;
import winnow.query.read.ReadService;
import winnow.query.read.ScanCoordinator;
import winnow.query.schedule.WorkKind;

/** One node's share of one stage, which several threads work on together. */
final class Share {
  /** What a thread holds of blocks on their way in and out. */
  private static final long MAX_BUFFER_BYTES = 16 << 20;

  private static final long BUFFER_BYTES_PER_BUCKET = 64 << 10;

  /** What a sort takes to merge rows of the largest size: two of them, and copies of a third. */
  private static final long WIDEST_MERGE_BYTES = 40 << 20;

  private final long poolBytes;
  private final Step.OnBuckets onBuckets;
  private final Step.Start stage;
  private final WorkKind kind;
  private final Execution execution;
  private final Network network;
  private final ReadService reads;
  private final int self;
  private final Output output = new Output();

  /** What this node made in the finished stages, by their numbers. */
  private final Map<Integer, Output> earlier;

  private final CompletableFuture<Step.Status> result = new CompletableFuture<>();
  private final @Nullable LocalScan scan;
  private volatile @Nullable ScanCoordinator read;
  private final Queue<Span> spans;
  private final ReentrantLock pulling = new ReentrantLock();
  private final Deque<Batch> pulled = new ArrayDeque<>();
  private final Set<Thread> running = new HashSet<>();
  private final AtomicBoolean planReserved = new AtomicBoolean();
  private int unfinished;
  private volatile int threadCount;
  private volatile boolean alone = true;

  Share(
      Step.Start stage,
      Execution execution,
      Network network,
      ReadService reads,
      long poolBytes,
      int self,
      Map<Integer, Output> earlier) {
    this.poolBytes = poolBytes;
    this.stage = stage;
    this.kind = stage.fragment().kind();
    this.execution = execution;
    this.network = network;
    this.reads = reads;
    this.self = self;
    this.earlier = earlier;
    ReadPlan rows = stage.work() instanceof Step.OnRows given ? given.rows() : null;
    this.scan = rows == null ? null : reads.scanHere(rows, stage.fragment());
    this.read = rows == null || scan != null ? null : reads.open(rows, stage.fragment());
    this.onBuckets =
        stage.work() instanceof Step.OnBuckets given
            ? given
            : new Step.OnBuckets(List.of(), Map.of());

    this.spans = new LinkedBlockingQueue<>(onBuckets.spans());
  }

  /**
   * How much of a stage's output may stay in memory. It stays until the job ends, so on a small
   * node a sort's input and output together must leave room for its merge.
   */
  private static long outputBytes(long poolBytes) {
    return Math.clamp((poolBytes - WIDEST_MERGE_BYTES) / 4, poolBytes / 128, poolBytes / 6);
  }

  /**
   * Starts so many threads.
   *
   * @param turnTakers the others use the cores that long work leaves free, until {@link
   *     #shareCores}
   */
  synchronized void start(Executor threads, int count, int turnTakers) {
    threadCount = stage.work() instanceof Step.OnRows ? count : Math.clamp(spans.size(), 1, count);
    unfinished = threadCount;
    for (int i = unfinished; i > 0; i--) {
      boolean takesTurns = i <= turnTakers;
      threads.execute(() -> work(_ -> takesTurns || !alone));
    }
  }

  /** Says that another share runs beside it. */
  void shareCores() {
    alone = false;
  }

  CompletableFuture<Step.Status> result() {
    return result;
  }

  boolean hasSucceeded() {
    return result.state() == Future.State.SUCCESS;
  }

  WorkKind kind() {
    return kind;
  }

  Output output() {
    return output;
  }

  private void work(QueryTask.Overseer overseer) {
    try (Reservation buffers = execution.scratch().reserve();
        QueryTask task = new QueryTask(execution.scratch(), kind, overseer)) {
      if (enter()) {
        task.run(() -> produce(buffers));
        if (isLastToFinish()) {
          execution.endStage();
          result.complete(
              new Step.Status(
                  true,
                  output.rows(),
                  stage.spread() == null
                      ? output.ifSmall(onBuckets.spans(), stage.smallBytes())
                      : null,
                  false));
        }
      }
    } catch (RuntimeException | StackOverflowError failure) {
      fail(WinnowException.of(failure));
    } catch (OutOfMemoryError exhausted) {
      fail(
          new WinnowException(
              SqlState.OUT_OF_MEMORY, "out of memory in an exchange", null, exhausted));
    } finally {
      leave();
    }
  }

  private synchronized boolean enter() {
    return !result.isDone() && running.add(Thread.currentThread());
  }

  private synchronized boolean isLastToFinish() {
    return --unfinished == 0;
  }

  private synchronized void leave() {
    running.remove(Thread.currentThread());
  }

  private void produce(Reservation buffers) {
    if (!planReserved.getAndSet(true)) {
      execution.scratch().reserve().require(stage.fragment().sizeBytes(), "the plan of a shuffle");
    }
    Spread spread = stage.spread();
    long least = Math.min(MAX_BUFFER_BYTES / 4, poolBytes / 64);
    buffers.require(least, "a shuffle");

    long wanted =
        Math.min(
            Math.min(MAX_BUFFER_BYTES, poolBytes / 16),
            BUFFER_BYTES_PER_BUCKET
                * stage.bucketCount()
                * Exchanges.weightOfRow(stage.fragment().plan()));
    long bufferBytes =
        spread != null && wanted > least && buffers.tryResizeIfPlenty(wanted) ? wanted : least;
    RowStore store =
        new RowStore(
            stage.fragment().plan().types(),
            stage.bucketCount(),
            execution.scratch(),
            bufferBytes,
            outputBytes(poolBytes) / threadCount);
    if (spread == null) {
      runBuckets(bucket -> batch -> store.add(batch, bucket));
    } else {
      Function<Batch, int[]> buckets = Scatter.of(spread, stage.bucketCount(), execution);
      Consumer<Batch> scatter = batch -> store.add(batch, buckets.apply(batch));
      readRows(scatter);
      runBuckets(_ -> scatter);
    }
    output.add(store);
  }

  private void readRows(Consumer<Batch> sink) {
    if (scan != null) {
      ReadPlan unread = scan.run(sink);
      if (unread.parts().isEmpty()) {
        return;
      }
      read = reads.open(unread, stage.fragment());
    }
    ScanCoordinator source = read;
    if (source != null) {
      result.whenComplete((_, _) -> source.close());
      Streams.drain(() -> pull(source), sink);
    }
  }

  private void runBuckets(IntFunction<Consumer<Batch>> sinks) {
    for (Span next; (next = spans.poll()) != null; ) {
      Span span = next;
      Batches rows = execution.run(stage.fragment().plan(), leaf -> open((Plan.Input) leaf, span));
      Streams.drain(rows, sinks.apply(span.from()));
    }
  }

  private @Nullable Batch pull(ScanCoordinator source) {
    QueryTask.awaitsRows();
    pulling.lock();
    try {
      while (pulled.isEmpty()) {
        Optional<List<Batch>> page = WinnowException.await(source.next());
        if (page.isEmpty()) {
          return null;
        }
        pulled.addAll(page.get());
      }
      return pulled.remove();
    } finally {
      pulling.unlock();
    }
  }

  private Batches open(Plan.Input input, Span span) {
    if (input.id() >= 0) {
      return Batches.of(stage.fragment().inputs().get(input.id()));
    }
    int source = Stage.inputId(input.id());
    List<Integer> nodes = new ArrayList<>(requireNonNull(onBuckets.sources().get(source)));
    Output own = earlier.get(source);
    Iterator<RowPage> ownPages =
        own != null && nodes.removeAll(List.of(self))
            ? own.pages(span, 0)
            : Collections.emptyIterator();
    BlockReader rows =
        new BlockReader(
            input.types(),
            new Bucket(network, stage.job(), source, span, nodes, poolBytes, ownPages));
    return isSummedAtOnce(input, stage.fragment().plan()) ? rows.reusingArrays() : rows;
  }

  private static boolean isSummedAtOnce(Plan.Input input, Plan plan) {
    return (plan instanceof Plan.Aggregate aggregate && aggregate.input().equals(input))
        || plan.children().stream().anyMatch(child -> isSummedAtOnce(input, child));
  }

  /** Ends the work, unless it has ended. */
  void fail(WinnowException cause) {
    result.completeExceptionally(cause);
    if (scan != null) {
      scan.stop();
    }
    synchronized (this) {
      running.forEach(Thread::interrupt);
    }
  }
}
