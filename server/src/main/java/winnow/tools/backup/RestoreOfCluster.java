package winnow.tools.backup;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import winnow.base.row.Table;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.door.backup.BackupCut;
import winnow.door.backup.SavedStamps;
import winnow.tools.backup.BackupManifest.Part;
import winnow.tools.client.Client;
import winnow.tools.client.Problems;
import winnow.tools.client.Progress;

/**
 * Restores a whole backup into an empty cluster, with every number and verdict as it was. The
 * cluster itself knows how far that has come, so running it again goes on from there.
 */
final class RestoreOfCluster {
  private static final Duration POLL = Duration.ofMillis(200);

  private record Piece(Table table, Part part) {}

  private final BackupCrew crew;
  private final Client control;
  private final BackupSource source;
  private final BackupCut cut;
  private final Catalog catalog;
  private final String backup;
  private final List<BackupManifest.Times> times;
  private final Progress progress;
  private final PrintWriter out;
  private final NavigableSet<Piece> unplaced =
      new ConcurrentSkipListSet<>(
          Comparator.comparingLong((Piece piece) -> piece.part.from())
              .thenComparingLong(piece -> piece.table.id()));
  private final AtomicLong placedRows = new AtomicLong();
  private long reached;

  RestoreOfCluster(
      BackupCrew crew,
      BackupSource source,
      BackupManifest manifest,
      BackupCut cut,
      Progress progress,
      PrintWriter out) {
    this.crew = crew;
    this.control = crew.control();
    this.source = source;
    this.cut = cut;
    this.catalog = cut.catalog();
    this.backup = cut.name();
    this.times = manifest.times();
    this.progress = progress;
    this.out = out;
    for (Table table : cut.tables()) {
      manifest.partsOf(table, cut.watermark()).forEach(p -> unplaced.add(new Piece(table, p)));
    }
  }

  void run(List<BackupTable> tables) throws SQLException, IOException {
    byte[] sealed = BackupCut.FORMAT.seal(cut);
    send(BackupCalls.of("restore_begin", sealed.length), sealed);
    reached = control.number(BackupCalls.of("restore_reach", backup, 0));
    if (reached > cut.watermark()) {
      out.println("This backup has been restored here already.");
      return;
    }
    restoreTimes();
    unplaced.removeIf(piece -> piece.part.to() <= reached);
    long toPlace = unplaced.stream().mapToLong(piece -> piece.part.rows()).sum();
    crew.run(
        List.copyOf(unplaced),
        crew.jobs(),
        this::place,
        () -> {
          advance();
          progress.show("rows", (double) placedRows.get() / toPlace, placedRows.get());
        });
    advance();
    confirm(tables);
    awaitKeyIndex();
    long rows = tables.stream().mapToLong(saved -> saved.rows() + saved.expiredRows()).sum();
    long winners = tables.stream().mapToLong(saved -> saved.winners() + saved.expiredKeys()).sum();
    long resumed = control.number(BackupCalls.of("restore_finish", backup, rows, rows - winners));
    progress.clear();
    report(tables, resumed);
  }

  private void restoreTimes() throws SQLException, IOException {
    boolean afterLoss = false;
    for (BackupManifest.Times pages : times) {
      byte[] sealed = source.read(pages);
      afterLoss = sendStamps(SavedStamps.FORMAT.open(sealed), afterLoss);
    }
    sendStamps(cut.laterStamps(), afterLoss);
  }

  /**
   * Lost pages have no place in time, so the next stamp gives them one. Returns whether some still
   * wait for it.
   */
  private boolean sendStamps(SavedStamps saved, boolean afterLoss)
      throws SQLException, IOException {
    List<Stamp> placed = new ArrayList<>();
    boolean waiting = afterLoss;
    for (Stamp stamp : saved.stamps()) {
      boolean lost = stamp.equals(Stamp.LOST_PAGE);
      if (!lost) {
        placed.addAll(waiting ? List.of(stamp.lossBefore(), stamp) : List.of(stamp));
      }
      waiting = lost;
    }
    byte[] sealed = new SavedStamps(placed).seal();
    send(BackupCalls.of("restore_stamps", backup, sealed.length), sealed);
    return waiting;
  }

  private void send(String call, byte[] data) throws SQLException, IOException {
    control.retrying(open -> BackupCalls.send(open, call, new ByteArrayInputStream(data)));
  }

  private void place(Connection open, Piece piece) throws SQLException, IOException {
    Part part = piece.part;
    BackupCalls.send(
        open,
        BackupCalls.of(
            "restore_part", backup, piece.table.name(), part.columns(), part.from(), part.to()),
        source.open(part.file()));
    placedRows.addAndGet(part.rows());
    unplaced.remove(piece);
  }

  /** Rows below the watermark are frozen and indexed while the rest arrive. */
  private void advance() throws SQLException, IOException {
    long complete = unplaced.stream().findFirst().map(p -> p.part.from()).orElse(cut.watermark());
    if (complete > reached) {
      reached = control.number(BackupCalls.of("restore_reach", backup, complete));
    }
  }

  private void confirm(List<BackupTable> tables) throws SQLException, IOException {
    Map<String, List<Long>> found = new HashMap<>();
    control.retrying(
        open -> {
          // sys.tables shows the node's own state, which the call brings up to date.
          Client.execute(open, BackupCalls.of("restore_reach", backup, 0));
          return Client.query(
              open,
              "SELECT name, raw_rows, winners FROM sys.tables",
              row -> found.put(row.getString(1), List.of(row.getLong(2), row.getLong(3))));
        });
    for (BackupTable saved : tables) {
      List<Long> expected = List.of(shownRows(saved), shownWinners(saved));
      String name = saved.table().name();
      if (!expected.equals(found.get(name))) {
        throw Problems.of(
            "table %s has %s rows and winners, but the backup has %s"
                .formatted(name, found.get(name), expected),
            "Restore into a new cluster.");
      }
    }
  }

  private long shownRows(BackupTable saved) {
    return saved.rows()
        + saved.expiredRows()
        - catalog.floorOf(saved.table().id()).expired().rows();
  }

  private long shownWinners(BackupTable saved) {
    ExpiryBound.Expired below = catalog.floorOf(saved.table().id()).expired();
    return saved.winners() + saved.expiredKeys() - (below.rows() - below.losers());
  }

  /** A feed that began sooner would wait for the index, with its rows unreadable. */
  private void awaitKeyIndex() throws SQLException, IOException {
    String ask = BackupCalls.of("restore_behind");
    long most = 0;
    for (long behind = control.number(ask); behind > 0; behind = control.number(ask)) {
      most = Math.max(most, behind);
      progress.show("key index", 1 - (double) behind / most, placedRows.get());
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private void report(List<BackupTable> tables, long resumed) {
    for (BackupTable saved : tables) {
      out.printf("%s: %,d winners, as in the backup%n", saved.table().name(), shownWinners(saved));
      if (saved.rows() > shownRows(saved)) {
        out.printf(
            "  The backup also has %,d of its expired rows, which --table with --as restores.%n",
            saved.rows() - shownRows(saved));
      }
      saved.reportRulesOff(out);
    }
    out.printf(
        "Every _seq and watermark %s %s is as it was. New rows are numbered from %s.%n",
        cut.endProperties().isEmpty() ? "up to" : "below", cut.watermark(), resumed);
    if (!cut.hasPasswords()) {
      out.println("The backup has no passwords. Give each role one with ALTER ROLE.");
    }
    if (!cut.subscriptions().isEmpty()) {
      out.println(
          "Subscriptions are not restored, since their topics have moved on. Create these again: "
              + String.join(", ", cut.subscriptions()));
    }
    if (!cut.sinks().isEmpty()) {
      out.println(
          "Sinks are not restored, since their targets may have rows that the backup lacks. Create these again: "
              + String.join(", ", cut.sinks()));
    }
  }
}
