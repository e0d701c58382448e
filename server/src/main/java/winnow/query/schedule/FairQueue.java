package winnow.query.schedule;

import com.google.common.collect.Iterables;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders waiting work by stride scheduling, at two levels. The priorities that have work share the
 * time by their weights, and within a priority each {@link WorkKind} gets an equal part. What one
 * leaves unused goes to the others. So a cheap kind hardly waits, and no kind starves.
 *
 * <p>A priority's {@link WorkKind#asFollower followers} have a level of their own, with its weight.
 * What a follower does not read now it must read later, so its share must not shrink with the
 * number of other kinds.
 *
 * <p>Within a kind the lowest place goes first, so that its work ends one by one and not all
 * together. For one thread at a time.
 */
public final class FairQueue<T> {
  /** Kinds with nothing waiting are remembered for what they have used, up to this many. */
  private static final int MAX_IDLE_KINDS = 1024;

  private record Waiting<T>(long place, long arrival, T work) {}

  /** One kind's work. The line that has used least goes next. */
  private final class Line {
    final WorkKind kind;
    final PriorityQueue<Waiting<T>> waiting =
        new PriorityQueue<>(
            Comparator.<Waiting<T>>comparingLong(Waiting::place)
                .thenComparingLong(Waiting::arrival));
    long used;
    long readySince;

    Line(WorkKind kind) {
      this.kind = kind;
    }
  }

  /** The lines of one priority's followers, or of its other work. */
  private final class Level {
    final Priority priority;
    final Map<WorkKind, Line> lines = new HashMap<>();
    final TreeSet<Line> ready =
        new TreeSet<>(
            Comparator.<Line>comparingLong(line -> line.used)
                .thenComparingLong(line -> line.readySince));

    /** The time that it has had, over its weight. */
    long used;

    /** What a line that always had work would have used. Idle lines save up nothing beyond it. */
    long clock;

    Level(Priority priority) {
      this.priority = priority;
    }

    void makeReady(Line line) {
      line.readySince = arrivals++;
      ready.add(line);
    }
  }

  private final List<Level> levels =
      Stream.of(Priority.values()).flatMap(each -> Stream.of(each, each)).map(Level::new).toList();
  private long clock;
  private long arrivals;
  private int size;

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  /** The highest priority that has work waiting, or the lowest if none has. */
  public Priority highestWaiting() {
    for (Level level : levels.reversed()) {
      if (!level.ready.isEmpty()) {
        return level.priority;
      }
    }
    return Priority.LOW;
  }

  public void add(WorkKind kind, long place, T work) {
    Level level = levelOf(kind);
    if (level.ready.isEmpty()) {
      level.used = Math.max(level.used, clock);
    }
    if (level.lines.size() - level.ready.size() > MAX_IDLE_KINDS) {
      level.lines.values().removeIf(line -> line.waiting.isEmpty());
    }
    Line line = level.lines.computeIfAbsent(kind, Line::new);
    if (line.waiting.isEmpty()) {
      line.used = Math.max(line.used, level.clock);
      level.makeReady(line);
    }
    line.waiting.add(new Waiting<>(place, arrivals++, work));
    size++;
  }

  /** Takes work out before its turn, if it is there. */
  public void remove(WorkKind kind, T work) {
    Level level = levelOf(kind);
    Line line = level.lines.get(kind);
    if (line != null && line.waiting.removeIf(each -> each.work.equals(work))) {
      size--;
      if (line.waiting.isEmpty()) {
        level.ready.remove(line);
      }
    }
  }

  /** Some waiting work, without taking it out. */
  public @Nullable T any() {
    Line line = next(_ -> true, _ -> true);
    return line == null ? null : line.waiting.element().work;
  }

  public @Nullable T poll() {
    return poll(_ -> true, _ -> true);
  }

  /** Takes out the work whose turn it is, among the priorities and kinds that may start. */
  public @Nullable T poll(Predicate<Priority> isOpen, Predicate<WorkKind> mayStart) {
    Line line = next(isOpen, mayStart);
    if (line == null) {
      return null;
    }
    Level level = levelOf(line.kind);
    level.ready.remove(line);
    T work = line.waiting.remove().work;
    size--;
    if (!line.waiting.isEmpty()) {
      level.makeReady(line);
    }
    return work;
  }

  private @Nullable Line next(Predicate<Priority> isOpen, Predicate<WorkKind> mayStart) {
    Line best = null;
    for (Level level : levels.reversed()) {
      if (!level.ready.isEmpty()
          && (best == null || level.used < levelOf(best.kind).used)
          && isOpen.test(level.priority)) {
        best = Iterables.find(level.ready, line -> mayStart.test(line.kind), best);
      }
    }
    return best;
  }

  /** Counts time that work has taken since it came out of this queue. */
  public void charge(WorkKind kind, long micros) {
    Level level = levelOf(kind);
    level.used += Math.ceilDiv(micros, level.priority.weight);
    long least = level.used;
    for (Level other : levels) {
      least = other.ready.isEmpty() ? least : Math.min(least, other.used);
    }
    clock = Math.max(clock, least);
    Line line = level.lines.get(kind);
    if (line != null) {
      boolean waits = level.ready.remove(line);
      line.used += micros;
      level.clock += micros / (level.ready.size() + 1);
      if (level.ready.isEmpty()) {
        // Nobody else wanted that time, so the line owes nothing for it.
        level.clock = Math.max(level.clock, line.used);
        line.used = level.clock;
      }
      if (waits) {
        level.ready.add(line);
      }
    }
  }

  @SuppressWarnings("EnumOrdinal")
  private Level levelOf(WorkKind kind) {
    return levels.get(2 * kind.priority().ordinal() + (kind.isFollower() ? 1 : 0));
  }
}
