package winnow.tools.backup;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Presence;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.wire.OldFormat;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.ClosedPeriod;
import winnow.cluster.ledger.catalog.OldRows;
import winnow.cluster.ledger.catalog.RenumberedRows;
import winnow.cluster.ledger.catalog.UnsavedKeys;
import winnow.door.backup.BackupCut;
import winnow.door.message.TimeSpelling;

/**
 * A table in a backup's folder, whichever release saved it.
 *
 * @param hasNumbers false if a release before 0.4.0 saved it. Its files then hold the rows in order
 *     but without their numbers, in COPY's text form with times in UTC, compressed by Zstandard.
 * @param expired the files of rows that had expired when they were saved, which hold only keys
 * @param doubtfulFiles how many of {@code files} have rows that unsaved keys may have amended
 */
public record BackupTable(
    Table table,
    boolean dropped,
    long watermark,
    boolean hasNumbers,
    List<Stored> files,
    List<Stored> expired,
    ClosedPeriod closed,
    UnsavedKeys unsaved,
    int doubtfulFiles) {
  private static final String OLD_FILE = "manifest";
  private static final OldFormat<Version1> OLD_FORMAT =
      new OldFormat<>("backup", 1, Version1.class);

  /** One file, with the first {@code columns} columns of its table. */
  record Stored(String file, int columns, long rows, long winners, String sha256) {}

  /** What releases before 0.4.0 wrote. It stays, so that they can still restore it. */
  record Version1(long cluster, long watermark, List<Saved1> tables) {}

  record Saved1(Table table, boolean dropped, List<Stored> files) {}

  static @Nullable Version1 readOld(Path folder) throws IOException {
    Path file = folder.resolve(OLD_FILE);
    return Presence.exists(file) ? OLD_FORMAT.open(Files.readAllBytes(file)) : null;
  }

  /** The tables of the folder's last finished backup and those dropped before it, oldest first. */
  public static List<BackupTable> all(@Nullable BackupManifest manifest, @Nullable Version1 old) {
    List<BackupTable> all = new ArrayList<>();
    BackupCut cut = manifest == null ? null : manifest.cut();
    if (manifest != null && cut != null) {
      Catalog catalog = cut.catalog();
      for (Table table : cut.tables()) {
        all.add(
            of(
                manifest,
                spelled(table, manifest, catalog),
                false,
                cut.watermark(),
                catalog.closedOf(table.id())));
      }
      for (BackupManifest.Dropped gone : manifest.dropped()) {
        ClosedPeriod closed = Objects.requireNonNullElse(gone.closed(), ClosedPeriod.NONE);
        all.add(
            of(manifest, spelled(gone.table(), manifest, catalog), true, gone.watermark(), closed));
      }
    }
    if (old != null) {
      for (Saved1 saved : old.tables) {
        if (all.stream().noneMatch(newer -> newer.table.id() == saved.table.id())) {
          boolean dropped = saved.dropped || cut != null;
          all.add(
              new BackupTable(
                  withUnknownSpelling(saved.table),
                  dropped,
                  old.watermark,
                  false,
                  saved.files,
                  List.of(),
                  ClosedPeriod.NONE,
                  new UnsavedKeys(0, 0),
                  0));
        }
      }
    }
    all.sort(Comparator.comparingLong(saved -> saved.table.id()));
    return all;
  }

  /** Rows that are numbered anew no longer show that they are old. */
  private static Table spelled(Table table, BackupManifest manifest, Catalog saved) {
    OldRows old = saved.objects().past().oldRows();
    boolean isNew =
        old != null
            && !RenumberedRows.isOld(saved, table.id())
            && manifest.parts().stream()
                .noneMatch(
                    part ->
                        part.table() == table.id() && part.rows() > 0 && part.from() < old.below());
    return isNew ? table : withUnknownSpelling(table);
  }

  private static Table withUnknownSpelling(Table table) {
    return TimeSpelling.isUnstatedIn(table) ? TimeSpelling.UNKNOWN.statedIn(table) : table;
  }

  private static BackupTable of(
      BackupManifest manifest, Table table, boolean dropped, long at, ClosedPeriod closed) {
    List<Stored> files = new ArrayList<>();
    List<Stored> expired = new ArrayList<>();
    UnsavedKeys unsaved = manifest.unsavedOf(table);
    int doubtful = 0;
    for (BackupManifest.Part p : manifest.partsOf(table, at)) {
      if (table.isVersioned() && !p.keysOnly() && p.from() < unsaved.below()) {
        doubtful++;
      }
      (p.keysOnly() ? expired : files)
          .add(new Stored(p.file(), p.columns(), p.rows(), p.winners(), p.sha256()));
    }
    return new BackupTable(table, dropped, at, true, files, expired, closed, unsaved, doubtful);
  }

  public long rows() {
    return files.stream().mapToLong(Stored::rows).sum();
  }

  long winners() {
    return files.stream().mapToLong(Stored::winners).sum();
  }

  long expiredRows() {
    return expired.stream().mapToLong(Stored::rows).sum();
  }

  long expiredKeys() {
    return expired.stream().mapToLong(Stored::winners).sum();
  }

  /** What tells it from other tables of its name. */
  String label() {
    return labelOf(table);
  }

  static String labelOf(Table table) {
    return table.name() + "@" + table.id();
  }

  /** Whether a name that was given to {@code --table} can stand for this table. */
  static boolean mayMean(String name, Table table) {
    return name.equals(table.name()) || name.equals(labelOf(table));
  }

  String describe() {
    return describe(table, winners(), expiredKeys(), dropped);
  }

  static String describe(Table table, long winners, long bareKeys, boolean dropped) {
    String keys = bareKeys == 0 ? "" : ", and only the keys of %,d more".formatted(bareKeys);
    return "%s: %,d winners%s%s"
        .formatted(labelOf(table), winners, keys, dropped ? ", dropped since" : "");
  }

  void reportRulesOff(PrintWriter out) {
    for (TableOption rule : TableOption.RULES) {
      if (table.option(rule) != null) {
        out.printf("  Its %s is off, until you set it again.%n", rule.sqlName());
      }
    }
  }

  /** Reads every file, and fails unless each is as it was written. */
  void check(Path folder) {
    String content = "a part of table " + table.name();
    Stream.concat(files.stream(), expired.stream())
        .parallel()
        .forEach(
            stored -> BackupManifest.check(folder.resolve(stored.file), stored.sha256, content));
  }
}
