package winnow.tools.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import winnow.door.message.Epoch;
import winnow.door.message.Mapping;
import winnow.tools.client.Problems;

/** What a user says about a file where the file alone does not tell. */
public final class FileOptions {
  private static final int MAX_FOOTER_LINES = 10_000;

  /** The kinds of file. TSV is CSV with tabs. */
  public enum Format {
    CSV,
    JSONL,
    PARQUET,
    AVRO,
    PROTOBUF,
    FIX
  }

  /** How a value that holds the delimiter or a line end is written. */
  public enum Quotes {
    AUTO,
    CSV,
    NONE,
    BACKSLASH
  }

  /** Which of day and month comes first in 01/02/2026. */
  public enum DateOrder {
    DMY,
    MDY
  }

  /** How Parquet's time of day becomes text: 14:30:00 as from Avro, or 14:30 as up to 0.6.0. */
  public enum TimeOfDay {
    FULL,
    SHORT
  }

  @Option(
      names = "--format",
      description = "csv (also TSV), jsonl, parquet, avro, protobuf or fix. Default: by content.")
  @Nullable Format format;

  @Option(
      names = "--map",
      paramLabel = "COLUMN=FIELD",
      description =
          "Takes a column from a field such as after.cash.amount, or from a FIX tag. Fields that no column takes are then left out.")
  List<String> map = List.of();

  @Option(
      names = "--where",
      paramLabel = "FIELD=VALUE",
      description = "Keeps only such rows, as 35=8 does, and counts the rest.")
  public List<String> where = List.of();

  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description = "Of Protobuf: a .proto file, or a set of descriptors from protoc.")
  @Nullable Path schema;

  @Option(
      names = "--message",
      paramLabel = "TYPE",
      description = "The type of Protobuf message, if the schema has several.")
  String message = "";

  @Option(
      names = "--encoding",
      description = "Of a text file without a byte order mark. Default: UTF-8.")
  public Charset encoding = UTF_8;

  @Option(names = "--delimiter", description = "Default: whichever of , ; | and tab the file uses.")
  @Nullable Character delimiter;

  @Option(
      names = "--quoting",
      paramLabel = "csv|none|backslash",
      description = "Settles quotes and backslashes, mainly between tabs.")
  Quotes quoting = Quotes.AUTO;

  @Option(
      names = "--key",
      split = ",",
      paramLabel = "COLUMN",
      description = "Makes the table if it is missing, with this key.")
  public List<String> key = List.of();

  @Option(
      names = "--no-header",
      description = "The first line is a row, in the table's column order.")
  boolean noHeader;

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description = "Unquoted text that means NULL, besides none.")
  @Nullable String nullText;

  @Option(
      names = "--skip-unknown-columns",
      description = "Leaves out columns that the table lacks.")
  public boolean skipUnknownColumns;

  @Option(
      names = "--decimal-mark",
      paramLabel = ".|,",
      description = "Settles numbers such as 1,234.")
  public @Nullable Character decimalMark;

  @Option(
      names = "--round",
      description =
          "Rounds numbers and times that have more decimals than their column. Never a key.")
  boolean round;

  @Option(
      names = "--decimal-strings",
      description = "In JSON, numbers in quotes are digits, and never Base64.")
  boolean decimalStrings;

  @Option(
      names = "--keys-are-numbers",
      description = "In a key column of numbers, 007, +7 and 7e0 are the key 7.")
  boolean keysAreNumbers;

  @Option(
      names = "--date-order",
      paramLabel = "dmy|mdy",
      description = "Settles dates such as 01/02/2026.")
  @Nullable DateOrder dateOrder;

  @Option(
      names = "--epoch",
      paramLabel = "UNIT",
      description = "Times are seconds, millis, micros or nanos since 1970.")
  @Nullable Epoch epoch;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "Of times that name none, in a timestamptz column. Default: UTC.")
  public @Nullable ZoneId statedZone;

  @Option(
      names = "--time-of-day",
      paramLabel = "full|short",
      description =
          "Writes Parquet's as 14:30:00 or as 14:30. Default: as the table's keys do, and elsewhere 14:30.")
  @Nullable TimeOfDay timeOfDay;

  @Option(
      names = "--skip-footer",
      paramLabel = "N",
      description = "Leaves out the last N lines of each file. 0 says that the last is a row.")
  @Nullable Integer skipFooter;

  @Option(
      names = "--all-rows",
      description = "Lines that could be totals, or the header again, are rows.")
  public boolean allRows;

  @Option(
      names = "--no-partitions",
      description = "Takes no values from folders' names such as venue=XLON.")
  boolean noPartitions;

  @Option(
      names = "--expect-rows",
      paramLabel = "N",
      description = "Stores nothing unless the files have N rows in all.")
  public @Nullable Long expectRows;

  @Option(
      names = "--dry-run",
      description = "Checks everything, prints the count, sums and NULLs, and stores nothing.")
  public boolean dryRun;

  public Mapping mapping() {
    Map<String, String> options =
        new HashMap<>(Map.of("map", String.join(",", map), "where", String.join(",", where)));
    if (skipUnknownColumns) {
      options.put("unknown_fields", "skip");
    }
    options.put("decimal_strings", String.valueOf(decimalStrings));
    return Mapping.of(options);
  }

  /** Whether a file's fields that no column takes are left out. */
  boolean skipsUnknownFields() {
    return skipUnknownColumns || !map.isEmpty();
  }

  /** Whether some of a file's rows or values may not reach the table. */
  public boolean leavesOut() {
    return skipsUnknownFields() || !where.isEmpty();
  }

  public void requireValid() {
    mapping().requireOnlyValues();
    if (format != null && (format == Format.PROTOBUF) != (schema != null)) {
      throw Problems.of("--format protobuf and --schema go together");
    }
    if (schema != null && !Files.isRegularFile(schema)) {
      throw Problems.of("--schema names " + schema + ", which is no file");
    }
    if (footerLines() < 0 || footerLines() > MAX_FOOTER_LINES) {
      throw Problems.of("--skip-footer takes a number from 0 to " + MAX_FOOTER_LINES);
    }
    if (expectRows != null && expectRows < 0) {
      throw Problems.of("--expect-rows takes a number from 0");
    }
  }

  int footerLines() {
    return skipFooter == null ? 0 : skipFooter;
  }

  public boolean lastIsRow() {
    return skipFooter != null && skipFooter == 0;
  }

  public ZoneId zone() {
    return statedZone == null ? ZoneOffset.UTC : statedZone;
  }

  /** The zone under a name that SQL reads the same way. */
  public String zoneName() {
    ZoneId zone = zone();
    if (zone.equals(ZoneOffset.UTC)) {
      return "UTC";
    }
    if (zone.normalized() instanceof ZoneOffset && zone.getId().matches(".*[-+].*:.*")) {
      throw Problems.of("--time-zone takes a name such as Europe/London, not an offset");
    }
    return zone.getId();
  }
}
