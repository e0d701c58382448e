package winnow.tools.backup;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import winnow.base.row.Table;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.door.backup.BackupCut;
import winnow.door.backup.CountedCut;
import winnow.tools.backup.BackupManifest.Part;
import winnow.tools.client.Client;
import winnow.tools.client.Problems;

/**
 * Cuts what a backup lacks into parts. Each table is cut by its own rows, so a slow one makes few
 * parts, and a restore makes few segments of it.
 */
final class BackupPlan {
  static final long BUCKET_SEQS = 1 << 16;

  private static final long LEAST_ROWS = 1 << 17;
  private static final long MOST_ROWS = 1 << 20;

  /** Counting is a scan by all nodes, so a few at once keep the cluster busy. */
  private static final int COUNTS_AT_ONCE = 4;

  /** Some of a table's sequence numbers, and what they hold. */
  record Span(Table table, long from, long to, long rows, long winners) {}

  private BackupPlan() {}

  /** The parts to make, lowest numbers first. */
  static List<Span> missing(BackupCrew crew, BackupManifest have, BackupCut cut)
      throws SQLException, IOException {
    List<Span> holes = new ArrayList<>();
    Catalog catalog = cut.catalog();
    for (Table table : cut.tables()) {
      long floor = catalog.floorOf(table.id()).seq();
      long from = 0;
      for (Part part : have.partsOf(table, cut.watermark())) {
        holes.addAll(splitAt(floor, table, from, part.from()));
        from = part.to();
      }
      holes.addAll(splitAt(floor, table, from, cut.watermark()));
    }
    holes.removeIf(hole -> hole.from == hole.to);
    Map<Span, List<Span>> counted = new ConcurrentHashMap<>();
    crew.run(holes, COUNTS_AT_ONCE, (open, hole) -> counted.put(hole, count(open, hole)), () -> {});
    long rows = counted.values().stream().flatMap(List::stream).mapToLong(Span::rows).sum();
    long rowsPerPart = rows / (2L * crew.jobs());
    List<Span> parts = new ArrayList<>();
    counted.forEach((hole, buckets) -> parts.addAll(merge(hole, buckets, rowsPerPart)));
    parts.sort(Comparator.comparingLong(Span::from));
    return parts;
  }

  /** A part has whole rows, or only the keys of expired ones. */
  private static List<Span> splitAt(long floor, Table table, long from, long to) {
    long middle = Math.max(from, Math.min(floor, to));
    return List.of(new Span(table, from, middle, 0, 0), new Span(table, middle, to, 0, 0));
  }

  /**
   * Whether each table will have what the ledger says. Fails instead, unless it is short by keys
   * that were spent between the cut and the catalog {@code later}.
   */
  static boolean addsUp(BackupManifest have, List<Span> planned, CountedCut ledger, Catalog later) {
    Catalog catalog = ledger.cut().catalog();
    Map<Long, Long> rows = new HashMap<>();
    have.parts().forEach(part -> rows.merge(part.table(), part.rows(), Long::sum));
    planned.forEach(span -> rows.merge(span.table.id(), span.rows, Long::sum));
    for (Table table : ledger.cut().tables()) {
      long found = rows.getOrDefault(table.id(), 0L);
      long numbered = ledger.rows().getOrDefault(table.id(), 0L);
      ExpiryBound floor = catalog.floorOf(table.id());
      boolean isShort = found < ledger.leastRows(table.id(), floor);
      if (isShort
          && later.objects().lifetimeOf(table.id()).spent().seq() > 0
          && later.floorOf(table.id()).freed() > floor.seq()) {
        return false;
      }
      if (isShort || found > numbered) {
        throw Problems.of(
            "the backup would have %,d rows of table %s, but the ledger numbered %,d"
                .formatted(found, table.name(), numbered),
            "Run winnow verify, and start a backup in a new folder.");
      }
    }
    return true;
  }

  private static List<Span> count(Connection open, Span hole) throws SQLException {
    String label = "raw." + Identifiers.quote(hole.table.name());
    return Client.query(
        open,
        BackupCalls.of("backup_counts", hole.table.id(), label, hole.from, hole.to, BUCKET_SEQS),
        row -> {
          long from = row.getLong(1) * BUCKET_SEQS;
          return new Span(hole.table, from, from + BUCKET_SEQS, row.getLong(2), row.getLong(3));
        });
  }

  /** The parts tile the hole, unless it has no rows. */
  static List<Span> merge(Span hole, List<Span> buckets, long wantedRows) {
    long rowsPerPart = Math.clamp(wantedRows, LEAST_ROWS, MOST_ROWS);
    List<Span> parts = new ArrayList<>();
    long from = hole.from;
    long rows = 0;
    long winners = 0;
    for (Span bucket : buckets) {
      if (rows + bucket.rows > rowsPerPart) {
        parts.add(new Span(hole.table, from, bucket.from, rows, winners));
        from = bucket.from;
        rows = 0;
        winners = 0;
      }
      rows += bucket.rows;
      winners += bucket.winners;
    }
    if (rows > 0) {
      parts.add(new Span(hole.table, from, hole.to, rows, winners));
    }
    return parts;
  }
}
