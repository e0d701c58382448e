package winnow.door.bucket;

import java.util.List;
import java.util.Map;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.Bookmark;
import winnow.cluster.ledger.Segments;
import winnow.cluster.ledger.Storage;
import winnow.door.backup.BackupCut;
import winnow.door.backup.SavedStamps;
import winnow.door.bucket.SavedItem.Piece;

/**
 * A whole backup at one watermark. Its size follows the catalog and the open extents, and not the
 * history.
 *
 * @param bookmark of the state that it was cut from, which says whose history it is
 * @param millis the time of day just before the cut
 * @param tails of the extents that were not frozen, each one's in order
 * @param listed by table of the cut, what the pieces in the pages add up to
 * @param lacking the dropped tables whose unsaved keys the cut goes on counting
 * @param unscrubbed the page that the next {@link BucketScrub} takes, or empty to begin anew
 * @param chain the id of the storage under which the first of them was written
 */
public record StoredCheckpoint(
    long number,
    Bookmark bookmark,
    long millis,
    BackupCut cut,
    List<Piece> tails,
    ItemPage page,
    Map<Long, Segments.Sums> listed,
    List<Long> lacking,
    String unscrubbed,
    long chain) {
  static final Envelope<StoredCheckpoint> FORMAT =
      new Envelope<>("bucket checkpoint", 1, StoredCheckpoint.class);

  /** What the first one adds to. */
  static final StoredCheckpoint NONE =
      new StoredCheckpoint(
          0,
          Bookmark.NONE,
          0,
          new BackupCut(
              0,
              0,
              List.of(),
              Map.of(),
              true,
              List.of(),
              0,
              new SavedStamps(List.of()),
              List.of(),
              List.of(),
              0),
          List.of(),
          ItemPage.NONE,
          Map.of(),
          List.of(),
          "",
          0);

  Storage.Saved summary() {
    return new Storage.Saved(number, cut.watermark(), millis, chain);
  }
}
