package winnow.rows.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Archive;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.SegmentList;
import winnow.cluster.ledger.Volume;
import winnow.cluster.ledger.Volumes;

/**
 * Does to a whole placement group what the {@link Mender} does to a segment. It lives on the repair
 * loop.
 */
final class PlacementGroupMender {
  /** Tiny segments are mostly waiting, so this many are fetched at once. */
  private static final int TINY_AT_ONCE = 8;

  private static final int TINY_ROWS = 1 << 14;
  private static final int VOLUMES_AT_ONCE = 16;

  private final Ledger ledger;
  private final Volumes volumes;
  private final VolumeFiles volumeFiles;
  private final Loop loop;

  PlacementGroupMender(Host host, Ledger ledger, VolumeFiles volumeFiles, Loop loop) {
    this.ledger = ledger;
    this.volumes = new Volumes(host, ledger);
    this.volumeFiles = volumeFiles;
    this.loop = loop;
  }

  /**
   * Gets the placement group's volumes, and each of its segments. What cannot be had fails the
   * whole, but only after the rest is here.
   */
  CompletableFuture<?> fetch(
      Holding placementGroup, Function<Holding, CompletableFuture<?>> fetchSegment) {
    return walk(
        placementGroup,
        (volume, list) -> {
          if (!volumeFiles.scrub(volume)) {
            volumeFiles.write(volume.table(), volume.number(), list);
          }
        },
        fetchSegment);
  }

  /** Whether this node has read all of the placement group through, its volumes included. */
  CompletableFuture<Boolean> isSound(Holding placementGroup, Predicate<Holding> isSegmentSound) {
    boolean[] sound = {true};
    return walk(
            placementGroup,
            (volume, _) -> sound[0] &= volumeFiles.scrub(volume),
            segment -> completedFuture(sound[0] &= isSegmentSound.test(segment)))
        .thenApply(_ -> sound[0]);
  }

  /**
   * The node's state must be no older than {@code placementGroup}, and may show more segments in
   * it.
   */
  private CompletableFuture<?> walk(
      Holding placementGroup,
      BiConsumer<Volume, SegmentList> onVolume,
      Function<Holding, CompletableFuture<?>> onSegment) {
    Archive archive = ledger.state().extents().archiveOf(placementGroup.table());
    Throwable[] failure = new Throwable[1];
    BiFunction<Object, Throwable, Boolean> note =
        (_, failed) -> {
          failure[0] = failed == null ? failure[0] : failed;
          return true;
        };
    Function<List<Holding>, CompletableFuture<?>> onBatch =
        batch ->
            CompletableFuture.allOf(batch.stream().map(onSegment).toArray(CompletableFuture[]::new))
                .handleAsync(note, loop);
    PlacementGroupSearch search = new PlacementGroupSearch(archive, placementGroup.extent());
    return eachVolume(
            search.volumes(),
            (volume, coming) ->
                coming
                    .thenComposeAsync(
                        list -> {
                          search.note(list);
                          if (volume.placementGroup() == placementGroup.extent()) {
                            onVolume.accept(volume, list);
                          }
                          return Steps.each(
                              loop, batchesOf(placementGroup, list, archive), onBatch);
                        },
                        loop)
                    .handleAsync(note, loop))
        .thenCompose(done -> failure[0] == null ? completedFuture(done) : failedFuture(failure[0]));
  }

  /** Runs the steps one after another, but fetches several volumes at once. */
  private CompletableFuture<Boolean> eachVolume(
      Iterable<Volume> wanted,
      BiFunction<Volume, CompletableFuture<SegmentList>, CompletableFuture<?>> step) {
    return Steps.each(
        loop,
        Iterables.partition(wanted, VOLUMES_AT_ONCE),
        some ->
            Steps.each(
                loop,
                Maps.toMap(some, volumes::read).entrySet(),
                each -> step.apply(each.getKey(), each.getValue())));
  }

  private static List<List<Holding>> batchesOf(
      Holding placementGroup, SegmentList list, Archive archive) {
    List<List<Holding>> batches = new ArrayList<>();
    long rows = 0;
    for (int i = 0; i < list.size(); i++) {
      if (list.placementGroup(i) == placementGroup.extent()) {
        Holding segment = Holding.of(placementGroup.table(), list.segment(i, archive));
        rows += segment.rows();
        if (batches.isEmpty() || batches.getLast().size() == TINY_AT_ONCE || rows > TINY_ROWS) {
          batches.add(new ArrayList<>());
          rows = segment.rows();
        }
        batches.getLast().add(segment);
      }
    }
    return batches;
  }
}
