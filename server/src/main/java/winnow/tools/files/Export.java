package winnow.tools.files;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Writes a query's answer at one watermark to a file. A retry reads at the same watermark. */
public final class Export {
  private static final int BUFFER_BYTES = 1 << 18;

  /** What was written. */
  public record Done(long rows, long watermark) {}

  private Export() {}

  /** The file's name chooses the format. A lone name stands for all rows of that table. */
  public static Done run(
      BackupCrew crew, String source, Path file, @Nullable Long asOf, Consumer<String> notes)
      throws SQLException, IOException {
    String name = file.toString().toLowerCase(Locale.ROOT);
    if (!name.matches(".*\\.(xlsx|parquet|[ct]sv(\\.gz)?)")) {
      throw Problems.of(
          "the file's name should end in .csv, .tsv, .csv.gz, .tsv.gz, .parquet or .xlsx");
    }
    String bare = source.strip().replaceFirst(";\\s*$", "");
    String query = (bare.matches("([\\w.]|\"[^\"]*\")+") ? "SELECT * FROM " + bare : bare) + "\n";
    long watermark = asOf != null ? asOf : crew.ask(Export::freshWatermark);
    try (DraftFile draft = DraftFile.replacing(file)) {
      AtomicLong rows = new AtomicLong();
      crew.run(
          List.of(draft.path()),
          1,
          (open, path) -> {
            Client.execute(open, "SET winnow.as_of = " + watermark);
            rows.set(write(open, query, path, name, notes));
          },
          () -> {});
      draft.publish();
      return new Done(rows.get(), watermark);
    }
  }

  private static long write(
      Connection open, String query, Path file, String name, Consumer<String> notes)
      throws SQLException, IOException {
    if (name.endsWith(".xlsx")) {
      return WorkbookExport.write(open, query, file, notes);
    }
    return name.endsWith(".parquet")
        ? ParquetExport.write(open, query, file)
        : text(open, query, file, name);
  }

  /** One that covers every acknowledged row. While it is held back, the server refuses. */
  private static long freshWatermark(Connection open) throws SQLException {
    Client.execute(open, "SET winnow.fresh = on");
    return Client.query(open, "SELECT watermark()", row -> row.getLong(1)).getFirst();
  }

  private static long text(Connection open, String query, Path file, String name)
      throws SQLException, IOException {
    String delimiter = name.endsWith(".tsv") || name.endsWith(".tsv.gz") ? "\t" : ",";
    try (OutputStream plain = Files.newOutputStream(file);
        OutputStream out =
            new BufferedOutputStream(
                name.endsWith(".gz") ? new GZIPOutputStream(plain, BUFFER_BYTES) : plain,
                BUFFER_BYTES)) {
      return Client.copies(open)
          .copyOut(
              "COPY ("
                  + query
                  + ") TO STDOUT (FORMAT csv, HEADER, QUOTING auto, DELIMITER '"
                  + delimiter
                  + "')",
              out);
    }
  }
}
