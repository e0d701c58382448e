package winnow.verdict.shard;

import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.DiskCalls;
import winnow.base.host.LightLoops;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.verdict.index.Budget;
import winnow.verdict.index.IndexFiles;
import winnow.verdict.index.KeyHash;
import winnow.verdict.index.KeyIndex;

/**
 * Looks after one shard's index: opens it, runs its upkeep in the background, opens it again after
 * a failure of the disk, and empties it after damage. It lives on the context's loop.
 */
final class IndexManager {
  private static final Logger LOG = LoggerFactory.getLogger(IndexManager.class);
  private static final long REOPEN_MILLIS = 1000;

  /**
   * The threads that do a shard's work on disk. A checkpoint can wait long for the disk, and
   * judging gets dearer while the filter does not grow and runs are not merged.
   */
  record Workers(Loop judging, Loop upkeep, Loop checkpoints) {}

  private final ShardContext context;
  private final IndexFiles files;
  private final KeyHash hash;
  private final Workers workers;
  private final Runnable onChange;

  /** Null while it is closed or must not answer. Any thread may read it. */
  private volatile @Nullable KeyIndex index;

  /** As the ledger had it when the index was last opened. It changes only while there is none. */
  private volatile long rewoundAt;

  private @Nullable KeyIndex closing;
  private Budget budget = new Budget(0);
  private boolean working;
  private boolean inUpkeep;
  private boolean inCheckpoint;
  private boolean doomed;
  private boolean discarded;
  private boolean diskFailed;
  private long openAfterMillis = Long.MIN_VALUE;
  private long checkpointMillis;
  private long scrubMillis;
  private long tidyMillis;

  IndexManager(
      ShardContext context, IndexFiles files, KeyHash hash, Workers workers, Runnable onChange) {
    this.context = context;
    this.files = files;
    this.hash = hash;
    this.workers = workers;
    this.onChange = onChange;
    this.checkpointMillis = context.now();
    this.scrubMillis = context.now();
  }

  @Nullable KeyIndex index() {
    return indexFor(context.ledger().state());
  }

  /** Null also if the sequence was set back between this state and the index's opening. */
  @Nullable KeyIndex indexFor(LedgerState state) {
    KeyIndex open = index;
    return state.barriers().rewoundAt() == rewoundAt && open == index ? open : null;
  }

  Workers workers() {
    return workers;
  }

  boolean isWorking() {
    return working;
  }

  /** Whether the disk hangs, or has failed since the index was last opened. */
  boolean hasFailingDisk() {
    return diskFailed || context.host().disk().calls().filter(DiskCalls::seemHung).isPresent();
  }

  /** Whether it was discarded, and its files are gone. */
  boolean isGone() {
    return discarded && !doomed && !inUpkeep;
  }

  void limitMemory(Budget next) {
    budget = next;
    KeyIndex open = index;
    if (open != null) {
      open.limitMemory(next);
    }
  }

  /** Runs work on the open index, on that loop. One piece of work runs at a time. */
  void work(Loop worker, KeyIndex open, Consumer<KeyIndex> task) {
    working = true;
    run(
        worker,
        () -> {
          long before = open.likelyDiskBytes();
          task.accept(open);
          context.room().noteWritten(open.likelyDiskBytes() - before);
        },
        failure -> {
          working = false;
          if (failure != null && open == index) {
            stop(failure);
          }
        });
  }

  /** Stops answering at once, and starts again from nothing. */
  void empty() {
    doomed = true;
    close();
  }

  /** Stops for good, and deletes the files. */
  void discard() {
    discarded = true;
    empty();
  }

  /** Starts whatever is due. */
  void step() {
    if (index != null && index() == null) {
      empty();
    }
    KeyIndex open = index;
    WinnowException failure = open == null ? null : open.failure();
    if (failure != null) {
      stop(failure);
      open = null;
    }
    if (open != null) {
      checkpointIfDue(open);
      maintain(open);
    } else if (!working
        && !inUpkeep
        && !inCheckpoint
        && context.now() >= openAfterMillis
        && !isGone()) {
      reopen();
    }
  }

  private void checkpointIfDue(KeyIndex open) {
    boolean timely = context.now() - checkpointMillis >= context.tuning().checkpointMillis();
    if (!inCheckpoint && (open.keepsReplacedRuns() || (timely && open.isAheadOfCheckpoint()))) {
      inCheckpoint = true;
      run(
          workers.checkpoints,
          open::checkpoint,
          _ -> {
            inCheckpoint = false;
            checkpointMillis = context.now();
          });
    }
  }

  private void maintain(KeyIndex open) {
    if (inUpkeep) {
      return;
    }
    if (open.isUntidy()
        || (open.isMerging() && context.now() - tidyMillis >= KeyIndex.MERGE_STEP_MILLIS)) {
      upkeep(open::tidy, () -> tidyMillis = context.now());
    } else if (context.now() - scrubMillis >= context.tuning().scrubMillis()) {
      upkeep(open::scrub, () -> scrubMillis = context.now());
    }
  }

  private void reopen() {
    KeyIndex old = closing;
    boolean delete = doomed;
    boolean wanted = !discarded;
    Budget memory = budget;
    long salt = context.host().random().nextLong();
    KeyIndex[] opened = new KeyIndex[1];
    rewoundAt = context.ledger().state().barriers().rewoundAt();
    LedgerSource source = new LedgerSource(context.ledger(), rewoundAt);
    closing = null;
    doomed = false;
    inUpkeep = true;
    // On the judging thread, so that a new shard never waits for another's long merge.
    run(
        wanted ? workers.judging : workers.upkeep,
        () -> {
          if (old != null) {
            old.close();
          }
          if (delete) {
            files.delete();
          }
          if (wanted) {
            opened[0] =
                KeyIndex.open(
                    files, source, hash, context.tuning().fingerprintBits(), memory, salt);
          }
        },
        failure -> {
          inUpkeep = false;
          if (failure != null) {
            doomed |= delete;
            stop(failure);
          } else if (doomed) {
            closing = opened[0];
          } else {
            index = opened[0];
            diskFailed = false;
            limitMemory(budget);
          }
        });
  }

  private void stop(WinnowException failure) {
    diskFailed = failure.state().equals(SqlState.IO_ERROR);
    if (diskFailed) {
      LOG.warn("key shard {} goes back to its checkpoint: {}", files.stem(), failure.getMessage());
      openAfterMillis = context.now() + REOPEN_MILLIS;
      close();
    } else {
      LOG.error("key shard {} will be rebuilt", files.stem(), failure);
      context.host().meters().counter("winnow.judge.shards.damaged").increment();
      openAfterMillis = doomed ? context.now() + REOPEN_MILLIS : openAfterMillis;
      empty();
    }
  }

  private void close() {
    if (index != null) {
      closing = index;
      index = null;
    }
  }

  /** The index itself remembers a failure of its upkeep. */
  private void upkeep(Runnable task, Runnable then) {
    inUpkeep = true;
    run(
        workers.upkeep,
        task,
        _ -> {
          inUpkeep = false;
          then.run();
        });
  }

  private void run(Loop worker, Runnable task, Consumer<@Nullable WinnowException> then) {
    worker.execute(
        () -> {
          WinnowException failure = attempt(task);
          Runnable report =
              () -> {
                then.accept(failure);
                onChange.run();
              };
          LightLoops.carry(() -> context.loop().execute(report));
        });
  }

  private static @Nullable WinnowException attempt(Runnable task) {
    try {
      task.run();
      return null;
    } catch (WinnowException | UncheckedIOException failure) {
      return WinnowException.of(failure);
    }
  }
}
