package winnow.node;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.cluster.ledger.LedgerState;
import winnow.door.session.backend.Backend;
import winnow.door.session.backend.Backend.Activity;
import winnow.query.exec.vector.Streams;
import winnow.query.sql.Schemas;
import winnow.query.sql.catalog.SystemTable;

/** {@code pg_stat_activity}: PostgreSQL's columns, and {@code node}. Empty and 0 stand for NULL. */
final class StatActivity implements SystemTable {
  private final List<Field> fields = new ArrayList<>();
  private final List<Function<List<Activity>, Column>> columns = new ArrayList<>();

  StatActivity() {
    number("datid", Type.INT8, _ -> 1);
    text("datname", _ -> "winnow");
    number("pid", Type.INT4, Activity::pid);
    number("leader_pid", Type.INT4, _ -> 0);
    number("usesysid", Type.INT8, _ -> 0);
    text("usename", Activity::user);
    column("application_name", Type.TEXT, (each, out) -> out.addString(each.application()));
    text("client_addr", Activity::address);
    text("client_hostname", _ -> "");
    number("client_port", Type.INT4, Activity::port);
    time("backend_start", Activity::startMillis);
    time("xact_start", Activity::transactionMillis);
    time("query_start", Activity::queryMillis);
    time("state_change", Activity::changeMillis);
    text("wait_event_type", each -> waiting(each, "Client", "IPC"));
    text("wait_event", each -> waiting(each, "ClientRead", "QueryQueue"));
    text("state", Activity::state);
    number("backend_xid", Type.INT8, _ -> 0);
    number("backend_xmin", Type.INT8, _ -> 0);
    number("query_id", Type.INT8, _ -> 0);
    column("query", Type.TEXT, (each, out) -> out.addString(each.query()));
    text("backend_type", _ -> "client backend");
    number("node", Type.INT8, Activity::node);
  }

  private static String waiting(Activity activity, String ifIdle, String ifQueued) {
    return activity.state().startsWith("idle") ? ifIdle : activity.queued() ? ifQueued : "";
  }

  private void time(String name, ToLongFunction<Activity> millis) {
    number(name, Type.TIMESTAMPTZ, each -> millis.applyAsLong(each) * 1000);
  }

  private void number(String name, Type type, ToLongFunction<Activity> value) {
    column(
        name,
        type,
        (each, out) -> {
          if (value.applyAsLong(each) == 0) {
            out.addNull();
          } else {
            out.addLong(value.applyAsLong(each));
          }
        });
  }

  private void text(String name, Function<Activity, String> value) {
    column(
        name,
        Type.TEXT,
        (each, out) -> {
          if (value.apply(each).isEmpty()) {
            out.addNull();
          } else {
            out.addString(value.apply(each));
          }
        });
  }

  private void column(String name, Type type, BiConsumer<Activity, ColumnBuilder> add) {
    fields.add(new Field(name, type, false));
    columns.add(
        all -> {
          ColumnBuilder out = new ColumnBuilder(type.form(), all.size());
          all.forEach(each -> add.accept(each, out));
          return out.build();
        });
  }

  @Override
  public String schema() {
    return "pg_catalog";
  }

  @Override
  public String name() {
    return "pg_stat_activity";
  }

  @Override
  public boolean isPublic() {
    return true;
  }

  @Override
  public List<Field> fields() {
    return fields;
  }

  @Override
  public Batches rows(LedgerState state, Schemas whole, LongPredicate mayRead) {
    List<Activity> all = Backend.activities();
    return Streams.of(
        new Batch(all.size(), columns.stream().map(column -> column.apply(all)).toList()));
  }
}
