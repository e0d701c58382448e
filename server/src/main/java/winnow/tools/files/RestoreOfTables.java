package winnow.tools.files;

import com.github.luben.zstd.ZstdInputStream;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Table;
import winnow.base.value.Identifiers;
import winnow.tools.files.BackupTable.Stored;

/**
 * Sends tables' raw rows again in their first order, so that the same rows win, with new numbers.
 */
final class RestoreOfTables {
  private final BackupCrew crew;
  private final Client control;
  private final Path folder;
  private final Progress progress;
  private final PrintWriter out;
  private final AtomicLong sent = new AtomicLong();

  RestoreOfTables(BackupCrew crew, Path folder, Progress progress, PrintWriter out) {
    this.crew = crew;
    this.control = crew.control();
    this.folder = folder;
    this.progress = progress;
    this.out = out;
  }

  void run(List<BackupTable> tables, @Nullable String newName, long watermark)
      throws SQLException, IOException {
    List<String> names =
        tables.stream().map(t -> Objects.requireNonNullElse(newName, t.table().name())).toList();
    List<String> present = Schema.tables(control).stream().map(Table::name).toList();
    for (String name : names) {
      if (present.contains(name) || names.indexOf(name) != names.lastIndexOf(name)) {
        throw Problems.of(
            "table " + name + " exists already, and its rows would beat the backup's",
            "Drop it first, name only other tables with --table, or give it another name with --as.");
      }
    }
    control.number(BackupCalls.of("restore_skip", watermark));
    long all = tables.stream().mapToLong(BackupTable::rows).sum();
    for (int i = 0; i < tables.size(); i++) {
      restore(tables.get(i), names.get(i), all);
    }
    out.println(
        "The rows are numbered anew: no _seq, watermark or time that was recorded for these tables"
            + " holds here. Roles, rights and views are not restored.");
    if (tables.stream().anyMatch(saved -> !saved.hasNumbers())) {
      out.println("A backup from before 0.4.0 holds neither the numbers nor the roles.");
    }
  }

  /** The table gets its name once it is whole, so no reader or feed meets it half filled. */
  private void restore(BackupTable saved, String name, long all) throws SQLException, IOException {
    Table table = new Table(0, workingName(saved), saved.table().fields(), saved.table().key());
    Schema.create(control, table);
    crew.run(
        unsent(saved, winners(table)),
        1,
        (open, file) -> send(open, table, file, saved.hasNumbers()),
        () -> progress.show(name, (double) sent.get() / all, sent.get()));
    progress.clear();
    long found = winners(table);
    if (found != saved.winners()) {
      throw Problems.of(
          "table %s has %,d winners, but the backup has %,d"
              .formatted(table.name(), found, saved.winners()),
          "Drop it, and restore again.");
    }
    // A try whose answer was lost may have renamed it already.
    String rename =
        "ALTER TABLE IF EXISTS " + table.name() + " RENAME TO " + Identifiers.quote(name);
    control.retrying(
        open -> {
          Client.execute(open, rename);
          return true;
        });
    out.printf("%s: %,d winners, as in the backup%n", name, found);
    out.flush();
  }

  private static String workingName(BackupTable saved) {
    return "restoring_" + Hashing.murmur3_128().hashUnencodedChars(saved.toString());
  }

  /** Rows are stored in order, so a file is whole if a winner of a later one is there. */
  private List<Stored> unsent(BackupTable saved, long winnersThere) {
    List<Stored> files = saved.files();
    for (long left = winnersThere; files.size() > 1 && left > files.getFirst().winners(); ) {
      left -= files.getFirst().winners();
      sent.addAndGet(files.getFirst().rows());
      files = files.subList(1, files.size());
    }
    return files;
  }

  private long winners(Table table) throws SQLException, IOException {
    return control.retrying(
        open -> {
          Client.execute(open, "SET winnow.fresh = on");
          String count = "SELECT count(*) FROM " + table.name();
          return Client.query(open, count, row -> row.getLong(1)).getFirst();
        });
  }

  private void send(Connection open, Table table, Stored file, boolean hasNumbers)
      throws SQLException, IOException {
    InputStream rows = Files.newInputStream(folder.resolve(file.file()));
    BackupCalls.send(
        open,
        BackupCalls.of(
            hasNumbers ? "restore_append" : "restore_text", table.name(), file.columns()),
        hasNumbers ? rows : new ZstdInputStream(rows));
    sent.addAndGet(file.rows());
  }
}
