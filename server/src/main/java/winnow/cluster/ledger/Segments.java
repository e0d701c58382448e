package winnow.cluster.ledger;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.catalog.TimeSpan;

/**
 * One table's segments that are not in its {@link Archive}, by extent id, in that order. It is an
 * immutable tree, whose nodes sum up the segments below them. Ids rise with time as sequence
 * numbers do, so a search by number visits little besides what it finds. Successive versions share
 * nearly all their nodes.
 */
public final class Segments extends AbstractMap<Long, Frozen> {
  static final Segments EMPTY = new Segments(Node.of(List.of(), List.of()));

  private static final int MAX_WIDTH = 64;

  /** What some segments add up to. */
  public record Sums(int segments, long rows, long losers) {
    public static final Sums ZERO = new Sums(0, 0, 0);

    static Sums of(Frozen segment) {
      return new Sums(1, segment.rows(), segment.losers());
    }

    public Sums plus(Sums other) {
      return new Sums(segments + other.segments, rows + other.rows, losers + other.losers);
    }

    Sums negated() {
      return new Sums(-segments, -rows, -losers);
    }
  }

  /** It has children or segments, never both. */
  private record Node(
      List<Node> children,
      List<Frozen> segments,
      long firstId,
      long firstSeq,
      long endSeq,
      TimeSpan times,
      Sums sums) {
    static Node of(List<Node> children, List<Frozen> segments) {
      long firstId = Long.MAX_VALUE;
      long firstSeq = Long.MAX_VALUE;
      long endSeq = 0;
      Sums sums = Sums.ZERO;
      for (Node child : children) {
        firstId = Math.min(firstId, child.firstId);
        firstSeq = Math.min(firstSeq, child.firstSeq);
        endSeq = Math.max(endSeq, child.endSeq);
        sums = sums.plus(child.sums);
      }
      for (Frozen segment : segments) {
        firstId = Math.min(firstId, segment.id());
        firstSeq = Math.min(firstSeq, segment.firstSeq());
        endSeq = Math.max(endSeq, segment.endSeq());
        sums = sums.plus(Sums.of(segment));
      }
      TimeSpan times =
          Stream.concat(children.stream().map(Node::times), segments.stream().map(Frozen::times))
              .reduce(TimeSpan::plus)
              .orElse(TimeSpan.UNKNOWN);
      return new Node(
          List.copyOf(children), List.copyOf(segments), firstId, firstSeq, endSeq, times, sums);
    }

    int childFor(long id) {
      return Math.max(0, lastUpTo(children, Node::firstId, id));
    }

    /** This node with the segment added or replaced, cut in two if it grows too wide. */
    List<Node> plus(Frozen segment) {
      if (children.isEmpty()) {
        List<Frozen> all = new ArrayList<>(segments);
        int at = lastUpTo(all, Frozen::id, segment.id());
        if (at >= 0 && all.get(at).id() == segment.id()) {
          all.set(at, segment);
        } else {
          all.add(at + 1, segment);
        }
        return cut(all).map(part -> of(List.of(), part)).toList();
      }
      List<Node> all = new ArrayList<>(children);
      int at = childFor(segment.id());
      all.addAll(at, all.remove(at).plus(segment));
      return cut(all).map(part -> of(part, List.of())).toList();
    }

    Node minus(NavigableSet<Long> ids) {
      if (ids.isEmpty()) {
        return this;
      }
      List<Node> left = new ArrayList<>();
      for (int i = 0; i < children.size(); i++) {
        long end = i + 1 < children.size() ? children.get(i + 1).firstId : Long.MAX_VALUE;
        left.add(children.get(i).minus(ids.subSet(children.get(i).firstId, true, end, false)));
      }
      left.removeIf(child -> child.sums.segments == 0);
      return of(left, segments.stream().filter(one -> !ids.contains(one.id())).toList());
    }

    void overlapping(long from, long to, Predicate<TimeSpan> wanted, Consumer<Frozen> action) {
      if (firstSeq < to && from < endSeq && wanted.test(times)) {
        children.forEach(child -> child.overlapping(from, to, wanted, action));
        for (Frozen segment : segments) {
          if (segment.firstSeq() < to && from < segment.endSeq() && wanted.test(segment.times())) {
            action.accept(segment);
          }
        }
      }
    }

    Iterator<Frozen> iterator() {
      return children.isEmpty()
          ? segments.iterator()
          : Iterators.concat(Iterators.transform(children.iterator(), Node::iterator));
    }
  }

  private final Node root;

  private Segments(Node root) {
    this.root = root;
  }

  /** Of segments in order of their ids. */
  static Segments of(List<Frozen> segments) {
    List<Node> level =
        Lists.partition(segments, MAX_WIDTH).stream()
            .map(part -> Node.of(List.of(), part))
            .toList();
    while (level.size() > 1) {
      level =
          Lists.partition(level, MAX_WIDTH).stream().map(part -> Node.of(part, List.of())).toList();
    }
    return level.isEmpty() ? EMPTY : new Segments(level.getFirst());
  }

  Segments plus(Frozen segment) {
    List<Node> top = root.plus(segment);
    return new Segments(top.size() == 1 ? top.getFirst() : Node.of(top, List.of()));
  }

  /** Without the segments of these ascending ids. */
  Segments minus(List<Long> ids) {
    Node left = root.minus(ImmutableSortedSet.copyOf(ids));
    return left.sums.segments == 0 ? EMPTY : new Segments(left);
  }

  public Sums sums() {
    return root.sums;
  }

  /** One more than the highest number of any row, or 0. */
  public long endSeq() {
    return root.endSeq;
  }

  /** The lowest number of any row, or the greatest long. */
  long firstSeq() {
    return root.firstSeq;
  }

  /** Those that may have rows numbered in {@code [firstSeq, endSeq)}, in order of their ids. */
  public List<Frozen> overlapping(long firstSeq, long endSeq) {
    return overlapping(firstSeq, endSeq, _ -> true);
  }

  /**
   * The same, less those whose times fail a test. What passes must pass with any wider span too.
   */
  public List<Frozen> overlapping(long firstSeq, long endSeq, Predicate<TimeSpan> wanted) {
    List<Frozen> found = new ArrayList<>();
    if (firstSeq < endSeq) {
      root.overlapping(firstSeq, endSeq, wanted, found::add);
    }
    return found;
  }

  /** Visits those that were added or moved since an earlier version, at about that cost. */
  public void forEachChangedSince(Segments earlier, Consumer<Frozen> action) {
    earlier.forEachLacked(root, action);
  }

  private void forEachLacked(Node node, Consumer<Frozen> action) {
    if (!shares(node)) {
      node.children.forEach(child -> forEachLacked(child, action));
      node.segments.stream().filter(one -> !one.equals(get(one.id()))).forEach(action);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Comparing contents would visit all below it.
  private boolean shares(Node wanted) {
    Node node = root;
    while (node != wanted && !node.children.isEmpty()) {
      node = node.children.get(node.childFor(wanted.firstId));
    }
    return node == wanted;
  }

  @Override
  public @Nullable Frozen get(Object key) {
    if (!(key instanceof Long id)) {
      return null;
    }
    Node node = root;
    while (!node.children.isEmpty()) {
      node = node.children.get(node.childFor(id));
    }
    int at = lastUpTo(node.segments, Frozen::id, id);
    return at >= 0 && node.segments.get(at).id() == id ? node.segments.get(at) : null;
  }

  @Override
  public boolean containsKey(Object key) {
    return get(key) != null;
  }

  @Override
  public Set<Entry<Long, Frozen>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<Long, Frozen>> iterator() {
        return Iterators.transform(root.iterator(), segment -> Map.entry(segment.id(), segment));
      }

      @Override
      public int size() {
        return root.sums.segments;
      }
    };
  }

  /** Unevenly, since nearly every addition is at the end. */
  private static <T> Stream<List<T>> cut(List<T> items) {
    return Lists.partition(items, items.size() > MAX_WIDTH ? MAX_WIDTH * 3 / 4 : MAX_WIDTH)
        .stream();
  }

  /** The position of the last item whose id is at most this, or -1. */
  private static <T> int lastUpTo(List<T> items, ToLongFunction<T> idOf, long id) {
    int found = Collections.binarySearch(Lists.transform(items, idOf::applyAsLong), id);
    return found >= 0 ? found : -found - 2;
  }
}
