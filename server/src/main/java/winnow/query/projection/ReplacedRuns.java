package winnow.query.projection;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The runs that merges have lately replaced, in all of a node's stacks. With them a reader gets a
 * watermark that now lies inside a run. Without them it scans the gap, so they give way to whatever
 * needs their memory, the oldest first. Safe from any thread.
 */
final class ReplacedRuns {
  static final long KEPT_MILLIS = 10_000;

  /** They take room on disk that no stack accounts for. */
  private static final int MOST_FILES = 256;

  private record Start(RunStack stack, long from) {}

  private record Replaced(Start start, GroupRun run, long millis) {}

  private final ListMultimap<Start, GroupRun> byStart = ArrayListMultimap.create();
  private final ArrayDeque<Replaced> inMemory = new ArrayDeque<>();
  private final ArrayDeque<Replaced> inFiles = new ArrayDeque<>();

  /** Shares the run. */
  synchronized void add(RunStack stack, GroupRun run, long nowMillis) {
    Start start = new Start(stack, run.span().from());
    run.retain();
    byStart.put(start, run);
    (run.file() == null ? inMemory : inFiles).add(new Replaced(start, run, nowMillis));
    if (inFiles.size() > MOST_FILES) {
      forget(inFiles.remove());
    }
  }

  /** Of a stack's runs from one watermark up to another at most, the longest. It is retained. */
  synchronized @Nullable GroupRun retainLongest(RunStack stack, long from, long most) {
    GroupRun longest = null;
    for (GroupRun run : byStart.get(new Start(stack, from))) {
      long to = run.span().to();
      if (to <= most && to > (longest == null ? from : longest.span().to()) && !run.isDamaged()) {
        longest = run;
      }
    }
    if (longest != null) {
      longest.retain();
    }
    return longest;
  }

  /**
   * Gives up the oldest run in memory, and says whether there was one.
   *
   * @param isNeeded whether, after those, the indexes of files go too
   */
  synchronized boolean makeRoom(boolean isNeeded) {
    Replaced oldest = (isNeeded && inMemory.isEmpty() ? inFiles : inMemory).poll();
    if (oldest != null) {
      forget(oldest);
    }
    return oldest != null;
  }

  synchronized void forgetOld(long nowMillis) {
    for (ArrayDeque<Replaced> queue : List.of(inMemory, inFiles)) {
      while (!queue.isEmpty() && nowMillis - queue.getFirst().millis >= KEPT_MILLIS) {
        forget(queue.remove());
      }
    }
  }

  synchronized void forgetAll(RunStack stack) {
    for (ArrayDeque<Replaced> queue : List.of(inMemory, inFiles)) {
      queue.stream().filter(each -> each.start.stack == stack).forEach(this::forget);
      queue.removeIf(each -> each.start.stack == stack);
    }
  }

  private void forget(Replaced replaced) {
    byStart.remove(replaced.start, replaced.run);
    replaced.run.release();
  }
}
