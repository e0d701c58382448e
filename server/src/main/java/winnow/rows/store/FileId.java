package winnow.rows.store;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.Holding;

/**
 * Names a log, {@code logs/TABLE-EXTENT.log}, or a segment, {@code
 * segments/TABLE-EXTENT-CHECKSUM.seg}. With the checksum in its name, a segment is never replaced
 * by one that the ledger would not recognise.
 */
public record FileId(long table, long extent, boolean segment, long checksum)
    implements Comparable<FileId> {
  static final String LOGS = "logs";
  static final String SEGMENTS = "segments";
  private static final Pattern NAME =
      Pattern.compile("(\\d{1,18})-(\\d{1,18})(?:\\.log|-([0-9a-f]{16})\\.seg)");
  private static final Comparator<FileId> ORDER =
      Comparator.comparingLong(FileId::extent)
          .thenComparing(FileId::segment)
          .thenComparingLong(FileId::checksum)
          .thenComparingLong(FileId::table);

  public static FileId log(long table, long extent) {
    return new FileId(table, extent, false, 0);
  }

  public static FileId segment(long table, long extent, long checksum) {
    return new FileId(table, extent, true, checksum);
  }

  public static FileId of(Holding holding) {
    return new FileId(holding.table(), holding.extent(), holding.isSegment(), holding.checksum());
  }

  /** Null for a file that is not the store's. */
  static @Nullable FileId parse(String folder, String name) {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      return null;
    }
    long table = Long.parseLong(parts.group(1));
    long extent = Long.parseLong(parts.group(2));
    FileId id =
        parts.group(3) == null
            ? log(table, extent)
            : segment(table, extent, HexFormat.fromHexDigitsToLong(parts.group(3)));
    return id.path().equals(folder + "/" + name) ? id : null;
  }

  String folder() {
    return segment ? SEGMENTS : LOGS;
  }

  public String path() {
    String ending = segment ? "-" + HexFormat.of().toHexDigits(checksum) + ".seg" : ".log";
    return folder() + "/" + table + "-" + extent + ending;
  }

  @Override
  public int compareTo(FileId other) {
    return ORDER.compare(this, other);
  }
}
