package winnow.query.projection;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.cluster.ledger.Bookmark;
import winnow.query.exec.Execution;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.Vectors;
import winnow.query.read.ScanCoordinator;

/**
 * Makes one run of the keys and states that reads bring, however many. It sorts them a few
 * megabytes at a time, into drafts on disk. Each call waits for the result of the one before.
 */
final class RunSorter implements AutoCloseable {
  private static final int HELD_IN_POOL = 64;

  /** A merge holds a block of each draft, in about the memory that sorting a draft takes. */
  private static final int HELD_BYTES_PER_WAY = 8 << 10;

  private static final int LEAST_WAYS = 64;

  /** It does not start at 0, so a merge of drafts leaves their counts of 0 alone. */
  private static final GroupRun.Span DRAFT = new GroupRun.Span(1, 1, Bookmark.NONE);

  /** Has a thread do some of its work. */
  interface Threads {
    <T> CompletableFuture<T> submit(Function<Execution, T> work);

    StopSignal stop();
  }

  private record Held(Batch states, boolean negated) {}

  private record Draft(GroupRun run, int merges) {}

  private final KeptSlice slice;
  private final RunFolder folder;
  private final Threads threads;
  private final Scratch scratch;
  private final Reservation memory;
  private final long mostHeldBytes;
  private final int ways;
  private final List<Held> held = new ArrayList<>();
  private final List<Draft> drafts = new ArrayList<>();
  private long heldBytes;
  private long received;

  /**
   * @param sharers how many sorters divide the memory of one
   */
  RunSorter(Keeper keeper, KeptSlice slice, Threads threads, int sharers) {
    this.slice = slice;
    this.threads = threads;
    folder = keeper.folder();
    scratch = keeper.workspace().scratch();
    memory = scratch.reserve();
    mostHeldBytes =
        Math.min(keeper.runRows(), keeper.workspace().memoryBytes() / HELD_IN_POOL) / sharers;
    ways = Math.clamp(mostHeldBytes / HELD_BYTES_PER_WAY, LEAST_WAYS, Short.MAX_VALUE);
  }

  /** How many rows of keys and states it has taken. */
  long received() {
    return received;
  }

  /** Adds what the read makes, or subtracts it. */
  CompletableFuture<?> take(ScanCoordinator read, boolean negated) {
    return KeeperWork.drain(
        read,
        threads.stop(),
        page -> {
          long bytes = page.stream().mapToLong(Vectors::plainBytes).sum();
          received += page.stream().mapToLong(Batch::rows).sum();
          if (heldBytes + bytes < mostHeldBytes && memory.tryRequire(heldBytes + bytes)) {
            page.forEach(states -> hold(states, negated));
            return CompletableFuture.completedFuture(true);
          }
          return threads.submit(execution -> spill(page, negated, execution));
        });
  }

  private void hold(Batch states, boolean negated) {
    held.add(new Held(states, negated));
    heldBytes += Vectors.plainBytes(states);
  }

  private boolean spill(List<Batch> page, boolean negated, Execution execution) {
    memory.require(heldBytes + page.stream().mapToLong(Vectors::heapBytes).sum(), "new groups");
    page.forEach(states -> holdOrSpill(states, negated, execution));
    memory.shrinkTo(heldBytes);
    return true;
  }

  /** Adds keys and states, on a thread that may wait. */
  void add(Batch states, Execution execution) {
    received += states.rows();
    memory.require(heldBytes + Vectors.plainBytes(states), "new groups");
    holdOrSpill(states, false, execution);
    memory.shrinkTo(heldBytes);
  }

  private void holdOrSpill(Batch states, boolean negated, Execution execution) {
    hold(states, negated);
    if (heldBytes >= mostHeldBytes) {
      spillHeld(execution);
    }
  }

  private void spillHeld(Execution execution) {
    GroupMerge merge = new GroupMerge(slice.layout, execution);
    drafts.add(new Draft(folder.spill(DRAFT, sortHeld(merge, execution)), 0));
    while (drafts.size() >= ways
        && drafts.get(drafts.size() - ways).merges == drafts.getLast().merges) {
      List<Draft> last = drafts.subList(drafts.size() - ways, drafts.size());
      Draft merged =
          new Draft(folder.spill(DRAFT, merge.readAll(runsOf(last))), last.getFirst().merges + 1);
      List<GroupRun> parts = runsOf(last);
      last.clear();
      drafts.add(merged);
      parts.forEach(GroupRun::release);
    }
  }

  private static List<GroupRun> runsOf(List<Draft> drafts) {
    return drafts.stream().map(Draft::run).toList();
  }

  private Batches sortHeld(GroupMerge merge, Execution execution) {
    List<Batch> all = new ArrayList<>();
    UnaryOperator<Batch> negation =
        slice.layout.subtracts()
            ? execution.projection(slice.layout.negation())
            : UnaryOperator.identity();
    held.forEach(each -> all.add(each.negated ? negation.apply(each.states) : each.states));
    held.clear();
    heldBytes = 0;
    return slice.sort(merge, Batches.of(all));
  }

  /** As {@link RunFolder#write} stores it. */
  CompletableFuture<GroupRun> finish(@Nullable String name, GroupRun.Span span) {
    return threads.submit(
        execution -> {
          GroupMerge merge = new GroupMerge(slice.layout, execution);
          if (drafts.isEmpty()) {
            return folder.write(name, span, sortHeld(merge, execution));
          }
          spillHeld(execution);
          return folder.write(name, span, merge.readAll(runsOf(drafts)));
        });
  }

  @Override
  public void close() {
    scratch.close();
    runsOf(drafts).forEach(GroupRun::release);
  }
}
