package winnow.rows.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Sets;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64Bitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Archive;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.PlacementGroup;
import winnow.cluster.ledger.SegmentList;
import winnow.cluster.ledger.Volume;
import winnow.cluster.ledger.Volumes;
import winnow.rows.store.ExtentFiles;
import winnow.rows.store.FileId;
import winnow.rows.store.LocalStore;

/**
 * Keeps this node's archived files and the ledger's placement groups in step: it deletes what has
 * moved away, and names the placement groups of which something is missing. The names of a table's
 * files add up to the digests of the placement groups that are held here, so the volumes are read
 * only if they do not. It lives on the repair loop.
 */
final class ArchiveWatch {
  private record PlacementGroupId(long table, long placementGroup) {
    PlacementGroupId(Holding placementGroup) {
      this(placementGroup.table(), placementGroup.extent());
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(ArchiveWatch.class);

  private final Host host;
  private final Ledger ledger;
  private final LocalStore store;
  private final ExtentFiles extentFiles;
  private final VolumeFiles volumeFiles;
  private final Volumes volumes;
  private final Loop loop;

  /** By table: the number of the first volume that has to be compared with the files. */
  private final Map<Long, Integer> unchecked = new LinkedHashMap<>();

  /**
   * Those of them that the present pass has yet to check. A pass answers the doubts that were open
   * when it began, so it ends although new volumes keep coming.
   */
  private final Set<Long> leftInPass = new HashSet<>();

  /** The dropped tables whose archived files are still here. */
  private final Set<Long> dropped = new LinkedHashSet<>();

  private final Set<PlacementGroupId> lacking = new LinkedHashSet<>();
  private final Map<PlacementGroupId, Long> sparedUntilMillis = new HashMap<>();
  private Set<FileId> knownDamaged = Set.of();
  private Map<Long, Archive> seen = Map.of();
  private Iterator<Volume> unscrubbed = Collections.emptyIterator();
  private boolean swept;
  private boolean checking;

  ArchiveWatch(Host host, Ledger ledger, LocalStore store, VolumeFiles volumeFiles, Loop loop) {
    this.host = host;
    this.ledger = ledger;
    this.store = store;
    this.extentFiles = store.extentFiles();
    this.volumeFiles = volumeFiles;
    this.volumes = new Volumes(host, ledger);
    this.loop = loop;
  }

  /** Says that some archived file of a table may be missing or unwanted. */
  void doubt(long table) {
    unchecked.put(table, 0);
  }

  /**
   * Keeps the files of a placement group that is being fetched, which the ledger does not list here
   * yet.
   */
  void spare(Holding placementGroup) {
    sparedUntilMillis.put(new PlacementGroupId(placementGroup), Long.MAX_VALUE);
  }

  /** After a failure, the entry that lists the placement group may still be committed. */
  void release(Holding placementGroup, boolean listed) {
    sparedUntilMillis.put(
        new PlacementGroupId(placementGroup),
        host.nowMillis() + (listed ? 0 : Janitor.GRACE_MILLIS));
  }

  boolean lacks(Holding placementGroup) {
    return lacking.contains(new PlacementGroupId(placementGroup));
  }

  /**
   * Whether the placement group's files have been compared with the newest state, and all are here.
   */
  @SuppressWarnings("ReferenceEquality") // The ledger never changes an archive in place.
  boolean isWhole(Holding placementGroup) {
    LedgerState state = ledger.state();
    return seen.get(placementGroup.table()) == state.extents().archiveOf(placementGroup.table())
        && holds(state, new PlacementGroupId(placementGroup))
        && !checking
        && !unchecked.containsKey(placementGroup.table())
        && !lacks(placementGroup)
        && state.extents().archiveOf(placementGroup.table()).volumes().stream()
            .allMatch(
                volume ->
                    volume.placementGroup() != placementGroup.extent()
                        || volumeFiles.hasSound(volume));
  }

  void noteLacking(Holding placementGroup) {
    lacking.add(new PlacementGroupId(placementGroup));
  }

  /**
   * A placement group that has grown meanwhile stays lacking, since the fetch did not see its new
   * segments.
   */
  void noteFetched(Holding placementGroup) {
    Holding now = placementGroup.in(ledger.state());
    if (now != null
        && now.checksum() == placementGroup.checksum()
        && lacking.remove(new PlacementGroupId(placementGroup))) {
      knownDamaged = Set.of();
    }
  }

  /**
   * Whether some placement group may be lacking that {@link #lackedPlacementGroups} does not name
   * yet.
   */
  boolean isChecking() {
    return checking || !unchecked.isEmpty();
  }

  List<Holding> lackedPlacementGroups(LedgerState state) {
    lacking.removeIf(id -> !holds(state, id));
    return lacking.stream()
        .map(id -> Holding.of(id.table, requireNonNull(placementGroupOf(state, id))))
        .toList();
  }

  /**
   * Notes what has changed, and goes on with the checks.
   *
   * @param state must be as new as for {@link Janitor#sweep}
   * @param awaited whether the pass must go on even while placement groups are being fetched
   * @return whether a pass began. The one before it, if any, has then ended.
   */
  boolean survey(LedgerState state, boolean awaited) {
    try {
      noteChanges(state);
      deleteDropped();
      endSparing();
      noteDamage(state);
      scrubOneVolume(state);
      if (!swept) {
        volumeFiles.sweep(
            state,
            volume -> wants(state, new PlacementGroupId(volume.table(), volume.placementGroup())));
        swept = true;
      }
    } catch (UncheckedIOException failure) {
      store.health().failed(failure);
    }
    boolean beginsPass = !checking && leftInPass.isEmpty();
    if (beginsPass) {
      leftInPass.addAll(unchecked.keySet());
    }
    checkNext(awaited);
    return beginsPass;
  }

  @SuppressWarnings("ReferenceEquality") // The ledger never changes an archive in place.
  private void noteChanges(LedgerState state) {
    Map<Long, Archive> before = seen;
    seen = state.extents().archives();
    if (seen == before) {
      return;
    }
    swept = false;
    seen.forEach(
        (table, now) -> {
          Archive old = before.get(table);
          if (old == null
              || (old != now && (hasLostVolumes(old, now) || hasMovedHereOrAway(old, now)))) {
            doubt(table);
          } else if (old.nextNumber() < now.nextNumber()) {
            unchecked.putIfAbsent(table, old.nextNumber());
          }
        });
    dropped.addAll(Sets.difference(before.keySet(), seen.keySet()));
  }

  private void deleteDropped() {
    for (long table : List.copyOf(dropped)) {
      if (store.dropped().find(table) == null) {
        extentFiles.forEachSegment(table, Long.MAX_VALUE, extentFiles::delete);
        dropped.remove(table);
      }
    }
  }

  private static boolean hasLostVolumes(Archive old, Archive now) {
    return now.volumes().size() - old.volumes().size() < now.nextNumber() - old.nextNumber();
  }

  private boolean hasMovedHereOrAway(Archive old, Archive now) {
    int self = ledger.self();
    return old.placementGroups().values().stream()
        .anyMatch(
            placementGroup ->
                placementGroup.holders().contains(self)
                    != requireNonNull(now.placementGroups().get(placementGroup.id()))
                        .holders()
                        .contains(self));
  }

  private void endSparing() {
    for (PlacementGroupId id : List.copyOf(sparedUntilMillis.keySet())) {
      if (sparedUntilMillis.getOrDefault(id, 0L) <= host.nowMillis()) {
        sparedUntilMillis.remove(id);
        doubt(id.table);
        swept = false;
      }
    }
  }

  private void noteDamage(LedgerState state) {
    List<FileId> damaged =
        extentFiles.damagedFiles().stream().filter(file -> isArchived(state, file)).toList();
    damaged.stream()
        .filter(file -> !knownDamaged.contains(file))
        .forEach(
            file -> {
              doubt(file.table());
              leftInPass.add(file.table());
            });
    knownDamaged = Set.copyOf(damaged);
  }

  private void scrubOneVolume(LedgerState state) {
    if (!unscrubbed.hasNext()) {
      unscrubbed =
          Iterables.concat(Iterables.transform(seen.values(), Archive::volumes)).iterator();
    }
    Volume volume = Iterators.getNext(unscrubbed, null);
    if (volume != null && !isRemoved(state, volume)) {
      PlacementGroupId id = new PlacementGroupId(volume.table(), volume.placementGroup());
      if (holds(state, id) && !volumeFiles.scrub(volume)) {
        lacking.add(id);
      }
    }
  }

  /** One table at a time has its volumes read. The others need not wait for it to add up. */
  private void checkNext(boolean awaited) {
    LedgerState state = ledger.state();
    for (long table : List.copyOf(unchecked.keySet())) {
      int first = unchecked.getOrDefault(table, 0);
      Archive archive = state.extents().archiveOf(table);
      if (isFetchingFor(table) && !(awaited && leftInPass.contains(table))) {
        continue;
      }
      if (archive.nextNumber() == 0 || (first == 0 && addsUp(state, table))) {
        unchecked.remove(table);
        leftInPass.remove(table);
        extentFiles.noteChecked(table);
      } else if (!checking) {
        unchecked.remove(table);
        leftInPass.remove(table);
        check(
            table,
            archive.volumesFrom(first),
            first == 0 ? archivedExtents(state, table) : new Roaring64Bitmap());
      }
    }
  }

  /** Files arrive all the while, and the table is doubted anyway when they are in. */
  private boolean isFetchingFor(long table) {
    return sparedUntilMillis.entrySet().stream()
            .anyMatch(
                placementGroup ->
                    placementGroup.getKey().table == table
                        && placementGroup.getValue() == Long.MAX_VALUE)
        && extentFiles.isChecked(table)
        && knownDamaged.stream().noneMatch(file -> file.table() == table);
  }

  private Roaring64Bitmap archivedExtents(LedgerState state, long table) {
    Roaring64Bitmap extents = new Roaring64Bitmap();
    forEachArchived(state, table, file -> extents.addLong(file.extent()));
    return extents;
  }

  private void forEachArchived(LedgerState state, long table, Consumer<FileId> action) {
    extentFiles.forEachSegment(
        table,
        state.extents().archiveOf(table).lastId(),
        file -> {
          if (isArchived(state, file)) {
            action.accept(file);
          }
        });
  }

  /** On the way it deletes the stubs of removed volumes, as far as their ids tell. */
  private boolean addsUp(LedgerState state, long table) {
    Archive archive = state.extents().archiveOf(table);
    long[] rest = {0};
    for (PlacementGroup placementGroup : archive.placementGroups().values()) {
      rest[0] += placementGroup.holders().contains(ledger.self()) ? placementGroup.digest() : 0;
    }
    List<FileId> unproven = new ArrayList<>();
    forEachArchived(
        state,
        table,
        file -> {
          if (archive.removed().segments() > 0 && !archive.spans(file.extent())) {
            extentFiles.delete(file);
          } else {
            rest[0] -= PlacementGroup.digestOf(file.extent(), file.checksum());
            if (!file.equals(extentFiles.archived(table, file.extent()))) {
              unproven.add(file);
            }
          }
        });
    // Only those that went into the sum, since others may arrive at any time.
    if (rest[0] == 0) {
      unproven.forEach(extentFiles::noteListed);
    }
    return rest[0] == 0
        && knownDamaged.stream().noneMatch(file -> file.table() == table)
        && archive.volumes().stream()
            .allMatch(
                volume ->
                    !holds(state, new PlacementGroupId(table, volume.placementGroup()))
                        || volumeFiles.hasSound(volume));
  }

  /**
   * A volume that cannot be read is tried again later, and holds up no other.
   *
   * @param unlisted extents whose files are to go, unless one of these volumes lists them
   */
  private void check(long table, List<Volume> some, Roaring64Bitmap unlisted) {
    checking = true;
    boolean[] whole = {true};
    Function<Volume, CompletableFuture<?>> step =
        volume ->
            volumes
                .read(volume)
                .thenAcceptAsync(list -> compare(volume, list, unlisted), loop)
                .exceptionallyAsync(
                    failure -> {
                      LOG.warn(
                          "Archived files are not checked yet: {}",
                          WinnowException.of(failure).getMessage());
                      whole[0] = false;
                      // Only a whole check finds the stubs that removed volumes have left.
                      boolean anyRemoved =
                          ledger.state().extents().archiveOf(table).removed().segments() > 0;
                      unchecked.merge(table, anyRemoved ? 0 : volume.number(), Math::min);
                      leftInPass.add(table);
                      return null;
                    },
                    loop);
    Steps.each(loop, some, step)
        .thenRunAsync(
            () -> {
              checking = false;
              if (whole[0]) {
                unlisted.forEach(
                    extent -> extentFiles.segmentsOf(table, extent).forEach(extentFiles::delete));
                extentFiles.noteChecked(table);
              }
            },
            loop);
  }

  private void compare(Volume volume, SegmentList list, Roaring64Bitmap unlisted) {
    LedgerState state = ledger.state();
    if (isRemoved(state, volume)) {
      return;
    }
    long table = volume.table();
    PlacementGroupId keeping = new PlacementGroupId(table, volume.placementGroup());
    if (holds(state, keeping) && !volumeFiles.hasSound(volume)) {
      lacking.add(keeping);
    }
    for (int i = 0; i < list.size(); i++) {
      PlacementGroupId placementGroup = new PlacementGroupId(table, list.placementGroup(i));
      FileId listed = FileId.segment(table, list.id(i), list.checksum(i));
      extentFiles.noteListed(listed);
      unlisted.removeLong(listed.extent());
      for (FileId file : extentFiles.segmentsOf(table, listed.extent())) {
        if (!file.equals(listed) || !wants(state, placementGroup)) {
          extentFiles.delete(file);
        }
      }
      if (holds(state, placementGroup) && !extentFiles.hasSound(listed, 0)) {
        lacking.add(placementGroup);
      }
    }
  }

  private static boolean isRemoved(LedgerState state, Volume volume) {
    return state.extents().archiveOf(volume.table()).hasRemoved(volume);
  }

  static boolean isArchived(LedgerState state, FileId file) {
    return file.segment() && state.extents().mayHaveArchived(file.table(), file.extent());
  }

  private boolean wants(LedgerState state, PlacementGroupId id) {
    return holds(state, id) || sparedUntilMillis.containsKey(id);
  }

  private boolean holds(LedgerState state, PlacementGroupId id) {
    PlacementGroup placementGroup = placementGroupOf(state, id);
    return placementGroup != null && placementGroup.holders().contains(ledger.self());
  }

  private static @Nullable PlacementGroup placementGroupOf(LedgerState state, PlacementGroupId id) {
    return state.extents().archiveOf(id.table).placementGroups().get(id.placementGroup);
  }
}
