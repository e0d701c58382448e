package winnow.tools.backup;

import com.github.luben.zstd.ZstdInputStream;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.TableOption.Succession;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.catalog.ClosedPeriod;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.cluster.ledger.catalog.OldRows;
import winnow.tools.backup.BackupTable.Stored;
import winnow.tools.client.Client;
import winnow.tools.client.Problems;
import winnow.tools.client.Schema;

/**
 * Takes each raw row of a saved table exactly once, and gets its name when it is whole, so no
 * reader or feed meets it half filled. For one thread at a time.
 *
 * <p>Rows are stored in order, so their count says where to go on. But after a failure, rows of the
 * last try may still be on their way. So each try first gives the table a new working name, after
 * which the cluster numbers no row that was sent to the old one.
 */
final class WorkingTable {
  private static final long UNKNOWN = -1;
  private static final List<String> NAME_IS_GONE =
      List.of(SqlState.UNDEFINED_TABLE.code(), Conflicts.CONFLICT.code());
  private static final int MOST_RENAMES = 5;

  private final BackupTable saved;
  private final String finalName;

  /** Tells this restore from any of another table, or under another name. */
  private final String origin;

  private String name = "";
  private long rows = UNKNOWN;

  WorkingTable(BackupTable saved, String finalName) {
    this.saved = saved;
    this.finalName = finalName;
    String content = saved.table() + " " + saved.files();
    if (!saved.expired().isEmpty() || !saved.closed().equals(ClosedPeriod.NONE)) {
      content += " " + saved.expired() + " " + saved.closed().bound() + " " + saved.unsaved();
    }
    origin = Hashing.murmur3_128().hashUnencodedChars(content + finalName).toString();
  }

  BackupTable saved() {
    return saved;
  }

  String finalName() {
    return finalName;
  }

  /** Whether an earlier try or run has come to the end. */
  boolean isPublished(Connection open) throws SQLException {
    return number(open, BackupCalls.of("restore_noted", finalName, origin)) == 1;
  }

  /** Sends what the table lacks of a file, which comes after so many rows. */
  void append(Connection open, BackupSource source, Stored file, long rowsBefore)
      throws SQLException, IOException {
    send(
        open,
        saved.hasNumbers() ? "restore_append" : "restore_text",
        source,
        file,
        rowsBefore,
        file.rows());
  }

  /** The same for the winners of a file that has only keys. Its losers' winners may come later. */
  void appendKeys(Connection open, BackupSource source, Stored file, long rowsBefore)
      throws SQLException, IOException {
    send(open, "restore_keys", source, file, rowsBefore, file.winners());
  }

  /** Follows the last file of keys. If whole rows have come already, an earlier try has done it. */
  void expireKeys(Connection open) throws SQLException {
    rows = UNKNOWN;
    if (takeOver(open) == saved.expiredKeys()) {
      Client.execute(
          open, "ALTER TABLE " + name + " EXPIRE BEFORE " + number(open, "SELECT watermark()"));
    }
  }

  /**
   * Follows the last of the saved table's doubtful files, which end after so many rows. If more
   * have come already, an earlier try has done it.
   */
  void noteUnsaved(Connection open, long rowsBefore) throws SQLException {
    rows = UNKNOWN;
    if (takeOver(open) == rowsBefore) {
      long below = saved.doubtfulFiles() == 0 ? 0 : number(open, "SELECT watermark()");
      String call = BackupCalls.of("restore_unsaved", name, saved.unsaved().rows(), below);
      Client.execute(open, call);
    }
  }

  private void send(
      Connection open,
      String procedure,
      BackupSource source,
      Stored file,
      long rowsBefore,
      long fileRows)
      throws SQLException, IOException {
    long present = rows == UNKNOWN ? takeOver(open) : rows;
    rows = UNKNOWN;
    if (present < rowsBefore + fileRows) {

      InputStream data = source.open(file.file());
      present +=
          BackupCalls.send(
              open,
              BackupCalls.of(procedure, name, file.columns(), present - rowsBefore),
              saved.hasNumbers() ? data : new ZstdInputStream(data));
    }
    rows = present;
  }

  /** Checks the table against the backup, and gives it its name. */
  void publish(Connection open) throws SQLException {
    if (isPublished(open)) {
      return;
    }
    List<Long> found = List.of(takeOver(open), count(open, name));
    List<Long> expected = List.of(saved.expiredKeys() + saved.rows(), saved.winners());
    if (!found.equals(expected)) {
      throw Problems.of(
          "table %s has %s rows and winners, but the backup has %s"
              .formatted(name, found, expected),
          "Drop it, and restore again.");
    }
    close(open, saved.closed());
    Client.execute(open, BackupCalls.of("restore_note", name, origin));
    Client.execute(open, keptOptions(open) + renaming(name, finalName));
  }

  /** They come with the name, since expire_after_backup would stop another try's expiry of keys. */
  private String keptOptions(Connection open) throws SQLException {
    int level =
        Client.query(open, "SELECT level FROM sys.coverage", row -> row.getInt(1)).getFirst();
    StringJoiner options =
        new StringJoiner(", ", "ALTER TABLE " + name + " SET (", "); ").setEmptyValue("");
    for (TableOption option : TableOption.with(Succession.REQUIRED, Succession.OPTIONAL)) {
      String value = saved.table().shownOptions().get(option.sqlName());
      // Fixed ones came with the table. Below that level, no table states a fact.
      if (value != null && !option.isFixed() && (!option.isFact() || level >= OldRows.LEVEL)) {
        options.add(option.sqlName() + " = " + Client.literal(value));
      }
    }
    return options.toString();
  }

  private void close(Connection open, ClosedPeriod closed) throws SQLException {
    if (!closed.equals(ClosedPeriod.NONE)) {
      String bound = closed.text(saved.table(), closed.bound());
      Client.execute(open, BackupCalls.of("restore_close", name, closed.column(), bound));
    }
  }

  /** Finds or makes the table, shuts earlier tries out of it, and counts its rows. */
  private long takeOver(Connection open) throws SQLException {
    String prefix = Restoration.WORKING_PREFIX + origin + "_";
    name = prefix + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    for (int tries = 1; ; tries++) {
      List<String> earlier =
          Schema.tables(open).stream().map(Table::name).filter(n -> n.startsWith(prefix)).toList();
      if (earlier.isEmpty()) {
        Table table = saved.table().withName(name);
        Client.execute(open, Schema.definition(table));
        return 0;
      }
      try {
        Client.execute(open, renaming(earlier.getFirst(), name));
        return count(open, "keys." + name);
      } catch (SQLException failure) {
        // The last try's own renaming may have come late.
        if (!NAME_IS_GONE.contains(String.valueOf(failure.getSQLState()))
            || tries == MOST_RENAMES) {
          throw failure;
        }
      }
    }
  }

  private static String renaming(String from, String to) {
    return "ALTER TABLE " + from + " RENAME TO " + Identifiers.quote(to);
  }

  private static long count(Connection open, String relation) throws SQLException {
    Client.execute(open, "SET winnow.fresh = on");
    return number(open, "SELECT count(*) FROM " + relation);
  }

  private static long number(Connection open, String sql) throws SQLException {
    return Client.query(open, sql, row -> row.getLong(1)).getFirst();
  }
}
