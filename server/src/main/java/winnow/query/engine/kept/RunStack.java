package winnow.query.engine.kept;

import com.google.common.base.Preconditions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.query.sql.rel.Rel;

/**
 * The runs of one aggregate, which follow each other from watermark 0, and the choice of those to
 * merge. Safe from any thread.
 */
public final class RunStack {
  /** No watermark inside the first run can be read, so it takes in only runs of this age. */
  private static final long READABLE_MILLIS = 10_000;

  /** A run is merged with the later ones once they have this many times its groups. */
  private static final int GROWTH = 2;

  /** Runs that add up to the aggregate at a watermark. They stay readable until it is closed. */
  public record Pinned(List<GroupRun> runs, long watermark) implements AutoCloseable {
    /** Takes over this one's runs, and the next. */
    public Pinned with(GroupRun next) {
      return new Pinned(Rel.concat(runs, List.of(next)), next.span().to());
    }

    @Override
    public void close() {
      runs.forEach(GroupRun::release);
    }
  }

  private final RunFolder folder;
  private final List<GroupRun> runs;
  private final Set<GroupRun> merging = new HashSet<>();

  /** When each run's end was the newest. */
  private final Map<GroupRun, Long> madeMillis = new HashMap<>();

  /** Nothing has changed between the end of the last run and this. */
  private long watermark;

  private boolean dropped;

  public RunStack(RunFolder folder, List<GroupRun> recovered) {
    this.folder = folder;
    runs = new ArrayList<>(recovered);
    watermark = end();
  }

  /** The newest at which it has the groups; 0 if it has none. */
  public synchronized long watermark() {
    return watermark;
  }

  /** Where the next run starts. */
  public synchronized long end() {
    return runs.isEmpty() ? 0 : runs.getLast().span().to();
  }

  public synchronized boolean isDropped() {
    return dropped;
  }

  public synchronized boolean isUnusable() {
    return dropped || runs.stream().anyMatch(GroupRun::isDamaged);
  }

  /** At the last watermark up to this one at which a run ends. It has no runs if there is none. */
  public synchronized Pinned pin(long most) {
    List<GroupRun> early = runs.stream().filter(run -> run.span().to() <= most).toList();
    early.forEach(GroupRun::retain);
    return new Pinned(
        early, early.isEmpty() ? 0 : watermark <= most ? watermark : early.getLast().span().to());
  }

  /** Takes over the run that starts at {@link #end}. */
  public void add(GroupRun run, long nowMillis) {
    synchronized (this) {
      if (!dropped) {
        Preconditions.checkState(run.span().from() == end(), "kept groups would have a gap");
        watermark = run.span().to();
        if (run.groups() > 0 || runs.isEmpty()) {
          runs.add(run);
          madeMillis.put(run, nowMillis);
          return;
        }
      }
    }
    folder.delete(run);
  }

  /** Neighbours that are due to become one, or null. The caller owes an {@link #endMerge}. */
  public synchronized @Nullable Pinned beginMerge(long nowMillis) {
    List<GroupRun> due = List.copyOf(due(nowMillis));
    due.forEach(GroupRun::retain);
    merging.addAll(due);
    return due.isEmpty() ? null : new Pinned(due, due.getLast().span().to());
  }

  private List<GroupRun> due(long nowMillis) {
    int waiting = waitingForFirst();
    if (waiting > 0) {
      List<GroupRun> oldest = runs.subList(0, waiting + 1);
      Long made = madeMillis.get(oldest.getLast());
      if ((made == null || nowMillis - made >= READABLE_MILLIS)
          && Collections.disjoint(merging, oldest)) {
        return oldest;
      }
    }
    int first = runs.size();
    long later = 0;
    for (int i = runs.size() - 1; i > waiting && !merging.contains(runs.get(i)); i--) {
      long groups = runs.get(i).groups();
      if (later > 0 && (later >= GROWTH * groups || later + groups <= GroupRun.BLOCK_ROWS)) {
        first = i;
      }
      later += groups;
    }
    return runs.subList(first, runs.size());
  }

  /** How many runs after the first are together worth adding to it. They take in no later ones. */
  private int waitingForFirst() {
    long groups = 0;
    for (int i = 1; i < runs.size(); i++) {
      groups += runs.get(i).groups();
      if (GROWTH * groups >= runs.getFirst().groups()) {
        return i;
      }
    }
    return 0;
  }

  /** Puts a run in the place of those that it was made of. Null says that the merge failed. */
  public void endMerge(List<GroupRun> inputs, @Nullable GroupRun merged) {
    List<GroupRun> unused = merged == null ? List.of() : List.of(merged);
    synchronized (this) {
      inputs.forEach(merging::remove);
      if (merged != null && !dropped) {
        runs.add(runs.indexOf(inputs.getFirst()), merged);
        runs.removeAll(inputs);
        Long made = madeMillis.get(inputs.getLast());
        madeMillis.compute(merged, (_, _) -> made);
        inputs.forEach(madeMillis::remove);
        unused = inputs;
      }
    }
    unused.forEach(folder::delete);
  }

  /** Deletes its runs, and any that it is given later. */
  public void drop() {
    List<GroupRun> all;
    synchronized (this) {
      dropped = true;
      all = List.copyOf(runs);
      runs.clear();
      watermark = 0;
    }
    all.forEach(folder::delete);
  }
}
