package winnow.query.projection;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.Batch;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.exec.Workspace;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.Vectors;

/**
 * The groups that a {@link Splitter} has read, for the keepers that are yet to ask. A keeper that
 * is late gets its part from here, and so costs the holders nothing. What is forgotten is not read
 * again: that would read the groups of all slices for one. For the keeper's loop.
 */
final class SplitMemory {
  /** Readers wait for a late keeper for less than this. */
  private static final long KEPT_MILLIS = 60_000;

  /** A failure is remembered too, or the keeper of each slice would have it repeated. */
  private static final long FAILURE_MILLIS = 2000;

  record Interval(long from, long to) {}

  /** Reads what an interval added to each slice, and leaves that reserved. */
  interface Reader {
    CompletableFuture<List<Batch>> read(Interval interval, Reservation room);
  }

  /** What it has of one projection. Its intervals may overlap. */
  private static final class Known {
    final TreeMap<Interval, Gains> intervals =
        new TreeMap<>(Comparator.comparingLong(Interval::from).thenComparingLong(Interval::to));

    final List<Asker> bySlice;

    Known(int slices, long nowMillis) {
      bySlice = Stream.generate(() -> new Asker(nowMillis)).limit(slices).toList();
    }
  }

  /** The keepers of one slice. */
  private static final class Asker {
    long askedMillis;

    /** The highest number that they have asked for, and the highest whose part is forgotten. */
    long askedTo;

    long forgottenTo;

    Asker(long nowMillis) {
      askedMillis = nowMillis;
    }

    boolean awaits(Interval interval, long nowMillis) {
      return askedTo < interval.to && nowMillis - askedMillis < KEPT_MILLIS;
    }
  }

  /** What an interval added to each slice. */
  private static final class Gains {
    final Known of;
    final Interval interval;
    final Scratch scratch;
    final Reservation memory;
    final CompletableFuture<Boolean> read = new CompletableFuture<>();

    /** Empty until it is read. A part that is forgotten is null. */
    final List<@Nullable Batch> bySlice = new ArrayList<>();

    long bytes;

    Gains(Known of, Interval interval, Scratch scratch) {
      this.of = of;
      this.interval = interval;
      this.scratch = scratch;
      memory = scratch.reserve();
    }

    boolean hasForgotten(int slice) {
      return !bySlice.isEmpty() && bySlice.get(slice) == null;
    }
  }

  private final Host host;
  private final Loop loop;
  private final Workspace workspace;
  private final long mostBytes;

  private final Map<Object, Known> projections = new WeakHashMap<>();

  /** Those that are read, from the oldest on. */
  private final Set<Gains> held = new LinkedHashSet<>();

  private long heldBytes;

  SplitMemory(Host host, Loop loop, Workspace workspace, long mostBytes) {
    this.host = host;
    this.loop = loop;
    this.workspace = workspace;
    this.mostBytes = mostBytes;
  }

  /**
   * What a slice gained between two numbers, in pieces. Keepers that are late cut their stretches
   * at fewer watermarks than others did, so only what no known interval covers is read.
   *
   * @param projection stands for it, as long as this node may be asked about it
   */
  List<CompletableFuture<Batch>> partsOf(
      Object projection, int slice, int slices, long from, long to, Reader reader) {
    Known known = projections.computeIfAbsent(projection, _ -> new Known(slices, host.nowMillis()));
    Asker asker = known.bySlice.get(slice);
    asker.askedTo = Math.max(asker.askedTo, to);
    asker.askedMillis = host.nowMillis();
    List<CompletableFuture<Batch>> parts = new ArrayList<>();
    for (long at = from; at < to; ) {
      Gains next = longestFrom(known, slice, at, to, interval -> start(known, interval, reader));
      parts.add(next.read.thenApply(_ -> Objects.requireNonNull(next.bySlice.get(slice))));
      at = next.interval.to;
    }
    return parts;
  }

  private static Gains longestFrom(
      Known known, int slice, long from, long to, Function<Interval, Gains> start) {
    Map<Interval, Gains> fitting =
        known
            .intervals
            .subMap(new Interval(from, from), false, new Interval(from, to), true)
            .reversed();
    for (Gains gains : fitting.values()) {
      if (!gains.hasForgotten(slice)) {
        return gains;
      }
    }
    if (from < known.bySlice.get(slice).forgottenTo) {
      throw new WinnowException(GroupMessages.NOT_KEPT, "those groups are forgotten");
    }
    Interval later = known.intervals.higherKey(new Interval(from, Long.MAX_VALUE));
    return start.apply(new Interval(from, later == null ? to : Math.min(to, later.from)));
  }

  private Gains start(Known known, Interval interval, Reader reader) {
    Gains gains = new Gains(known, interval, workspace.scratch());
    known.intervals.put(interval, gains);
    var _ =
        reader
            .read(interval, gains.memory)
            .whenCompleteAsync(
                (bySlice, failure) -> {
                  if (failure == null) {
                    hold(gains, bySlice);
                  } else {
                    fail(gains, WinnowException.of(failure).state());
                  }
                },
                loop);
    return gains;
  }

  private void fail(Gains gains, SqlState state) {
    gains.scratch.close();
    loop.after(FAILURE_MILLIS, () -> gains.of.intervals.remove(gains.interval));
    // The message could show a row.
    gains.read.completeExceptionally(
        new WinnowException(state, "the groups failed with " + state.code()));
  }

  private void hold(Gains gains, List<Batch> bySlice) {
    gains.bySlice.addAll(bySlice);
    gains.bytes = bySlice.stream().mapToLong(Vectors::heapBytes).sum();
    heldBytes += gains.bytes;
    held.add(gains);
    gains.read.complete(true);
    loop.after(KEPT_MILLIS, () -> forget(gains));
    makeRoom();
  }

  /** The parts that nobody awaits go first, so a few late slices are remembered for long. */
  private void makeRoom() {
    for (Gains gains : held) {
      if (heldBytes <= mostBytes) {
        break;
      }
      for (int slice = 0; slice < gains.bySlice.size(); slice++) {
        if (!gains.of.bySlice.get(slice).awaits(gains.interval, host.nowMillis())) {
          forget(gains, slice);
        }
      }
      gains.memory.shrinkTo(gains.bytes);
    }
    while (heldBytes > mostBytes) {
      forget(held.iterator().next());
    }
  }

  private void forget(Gains gains) {
    if (held.remove(gains)) {
      for (int slice = 0; slice < gains.bySlice.size(); slice++) {
        forget(gains, slice);
      }
      gains.of.intervals.remove(gains.interval);
      gains.scratch.close();
    }
  }

  private void forget(Gains gains, int slice) {
    Batch part = gains.bySlice.set(slice, null);
    if (part != null) {
      long bytes = Vectors.heapBytes(part);
      gains.bytes -= bytes;
      heldBytes -= bytes;
      Asker asker = gains.of.bySlice.get(slice);
      asker.forgottenTo = Math.max(asker.forgottenTo, gains.interval.to);
    }
  }
}
