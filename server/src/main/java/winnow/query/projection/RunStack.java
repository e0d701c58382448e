package winnow.query.projection;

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
 * The runs of one slice of an aggregate, which follow each other without a gap. It has no thread or
 * clock of its own. Safe from any thread.
 */
public final class RunStack {
  /** Groups become durable at this age, so a restart has few rows to read again. */
  private static final long DURABLE_MILLIS = 10_000;

  private static final long QUIET_MILLIS = 10_000;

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
  private final String name;
  private final List<GroupRun> runs;
  private final Set<GroupRun> merging = new HashSet<>();

  /** For each run that is not durable, when the first of its parts came. */
  private final Map<GroupRun, Long> sinceMillis = new HashMap<>();

  /** The latest time that it was told. */
  private long knownMillis;

  private long grownMillis;
  private boolean dropped;

  public RunStack(RunFolder folder, String name, List<GroupRun> recovered) {
    this.folder = folder;
    this.name = name;
    runs = new ArrayList<>(recovered);
  }

  /** Where its first run starts; 0 if it has none. */
  public synchronized long start() {
    return runs.isEmpty() ? 0 : runs.getFirst().span().from();
  }

  /** Where its last run ends, and the next starts; 0 if it has none. */
  public synchronized long end() {
    return runs.isEmpty() ? 0 : runs.getLast().span().to();
  }

  /** The newest at which it has the groups; 0 if it has none. */
  public long watermark() {
    return end();
  }

  synchronized int size() {
    return runs.size();
  }

  public synchronized boolean isDropped() {
    return dropped;
  }

  public synchronized boolean isUnusable() {
    return dropped || runs.stream().anyMatch(GroupRun::isDamaged);
  }

  /**
   * From its start to the last watermark up to this one at which a run ends, or lately did. It has
   * no runs if there is none.
   */
  public synchronized Pinned pin(long most) {
    List<GroupRun> early = new ArrayList<>();
    long reached = start();
    for (int i = 0; i < runs.size() && runs.get(i).span().to() <= most; i++) {
      runs.get(i).retain();
      early.add(runs.get(i));
      reached = runs.get(i).span().to();
    }
    for (GroupRun part;
        reached < Math.min(most, end())
            && (part = folder.replaced().retainLongest(this, reached, most)) != null;
        reached = part.span().to()) {
      early.add(part);
    }
    return new Pinned(early, early.isEmpty() ? 0 : reached);
  }

  /** Takes over the run that starts at {@link #end}, or any as its first. It may be empty. */
  public void add(GroupRun run, long nowMillis) {
    synchronized (this) {
      if (!dropped) {
        Preconditions.checkState(
            runs.isEmpty() || run.span().from() == end(), "kept groups would have a gap");
        runs.add(run);
        note(run, nowMillis);
        return;
      }
    }
    folder.delete(run);
  }

  /** Takes over a run, and deletes those that it overlaps or leaves behind a gap. */
  public void put(GroupRun run, long nowMillis) {
    List<GroupRun> unused = new ArrayList<>(List.of(run));
    synchronized (this) {
      if (!dropped) {
        long from = run.span().from();
        long to = run.span().to();
        boolean follows = runs.stream().anyMatch(other -> other.span().to() == from);
        boolean precedes = runs.stream().anyMatch(other -> other.span().from() == to);
        List<GroupRun> before =
            runs.stream().filter(other -> follows && other.span().to() <= from).toList();
        List<GroupRun> after =
            runs.stream().filter(other -> precedes && other.span().from() >= to).toList();
        unused = keepOnly(Rel.concat(before, Rel.concat(List.of(run), after)));
        note(run, nowMillis);
      }
    }
    unused.forEach(folder::delete);
  }

  /** Takes over a run in the place of those that make up its span. If none do, it is deleted. */
  void replaceParts(GroupRun whole, long nowMillis) {
    synchronized (this) {
      if (runs.stream().anyMatch(run -> run.span().from() == whole.span().from())
          && runs.stream().anyMatch(run -> run.span().to() == whole.span().to())) {
        put(whole, nowMillis);
        return;
      }
    }
    folder.delete(whole);
  }

  /** Deletes the runs that end at or before a watermark. */
  public void dropBefore(long watermark) {
    List<GroupRun> unused;
    synchronized (this) {
      unused = keepOnly(runs.stream().filter(run -> run.span().to() > watermark).toList());
    }
    unused.forEach(folder::delete);
  }

  /** Deletes its runs, and any that it is given later. */
  public void drop() {
    synchronized (this) {
      dropped = true;
    }
    folder.replaced().forgetAll(this);
    dropBefore(Long.MAX_VALUE);
  }

  private void note(GroupRun run, long nowMillis) {
    knownMillis = nowMillis;
    grownMillis = run.groups() > 0 ? nowMillis : grownMillis;
    if (!run.isDurable()) {
      sinceMillis.put(run, nowMillis);
    }
  }

  /** Returns the others. */
  private List<GroupRun> keepOnly(List<GroupRun> kept) {
    List<GroupRun> others = runs.stream().filter(run -> !kept.contains(run)).toList();
    runs.clear();
    runs.addAll(kept);
    others.forEach(sinceMillis::remove);
    return others;
  }

  /**
   * Neighbours that are due to become one, or null. Ask after each run, and now and then.
   *
   * @param watermark how far it is to grow. Judging by that spares a new stack several rewrites.
   */
  public @Nullable Merge beginMerge(long nowMillis, long watermark) {
    return beginMerge(nowMillis, watermark, false);
  }

  /**
   * @param onlyFew whether larger merges have failed. Small ones still keep the runs few.
   */
  synchronized @Nullable Merge beginMerge(long nowMillis, long watermark, boolean onlyFew) {
    boolean hasDisk = !onlyFew && folder.hasRoomOnDisk();
    long numbers = Math.max(end(), watermark) - start();
    knownMillis = nowMillis;
    folder.replaced().forgetOld(nowMillis);
    // Durable runs merge only with each other, or each small step would end in a sync.
    for (int end = runs.size(), first = end - 1; end > 0; end = first--) {
      GroupRun last = runs.get(end - 1);
      if (merging.contains(last)) {
        continue;
      }
      while (first > 0
          && runs.get(first - 1).isDurable() == last.isDurable()
          && !merging.contains(runs.get(first - 1))) {
        first--;
      }
      List<GroupRun> alike = runs.subList(first, end);
      if (last.isDurable() && !hasDisk) {
        continue;
      } else if (!last.isDurable() && hasDisk && mustBeDurable(first, end)) {
        return new Merge(alike, true);
      }
      boolean isQuiet = folder.isCrowded() || nowMillis - grownMillis >= QUIET_MILLIS;
      List<GroupRun> due = onlyFew ? List.of() : MergeChoice.due(alike, numbers, isQuiet);
      if (due.isEmpty() && (folder.isCrowded() || !hasDisk)) {
        boolean isUrgent = hasDisk && folder.isOverShare(runs.size());
        due =
            MergeChoice.few(
                alike, numbers, isUrgent ? MergeChoice.SMALL_GROUPS : MergeChoice.FEW_GROUPS);
      }
      if (!due.isEmpty()) {
        return new Merge(due, last.isDurable());
      }
    }
    return null;
  }

  /** A durable run is of no use after a restart unless those before it are durable too. */
  private boolean mustBeDurable(int first, int end) {
    return (end < runs.size() && runs.get(end).isDurable())
        || (knownMillis - sinceMillis.getOrDefault(runs.get(first), knownMillis) >= DURABLE_MILLIS
            && runs.subList(first, end).stream().anyMatch(run -> run.groups() > 0));
  }

  /** Runs that nobody else merges until this is closed. */
  public final class Merge implements AutoCloseable {
    private final List<GroupRun> parts;
    private final boolean durable;

    private Merge(List<GroupRun> due, boolean durable) {
      this.durable = durable;
      parts = List.copyOf(due);
      parts.forEach(GroupRun::retain);
      merging.addAll(parts);
    }

    public GroupRun.Span span() {
      GroupRun.Span last = parts.getLast().span();
      return new GroupRun.Span(parts.getFirst().span().from(), last.to(), last.bookmark());
    }

    /** How many stored rows it reads. */
    public long groups() {
      return parts.stream().mapToLong(GroupRun::groups).sum();
    }

    /** Puts one run in the place of its parts, unless one of them has left the stack meanwhile. */
    public void run(GroupMerge merge) {
      GroupRun whole =
          durable
              ? file(merge)
              : folder.write(
                  folder.hasRoomOnDisk() ? name : null, span(), merge.readAll(parts), parts);
      (replace(whole) ? parts : List.of(whole)).forEach(folder::delete);
    }

    private GroupRun file(GroupMerge merge) {
      try (RunFolder.Draft draft = folder.new Draft(name, span())) {
        merge.writeAll(parts, draft.blocks);
        return draft.finish(true);
      }
    }

    private boolean replace(GroupRun whole) {
      synchronized (RunStack.this) {
        int first = Collections.indexOfSubList(runs, parts);
        if (dropped || first < 0) {
          return false;
        }
        runs.subList(first, first + parts.size()).clear();
        runs.add(first, whole);
        if (!whole.isDurable()) {
          sinceMillis.put(whole, sinceMillis.getOrDefault(parts.getFirst(), knownMillis));
        }
        parts.forEach(sinceMillis::remove);
        // The last part ends where the whole does.
        parts
            .subList(0, parts.size() - 1)
            .forEach(part -> folder.replaced().add(RunStack.this, part, knownMillis));
        return true;
      }
    }

    @Override
    public void close() {
      synchronized (RunStack.this) {
        parts.forEach(merging::remove);
      }
      parts.forEach(GroupRun::release);
    }
  }
}
