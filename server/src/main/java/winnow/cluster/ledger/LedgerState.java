package winnow.cluster.ledger;

import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import winnow.cluster.ledger.catalog.Catalog;

/**
 * Everything the cluster has agreed on, as of one ledger entry. Immutable, so any thread may keep
 * and read it.
 *
 * @param index of that entry, unless it was {@link #following quiet}: then of the last that was not
 * @param learnt by their ids
 * @param viewSlices by their ids, for the materialized views and indexes that have more than one
 * @param sinks by their ids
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
    TreePMap<Long, Integer> viewSlices,
    @Nullable Storage storage,
    TreePMap<Long, StoredSink> sinks) {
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
          TreePMap.empty(),
          null,
          TreePMap.empty());

  /** The state after an entry that changes nothing, such as a rejected command. */
  public LedgerState at(long entry) {
    return edited(draft -> draft.index = entry);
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
    return edited(draft -> draft.cluster = changed);
  }

  /** What was learnt of a table goes with it, and so does the bound of its cold rows. */
  public LedgerState with(Catalog changed) {
    LedgerState next = edited(draft -> draft.catalog = changed);
    if (changed.byId() == catalog.byId()) {
      return next;
    }
    LongPredicate remains = table -> changed.table(table) != null;
    return next.withLearntOf(remains)
        .withStorage(storage == null ? null : storage.withColdOf(remains));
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
    return edited(draft -> draft.extents = changed);
  }

  public LedgerState with(Order changed) {
    return edited(draft -> draft.order = changed);
  }

  public LedgerState with(KeyMap changed) {
    return edited(draft -> draft.keyMap = changed);
  }

  public LedgerState with(Barriers changed) {
    return edited(draft -> draft.barriers = changed);
  }

  public LedgerState with(Timeline changed) {
    return edited(draft -> draft.timeline = changed);
  }

  public LedgerState with(Releases changed) {
    return edited(draft -> draft.releases = changed);
  }

  LedgerState withLearnt(TreePMap<Long, LearntProjection> changed) {
    return edited(draft -> draft.learnt = changed);
  }

  LedgerState withViewSlices(TreePMap<Long, Integer> changed) {
    return edited(draft -> draft.viewSlices = changed);
  }

  LedgerState withStorage(@Nullable Storage changed) {
    return edited(draft -> draft.storage = changed);
  }

  LedgerState withSinks(TreePMap<Long, StoredSink> changed) {
    return edited(draft -> draft.sinks = changed);
  }

  private LedgerState edited(Consumer<Draft> edit) {
    Draft draft = new Draft(this);
    edit.accept(draft);
    return new LedgerState(
        draft.index,
        draft.cluster,
        draft.catalog,
        draft.extents,
        draft.order,
        draft.keyMap,
        draft.barriers,
        draft.timeline,
        draft.releases,
        draft.learnt,
        draft.viewSlices,
        draft.storage,
        draft.sinks);
  }

  private static final class Draft {
    long index;
    Cluster cluster;
    Catalog catalog;
    Extents extents;
    Order order;
    KeyMap keyMap;
    Barriers barriers;
    Timeline timeline;
    Releases releases;
    TreePMap<Long, LearntProjection> learnt;
    TreePMap<Long, Integer> viewSlices;
    @Nullable Storage storage;
    TreePMap<Long, StoredSink> sinks;

    Draft(LedgerState state) {
      index = state.index;
      cluster = state.cluster;
      catalog = state.catalog;
      extents = state.extents;
      order = state.order;
      keyMap = state.keyMap;
      barriers = state.barriers;
      timeline = state.timeline;
      releases = state.releases;
      learnt = state.learnt;
      viewSlices = state.viewSlices;
      storage = state.storage;
      sinks = state.sinks;
    }
  }
}
