package winnow.verdict.index;

import java.util.ArrayList;
import java.util.List;

/** The slow work on an index, done by one thread that takes the lock only for moments. */
final class Upkeep implements AutoCloseable {
  private static final int MAX_SCRUB_STEPS = 1024;
  private static final int MIN_SCRUB_KEYS = 32_768;

  /** A filter that can wait gets one new part each time the keys grow by one in so many. */
  private static final int GROWTH_PER_PART = 8 * Filter.PARTS;

  private final Guard guard;
  private final Runs runs;
  private final KeyLog log;
  private final Search judging;
  private final List<Search> lookups;
  private final Merges merges;
  private Filter.Size filterSize = Filter.Size.NONE;
  private Budget filterBudget = new Budget(0);
  private int builtParts = Filter.PARTS;
  private long nextPartKeys;
  private long scrubFingerprint;
  private int scrubPage = KeyLog.FIRST_PAGE;

  Upkeep(Guard guard, Runs runs, KeyLog log, Search judging, List<Search> lookups) {
    this.guard = guard;
    this.runs = runs;
    this.log = log;
    this.judging = judging;
    this.lookups = lookups;
    this.merges = new Merges(guard, runs);
  }

  /** Follows a new budget at once, and growth a part at a time, since each part reads the runs. */
  void resizeFilter(Budget budget, long keys) {
    Filter.Size wanted = budget.filterSize(filterSize, keys);
    boolean urgent = !budget.equals(filterBudget);
    if (!wanted.equals(filterSize)) {
      urgent |= builtParts < Filter.PARTS;
      filterSize = wanted;
      builtParts = 0;
    }
    for (; builtParts < Filter.PARTS && (urgent || keys >= nextPartKeys); builtParts++) {
      build(builtParts, new Filter.Part(wanted, budget.isOnHeap(wanted, builtParts)));
      nextPartKeys += nextPartKeys / GROWTH_PER_PART;
    }
    nextPartKeys = builtParts < Filter.PARTS ? nextPartKeys : keys;
    filterBudget = budget;
  }

  /** The next {@link #resizeFilter} builds it again at once. */
  void dropFilter() {
    guard.locked(runs.filter()::clear);
    filterSize = Filter.Size.NONE;
    filterBudget = new Budget(0);
  }

  void favourSieves() {
    guard.get(runs::list).forEach(Run::favourSieve);
  }

  boolean isMerging() {
    return merges.areUnderWay();
  }

  /** Takes a step in each merge. Returns whether any has ended. */
  boolean mergeRuns(Budget budget, long keys) {
    List<Run> replaced = new ArrayList<>();
    merges.step(
        budget,
        keys,
        inputs -> {
          // A search that began before this may still be reading them.
          judging.inTurn(() -> {});
          lookups.forEach(search -> search.inTurn(() -> {}));
          replaced.addAll(inputs);
          guard.always(() -> runs.retire(inputs.stream().filter(Run::isNamed).toList()));
          runs.delete(inputs.stream().filter(run -> !run.isNamed()).toList());
        });
    return !replaced.isEmpty();
  }

  /** Checks the next share of the runs and of the log: all of a small index, 0.1% of a large. */
  void scrub(long keys) {
    int steps = Math.clamp(keys / MIN_SCRUB_KEYS, 1, MAX_SCRUB_STEPS);
    long end =
        Math.min(
            RunEntry.FINGERPRINTS, scrubFingerprint + Math.ceilDiv(RunEntry.FINGERPRINTS, steps));
    for (Run run : guard.get(runs::list)) {
      run.verify(scrubFingerprint, end);
    }
    scrubFingerprint = end % RunEntry.FINGERPRINTS;
    int pages = guard.get(log::openPage);
    int until = Math.min(pages, scrubPage + Math.ceilDiv(pages, steps));
    log.readOnce(scrubPage, until, () -> scrubPage = new KeyCursor(log).verify(scrubPage, until));
    scrubPage = scrubPage < pages ? scrubPage : KeyLog.FIRST_PAGE;
  }

  @Override
  public void close() {
    merges.close();
  }

  private void build(int part, Filter.Part built) {
    try {
      List<Run> seen = guard.get(runs::list);
      built.addAll(Runs.entriesOf(seen, part));
      // Within a batch, the filter has keys that are in no run or memtable yet.
      judging.inTurn(() -> guard.locked(() -> runs.install(part, built, seen.size())));
    } catch (RuntimeException | InternalError failure) {
      guard.always(built::free);
      throw failure;
    }
  }
}
