package winnow.tools.export;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;
import org.postgresql.copy.PGCopyInputStream;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.door.copy.Gunzip;
import winnow.door.doubt.TotalWords;
import winnow.tools.backup.BackupCalls;
import winnow.tools.backup.BackupCrew;
import winnow.tools.client.Client;
import winnow.tools.client.DraftFile;
import winnow.tools.client.Problems;
import winnow.tools.client.Schema;
import winnow.tools.client.WatchedStream;
import winnow.tools.files.QuotedRows;

/**
 * Writes a query's answer at one watermark to a file. A retry reads at the same watermark, unless
 * rows of that have expired.
 */
public final class Export {
  private static final int BUFFER_BYTES = 1 << 18;
  private static final Pattern LONE_NAME = Pattern.compile("(?:\\w+\\.)?(?:(\\w+)|\"([^\"]+)\")");

  /** What was written. */
  public record Done(long rows, long watermark) {}

  /** Writes all rows, in place of what an earlier attempt left, and counts them. */
  private interface Attempt {
    long write(Connection open, String query, long watermark) throws SQLException, IOException;
  }

  private Export() {}

  /** The file's name chooses the format. A lone name stands for all rows of that table. */
  public static Done run(
      BackupCrew crew, String source, Path file, @Nullable Long asOf, Consumer<String> notes)
      throws SQLException, IOException {
    String name = file.toString().toLowerCase(Locale.ROOT);
    if (!name.matches(".*\\.(xlsx|parquet|[ct]sv(\\.gz)?)")) {
      throw Problems.of(
          "the file's name should end in .csv, .tsv, .csv.gz, .tsv.gz, .parquet or .xlsx",
          "End it in / for a folder of Parquet files.");
    }
    int keyColumn = name.matches(".*\\.(xlsx|parquet)") ? 0 : keyColumn(crew, source);
    try (DraftFile draft = DraftFile.replacing(file)) {
      Path path = draft.path();
      Done done =
          run(
              crew,
              source,
              asOf,
              (open, query, watermark) -> {
                if (name.endsWith(".xlsx")) {
                  return WorkbookExport.write(open, query, path, notes);
                }
                return name.endsWith(".parquet")
                    ? parquet(open, query, watermark, _ -> path, Long.MAX_VALUE)
                    : text(open, query, path, name, keyColumn);
              });
      draft.publish();
      return done;
    }
  }

  /** Where a load would look for words for totals: in a table's key, or else the first column. */
  private static int keyColumn(BackupCrew crew, String source) throws SQLException, IOException {
    Matcher lone = LONE_NAME.matcher(source.strip());
    if (!lone.matches()) {
      return 0;
    }
    String name = lone.group(1) == null ? lone.group(2) : lone.group(1).toLowerCase(Locale.ROOT);
    return crew.ask(Schema::tables).stream()
        .filter(table -> table.name().equals(name))
        .mapToInt(table -> Math.max(0, TotalWords.column(table)))
        .findAny()
        .orElse(0);
  }

  /** Writes Parquet files of about this size, whose names sort as their rows do. */
  public static Done toFolder(
      BackupCrew crew, String source, Path folder, @Nullable Long asOf, long fileBytes)
      throws SQLException, IOException {
    try (DraftFolder draft = new DraftFolder(folder)) {
      IntFunction<Path> parts = part -> draft.path().resolve("part-%07d.parquet".formatted(part));
      Done done =
          run(
              crew,
              source,
              asOf,
              (open, query, watermark) -> {
                draft.clear();
                return parquet(open, query, watermark, parts, fileBytes);
              });
      draft.publish();
      return done;
    }
  }

  private static Done run(BackupCrew crew, String source, @Nullable Long asOf, Attempt attempt)
      throws SQLException, IOException {
    String bare = source.strip().replaceFirst(";\\s*$", "");
    String query = (bare.matches("([\\w.]|\"[^\"]*\")+") ? "SELECT * FROM " + bare : bare) + "\n";
    if (asOf != null) {
      return writeAt(crew, asOf, query, attempt);
    }
    try {
      return writeAt(crew, crew.ask(open -> freshWatermark(open, query)), query, attempt);
    } catch (SQLException failure) {
      if (!ExpiryBound.EXPIRED.code().equals(failure.getSQLState())) {
        throw failure;
      }
      // A retention moves in steps, so the second try has until the next one.
      return writeAt(crew, crew.ask(open -> freshWatermark(open, query)), query, attempt);
    }
  }

  private static Done writeAt(BackupCrew crew, long asOf, String query, Attempt attempt)
      throws SQLException, IOException {
    AtomicLong rows = new AtomicLong();
    AtomicLong watermark = new AtomicLong();
    crew.run(
        List.of(query),
        1,
        (open, _) -> {
          Client.execute(open, "SET winnow.as_of = " + asOf);
          watermark.set(watermark(open));
          rows.set(attempt.write(open, query, watermark.get()));
        },
        () -> {});
    return new Done(rows.get(), watermark.get());
  }

  private static long watermark(Connection open) throws SQLException {
    return Client.query(open, "SELECT watermark()", row -> row.getLong(1)).getFirst();
  }

  private static long parquet(
      Connection open, String query, long watermark, IntFunction<Path> files, long fileBytes)
      throws SQLException, IOException {
    try (var export =
        new ParquetExport(ExportedRows.fields(open, query), watermark, files, fileBytes)) {
      return export.write(open, query);
    }
  }

  /**
   * One that covers every acknowledged row, and splits no transaction in what the query reads.
   * While it is held back, the server refuses.
   */
  private static long freshWatermark(Connection open, String query) throws SQLException {
    Client.execute(open, "SET winnow.fresh = on");
    String call = BackupCalls.of("export_begin", query);
    return BackupCalls.afterLoads(
        open, same -> BackupCalls.answer(same, call, row -> row.getLong(1)));
  }

  private static long text(Connection open, String query, Path file, String name, int keyColumn)
      throws SQLException, IOException {
    char delimiter = name.endsWith(".tsv") || name.endsWith(".tsv.gz") ? '\t' : ',';
    boolean gzipped = name.endsWith(".gz");
    CopyOut copy =
        Client.copies(open)
            .copyOut(
                "COPY (%s) TO STDOUT (FORMAT csv, HEADER, QUOTING auto, DELIMITER '%s')"
                    .formatted(query, delimiter));
    try {
      save(new PGCopyInputStream(copy), file, gzipped, delimiter, keyColumn);
    } catch (IOException failure) {
      if (failure.getCause() instanceof SQLException fromServer) {
        throw fromServer;
      }
      throw failure;
    }
    return copy.getHandledRowCount();
  }

  /**
   * Searches the text as it arrives for rows that a load would take for totals. Few files have any,
   * and those are written again with the rows in quotes.
   *
   * @param keyColumn the one in which a load would refuse words for totals
   */
  public static void save(
      InputStream export, Path file, boolean gzipped, char delimiter, int keyColumn)
      throws IOException, SQLException {
    Set<Long> rows;
    try (OutputStream out = writing(file, gzipped)) {
      try {
        rows = QuotedRows.find(copying(export, out), delimiter, keyColumn);
      } catch (WinnowException tooLargeToLoad) {
        export.transferTo(out);
        return;
      }
    }
    if (!rows.isEmpty()) {
      try (DraftFile marked = DraftFile.replacing(file)) {
        try (InputStream text = reading(file, gzipped);
            OutputStream out = writing(marked.path(), gzipped)) {
          QuotedRows.mark(text, delimiter, rows, out);
        }
        marked.publish();
      }
    }
  }

  private static InputStream copying(InputStream source, OutputStream copy) {
    return new WatchedStream(source) {
      @Override
      protected void see(byte[] bytes, int from, int count) throws IOException {
        copy.write(bytes, from, Math.max(0, count));
      }
    };
  }

  private static InputStream reading(Path file, boolean gzipped) throws IOException {
    InputStream plain = Files.newInputStream(file);
    return gzipped ? new Gunzip(plain, BUFFER_BYTES) : plain;
  }

  private static OutputStream writing(Path file, boolean gzipped) throws IOException {
    OutputStream plain = Files.newOutputStream(file);
    return new BufferedOutputStream(
        gzipped ? new GZIPOutputStream(plain, BUFFER_BYTES) : plain, BUFFER_BYTES);
  }
}
