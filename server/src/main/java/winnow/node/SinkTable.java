package winnow.node;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import winnow.base.host.Host;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.ledger.StoredSink;
import winnow.cluster.time.Stamps;
import winnow.door.session.role.ShownLabels;
import winnow.door.sink.SinkWriters;
import winnow.query.sql.catalog.SystemTable;

/** {@code sys.sinks}, which is the same through every node, and has no password. */
final class SinkTable {
  private record Row(LedgerState state, StoredSink sink) {
    String condition() {
      if (sink.stoppedBy(state).isPresent()) {
        return "stopped";
      }
      return !sink.enabled() ? "disabled" : sink.failure() == null ? "running" : "retrying";
    }

    String lastError() {
      return sink.stoppedBy(state)
          .or(() -> Optional.ofNullable(sink.failure()).map(StoredSink.Failure::text))
          .orElse("");
    }

    long lag() {
      return Math.max(0, state.watermark() - sink.position());
    }
  }

  private SinkTable() {}

  static SystemTable of(Host host, Stamps stamps) {
    return new Listing<>("sinks", SinkTable::rows)
        .text("name", row -> row.sink.name())
        .text("table_name", row -> row.sink.settings().tableName())
        .text("target", row -> row.sink.settings().destination().shown())
        .text("format", row -> row.sink.settings().options().getOrDefault("format", "json"))
        .flag("enabled", row -> row.sink.enabled())
        .text("state", Row::condition)
        .number("node", row -> SinkWriters.chosen(row.state, row.sink).orElse(-1))
        .number("position", row -> row.sink.position())
        .number("lag", Row::lag)
        .number("lag_ms", row -> row.lag() == 0 ? 0 : ageMillis(host, stamps, row.sink.position()))
        .flag("holds_expiry", row -> row.sink.heldSince() != 0)
        .text("last_error", Row::lastError);
  }

  /** -1 if nothing says when that number was given. */
  private static long ageMillis(Host host, Stamps stamps, long seq) {
    try {
      Stamp stamp = stamps.ofRow(seq);
      return stamp == null || stamp.isBlind()
          ? -1
          : Math.max(0, host.wallMillis() - stamp.firstMillis());
    } catch (WinnowException unknown) {
      return -1;
    }
  }

  private static List<Row> rows(LedgerState state) {
    if (!new ShownLabels(state.catalog()).seesAll()) {
      return List.of();
    }
    return state.sinks().values().stream()
        .sorted(Comparator.comparing(StoredSink::name))
        .map(sink -> new Row(state, sink))
        .toList();
  }
}
