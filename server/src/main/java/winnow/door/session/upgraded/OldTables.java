package winnow.door.session.upgraded;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.OldRowsEvidence;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.ChangeLog;
import winnow.cluster.ledger.catalog.OldRows;
import winnow.cluster.ledger.catalog.RenumberedRows;
import winnow.door.message.TimeSpelling;

/** What is not known of the tables that have {@link OldRows}. The state must have the whole log. */
public record OldTables(LedgerState state) {
  /** A statement within both limits shows at one watermark, which no floor can split. */
  private static final long ROWS_AT_ONCE = 200_000;

  /** On the smallest node. */
  private static final long KEY_BYTES_AT_ONCE = 3 << 20;

  /** By the identity of the properties, which hold the log, and so change with the level too. */
  private static final Cache<Object, Evidence> READ =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().maximumSize(8).build();

  /**
   * What the log shows.
   *
   * @param finalizedAt the number of the line that {@link OldRows#finalizedMillis} names, or 0
   */
  private record Evidence(OldRows rows, Supplier<LoggedRelations> relations, long finalizedAt) {}

  /** The table with the spelling {@link TimeSpelling#UNKNOWN}, if it lacks that fact. */
  public Table withSpelling(Table table) {
    return TimeSpelling.isUnstatedIn(table) && spellingOf(table) == TimeSpelling.UNKNOWN
        ? TimeSpelling.UNKNOWN.statedIn(table)
        : table;
  }

  /** That of the table's keys, and of those that a copy makes of its rows. */
  public TimeSpelling spellingOf(Table table) {
    return table.option(TableOption.TIME_OF_DAY) == null
            && (hasOldRows(table) || RenumberedRows.isOld(catalog(), table.id()))
        ? TimeSpelling.UNKNOWN
        : TimeSpelling.of(table);
  }

  /** Whether a floor may lie inside a large transaction whose span was not recorded. */
  public boolean maySplitLoad(Table table, long floor) {
    return mayBeSplit(table) && cutsOldRows(table, floor);
  }

  private boolean cutsOldRows(Table table, long floor) {
    return !acceptsSplits(table) && hasRows(table, 0, floor) && hasRows(table, floor, end(table));
  }

  private static boolean acceptsSplits(Table table) {
    return "on".equals(table.option(TableOption.SPLIT_OLD_LOADS));
  }

  /**
   * Refuses such a floor, also where the old rows are few but their keys are long.
   *
   * @param keyBytes at least the size of the keys of the table's rows below a number
   */
  public void requireWholeLoads(Table table, long floor, LongUnaryOperator keyBytes) {
    if (maySplitLoad(table, floor)
        || (cutsOldRows(table, floor) && keyBytes.applyAsLong(end(table)) > KEY_BYTES_AT_ONCE)) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "_seq %d may lie inside a large load of table \"%s\" from before 0.7.0, of which a part would stay"
              .formatted(floor, table.name()),
          "Expire all rows below %d together, or accept such cuts: %s"
              .formatted(
                  Math.min(end(table), state.watermark()),
                  remedy(table, TableOption.SPLIT_OLD_LOADS, "on")));
    }
  }

  /** Whether the table's retention has to wait until all of its old rows are due. */
  public boolean holdsRetention(Table table) {
    return table.option(TableOption.RETENTION) != null && mayBeSplit(table);
  }

  /** For a table that {@link #holdsRetention}, under the name that its reader may see. */
  public static String retentionAlarm(String name) {
    return "the retention of %s waits, since it could split a large load from before 0.7.0: SET (%s = on) accepts that"
        .formatted(name, TableOption.SPLIT_OLD_LOADS.sqlName());
  }

  static String remedy(Table table, TableOption fact, String value) {
    return "ALTER TABLE %s SET (%s = %s)."
        .formatted(Identifiers.quoteIfNeeded(table.name()), fact.sqlName(), value);
  }

  /** No row of the table or view with this number or a higher one is old. */
  long end(String name) {
    OldRows kept = catalog().objects().past().oldRows();
    OldRows rows = kept == null ? evidence().rows : kept;
    return rows.logTells() && logged(name).madeAt > evidence().finalizedAt ? 0 : rows.below();
  }

  LoggedRelations.Story logged(String name) {
    return evidence().relations.get().of(name);
  }

  private long end(Table table) {
    return end(table.name());
  }

  private boolean hasOldRows(Table table) {
    return hasRows(table, 0, end(table));
  }

  private boolean mayBeSplit(Table table) {
    return !acceptsSplits(table)
        && hasRows(table, catalog().floorOf(table.id()).seq(), end(table))
        && state.extents().mostRows(table.id(), 0, end(table)) > ROWS_AT_ONCE;
  }

  private boolean hasRows(Table table, long from, long to) {
    return from < to && state.extents().mostRows(table.id(), from, to) > 0;
  }

  private Evidence evidence() {
    return READ.get(catalog().properties(), _ -> read());
  }

  private Evidence read() {
    OldRows kept = catalog().objects().past().oldRows();
    OldRows rows = kept == null ? OldRowsEvidence.inferred(state, Long.MAX_VALUE) : kept;
    List<ChangeLog.Line> lines = ChangeLog.lines(catalog());
    long finalizedAt =
        lines.stream()
            .filter(line -> line.millis() == rows.finalizedMillis())
            .mapToLong(ChangeLog.Line::number)
            .max()
            .orElse(0);
    return new Evidence(rows, Suppliers.memoize(() -> new LoggedRelations(lines)), finalizedAt);
  }

  private Catalog catalog() {
    return state.catalog();
  }
}
