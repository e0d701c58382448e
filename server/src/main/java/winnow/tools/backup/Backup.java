package winnow.tools.backup;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import winnow.base.host.DiskClaim;
import winnow.base.host.LocalDisk;
import winnow.base.host.Presence;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.AwaitedFolder;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.cluster.ledger.catalog.TableLifetime;
import winnow.door.backup.BackupCut;
import winnow.door.backup.CountedCut;
import winnow.door.backup.SavedStamps;
import winnow.tools.backup.BackupManifest.Part;
import winnow.tools.backup.BackupManifest.Times;
import winnow.tools.backup.BackupPlan.Span;
import winnow.tools.client.Client;
import winnow.tools.client.DraftFile;
import winnow.tools.client.Problems;
import winnow.tools.client.Progress;

/**
 * Brings a backup up to the present. A row below a watermark never changes, so only the rows that
 * the folder lacks are fetched, whether they are new or an earlier run was interrupted.
 */
public final class Backup {
  private static final Duration BETWEEN_MANIFESTS = Duration.ofSeconds(5);
  private static final int MOST_CUTS = 5;
  private static final int TABLES_AT_ONCE = 1000;

  private final BackupCrew crew;
  private final Path folder;
  private final Progress progress;
  private final PrintWriter out;
  private final Queue<Part> parts = new ConcurrentLinkedQueue<>();
  private final AtomicLong rows = new AtomicLong();
  private boolean takesOver;
  private long lostPages;
  private long savedNanos = System.nanoTime();

  public Backup(BackupCrew crew, Path folder, Progress progress, PrintWriter out) {
    this.crew = crew;
    this.folder = folder;
    this.progress = progress;
    this.out = out;
  }

  /** Whether expire_after_backup is to wait for this folder from now on, in place of another. */
  public Backup takingOver(boolean yes) {
    takesOver = yes;
    return this;
  }

  public void run() throws SQLException, IOException {
    Path whole = folder.toAbsolutePath().normalize();
    if (!Presence.exists(whole)) {
      // As in a node's folder: only its owner may read the rows, and its name is durable.
      new LocalDisk(Objects.requireNonNull(whole.getParent()))
          .create(whole.getFileName() + "/" + FolderName.LOCK, DiskClaim.UNLIMITED)
          .close();
    }
    try (FileChannel lock =
        FileChannel.open(
            folder.resolve(FolderName.LOCK),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      if (lock.tryLock() == null) {
        throw Problems.of("another backup is writing to " + folder);
      }
      FolderName name = new FolderName(folder, lock);
      for (int cuts = 1; ; cuts++) {
        try {
          if (save(name)) {
            return;
          }
        } catch (SQLException failure) {
          // What is saved so far stays, and a later cut saves the keys of what has expired.
          if (!hasExpired(failure)) {
            throw failure;
          }
        }
        if (cuts == MOST_CUTS) {
          throw Problems.of(
              "rows keep expiring before the backup can save them",
              "Run it again: it goes on from here. With expire_after_backup, a table waits for it.");
        }
      }
    }
  }

  private static boolean hasExpired(SQLException failure) {
    return ExpiryBound.EXPIRED.code().equals(failure.getSQLState());
  }

  /** Returns false if keys have gone meanwhile, so that it takes a later cut. */
  private boolean save(FolderName name) throws SQLException, IOException {
    CountedCut counted = cut().without(BackupCut::isUnfinished);
    try (var _ = new HoldRenewal(crew.control(), counted.cut())) {
      return save(counted, name);
    }
  }

  private boolean save(CountedCut counted, FolderName folderName) throws SQLException, IOException {
    BackupCut cut = counted.cut();
    BackupFolder runs = new BackupFolder(folder, new ClusterHistory(crew.control()));
    BackupManifest earlier = begin(runs, cut, folderName);
    String name = folderName.forRun(earlier, cut.catalog());
    List<Span> missing = BackupPlan.missing(crew, earlier, cut);
    Catalog later = look().catalog();
    if (runs.dropStrandedParts(earlier, later)
        || !BackupPlan.addsUp(earlier, missing, counted, later)) {
      return false;
    }
    extend(earlier, cut.catalog(), missing);
    BackupCut saved =
        counted.having(
            table -> sum(table, Part::rows),
            table -> sum(table, p -> p.rows() - p.winners()),
            BackupTable.all(earlier, null).stream()
                .collect(Collectors.toMap(old -> old.table().id(), BackupTable::unsaved)),
            later);
    BackupManifest finished = withParts(earlier).finished(saved, times(earlier, cut));
    // The retries may have outlasted a restart of all nodes from older copies.
    runs.requireHistory(cut, look());
    runs.finish(finished);
    if (cut.hasPasswords()) {
      announce(cut, name);
    }
    out.printf(
        "%,d rows added, from watermark %s to %s%n",
        rows.get(), earlier.watermark(), cut.watermark());
    reportExpired(counted);
    if (lostPages > 0) {
      out.printf(
          "Pages of old times that no node has: %,d. A restored cluster refuses those times.%n",
          lostPages);
    }
    if (!cut.hasPasswords()) {
      out.println("Passwords are not saved, since only an admin may read them.");
    }
    out.flush();
    return true;
  }

  /** If the awaited folder turns out unfit, no more rows may expire on the strength of it. */
  private BackupManifest begin(BackupFolder runs, BackupCut cut, FolderName name)
      throws SQLException, IOException {
    try {
      return runs.begin(cut);
    } catch (WinnowException unfit) {
      if (List.of(SqlState.BAD_FILE, SqlState.DATA_CORRUPTED).contains(unfit.state())
          && name.present().equals(AwaitedFolder.in(cut.catalog()))) {
        withdraw(cut, name.present());
      }
      throw unfit;
    }
  }

  /** It hands over to a name that no folder has. */
  private void withdraw(BackupCut cut, String name) throws IOException {
    String call = BackupCalls.of("backup_finish", cut.cluster(), 0, 0, name + ", found unfit", 1);
    try {
      crew.ask(open -> BackupCalls.answer(open, call, row -> row.getString(1)));
      out.println("expire_after_backup now keeps all rows, until a backup says --take-over.");
    } catch (SQLException refused) {
      out.println(
          "Warning: rows that only this folder had may still expire: " + refused.getMessage());
    }
    out.flush();
  }

  private long sum(long table, ToLongFunction<Part> value) {
    return parts.stream().filter(part -> part.table() == table).mapToLong(value).sum();
  }

  private void reportExpired(CountedCut counted) {
    Map<Long, Long> whole =
        parts.stream()
            .filter(part -> !part.keysOnly())
            .collect(Collectors.groupingBy(Part::table, Collectors.summingLong(Part::rows)));
    for (Table table : counted.cut().tables()) {
      long missed =
          counted.rows().getOrDefault(table.id(), 0L) - whole.getOrDefault(table.id(), 0L);
      if (missed > 0) {
        out.printf(
            "Warning: %,d rows of %s expired before this folder had them. It has at most their keys.%n",
            missed, table.name());
      }
    }
  }

  /** Lets the rows expire that {@code expire_after_backup} holds back. */
  private void announce(BackupCut cut, String name) throws SQLException, IOException {
    for (List<Table> some : Lists.partition(cut.tables(), TABLES_AT_ONCE)) {
      String ids = Joiner.on(',').join(Lists.transform(some, Table::id));
      String call =
          BackupCalls.of(
              "backup_finish", cut.cluster(), cut.watermark(), ids, name, takesOver ? 1 : 0);
      String awaited = crew.ask(open -> BackupCalls.answer(open, call, row -> row.getString(1)));
      if (!awaited.equals(name)) {
        warnOfWaitingRows(cut, awaited);
        return;
      }
    }
  }

  private void warnOfWaitingRows(BackupCut cut, String awaited) {
    if (cut.tables().stream().anyMatch(TableLifetime::waitsForBackup)) {
      out.println(
          "Warning: this backup lets no rows expire. expire_after_backup waits for "
              + (awaited.equals(AwaitedFolder.BUCKET) ? "" : "the folder ")
              + awaited
              + ", unless you say --take-over.");
    }
  }

  private CountedCut cut() throws SQLException, IOException {
    BackupCrew.Question<byte[]> begin =
        open -> BackupCalls.answer(open, BackupCalls.of("backup_begin"), row -> row.getBytes(1));
    return CountedCut.FORMAT.open(crew.ask(open -> BackupCalls.afterLoads(open, begin)));
  }

  /** The present catalog and history, which may end within a large transaction. */
  private BackupCut look() throws SQLException, IOException {
    String call = BackupCalls.of("backup_begin", "at once");
    byte[] sealed = crew.ask(open -> BackupCalls.answer(open, call, row -> row.getBytes(1)));
    return CountedCut.FORMAT.open(sealed).cut();
  }

  private void extend(BackupManifest earlier, Catalog catalog, List<Span> missing)
      throws SQLException, IOException {
    long all = rows.get() + missing.stream().mapToLong(Span::rows).sum();
    parts.clear();
    parts.addAll(earlier.parts());
    Queue<SQLException> expired = new ConcurrentLinkedQueue<>();
    try {
      crew.run(
          missing,
          crew.jobs(),
          (open, span) -> {
            try {
              copy(open, span, span.to() <= catalog.floorOf(span.table().id()).seq());
            } catch (SQLException failure) {
              if (!hasExpired(failure)) {
                throw failure;
              }
              // With the other parts saved, the next cut is counted before the floor moves again.
              expired.add(failure);
            }
          },
          () -> {
            progress.show(folder.toString(), (double) rows.get() / all, rows.get());
            if (System.nanoTime() - savedNanos > BETWEEN_MANIFESTS.toNanos()) {
              withParts(earlier).write(folder);
              savedNanos = System.nanoTime();
            }
          });
      if (!expired.isEmpty()) {
        throw expired.remove();
      }
    } catch (SQLException interrupted) {
      withParts(earlier).write(folder);
      throw interrupted;
    } finally {
      progress.clear();
    }
  }

  private List<Times> times(BackupManifest earlier, BackupCut cut)
      throws SQLException, IOException {
    List<Times> all = new ArrayList<>(earlier.times());
    for (long from = all.isEmpty() ? 0 : all.getLast().to();
        from < cut.stampPages();
        from = all.getLast().to()) {
      long to = Math.min(cut.stampPages(), from + SavedStamps.MAX_PAGES);
      byte[] sealed = crew.control().bytes(BackupCalls.of("backup_stamps", from, to));
      lostPages += SavedStamps.FORMAT.open(sealed).lostPages();
      all.add(new Times(from, to, Hashing.sha256().hashBytes(sealed).toString()));
      try (DraftFile draft = new DraftFile(folder.resolve(all.getLast().file()))) {
        Files.write(draft.path(), sealed);
        draft.publish();
      }
    }
    return all;
  }

  private BackupManifest withParts(BackupManifest earlier) {
    return earlier.withParts(List.copyOf(parts));
  }

  private void copy(Connection open, Span span, boolean keysOnly) throws SQLException, IOException {
    long table = span.table().id();
    int columns = span.table().fields().size();
    String call =
        BackupCalls.of(
            keysOnly ? "backup_keys" : "backup_part",
            table,
            columns,
            span.from(),
            span.to(),
            span.rows());
    try (DraftFile draft =
        new DraftFile(folder.resolve(Part.file(table, span.from(), span.to())))) {
      var file = new HashingOutputStream(Hashing.sha256(), Files.newOutputStream(draft.path()));
      try (file) {
        Client.copies(open).copyOut(call, file);
      }
      draft.publish();
      String sha256 = file.hash().toString();
      parts.add(
          new Part(
              table,
              span.from(),
              span.to(),
              columns,
              span.rows(),
              span.winners(),
              sha256,
              keysOnly));
      rows.addAndGet(span.rows());
    }
  }
}
