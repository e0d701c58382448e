package winnow.tools.files;

import com.github.luben.zstd.ZstdOutputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import winnow.base.host.LocalDisk;
import winnow.base.row.Table;
import winnow.base.value.Identifiers;
import winnow.tools.files.BackupManifest.Part;
import winnow.tools.files.BackupManifest.Saved;

/**
 * Brings a backup up to the present watermark. A row below a watermark never changes, so only the
 * rows above the backup's own are read.
 */
public final class Backup {
  private static final long ROWS_PER_PART = 1_000_000;
  private static final Duration BETWEEN_MANIFESTS = Duration.ofSeconds(30);
  private static final int BUFFER_BYTES = 1 << 18;

  /** What one run added. */
  public record Done(long fromWatermark, long watermark, long rows) {}

  private final Client client;
  private final Path folder;
  private final Progress progress;
  private final Map<Long, List<Part>> parts = new LinkedHashMap<>();

  public Backup(Client client, Path folder, Progress progress) {
    this.client = client;
    this.folder = folder;
    this.progress = progress;
  }

  public Done run() throws SQLException, IOException {
    Path whole = folder.toAbsolutePath().normalize();
    if (!Files.isDirectory(whole)) {
      // As in a node's folder: only its owner may read the rows, and its name is durable.
      new LocalDisk(Objects.requireNonNull(whole.getParent()))
          .create(whole.getFileName() + "/lock")
          .close();
    }
    try (FileChannel lock =
        FileChannel.open(
            folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (lock.tryLock() == null) {
        throw Problems.of("another backup is writing to " + folder);
      }
      long watermark = Watermarks.coveringAcknowledged(client);
      long cluster = client.number("SELECT cluster_id FROM sys.coverage");
      BackupManifest earlier =
          BackupManifest.existsIn(folder)
              ? BackupManifest.read(folder)
              : new BackupManifest(cluster, 0, List.of());
      if (earlier.cluster() != cluster || earlier.watermark() > watermark) {
        throw Problems.of(folder + " holds a backup of another cluster", "Use a new folder.");
      }
      return extend(earlier, watermark);
    } finally {
      progress.clear();
    }
  }

  private Done extend(BackupManifest earlier, long watermark) throws SQLException, IOException {
    for (Saved saved : earlier.tables()) {
      parts.put(saved.table().id(), new ArrayList<>(saved.parts()));
      for (Part part : saved.parts()) {
        if (!Files.exists(folder.resolve(part.file()))) {
          throw Problems.of(
              folder.resolve(part.file()) + " is missing", "Start a backup in a new folder.");
        }
      }
    }
    // Read after the watermark, so that it has every table and column that a row below it has.
    List<Table> tables = Schema.tables(client);
    long rows = 0;
    long savedNanos = System.nanoTime();
    for (long from = earlier.watermark(); from < watermark; from += ROWS_PER_PART) {
      long to = Math.min(watermark, from + ROWS_PER_PART);
      for (Table table : tables) {
        rows += copy(table, from, to);
      }
      progress.show(
          folder.toString(),
          (double) (to - earlier.watermark()) / (watermark - earlier.watermark()),
          rows);
      if (System.nanoTime() - savedNanos > BETWEEN_MANIFESTS.toNanos()) {
        save(earlier, tables, to);
        savedNanos = System.nanoTime();
      }
    }
    save(earlier, tables, watermark);
    return new Done(earlier.watermark(), watermark, rows);
  }

  private long copy(Table table, long from, long to) throws SQLException, IOException {
    String rows =
        "FROM raw.%s WHERE _seq >= %d AND _seq < %d"
            .formatted(Identifiers.quoteIfNeeded(table.name()), from, to);
    long[] counts =
        client
            .query(
                "SELECT count(*), count(*) FILTER (WHERE NOT _excluded) " + rows,
                row -> new long[] {row.getLong(1), row.getLong(2)})
            .getFirst();
    if (counts[0] == 0) {
      return 0;
    }
    String name = table.id() + "-" + from + ".zst";
    try (DraftFile draft = new DraftFile(folder.resolve(name))) {
      String query = "SELECT " + Schema.names(table.fields()) + " " + rows + " ORDER BY _seq";
      if (client.retrying(open -> write(open, query, draft.path())) != counts[0]) {
        throw changed(table);
      }
      Part part =
          new Part(
              name,
              table.fields().size(),
              counts[0],
              counts[1],
              BackupManifest.checksum(draft.path()));
      draft.publish();
      parts.computeIfAbsent(table.id(), _ -> new ArrayList<>()).add(part);
      return part.rows();
    }
  }

  private static long write(Connection open, String query, Path file)
      throws SQLException, IOException {
    try (OutputStream out =
        new BufferedOutputStream(
            new ZstdOutputStream(Files.newOutputStream(file), 1), BUFFER_BYTES)) {
      return Client.copies(open).copyOut("COPY (" + query + ") TO STDOUT", out);
    }
  }

  /** Rows were read by name, so each name must still stand for the same table. */
  private void save(BackupManifest earlier, List<Table> tables, long watermark)
      throws SQLException, IOException {
    List<Long> living = Schema.tables(client).stream().map(Table::id).toList();
    Map<Long, Saved> all = new LinkedHashMap<>();
    earlier
        .tables()
        .forEach(
            saved -> all.put(saved.table().id(), new Saved(saved.table(), true, saved.parts())));
    for (Table table : tables) {
      if (!living.contains(table.id())) {
        throw changed(table);
      }
      all.put(
          table.id(),
          new Saved(table, false, List.copyOf(parts.getOrDefault(table.id(), List.of()))));
    }
    new BackupManifest(earlier.cluster(), watermark, List.copyOf(all.values())).write(folder);
  }

  private static RuntimeException changed(Table table) {
    return Problems.of(
        "table " + table.name() + " was dropped during the backup", "Run the backup again.");
  }
}
