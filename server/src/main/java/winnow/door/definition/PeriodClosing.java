package winnow.door.definition;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.Times;
import winnow.cluster.ledger.CatalogCommit.Step;
import winnow.cluster.ledger.ClosingCommand;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Timeline;
import winnow.cluster.ledger.catalog.ClosedPeriod;
import winnow.cluster.time.AgreedTime;
import winnow.door.session.Sessions;
import winnow.door.session.setting.Notice;

/** Closes a table's period in a session's transaction. */
record PeriodClosing(Sessions node, CatalogEdit edit) {
  void run(Table table, String columnName, String before) {
    int column = table.indexOf(columnName);
    if (column < 0) {
      throw new WinnowException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" of relation \"%s\" does not exist".formatted(columnName, table.name()));
    }
    ClosedPeriod closed = edit.catalog().closedOf(table.id());
    ClosingCommand.requireClosable(table, closed, column);
    Type type = table.fields().get(column).type();
    ZoneId zone = edit.session().variables().zone();
    long bound = ClosedPeriod.read(type, before, zone);
    if (ClosingCommand.TIME_KINDS.contains(type.kind()) && bound > valueAt(type, now(), zone)) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "the cut-off \"" + before + "\" is in the future",
          "A period can be closed once it has ended. That cannot be undone.");
    }
    if (bound > closed.bound()) {
      edit.add(new ClosingCommand.CloseBefore(table.id(), column, bound), table.name(), null);
    } else {
      edit.session()
          .notify(
              Notice.note(
                  "table \"%s\" is already closed before %s, skipping"
                      .formatted(table.name(), before)));
    }
  }

  /** The two steps that a table's close_after asks for at this time, or none. */
  static List<Step> byRule(LedgerState state, Table table, long nowMillis) {
    String after = table.option(TableOption.CLOSE_AFTER);
    if (after == null) {
      return List.of();
    }
    int column = table.column(TableOption.CLOSE_COLUMN);
    long cutOff = KeptTime.parse(TableOption.CLOSE_AFTER, after).before(nowMillis);
    long bound = valueAt(table.fields().get(column).type(), cutOff, ZoneOffset.UTC);
    ClosedPeriod closed = state.catalog().closedOf(table.id());
    ClosingCommand.requireClosable(table, closed, column);
    return bound <= closed.bound()
        ? List.of()
        : List.of(
            new Step(new ClosingCommand.RequireCloseAfter(table.id(), after), null),
            new Step(new ClosingCommand.CloseBefore(table.id(), column, bound), null));
  }

  /** The voters' time, so that one wrong clock cannot close what is still to come. */
  private long now() {
    long millis = WinnowException.await(AgreedTime.askLatest(node.host(), edit.state().cluster()));
    if (millis == Timeline.UNKNOWN_TIME) {
      throw new WinnowException(
          SqlState.UNAVAILABLE, "the voters have not agreed on the time", "Try again.");
    }
    return millis;
  }

  /** What a column of this type has for an instant. */
  private static long valueAt(Type type, long millis, ZoneId zone) {
    long micros = millis * 1000;
    if (type.kind() == Kind.TIMESTAMPTZ) {
      return micros;
    }
    long local = micros + Times.offsetSeconds(micros, zone) * Times.MICROS_PER_SECOND;
    return type.kind() == Kind.DATE ? Math.floorDiv(local, Times.MICROS_PER_DAY) : local;
  }
}
