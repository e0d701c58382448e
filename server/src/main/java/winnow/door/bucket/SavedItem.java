package winnow.door.bucket;

import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import winnow.base.row.Table;
import winnow.cluster.ledger.Segments;
import winnow.cluster.ledger.catalog.ClosedPeriod;

/** Something that a checkpoint has added to the bucket, and that every later one still has. */
public sealed interface SavedItem {
  /** All are in the format of a segment. */
  enum Kind {
    /** A holder's file, byte for byte. */
    SEGMENT,
    /** The same, after its rows had expired. */
    STUB,
    /** Some rows of an extent that was not frozen yet. */
    TAIL
  }

  /**
   * An object, and the rows of an extent that a restore takes from it.
   *
   * @param checksum the object's own, which for a segment or stub is the ledger's
   * @param firstRow an offset in the extent
   * @param firstSeq at most the first row's number
   */
  record Piece(
      long table,
      long extent,
      Kind kind,
      long checksum,
      long bytes,
      int firstRow,
      int rows,
      int losers,
      long firstSeq,
      long endSeq)
      implements SavedItem {
    /** A segment's follows from what the ledger or a volume has of it. */
    public String name() {
      return "%ss/%s-%s-%s.seg"
          .formatted(
              kind.name().toLowerCase(Locale.ROOT),
              table,
              extent,
              HexFormat.of().toHexDigits(checksum));
    }

    /** Where the first row is in the object. */
    public int offset() {
      return kind == Kind.TAIL ? 0 : firstRow;
    }

    public Segments.Sums sums() {
      return new Segments.Sums(1, rows, losers);
    }

    int endRow() {
      return firstRow + rows;
    }

    /** A stub without the rows that earlier tails have whole. */
    Piece after(List<Piece> tails) {
      int skipped = tails.stream().mapToInt(Piece::rows).sum();
      int left = losers - tails.stream().mapToInt(Piece::losers).sum();
      return new Piece(
          table, extent, kind, checksum, bytes, skipped, rows - skipped, left, firstSeq, endSeq);
    }
  }

  /** Numbers whose rows had expired before they were saved, so that only their keys count. */
  record KeysOnly(long table, long from, long to) implements SavedItem {}

  /** A table as it was in the last checkpoint before it was dropped. */
  record Gone(Table table, long watermark, ClosedPeriod closed) implements SavedItem {}

  /** The object with the pages {@code [from, to)} of the timeline. */
  record StampPages(long from, long to, String sha256) implements SavedItem {}
}
