package winnow.door.backup;

import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.ForgottenStubs;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.cluster.ledger.catalog.Right;
import winnow.door.session.Result;
import winnow.door.session.Session;
import winnow.door.session.Sessions;
import winnow.door.session.role.Access;
import winnow.door.session.role.Privilege;
import winnow.door.session.transaction.Changes;
import winnow.query.coordination.QueryContext;

/** What a backup reads. Tables go by their ids, since a name may come to mean another meanwhile. */
final class BackupReads {
  static final List<Field> COUNTS =
      List.of(
          new Field("bucket", Type.INT8, false),
          new Field("rows", Type.INT8, false),
          new Field("winners", Type.INT8, false));

  private final Sessions node;
  private final Session session;

  BackupReads(Sessions node, Session session) {
    this.node = node;
    this.session = session;
  }

  /** The catalog at a {@link CutPoint} that splits no transaction of these tables. */
  CountedCut cut(LongPredicate wholeTables) {
    LedgerState state =
        WinnowException.await(new CutPoint(node.ledger()).betweenTransactionsOf(wholeTables));
    return new LedgerCut(state).counted(session.may(Right.ADMIN), table -> losers(state, table));
  }

  private long losers(LedgerState cut, Table table) {
    ExpiryBound floor = cut.catalog().floorOf(table.id());
    LedgerState state = node.ledger().state();
    try (Batches count =
        read(
            state,
            "excluded",
            table(state, table.id(), table.name()),
            "count(*)",
            floor.seq(),
            cut.order().numbered(),
            "")) {
      long shown = ((LongColumn) Objects.requireNonNull(count.next()).column(0)).values()[0];
      return floor.expired().losers() + shown;
    }
  }

  /**
   * The {@link #COUNTS} of a table's rows in {@code [from, to)}, for each so many numbers.
   *
   * @param label what people call the table, in errors and in pg_stat_activity
   */
  Batches counts(long id, String label, long from, long to, long bucketSeqs) {
    String select = "_seq / " + bucketSeqs + ", count(*), count(*) FILTER (WHERE NOT _excluded)";
    LedgerState state = awaitWatermark(to);
    return read(state, "keys", table(state, id, label), select, from, to, "GROUP BY 1 ORDER BY 1");
  }

  /** With {@code keysOnly}, all other columns are NULL, and the rows may have expired. */
  Result part(long id, long columns, long from, long to, long rows, boolean keysOnly) {
    LedgerState state = awaitWatermark(to);
    Table table = table(state, id, "a table").withAllColumns();
    List<Field> fields = Procedures.firstFields(table, columns);
    String names =
        IntStream.range(0, fields.size())
            .mapToObj(
                at ->
                    keysOnly && !table.key().contains(at)
                        ? "NULL::" + fields.get(at).type()
                        : Identifiers.quote(fields.get(at).name()))
            .collect(Collectors.joining(","));
    Batches raw =
        new SortedSlices(
            from,
            to,
            fields.size(),
            (start, end) ->
                read(
                    state,
                    keysOnly ? "keys" : "raw",
                    table,
                    names + ", _seq, _excluded",
                    start,
                    to,
                    (end < to ? "AND _seq < " + end + " " : "") + "ORDER BY _seq"));
    return new PartPacker(raw, fields, rows).asCopy();
  }

  /**
   * One state gives the table's name, the plan and the rows. It reads at the range's end, where no
   * floor holds that has risen since the cut. Forgotten keys are left out even so, or counts and
   * parts would differ.
   */
  private Batches read(
      LedgerState state,
      String schema,
      Table table,
      String select,
      long from,
      long to,
      String rest) {
    String name = table.name();
    Access access = session.access();
    access.require(state.catalog(), Privilege.SELECT, name);
    Restoration.requireNone(state.catalog());
    String sql =
        "SELECT %s FROM %s.%s WHERE _seq >= %s AND _seq < %s %s"
            .formatted(select, schema, Identifiers.quote(name), from, to, rest);
    // A backup follows a table by its id, and goes on across a restore's gap.
    Map<String, String> settings = new TreeMap<>(session.variables().all());
    settings.put(QueryContext.CHECK_POSITIONS, "off");
    Catalog catalog = state.catalog();
    if (!table.equals(catalog.table(table.id()))) {
      // The past needs the dropped columns too, which only this catalog names.
      catalog = catalog.with(table, Changes.provisionalVersion());
    }
    return node.engine()
        .execute(
            node.engine().prepare(catalog, sql, List.of()),
            new Batch(1, List.of()),
            new QueryContext(
                ForgottenStubs.freedAt(state, table.id(), state.watermark()),
                to,
                ZoneOffset.UTC,
                session.transaction().nowMicros(),
                session.transaction().statementMicros(),
                settings,
                access::shown,
                _ -> true,
                null));
  }

  private static Table table(LedgerState state, long id, String label) {
    Table table = state.catalog().table(id);
    if (table == null) {
      throw new WinnowException(
          SqlState.UNDEFINED_TABLE, label + " was dropped during the backup", "Run it again.");
    }
    return table;
  }

  private LedgerState awaitWatermark(long needed) {
    session.transaction().catchUp();
    return WinnowException.await(new CutPoint(node.ledger()).covering(needed));
  }
}
