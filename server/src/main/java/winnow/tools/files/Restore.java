package winnow.tools.files;

import com.github.luben.zstd.ZstdInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import winnow.base.row.Table;
import winnow.base.value.Identifiers;
import winnow.tools.files.BackupManifest.Part;
import winnow.tools.files.BackupManifest.Saved;

/** Sends a backup's raw rows again in their first order, so that the same rows win. */
public final class Restore {
  private static final Duration PART_LIMIT = Duration.ofMinutes(10);

  private final Path folder;
  private final BackupManifest manifest;
  private final List<Saved> tables;
  private final PrintWriter out;

  /**
   * Checks the files of the named tables, dropped ones too; with no names, of all that existed at
   * the last backup.
   */
  public Restore(Path folder, List<String> names, PrintWriter out) throws IOException {
    this.folder = folder;
    this.manifest = BackupManifest.read(folder);
    this.tables =
        names.isEmpty()
            ? manifest.tables().stream().filter(saved -> !saved.dropped()).toList()
            : names.stream().distinct().map(this::latest).toList();
    this.out = out;
    BackupManifest.check(folder, tables);
    out.printf("The backup at watermark %d is whole.%n", manifest.watermark());
    out.flush();
  }

  private Saved latest(String name) {
    return manifest.tables().reversed().stream()
        .filter(saved -> saved.table().name().equals(name))
        .findFirst()
        .orElseThrow(() -> Problems.of("the backup has no table " + name));
  }

  public void into(Client client, Progress progress) throws SQLException, IOException {
    List<String> present = Schema.tables(client).stream().map(Table::name).toList();
    for (Saved saved : tables) {
      if (present.contains(saved.table().name())) {
        throw Problems.of(
            "table "
                + saved.table().name()
                + " exists already, and its rows would beat the backup's",
            "Drop it first, or name the other tables with --table.");
      }
    }
    long all = tables.stream().flatMap(saved -> saved.parts().stream()).mapToLong(Part::rows).sum();
    long done = 0;
    for (Saved saved : tables) {
      Table table = saved.table();
      Schema.create(client, table);
      for (Part part : saved.parts()) {
        done += send(client, table, part);
        progress.show(table.name(), (double) done / all, done);
      }
      progress.clear();
      confirm(client, saved);
    }
  }

  private long send(Client client, Table table, Part part) throws SQLException, IOException {
    String target = Schema.target(table, table.fields().subList(0, part.columns()));
    return client.retrying(
        open -> {
          try (InputStream rows =
              new ZstdInputStream(Files.newInputStream(folder.resolve(part.file())))) {
            return Client.copyIn(open, target, rows, PART_LIMIT);
          }
        });
  }

  private void confirm(Client client, Saved saved) throws SQLException, IOException {
    String name = saved.table().name();
    long expected = saved.parts().stream().mapToLong(Part::winners).sum();
    long found = client.number("SELECT count(*) FROM " + Identifiers.quoteIfNeeded(name));
    if (found != expected) {
      throw Problems.of(
          "table %s has %,d winners, but the backup has %,d".formatted(name, found, expected),
          "Stop its feeds, drop it, and restore it again.");
    }
    out.printf("%s: %,d winners, as in the backup%n", name, found);
    out.flush();
  }
}
