package winnow.cluster.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import winnow.cluster.ledger.catalog.TableLifetime;

/** How segments leave the ledger's state, and how they change holders afterwards. */
public sealed interface ArchiveCommand extends Command {
  /**
   * Replaces some segments' entries by a volume, whose list must equal what the ledger has of them.
   *
   * @param number the table's next. So a list with an earlier number that lost is known to be
   *     waste.
   * @param ids ascending
   * @param placementGroups for each segment, one that has its holders, or its own id to begin one
   * @param keepers the nodes on which the list is durable: over F of the first segment's holders
   */
  record AddVolume(
      long table,
      int number,
      List<Long> ids,
      List<Long> placementGroups,
      long checksum,
      List<Integer> keepers)
      implements ArchiveCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Extents extents = state.extents();
      Archive archive = extents.archiveOf(table);
      HolderRules.require(number == archive.nextNumber(), "another volume came first");
      HolderRules.require(
          !ids.isEmpty()
              && ids.size() == placementGroups.size()
              && Comparators.isInStrictOrder(ids, Long::compare),
          "the volume is malformed");
      Segments kept = extents.unforgottenOf(table);
      List<Frozen> segments = new ArrayList<>();
      Map<Long, PlacementGroup> grown = new HashMap<>();
      for (int i = 0; i < ids.size(); i++) {
        Frozen segment = kept.get(ids.get(i));
        HolderRules.require(segment != null, "a segment is gone");
        segments.add(requireNonNull(segment));
        long id = placementGroups.get(i);
        PlacementGroup placementGroup =
            id == segment.id()
                ? new PlacementGroup(id, segment.holders(), Segments.Sums.ZERO, 0)
                : grown.getOrDefault(id, archive.placementGroups().get(id));
        HolderRules.require(
            placementGroup != null && placementGroup.holders().equals(segment.holders()),
            "a segment has moved");
        grown.put(id, requireNonNull(placementGroup).plus(segment));
      }
      HolderRules.require(
          SegmentList.of(segments, placementGroups).checksum() == checksum,
          "the list differs from the ledger's");
      HolderRules.require(
          segments.getFirst().holders().containsAll(keepers), "a keeper is not a holder");
      HolderRules.requireEnough(state, keepers);
      Bounds bounds = segments.stream().map(Bounds::of).reduce(Bounds::plus).orElseThrow();
      Volume volume = new Volume(table, number, placementGroups.getFirst(), bounds, checksum);
      return state.with(extents.archived(table, ids, archive.with(volume, grown)));
    }
  }

  /**
   * Removes stubs that are not archived, once all their keys are {@link TableLifetime#spent}.
   *
   * @param bound below which all their rows lie in the closed column
   * @param deferred whether they only become {@link ForgottenStubs}, as in all entries since level
   *     2
   */
  record RemoveStubs(long table, List<Long> ids, long bound, boolean deferred)
      implements ArchiveCommand {
    public RemoveStubs(long table, List<Long> ids, long bound) {
      this(table, ids, bound, true);
    }

    @Override
    public LedgerState apply(LedgerState state) {
      List<Frozen> stubs =
          ids.stream()
              .distinct()
              .map(state.extents().unforgottenOf(table)::get)
              .filter(Objects::nonNull)
              .toList();
      stubs.forEach(stub -> requireSpent(state, table, stub.endSeq(), bound));
      if (stubs.isEmpty()) {
        return state;
      }
      List<Long> found = stubs.stream().map(Frozen::id).toList();
      return remove(
          state, table, new ForgottenStubs(unread(state), found, null, List.of()), deferred);
    }
  }

  /**
   * The same for all the stubs of a volume.
   *
   * @param shares its list's {@link SegmentList#shares}
   */
  record RemoveVolume(Volume volume, List<PlacementGroup> shares, long bound, boolean deferred)
      implements ArchiveCommand {
    public RemoveVolume(Volume volume, List<PlacementGroup> shares, long bound) {
      this(volume, shares, bound, true);
    }

    @Override
    public LedgerState apply(LedgerState state) {
      long table = volume.table();
      Archive archive = state.extents().archiveOf(table);
      if (!volume.equals(archive.volume(volume.number()))
          || archive.forgotten().stream().anyMatch(stubs -> volume.equals(stubs.volume()))) {
        return state;
      }
      requireSpent(state, table, volume.bounds().endSeq(), bound);
      return remove(
          state, table, new ForgottenStubs(unread(state), List.of(), volume, shares), deferred);
    }
  }

  /** Removes the stubs that are forgotten by a watermark. Earlier reads of their keys then fail. */
  record FreeStubs(long table, long watermark) implements ArchiveCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      HolderRules.require(watermark <= state.watermark(), "live reads still show those keys");
      return ForgottenStubs.freedAt(state, table, watermark);
    }
  }

  /** The first watermark that no read can have had. */
  private static long unread(LedgerState state) {
    return state.order().numbered() + 1;
  }

  private static LedgerState remove(
      LedgerState state, long table, ForgottenStubs stubs, boolean deferred) {
    Extents extents = state.extents();
    Stream<ForgottenStubs> earlier = extents.archiveOf(table).forgotten().stream();
    return state.with(
        deferred
            ? extents.withForgotten(table, Stream.concat(earlier, Stream.of(stubs)))
            : stubs.removeFrom(extents, table));
  }

  private static void requireSpent(LedgerState state, long table, long endSeq, long bound) {
    TableLifetime lifetime = state.catalog().objects().lifetimeOf(table);
    HolderRules.require(
        endSeq <= lifetime.floor().freed() && bound <= lifetime.spent().bound(),
        "a stub has keys that can come again");
  }

  /** Changes a placement group's holders, if they and its segments are as expected. */
  record MovePlacementGroup(
      long table, long placementGroup, long digest, List<Integer> from, List<Integer> to)
      implements ArchiveCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      HolderRules.require(!to.isEmpty(), "a placement group needs a holder");
      PlacementGroup old = state.extents().archiveOf(table).placementGroups().get(placementGroup);
      HolderRules.require(
          old != null && old.digest() == digest && old.holders().equals(from),
          "placement group " + placementGroup + " has changed");
      return state.with(state.extents().moved(table, requireNonNull(old), to));
    }
  }
}
