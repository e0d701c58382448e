package winnow.cluster.ledger;

import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.pcollections.TreePMap;

/**
 * Everything the cluster has agreed on, as of one ledger entry. Immutable, so any thread may keep
 * and read it.
 *
 * @param index of that entry, unless it was {@link #following quiet}: then of the last that was not
 * @param learnt by their ids
 * @param viewSlices by their ids, for the materialized views that have more than one
 */
public record LedgerState(
    long index,
    Cluster cluster,
    Catalog catalog,
    Extents extents,
    Order order,
    KeyMap keyMap,
    Barriers barriers,
    Timeline timeline,
    Releases releases,
    TreePMap<Long, LearntProjection> learnt,
    TreePMap<Long, Integer> viewSlices) {
  public static final LedgerState EMPTY =
      new LedgerState(
          -1,
          Cluster.UNFOUNDED,
          Catalog.EMPTY,
          Extents.EMPTY,
          Order.EMPTY,
          KeyMap.NONE,
          Barriers.NONE,
          Timeline.EMPTY,
          Releases.NONE,
          TreePMap.empty(),
          TreePMap.empty());

  /** The state after an entry that changes nothing, such as a rejected command. */
  public LedgerState at(long entry) {
    return new LedgerState(
        entry,
        cluster,
        catalog,
        extents,
        order,
        keyMap,
        barriers,
        timeline,
        releases,
        learnt,
        viewSlices);
  }

  /**
   * This state as an entry leaves it, given the state before. An entry is quiet if it only numbers
   * rows onto the order's tail. It concerns nobody but their writers, so it keeps the index, and no
   * node that is told to wait for an index waits for it.
   */
  public LedgerState following(LedgerState before) {
    boolean quiet =
        order.numbered() > before.order.numbered()
            && order.nextRound() == before.order.nextRound()
            && order.watermark() == before.order.watermark()
            && catalog == before.catalog;
    return quiet ? at(before.index) : this;
  }

  /** The writers of the tail's rows from this number on. */
  public Set<Integer> writersFrom(long seq) {
    Set<Integer> writers = new TreeSet<>();
    for (int i = order.tail().size() - 1; i >= 0; i--) {
      Round.Slice slice = order.tail().get(i);
      if (slice.firstSeq() + slice.rows() <= seq) {
        break;
      }
      writers.add(Objects.requireNonNull(extents.unfrozen().get(slice.extent())).writer());
    }
    return writers;
  }

  public long watermark() {
    return order.watermark();
  }

  public LedgerState with(Cluster changed) {
    return new LedgerState(
        index,
        changed,
        catalog,
        extents,
        order,
        keyMap,
        barriers,
        timeline,
        releases,
        learnt,
        viewSlices);
  }

  /** What was learnt of a table goes with it. */
  public LedgerState with(Catalog changed) {
    LedgerState next =
        new LedgerState(
            index,
            cluster,
            changed,
            extents,
            order,
            keyMap,
            barriers,
            timeline,
            releases,
            learnt,
            viewSlices);
    return changed.byId() == catalog.byId()
        ? next
        : next.withLearntOf(table -> changed.table(table) != null);
  }

  /** With only what was learnt of some tables. */
  public LedgerState withLearntOf(LongPredicate tables) {
    TreePMap<Long, LearntProjection> left = learnt;
    for (LearntProjection projection : learnt.values()) {
      left = tables.test(projection.table()) ? left : left.minus(projection.id());
    }
    return left == learnt ? this : withLearnt(left);
  }

  public LedgerState with(Extents changed) {
    return new LedgerState(
        index,
        cluster,
        catalog,
        changed,
        order,
        keyMap,
        barriers,
        timeline,
        releases,
        learnt,
        viewSlices);
  }

  public LedgerState with(Order changed) {
    return new LedgerState(
        index,
        cluster,
        catalog,
        extents,
        changed,
        keyMap,
        barriers,
        timeline,
        releases,
        learnt,
        viewSlices);
  }

  public LedgerState with(KeyMap changed) {
    return new LedgerState(
        index,
        cluster,
        catalog,
        extents,
        order,
        changed,
        barriers,
        timeline,
        releases,
        learnt,
        viewSlices);
  }

  public LedgerState with(Barriers changed) {
    return new LedgerState(
        index,
        cluster,
        catalog,
        extents,
        order,
        keyMap,
        changed,
        timeline,
        releases,
        learnt,
        viewSlices);
  }

  public LedgerState with(Timeline changed) {
    return new LedgerState(
        index,
        cluster,
        catalog,
        extents,
        order,
        keyMap,
        barriers,
        changed,
        releases,
        learnt,
        viewSlices);
  }

  public LedgerState with(Releases changed) {
    return new LedgerState(
        index,
        cluster,
        catalog,
        extents,
        order,
        keyMap,
        barriers,
        timeline,
        changed,
        learnt,
        viewSlices);
  }

  LedgerState withLearnt(TreePMap<Long, LearntProjection> changed) {
    return new LedgerState(
        index,
        cluster,
        catalog,
        extents,
        order,
        keyMap,
        barriers,
        timeline,
        releases,
        changed,
        viewSlices);
  }

  LedgerState withViewSlices(TreePMap<Long, Integer> changed) {
    return new LedgerState(
        index, cluster, catalog, extents, order, keyMap, barriers, timeline, releases, learnt,
        changed);
  }
}
