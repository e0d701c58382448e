package winnow.rows.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Disk;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.OtherCopies;
import winnow.rows.store.ExtentFiles;
import winnow.rows.store.FileId;

/**
 * Says which copies this node really has, without reading them through. A placement group that the
 * asker will have read anyway is shown unless it is known to be lacking, since its volumes are slow
 * to get.
 */
final class Inventory {
  private static final Logger LOG = LoggerFactory.getLogger(Inventory.class);

  /** A node that waits to replace a member asks several times a second. */
  private static final long INSPECTION_HOLDS_MILLIS = 1_000;

  private final Ledger ledger;
  private final Disk disk;
  private final ExtentFiles extentFiles;
  private final ArchiveWatch archives;
  private final PlacementGroupMender placementGroups;
  private final Loop loop;
  private boolean inspected;
  private boolean diskWorks;

  Inventory(
      Ledger ledger,
      Disk disk,
      ExtentFiles extentFiles,
      ArchiveWatch archives,
      PlacementGroupMender placementGroups,
      Loop loop) {
    this.ledger = ledger;
    this.disk = disk;
    this.extentFiles = extentFiles;
    this.archives = archives;
    this.placementGroups = placementGroups;
    this.loop = loop;
  }

  CompletableFuture<OtherCopies.Shown> show(OtherCopies.Ask ask) {
    return ledger
        .await(state -> state.index() >= ask.index(), OtherCopies.TIMEOUT_MILLIS)
        .thenComposeAsync(_ -> show(ask.holdings(), ask.damagedToo()), loop);
  }

  private CompletableFuture<OtherCopies.Shown> show(List<Holding> holdings, boolean damagedToo) {
    if (!inspected) {
      diskWorks = inspect();
      inspected = true;
      loop.after(INSPECTION_HOLDS_MILLIS, () -> inspected = false);
    }
    if (!diskWorks) {
      return completedFuture(new OtherCopies.Shown(List.of()));
    }
    List<Integer> shown = new ArrayList<>();
    List<Integer> doubtfulPlacementGroups = new ArrayList<>();
    for (int i = 0; i < holdings.size(); i++) {
      Holding holding = holdings.get(i);
      if (holding.isDroppedIn(ledger.state())) {
        shown.add(i);
      } else if (holding.form() != Holding.Form.PLACEMENT_GROUP) {
        if (has(holding, damagedToo) || hasFrozen(holding, damagedToo)) {
          shown.add(i);
        }
      } else if (damagedToo ? archives.isWhole(holding) : !archives.lacks(holding)) {
        shown.add(i);
      } else if (damagedToo) {
        doubtfulPlacementGroups.add(i);
      }
    }
    return Steps.each(
            loop,
            doubtfulPlacementGroups,
            position ->
                placementGroups
                    .isSound(holdings.get(position), segment -> has(segment, true))
                    .exceptionallyCompose(_ -> completedFuture(false))
                    .thenApplyAsync(whole -> whole && shown.add(position), loop))
        .thenApply(_ -> new OtherCopies.Shown(shown));
  }

  /** The list of files comes from memory, and outlasts a file or a whole disk. */
  private boolean inspect() {
    Set<FileId> known = Set.copyOf(extentFiles.damagedFiles());
    try {
      extentFiles.testDisk();
      extentFiles.findMissing();
    } catch (UncheckedIOException failure) {
      LOG.warn("This node cannot show its copies: {}", failure.getMessage());
      return false;
    }
    extentFiles.damagedFiles().stream()
        .filter(file -> !known.contains(file) && ArchiveWatch.isArchived(ledger.state(), file))
        .forEach(file -> archives.doubt(file.table()));
    return true;
  }

  /** A log may have become a segment since the asker looked. */
  private boolean hasFrozen(Holding asked, boolean damagedToo) {
    Holding now = asked.in(ledger.state());
    return now != null && now.isSegment() && has(now, damagedToo);
  }

  private boolean has(Holding holding, boolean damagedToo) {
    FileId file = FileId.of(holding);
    return extentFiles.hasSound(file, holding.rows())
        || (damagedToo
            && file.segment()
            && extentFiles.has(file)
            && disk.surelyExists(file.path()));
  }
}
