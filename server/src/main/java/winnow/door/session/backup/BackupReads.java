package winnow.door.session.backup;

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
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.ChangeLog;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ForgottenStubs;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LifetimeCommand;
import winnow.cluster.ledger.LockCommand;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.catalog.CatalogItem;
import winnow.cluster.ledger.catalog.ObjectSet;
import winnow.cluster.ledger.catalog.Right;
import winnow.cluster.ledger.catalog.RowFloor;
import winnow.cluster.ledger.catalog.StoredRole;
import winnow.cluster.ledger.catalog.TableLifetime;
import winnow.cluster.ledger.old.OldCatalog;
import winnow.door.copy.CopyWriter;
import winnow.door.session.Result;
import winnow.door.session.Session;
import winnow.door.session.Sessions;
import winnow.door.session.definition.Subscription;
import winnow.door.session.role.Access;
import winnow.door.session.role.Privilege;
import winnow.query.engine.QueryEngine;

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
    LedgerState state = new CutPoint(node.ledger()).betweenTransactionsOf(wholeTables);
    long numbered = state.order().numbered();
    boolean admin = session.may(Right.ADMIN);
    LedgerState saved = state;
    for (long table : state.extents().archives().keySet()) {
      saved = ForgottenStubs.freedAt(saved, table, numbered);
    }
    Catalog catalog = OldCatalog.converted(saved.catalog());
    Catalog allowed = admin ? catalog : withoutPasswords(ChangeLog.without(catalog));
    Map<String, String> properties = new TreeMap<>(allowed.properties());
    properties.keySet().removeIf(name -> name.startsWith("kafka") || LockCommand.owns(name));
    List<Table> tables = List.copyOf(state.catalog().published().tables().values());
    Map<Long, Long> losers = losersOfClosed(state, tables);
    for (long table : losers.keySet()) {
      long forgotten = saved.extents().archiveOf(table).removed().rows();
      properties.put(ForgottenStubs.atCutProperty(table), Long.toString(forgotten));
    }
    return new CountedCut(
        new BackupCut(
            state.cluster().id(),
            numbered,
            tables,
            properties,
            admin,
            Subscription.all(state.catalog()).stream().map(Subscription::name).toList(),
            state.timeline().pages(),
            new SavedStamps(state.timeline().recent()),
            allowed.objects().withSubscriptions(ObjectSet.of(List.of())).items().stream()
                .map(item -> asFreed(state, item))
                .toList()),
        numberedRows(state, tables),
        losers);
  }

  /** A backup may have only the keys of rows below a floor, so no restored past can show those. */
  private static CatalogItem asFreed(LedgerState state, CatalogItem item) {
    return item instanceof CatalogItem.OfLifetime(long table, TableLifetime lifetime)
            && lifetime.floor().freed() < lifetime.floor().seq()
        ? new CatalogItem.OfLifetime(
            table, new LifetimeCommand.Free(table, lifetime.floor().seq()).outcome(state))
        : item;
  }

  private static Catalog withoutPasswords(Catalog catalog) {
    List<StoredRole> roles =
        catalog.roles().all().stream().map(role -> role.withVerifier(null)).toList();
    return catalog.with(catalog.objects().withRoles(ObjectSet.of(roles)));
  }

  private Map<Long, Long> losersOfClosed(LedgerState cut, List<Table> tables) {
    Map<Long, Long> losers = new TreeMap<>();
    for (Table table : tables) {
      if (cut.catalog().objects().lifetimeOf(table.id()).mayLoseStubs()) {
        RowFloor floor = cut.catalog().floorOf(table.id());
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
          losers.put(table.id(), floor.expired().losers() + shown);
        }
      }
    }
    return losers;
  }

  private static Map<Long, Long> numberedRows(LedgerState state, List<Table> tables) {
    Map<Long, Long> rows = new TreeMap<>();
    tables.forEach(table -> rows.put(table.id(), state.extents().everOf(table.id()).rows()));
    for (Extent log : state.extents().unfrozen().values()) {
      rows.computeIfPresent(log.table(), (_, others) -> others + log.rows());
    }
    return rows;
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
    Table table = table(state, id, "a table");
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
    List<Field> chunk = List.of(new Field("chunk", Type.BYTEA, true));
    return new Result.CopyOut(
        new CopyWriter(PartChunk.BINARY, chunk, ZoneOffset.UTC),
        1,
        new PartPacker(raw, fields, rows));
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
    settings.put(QueryEngine.CHECK_POSITIONS, "off");
    return node.engine()
        .execute(
            node.engine().prepare(state.catalog(), sql, List.of()),
            new Batch(1, List.of()),
            new QueryEngine.Context(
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
    return new CutPoint(node.ledger()).covering(needed);
  }
}
