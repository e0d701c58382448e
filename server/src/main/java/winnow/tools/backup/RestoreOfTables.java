package winnow.tools.backup;

import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import winnow.tools.backup.BackupTable.Stored;
import winnow.tools.client.Client;
import winnow.tools.client.Problems;
import winnow.tools.client.Progress;

/**
 * Sends tables' raw rows again in their first order, so that the same rows win, with new numbers.
 */
final class RestoreOfTables {
  private static final String RELATIONS =
      "SELECT name, watermark() FROM (SELECT name FROM sys.tables UNION ALL SELECT name FROM sys.views) r";

  private final BackupCrew crew;
  private final Client control;
  private final BackupSource source;
  private final Progress progress;
  private final PrintWriter out;
  private final AtomicLong sent = new AtomicLong();

  RestoreOfTables(BackupCrew crew, BackupSource source, Progress progress, PrintWriter out) {
    this.crew = crew;
    this.control = crew.control();
    this.source = source;
    this.progress = progress;
    this.out = out;
  }

  void run(List<BackupTable> tables, @Nullable String newName, long watermark)
      throws SQLException, IOException {
    List<WorkingTable> working =
        tables.stream()
            .map(t -> new WorkingTable(t, Objects.requireNonNullElse(newName, t.table().name())))
            .toList();
    Set<String> taken = new HashSet<>(control.query(RELATIONS, row -> row.getString(1)));
    Set<WorkingTable> done = new HashSet<>();
    for (WorkingTable table : working) {
      if (control.retrying(table::isPublished)) {
        done.add(table);
      } else if (!taken.add(table.finalName())) {
        throw Problems.of(
            "a table or view "
                + table.finalName()
                + " exists already, and its rows would beat the backup's",
            "Drop it first, name only other tables with --table, or give it another name with --as.");
      }
    }
    control.number(BackupCalls.of("restore_skip", watermark));
    long all = tables.stream().mapToLong(BackupTable::rows).sum();
    for (WorkingTable table : working) {
      if (done.contains(table)) {
        sent.addAndGet(table.saved().rows());
        out.printf("%s has been restored here already.%n", table.finalName());
      } else {
        restore(table, all);
      }
    }
    out.println(
        "The rows are numbered anew: no _seq, watermark or time that was recorded for these tables"
            + " holds here. Roles, rights and views are not restored.");
    if (tables.stream().anyMatch(saved -> !saved.hasNumbers())) {
      out.println("A backup from before 0.4.0 holds neither the numbers nor the roles.");
    }
  }

  private void restore(WorkingTable table, long all) throws SQLException, IOException {
    List<Client.Work<Boolean>> steps = new ArrayList<>();
    long rows = 0;
    // Whatever their place was, the expired keys go first, so that one floor hides just them.
    for (Stored file : table.saved().expired()) {
      long rowsBefore = rows;
      steps.add(
          open -> {
            table.appendKeys(open, source, file, rowsBefore);
            return true;
          });
      rows += file.winners();
    }
    if (rows > 0) {
      steps.add(
          open -> {
            table.expireKeys(open);
            return true;
          });
    }
    List<Stored> files = table.saved().files();
    int doubtful = table.saved().doubtfulFiles();
    long afterDoubtful = addAppends(table, files.subList(0, doubtful), rows, steps);
    if (table.saved().unsaved().rows() > 0) {
      steps.add(
          open -> {
            table.noteUnsaved(open, afterDoubtful);
            return true;
          });
    }
    addAppends(table, files.subList(doubtful, files.size()), afterDoubtful, steps);
    steps.add(
        open -> {
          table.publish(open);
          return true;
        });
    crew.run(
        steps,
        1,
        (open, step) -> step.on(open),
        () -> progress.show(table.finalName(), (double) sent.get() / all, sent.get()));
    progress.clear();
    out.printf("%s: %,d winners, as in the backup%n", table.finalName(), table.saved().winners());
    table.saved().reportRulesOff(out);
    if (doubtful > 0) {
      out.println(
          "  The backup may lack amendments of its oldest rows. latest is refused until those expire.");
    }
    out.flush();
  }

  /** The files come after so many rows. Returns how many there are with them. */
  private long addAppends(
      WorkingTable table, List<Stored> files, long first, List<Client.Work<Boolean>> steps) {
    long rows = first;
    for (Stored file : files) {
      long rowsBefore = rows;
      steps.add(
          open -> {
            table.append(open, source, file, rowsBefore);
            sent.addAndGet(file.rows());
            return true;
          });
      rows += file.rows();
    }
    return rows;
  }
}
