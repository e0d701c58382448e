package winnow.node.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.value.ByteSink;
import winnow.base.value.ValueWriter;
import winnow.door.session.Argument;
import winnow.door.session.Portal;
import winnow.door.session.Result;
import winnow.door.session.Session;
import winnow.door.session.syntax.Script;
import winnow.query.sql.syntax.Sql;

/**
 * What feeds and readers commonly do: batches with resends, look-ups, tailing, and reports that
 * scan and that read projections.
 */
public final class Drill {
  private static final int[] BATCH_ROWS = {1, 20, 300, 3, 5000, 100, 1000, 10};
  private static final int RESEND_EVERY = 50;
  private static final int SMALL_STATEMENTS = 40;
  private static final int MOST_SMALL_ROWS = 256;

  public static final List<String> REPORTS =
      List.of(
          "SELECT count(*), sum(amount), watermark() FROM t",
          "SELECT kind, count(*), sum(units), sum(amount) FROM t"
              + " WHERE at >= '2026-01-01' AND at < '2026-01-02' GROUP BY kind ORDER BY kind",
          "SELECT owner, kind, sum(CASE WHEN side = 'B' THEN amount ELSE -amount END) AS net FROM t"
              + " GROUP BY owner, kind ORDER BY net DESC LIMIT 10",
          "SELECT count(*), sum(units), max(at) FROM t WHERE owner = 'owner-7'");

  /** They serve all reports but the first, as learnt projections would. */
  private static final List<String> PROJECTIONS =
      List.of(
          "SELECT at::date, kind, count(*), sum(units) AS units, sum(amount) FROM t GROUP BY 1, 2",
          "SELECT owner, kind, sum(CASE WHEN side = 'B' THEN amount ELSE -amount END) FROM t"
              + " GROUP BY 1, 2",
          "SELECT owner, count(*), sum(units), max(at) FROM t GROUP BY 1");

  private final Session session;
  private long keys;
  private int steps;

  public Drill(Session session) {
    this.session = session;
    run(
        "CREATE TABLE t (id text PRIMARY KEY, at timestamptz NOT NULL, owner text, kind text,"
            + " side char(1), units bigint, line integer, amount numeric(18,2))");
    for (int i = 0; i < PROJECTIONS.size(); i++) {
      run("CREATE MATERIALIZED VIEW v" + i + " AS " + PROJECTIONS.get(i));
    }
  }

  /** The different keys that it has sent. */
  public long keys() {
    return keys;
  }

  public void step() {
    long before = keys;
    copy(BATCH_ROWS[steps % BATCH_ROWS.length]);
    run("SELECT *, watermark() FROM t WHERE id = $1", Argument.text("key-" + keys / 2));
    run("SELECT count(*), max(_seq) FROM t WHERE _seq >= $1", Argument.text("" + before));
    if (steps % REPORTS.size() == 0) {
      run("SET winnow.cache = " + (steps / REPORTS.size() % 2 == 0 ? "on" : "off"));
    }
    run(REPORTS.get(steps++ % REPORTS.size()));
  }

  /** Each part of a round's way runs once for a statement, so it takes many to warm them. */
  public void smallStatements() {
    for (int i = 0; i < SMALL_STATEMENTS; i++) {
      copy(1 + i * i % MOST_SMALL_ROWS);
    }
  }

  private void copy(int rows) {
    StringBuilder csv = new StringBuilder();
    for (int row = 1; row <= rows; row++) {
      long n = row % RESEND_EVERY == 0 ? keys / 3 : keys++;
      csv.append("key-").append(n).append(",2026-01-01 1").append(n % 10).append(":30:00.");
      csv.append(n % 1000).append("+00,owner-").append(n * 31 % 2000).append(",kind-");
      csv.append(n % 40).append(n % 3 == 0 ? ",B," : ",S,").append(n % 900).append(',');
      csv.append(row).append(',').append(n * 7919 % 100_000).append(".25\n");
    }
    ByteArrayInputStream in = new ByteArrayInputStream(csv.toString().getBytes(UTF_8));
    session.run(
        () -> {
          try (Portal portal = start("COPY t FROM STDIN (FORMAT csv)")) {
            var _ = ((Result.CopyIn) portal.result()).load().applyAsLong(in::read);
          }
          session.sync();
        });
  }

  /** Returns the answer's values as text, one after another. */
  public String run(String sql, Argument... arguments) {
    ByteSink out = new ByteSink(256);
    session.run(
        () -> {
          try (Portal portal = start(sql, arguments)) {
            for (Batch batch = portal.next(); batch != null; batch = portal.next()) {
              write(Objects.requireNonNull(portal.fields()), batch, out);
            }
          }
          session.sync();
        });
    return new String(out.array(), 0, out.size(), UTF_8);
  }

  private Portal start(String sql, Argument... arguments) {
    return session.start(Script.single(Sql.of(sql)), List.of(arguments));
  }

  private static void write(List<Field> fields, Batch batch, ByteSink out) {
    for (int column = 0; column < fields.size(); column++) {
      ValueWriter writer = ValueWriter.text(fields.get(column).type(), ZoneOffset.UTC);
      for (int row = 0; row < batch.rows(); row++) {
        if (!batch.column(column).isNull(row)) {
          writer.write(batch.column(column), row, out);
        }
      }
    }
  }
}
