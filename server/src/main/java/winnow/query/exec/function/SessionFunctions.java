package winnow.query.exec.function;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Column;
import winnow.base.row.Effort;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Times;
import winnow.query.plan.Caller;
import winnow.query.plan.Expr;

/** Functions whose values come from the statement or the session, or from chance. */
public final class SessionFunctions {
  private static final Set<String> VOLATILE =
      Set.of(
          "clock_timestamp",
          "random",
          "gen_random_uuid",
          "pg_sleep",
          "pg_cancel_backend",
          "pg_terminate_backend");

  private SessionFunctions() {}

  /** Whether computing the expression twice may give two results. */
  public static boolean isVolatile(Expr expr) {
    return (expr instanceof Expr.Call call && isVolatile(call.function()))
        || expr.operands().stream().anyMatch(SessionFunctions::isVolatile);
  }

  public static boolean isVolatile(String function) {
    return VOLATILE.contains(function);
  }

  static void define(Library library) {
    Library snapshot = library.declaring(Stability.SNAPSHOT);
    snapshot.strict("watermark() int8", row -> row.context().bindings().watermark());
    library.strict(
        "now / current_timestamp / transaction_timestamp() timestamptz",
        row -> row.context().bindings().nowMicros());
    library.strict(
        "statement_timestamp() timestamptz", row -> row.context().bindings().statementMicros());
    library.strict(
        "clock_timestamp() timestamptz",
        _ -> ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
    library.strict("localtimestamp() timestamp", row -> localNow(row.context()));
    snapshot.strict("current_date() date", row -> today(row.context()));
    library.strict(
        "current_user / session_user / user / current_role() text",
        row -> setting(row, "current_user", false));
    library.strict("current_setting(text) text", row -> setting(row, row.text(0), false));
    library.strict(
        "current_setting(text,bool) text", row -> setting(row, row.text(0), row.word(1) != 0));
    library.kernel("random() float8", (_, rows) -> random(rows));
    library.strict(
        "gen_random_uuid() uuid",
        row -> HexFormat.of().parseHex(java.util.UUID.randomUUID().toString().replace("-", "")));
    library.strict("pg_backend_pid() int4", _ -> Caller.get().pid());
    library.strict(
        "pg_cancel_backend(int4) bool", row -> Caller.get().signal(row.integer(0), false));
    for (String timeout : List.of("", ",int8")) {
      library.strict(
          "pg_terminate_backend(int4" + timeout + ") bool",
          row -> Caller.get().signal(row.integer(0), true));
    }
    library.strict("pg_sleep(float8) text", row -> sleep(row.real(0)));
  }

  private static long localNow(CallContext context) {
    return context.toLocal(context.bindings().nowMicros());
  }

  static long today(CallContext context) {
    return Math.floorDiv(localNow(context), Times.MICROS_PER_DAY);
  }

  private static @Nullable String setting(Row row, String name, boolean mayBeMissing) {
    String value = row.context().bindings().settings().get(name.toLowerCase(Locale.ROOT));
    if (value == null && !mayBeMissing) {
      throw new WinnowException(
          SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
    }
    return value;
  }

  private static String sleep(double seconds) {
    try {
      Thread.sleep((long) Math.max(0, seconds * 1000));
      return "";
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw Effort.canceled();
    }
  }

  private static Column random(int rows) {
    SplittableRandom source = new SplittableRandom();
    long[] values = new long[rows];
    for (int row = 0; row < rows; row++) {
      values[row] = Double.doubleToRawLongBits(source.nextDouble());
    }
    return LongColumn.of(values);
  }
}
