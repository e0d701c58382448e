package winnow.door.sink;

import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.door.backup.SortedSlices;
import winnow.door.session.Sessions;
import winnow.query.coordination.QueryContext;

/**
 * Reads a table's winners from a position up to a watermark, for one sink. One state gives the
 * table's name, its columns, its floor and the rows, so none can have expired unnoticed.
 */
final class WinnerReader implements SinkRows.Source {
  private static final Map<String, String> SETTINGS =
      Map.of(QueryContext.CHECK_POSITIONS, "off", "winnow.cache", "off");

  private final Sessions node;

  /** How many numbers the last read spanned, which says how dense the table's rows are. */
  private long lastSpan;

  WinnerReader(Sessions node) {
    this.node = node;
  }

  @Override
  public SinkRows read(long id, long from, long upTo, long mostRows, boolean inOrder) {
    LedgerState state = node.ledger().state();
    Restoration.requireNone(state.catalog());
    Table table = CatalogCommand.find(state, id);
    if (state.catalog().floorOf(id).seq() > from) {
      throw new WinnowException(ExpiryBound.EXPIRED, "rows that it needs have expired");
    }
    long to = Math.min(upTo, end(state, table, from, mostRows));
    String all = select("*, _seq", table);
    return new SinkRows(
        table,
        to,
        inOrder
            ? new SortedSlices(
                from,
                to,
                table.columnsInUse().length,
                (start, end) -> run(state, all + range(start, end) + " ORDER BY _seq"))
            : run(state, all + range(from, to)));
  }

  @Override
  public long rawRowsBelow(long id, long watermark) {
    LedgerState state = node.ledger().state();
    String name = Identifiers.quote(CatalogCommand.find(state, id).name());
    ExpiryBound floor = state.catalog().floorOf(id);
    if (floor.since() > state.watermark()) {
      throw new WinnowException(SqlState.UNAVAILABLE, "rows of its table are expiring");
    }
    return floor.expired().rows()
        + number(state, "SELECT count(*) FROM raw." + name + range(0, watermark));
  }

  private long end(LedgerState state, Table table, long from, long mostRows) {
    long span = Math.min(state.watermark() - from, Math.max(mostRows, 4 * lastSpan));
    while (span > mostRows && count(state, table, from, from + span) > mostRows) {
      span = Math.max(mostRows, span / 4);
    }
    lastSpan = span;
    for (; from + span < state.watermark(); span *= 2) {
      long end = watermarkNear(state, from + span);
      if (end > from) {
        return end;
      }
    }
    return state.watermark();
  }

  /** One that splits no statement, and lies in no gap that a restore has left. */
  private long watermarkNear(LedgerState state, long seq) {
    Restoration.Gap gap = Restoration.gapAround(state.catalog(), seq);
    if (gap != null) {
      return gap.resumed();
    }
    try {
      return node.stamps().outsideTransactions(state.timeline(), seq);
    } catch (WinnowException failure) {
      if (!failure.state().equals(SqlState.INVALID_PARAMETER)) {
        throw failure;
      }
      // Nothing says where the statements of such old rows ended.
      return seq;
    }
  }

  private long count(LedgerState state, Table table, long from, long to) {
    return number(state, select("count(*)", table) + range(from, to));
  }

  private long number(LedgerState state, String sql) {
    try (Batches answer = run(state, sql)) {
      return ((LongColumn) Objects.requireNonNull(answer.next()).column(0)).values()[0];
    }
  }

  private static String select(String outputs, Table table) {
    return "SELECT " + outputs + " FROM public." + Identifiers.quote(table.name());
  }

  private static String range(long from, long to) {
    return " WHERE _seq >= " + from + " AND _seq < " + to;
  }

  private Batches run(LedgerState state, String sql) {
    long nowMicros = node.host().wallMillis() * 1000;
    return node.engine()
        .execute(
            node.engine().prepare(state.catalog(), sql, List.of()),
            new Batch(1, List.of()),
            new QueryContext(state, state.watermark(), ZoneOffset.UTC, nowMicros, SETTINGS));
  }
}
