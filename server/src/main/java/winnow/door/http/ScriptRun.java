package winnow.door.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.door.copy.RowFormat;
import winnow.door.session.Portal;
import winnow.door.session.Result;
import winnow.door.session.Session;
import winnow.door.session.backend.TransactionStatus;
import winnow.door.session.setting.Notice;
import winnow.door.session.socket.Pipe;
import winnow.door.session.syntax.Script;
import winnow.door.session.syntax.Statement;
import winnow.query.sql.syntax.Sql;
import winnow.query.sql.syntax.SyntaxPlace;

/**
 * Runs a block of statements for a person to read, as the console does, and stops at the first that
 * fails. The answer is JSON Lines, so an error can follow any number of rows.
 */
record ScriptRun(Session session, Exchange exchange, List<Notice> notices) {
  private static final String TYPE = "application/vnd.winnow.preview+jsonl";
  private static final String ROLLED_BACK = "rolled back";
  private static final int SHOWN_ROWS = 1000;
  private static final int SHOWN_BYTES = 2 << 20;

  /** How long the rows that are not shown are counted. */
  private static final long COUNTING_NANOS = TimeUnit.SECONDS.toNanos(3);

  static boolean isWanted(Exchange exchange) {
    return exchange.header(HttpHeaderNames.ACCEPT).equals(TYPE);
  }

  void run(Sql text) {
    ScriptEffects effects = new ScriptEffects();
    Sql rest = null;
    try {
      Script script = new Script(text);
      do {
        rest = script.rest();
        session.beginStatement();
        session.run(
            () -> {
              Statement statement = script.next();
              run(statement);
              sendFate(effects.add(statement, inTransaction()), ROLLED_BACK);
            });
      } while (script.hasNext());
      rest = null;
      requireNothingLeftOpen(effects);
    } catch (WinnowException error) {
      if (error.state().equals(Pipe.CLOSED)) {
        throw error;
      }
      boolean unknown = error.state().equals(SqlState.OUTCOME_UNKNOWN);
      sendFate(effects.endTransaction(), unknown ? "outcome unknown" : ROLLED_BACK);
      sendError(error, text, rest);
    }
    session.lingerUntilReadable();
    exchange.finish(HttpResponseStatus.OK, TYPE);
  }

  private boolean inTransaction() {
    return session.status() != TransactionStatus.IDLE;
  }

  private void requireNothingLeftOpen(ScriptEffects effects) {
    if (inTransaction()) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "the block ends inside a transaction, so that was rolled back",
          "End it with COMMIT.");
    }
    if (effects.hasUnusedSetting()) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "the last SET has no effect, since each run has a session of its own",
          "Put it before the statements that need it, in the same run.");
    }
  }

  /** Takes back the confirmations of earlier statements. */
  private void sendFate(List<Integer> statements, String fate) {
    if (!statements.isEmpty()) {
      exchange.out().putText("{\"statements\":" + statements + ",\"fate\":\"" + fate + "\"}\n");
    }
  }

  /**
   * Adds the place of a syntax error, or else of the statement, in UTF-16 units as a browser
   * counts.
   *
   * @param rest the text from the statement that failed on, if one did
   */
  private void sendError(WinnowException error, Sql text, @Nullable Sql rest) {
    Json.openError(error, exchange.out());
    int exact = SyntaxPlace.find(error, rest == null ? text : rest);
    int at = exact < 0 && rest != null ? rest.from() : exact;
    if (at >= 0) {
      int offset = new Sql(text.bytes(), text.from(), at).toString().length();
      exchange
          .out()
          .putText(",\"place\":{\"offset\":" + offset + ",\"exact\":" + (exact >= 0) + '}');
    }
    exchange.out().putText("}\n");
  }

  private void run(Statement statement) {
    try (Portal portal = session.start(statement, List.of())) {
      String outcome =
          switch (portal.result()) {
            case Result.Done done ->
                "{\"tag\":\""
                    + done.tag()
                    + (ScriptEffects.isSet(statement) ? ", for this run only" : "")
                    + '"';
            case Result.Rows rows -> sendRows(portal, rows.fields());
            case Result.CopyIn _, Result.CopyOut _ ->
                throw new WinnowException(
                    SqlState.NOT_SUPPORTED,
                    "COPY needs a SQL client",
                    "Use psql, winnow load or winnow export.");
          };
      session.sync();
      exchange.out().putText(outcome);
    }
    Json.notices(notices, exchange.out());
    notices.clear();
    exchange.out().putText("}\n");
    exchange.flushIfFull(TYPE);
  }

  private String sendRows(Portal portal, List<Field> fields) {
    ByteSink out = exchange.out();
    RowFormat format = Json.rows(fields, session.variables().zone());
    Json.columns(fields, out);
    out.putText("}\n");
    long rows = 0;
    long bytes = 0;
    long shownAtNanos = System.nanoTime();
    for (Batch batch = portal.next(); batch != null; batch = portal.next()) {
      RowFormat.Printer printer = format.of(batch);
      for (int row = 0; row < batch.rows() && rows + row < SHOWN_ROWS; row++) {
        if (bytes < SHOWN_BYTES) {
          int start = out.size();
          printer.write(row, out);
          out.put('\n');
          bytes += out.size() - start;
          exchange.flushIfFull(TYPE);
          shownAtNanos = System.nanoTime();
        }
      }
      rows += batch.rows();
      if (rows > 0 && System.nanoTime() - shownAtNanos > COUNTING_NANOS) {
        return "{\"count\":" + rows + ",\"unfinished\":true";
      }
    }
    return "{\"count\":" + rows;
  }
}
