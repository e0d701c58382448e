package winnow.index;

import java.util.List;

/** The slow work on an index, done by one thread that takes the lock only for moments. */
final class Upkeep {
  private static final int MAX_SCRUB_STEPS = 1024;
  private static final int MIN_SCRUB_KEYS = 32_768;

  private final Guard guard;
  private final Runs runs;
  private final KeyLog log;
  private final Search judging;
  private final List<Search> lookups;
  private Filter.Size filterSize = Filter.Size.NONE;
  private long scrubFingerprint;
  private int scrubPage = KeyLog.FIRST_PAGE;

  Upkeep(Guard guard, Runs runs, KeyLog log, Search judging, List<Search> lookups) {
    this.guard = guard;
    this.runs = runs;
    this.log = log;
    this.judging = judging;
    this.lookups = lookups;
  }

  void resizeFilter(Budget budget, long keys) {
    Filter.Size wanted = budget.filterSize(filterSize, keys);
    for (int part = 0; part < Filter.PARTS && !wanted.equals(filterSize); part++) {
      build(part, new Filter.Part(wanted));
    }
    filterSize = wanted;
  }

  /** Merges some runs if that is due. Returns those it replaced, closed but still on disk. */
  List<Run> mergeRuns(Budget budget, long keys) {
    List<Run> seen = guard.get(runs::list);
    int first = budget.firstToMerge(seen, keys);
    if (first < 0) {
      return List.of();
    }
    List<Run> inputs = seen.subList(first, seen.size());
    Run merged = runs.merge(guard.get(runs::takeId), inputs);
    guard.always(() -> runs.replace(first, inputs.size(), merged));
    // A search that began before this may still be reading them.
    judging.inTurn(() -> {});
    lookups.forEach(search -> search.inTurn(() -> {}));
    inputs.forEach(Run::close);
    return inputs;
  }

  /** Checks the next share of the runs and of the log: all of a small index, 0.1% of a large. */
  void scrub(long keys) {
    int steps = Math.clamp(keys / MIN_SCRUB_KEYS, 1, MAX_SCRUB_STEPS);
    long end =
        Math.min(Entry.FINGERPRINTS, scrubFingerprint + Math.ceilDiv(Entry.FINGERPRINTS, steps));
    long[] chunk = new long[Entries.CHUNK];
    for (Run run : guard.get(runs::list)) {
      Entries entries = run.entries(scrubFingerprint, end);
      while (entries.next(chunk) > 0) {
        // Reading is what checks them.
      }
    }
    scrubFingerprint = end % Entry.FINGERPRINTS;
    int pages = guard.get(log::openPage);
    int until = Math.min(pages, scrubPage + Math.ceilDiv(pages, steps));
    scrubPage = new KeyCursor(log).verify(scrubPage, until);
    scrubPage = scrubPage < pages ? scrubPage : KeyLog.FIRST_PAGE;
  }

  private void build(int part, Filter.Part built) {
    List<Run> seen = guard.get(runs::list);
    for (Run run : seen) {
      built.addAll(run.entries(Filter.start(part), Filter.start(part + 1)));
    }
    // Within a batch, the filter has keys that are in no run or memtable yet.
    judging.inTurn(() -> guard.locked(() -> runs.install(part, built, seen.size())));
  }
}
