package winnow.tools.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import winnow.base.bucket.ObjectStore;
import winnow.base.row.Batches;
import winnow.base.row.SeqMap;
import winnow.base.row.Table;
import winnow.door.bucket.HashedObjects;
import winnow.door.bucket.SavedItem;
import winnow.door.bucket.SavedItem.Piece;
import winnow.door.bucket.StoredCheckpoint;
import winnow.rows.segment.Segment;
import winnow.tools.backup.BackupPlan.Span;

/** One table's rows in a checkpoint. Its pieces overlap, as the extents of its writers did. */
public final class BucketTable {
  /** A small table is cut into about so many parts, so that several nodes work on it. */
  private static final int WANTED_PARTS = 16;

  private final Table table;
  private final List<Piece> pieces;
  private final PieceFiles files;
  private final RangeSet<Long> keysOnly = TreeRangeSet.create();

  /** Where whole rows and bare keys take turns, from 0 to past the last row. */
  private final NavigableSet<Long> edges = new TreeSet<>(List.of(0L));

  private BucketTable(
      Table table, List<Piece> pieces, List<SavedItem.KeysOnly> ranges, PieceFiles files) {
    this.table = table;
    this.pieces = pieces.stream().sorted(Comparator.comparingLong(Piece::firstSeq)).toList();
    this.files = files;
    ranges.forEach(range -> keysOnly.add(Range.closedOpen(range.from(), range.to())));
    for (Range<Long> range : keysOnly.asRanges()) {
      edges.addAll(List.of(range.lowerEndpoint(), range.upperEndpoint()));
    }
    long end = pieces.stream().mapToLong(Piece::endSeq).max().orElse(0);
    edges.tailSet(end, false).clear();
    edges.add(end);
  }

  /** The tables of a checkpoint, and those that were dropped before it. It reads no piece yet. */
  public static List<BucketTable> allIn(ObjectStore store, StoredCheckpoint checkpoint) {
    return allIn(new PieceFiles(store), checkpoint, checkpoint.page().readAll(store));
  }

  /** The same, with the items of all its pages at hand. */
  static List<BucketTable> allIn(
      PieceFiles files, StoredCheckpoint checkpoint, List<SavedItem> items) {
    var pieces =
        Multimaps.index(
            Iterables.concat(Iterables.filter(items, Piece.class), checkpoint.tails()),
            Piece::table);
    var keysOnly =
        Multimaps.index(
            Iterables.filter(items, SavedItem.KeysOnly.class), SavedItem.KeysOnly::table);
    List<Table> tables = new ArrayList<>(checkpoint.cut().tables());
    Iterables.filter(items, SavedItem.Gone.class).forEach(gone -> tables.add(gone.table()));
    return tables.stream()
        .map(
            table ->
                new BucketTable(table, pieces.get(table.id()), keysOnly.get(table.id()), files))
        .toList();
  }

  public Table table() {
    return table;
  }

  /** The rows of each of its parts, in order. */
  public List<Batches> readParts() {
    return spans().stream().map(span -> read(span.from(), span.to())).toList();
  }

  boolean isKeysOnly(long seq) {
    return keysOnly.contains(seq);
  }

  /** Its parts. They follow from the rows alone, so an interrupted restore meets the same again. */
  List<Span> spans() {
    NavigableMap<Long, Span> counts = new TreeMap<>();
    files.forEach(
        pieces,
        (piece, segment) -> {
          List<Span> own = count(piece, segment);
          synchronized (counts) {
            own.forEach(span -> counts.merge(span.from(), span, BucketTable::sum));
          }
        });
    long rowsPerPart = pieces.stream().mapToLong(Piece::rows).sum() / WANTED_PARTS;
    List<Span> spans = new ArrayList<>();
    for (long from : edges.headSet(edges.last(), false)) {
      long to = Objects.requireNonNull(edges.higher(from));
      List<Span> inside = List.copyOf(counts.subMap(from, to).values());
      spans.addAll(BackupPlan.merge(new Span(table, from, to, 0, 0), inside, rowsPerPart));
    }
    return spans;
  }

  private List<Span> count(Piece piece, Segment segment) {
    List<Span> counts = new ArrayList<>();
    SeqMap seqs = segment.seqs();
    int end = piece.offset() + piece.rows();
    if (end != seqs.rows()
        || segment.losers().rangeCardinality(piece.offset(), end) != piece.losers()) {
      throw HashedObjects.missingOrDamaged(piece.name());
    }
    for (int row = piece.offset(), next; row < end; row = next) {
      long seq = seqs.seqAt(row);
      long aligned = seq - seq % BackupPlan.BUCKET_SEQS;
      long from = Math.max(aligned, Objects.requireNonNull(edges.floor(seq)));
      long to =
          Math.min(aligned + BackupPlan.BUCKET_SEQS, Objects.requireNonNull(edges.higher(seq)));
      next = seqs.rowsBelow(to);
      long losers = segment.losers().rangeCardinality(row, next);
      counts.add(new Span(table, from, to, next - row, next - row - losers));
    }
    return counts;
  }

  private static Span sum(Span one, Span other) {
    return new Span(
        one.table(),
        one.from(),
        one.to(),
        one.rows() + other.rows(),
        one.winners() + other.winners());
  }

  /** The rows of a part in order: the fields, then {@code _seq} and {@code _excluded}. */
  Batches read(long from, long to) {
    List<Piece> within =
        pieces.stream().filter(piece -> piece.firstSeq() < to && from < piece.endSeq()).toList();
    return new PieceMerge(table, isKeysOnly(from), within, files, from, to);
  }

  String describeAsDropped() {
    List<Span> spans = spans();
    long all = spans.stream().mapToLong(Span::winners).sum();
    long bare = spans.stream().filter(one -> isKeysOnly(one.from())).mapToLong(Span::winners).sum();
    return BackupTable.describe(table, all - bare, bare, true);
  }

  void check() {
    files.forEach(pieces, (_, segment) -> segment.verify());
  }
}
