package winnow.verdict.index;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import winnow.base.host.DiskRoom.Use;

/**
 * Decides which runs to merge, and does it in steps. A merge that goes to the disk advances with
 * the keys that arrive, so that it writes at a steady rate and smaller merges go on beside it. Only
 * the upkeep's thread uses it.
 */
final class Merges implements AutoCloseable {
  /** Entries that a merge writes for each new key. It ends well before one of its size is due. */
  private static final int PACE = 3;

  private record Merge(
      int id, List<Run> inputs, RunDraft output, boolean young, long claimedBytes) {}

  private final Guard guard;
  private final Runs runs;
  private final List<Merge> underWay = new ArrayList<>();

  /** The keys that an index had when it was opened pay for no step. */
  private long keysAtLastStep = Long.MAX_VALUE;

  Merges(Guard guard, Runs runs) {
    this.guard = guard;
    this.runs = runs;
  }

  boolean areUnderWay() {
    return !underWay.isEmpty();
  }

  /**
   * Starts the merges that are due, and takes a step in each.
   *
   * @param replaced takes the inputs of each merge that ends, which are no longer listed
   */
  void step(Budget budget, long keys, Consumer<List<Run>> replaced) {
    if (!runs.room().allows(Use.REWRITE)) {
      List<Merge> abandoned = List.copyOf(underWay);
      close();
      abandoned.forEach(merge -> runs.deleteDraft(merge.id));
    }
    Runs.Ages ages = guard.get(runs::ages);
    for (List<Run> old : idleStretches(ages.old())) {
      startLargestThatFits(old, false, budget, keys);
    }
    for (List<Run> young : idleStretches(ages.young())) {
      if (!budget.isWorthWriting(young) || !start(young, false, budget)) {
        startLargestThatFits(young, true, budget, keys);
      }
    }
    long entries = Math.max(budget.leastMergeStep(), Math.max(0, keys - keysAtLastStep) * PACE);
    keysAtLastStep = keys;
    for (Merge merge : List.copyOf(underWay).reversed()) {
      long step = merge.young ? Long.MAX_VALUE : entries;
      // Only a run from before the index was opened is not added up yet.
      boolean summed =
          merge.inputs.stream().allMatch(input -> input.addUp(step, budget.mergeBlocks()));
      if (merge.output.advance(step) && summed) {
        Run merged = merge.output.finish();
        guard.always(() -> runs.replace(merge.inputs, merged, merge.young));
        end(merge);
        replaced.accept(merge.inputs);
      }
    }
  }

  @Override
  public void close() {
    List.copyOf(underWay).forEach(this::end);
  }

  private void end(Merge merge) {
    underWay.remove(merge);
    runs.room().release(merge.claimedBytes);
    merge.output.close();
  }

  /** The stretches of neighbours among these runs that no merge is reading. */
  private List<List<Run>> idleStretches(List<Run> among) {
    Set<Run> busy = new HashSet<>();
    underWay.forEach(merge -> busy.addAll(merge.inputs));
    List<List<Run>> stretches = new ArrayList<>();
    for (int first = 0, end = 0; end <= among.size(); end++) {
      if (end == among.size() || busy.contains(among.get(end))) {
        if (first < end) {
          stretches.add(among.subList(first, end));
        }
        first = end + 1;
      }
    }
    return stretches;
  }

  private void startLargestThatFits(List<Run> stretch, boolean young, Budget budget, long keys) {
    List<Run> rest = stretch;
    for (int first; (first = budget.firstToMerge(rest, keys, young)) >= 0; ) {
      if (start(rest.subList(first, rest.size()), young, budget)) {
        return;
      }
      rest = rest.subList(first + 1, rest.size());
    }
  }

  /** False if the disk has no room. A young merge is small and ends at once, so it needs none. */
  private boolean start(List<Run> stretch, boolean young, Budget budget) {
    List<Run> inputs = List.copyOf(stretch);
    long bytes = young ? 0 : Runs.likelyBytes(inputs.stream().mapToLong(Run::count).sum());
    if (!young && !runs.room().tryClaim(bytes)) {
      return false;
    }
    try {
      int id = guard.get(runs::takeId);
      RunDraft output = runs.merge(id, inputs, young, budget.mergeBlocks());
      underWay.add(new Merge(id, inputs, output, young, bytes));
      return true;
    } catch (RuntimeException | InternalError failure) {
      runs.room().release(bytes);
      throw failure;
    }
  }
}
