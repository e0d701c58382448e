package winnow.door.definition;

import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LifetimeCommand;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.CatalogObjects;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.cluster.ledger.catalog.LoadSpans;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.RenumberedRows;
import winnow.cluster.ledger.catalog.View;
import winnow.door.session.ExpiryCutOff;
import winnow.door.session.Sessions;
import winnow.door.session.setting.Notice;
import winnow.door.session.syntax.Statement;
import winnow.door.session.upgraded.OldTables;
import winnow.query.coordination.QueryContext;
import winnow.query.engine.QueryEngine;

/** Raises a table's floor in a session's transaction. */
record Expiry(Sessions node, CatalogEdit edit) {
  /** A past watermark, lowered until it splits no large transaction of the table. */
  static long betweenTransactions(Sessions node, LedgerState state, Table table, long watermark) {
    CatalogObjects objects = state.catalog().objects();
    LoadSpans loads = objects.lifetimeOf(table.id()).loads();
    long seq = watermark;
    while (loads.outside(seq) < seq) {
      seq = node.stamps().outsideTransactions(state.timeline(), loads.outside(seq));
    }
    seq = RenumberedRows.outside(state.catalog().properties(), table.id(), seq);
    // The rows that a table was made with are numbered before it shows.
    return seq < objects.past().of(table.id()).firstWatermark() ? 0 : seq;
  }

  /** Runs the statement, and tells the client what it does. */
  void run(Table table, Statement.Expire statement) {
    long cutOff = ExpiryCutOff.of(node, edit.session(), statement);
    LedgerState state = newest();
    long seq = betweenTransactions(node, state, table, cutOff);
    ExpiryBound floor = state.catalog().floorOf(table.id());
    if (seq <= floor.seq()) {
      note("table \"%s\" has no rows below %d, skipping".formatted(table.name(), seq));
      return;
    }
    SinkHolds.requirePassed(node.ledger(), table, seq);
    LifetimeCommand.Expire expire = command(state, table, seq);
    expire.apply(state);
    edit.add(expire);
    long rows = expire.below().rows() - floor.expired().rows();
    note(
        "%d raw rows of table \"%s\" expire, those with _seq below %d%s"
            .formatted(rows, table.name(), seq, changedViews(state.catalog(), table)));
  }

  /** For a table's retention. It takes no number if no row would expire. */
  void unlessEmpty(Table table, long seq, String retention) {
    LedgerState state = newest();
    LifetimeCommand.Expire expire = command(state, table, seq);
    if (expire.below().rows() > state.catalog().floorOf(table.id()).expired().rows()) {
      edit.add(new LifetimeCommand.RequireRetention(table.id(), retention));
      edit.add(expire);
    }
  }

  private LedgerState newest() {
    return edit.changes().over(node.ledger().state());
  }

  private LifetimeCommand.Expire command(LedgerState state, Table table, long seq) {
    Table named = CatalogCommand.find(state, table.id());
    new OldTables(state).requireWholeLoads(table, seq, end -> keyBytes(state, named, end));
    ExpiryBound floor = state.catalog().floorOf(table.id());
    String rows =
        "%s WHERE _seq >= %d AND _seq < %d"
            .formatted(Identifiers.quote(named.name()), floor.seq(), seq);
    return new LifetimeCommand.Expire(
        table.id(),
        seq,
        new ExpiryBound.Expired(
            floor.expired().rows() + count(state, "raw." + rows),
            floor.expired().losers() + count(state, "excluded." + rows)));
  }

  /** No key is longer than its values as text, and eight bytes for each. */
  private long keyBytes(LedgerState state, Table table, long end) {
    String bytes =
        table.key().stream()
            .map(column -> Identifiers.quote(table.fields().get(column).name()))
            .map("8 + octet_length(%s::text)"::formatted)
            .collect(Collectors.joining(" + "));
    return number(
        state,
        "SELECT coalesce(sum(%s), 0) FROM raw.%s WHERE _seq < %d"
            .formatted(bytes, Identifiers.quote(table.name()), end));
  }

  private long count(LedgerState state, String rows) {
    return number(state, "SELECT count(*) FROM " + rows);
  }

  private long number(LedgerState state, String query) {
    QueryEngine engine = node.engine();
    long nowMicros = edit.session().transaction().nowMicros();
    try (Batches count =
        engine.execute(
            engine.prepare(state.catalog(), query, List.of()),
            new Batch(1, List.of()),
            new QueryContext(
                state,
                state.watermark(),
                ZoneOffset.UTC,
                nowMicros,
                Map.of(QueryContext.CHECK_POSITIONS, "off")))) {
      return ((LongColumn) Objects.requireNonNull(count.next()).column(0)).values()[0];
    }
  }

  private static String changedViews(Catalog catalog, Table table) {
    List<String> names =
        catalog.views().all().stream()
            .filter(view -> Relations.reached(catalog, view.sources()).contains(table.id()))
            .map(View::name)
            .sorted()
            .toList();
    return names.isEmpty() ? "" : "; these views change with it: " + String.join(", ", names);
  }

  private void note(String message) {
    edit.session().notify(Notice.note(message));
  }
}
