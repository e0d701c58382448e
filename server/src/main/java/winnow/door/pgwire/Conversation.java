package winnow.door.pgwire;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.session.Portal;
import winnow.door.session.Session;
import winnow.door.session.backend.Backend;
import winnow.door.session.backend.TransactionStatus;
import winnow.door.session.setting.Variable;
import winnow.door.session.socket.Pipe;
import winnow.door.session.syntax.Script;
import winnow.door.session.syntax.Statement;
import winnow.query.sql.syntax.Sql;

/** Answers a logged-in client's messages, one after another. */
final class Conversation {
  /** A client that pipelines is taken to have stopped after this many transactions on their own. */
  private static final int LONE_IN_A_PIPELINE = 2;

  private final Session session;
  private final Backend backend;
  private final Pipe pipe;
  private final Inbox in;
  private final Outbox out;
  private final Answers answers;
  private final ExtendedQuery extended;
  private Map<String, String> reported = Map.of();

  /** After an error in the extended protocol, messages are dropped up to the next Sync. */
  private boolean skipping;

  private int loneTransactions = LONE_IN_A_PIPELINE;
  private boolean betweenQueries;
  private boolean inString;
  private boolean moreStatements;

  Conversation(Session session, Backend backend, Pipe pipe, Inbox in, Outbox out) {
    this.backend = backend;
    this.pipe = pipe;
    this.session = session;
    this.in = in;
    this.out = out;
    in.beforeWaiting(() -> out.releaseUntil(pipe::hasInput));
    out.beforeLastRelease(this::noteIfNothingQueued);
    answers = new Answers(session, pipe, in, out);
    extended = new ExtendedQuery(session, backend, in, out, answers);
    session.transaction().findLastStatementBy(this::isLastStatement);
  }

  /** A client sends Sync or Flush before it waits for an answer, so another message will come. */
  private boolean isLastStatement() {
    return inString ? !moreStatements : in.peek() == 'S';
  }

  void run() {
    ready();
    while (true) {
      if (pipe.isDismissed()) {
        out.releaseAll();
        throw Pipe.dismissal();
      }
      int type = in.next(session.idleLimitMillis());
      if ("Hdcf".indexOf(type) < 0) {
        pipe.setResting(false);
        betweenQueries = false;
      }
      switch (type) {
        case 'X' -> {
          out.releaseAll();
          return;
        }
        case 'S' -> {
          skipping = false;
          attempt(() -> sync(""));
          ready();
        }
        case 'P', 'B', 'D', 'E', 'C' ->
            skipping = skipping || !attempt(() -> extended.handle(type, in.body()));
        case 'Q', 'F' -> {
          if (!skipping) {
            simpleQuery(type);
          }
        }
        case 'H' -> out.flush();
        case 'd', 'c', 'f' -> {
          // The rest of a COPY that has already failed.
        }
        default -> throw Body.violation("invalid frontend message type or length");
      }
      out.flushIfFull();
    }
  }

  private void simpleQuery(int type) {
    inString = true;
    Script[] script = new Script[1];
    moreStatements = attempt(() -> script[0] = readScript(type));
    while (moreStatements && attempt(() -> runNext(script[0]))) {
      out.flushIfFull();
    }
    inString = false;
    ready();
  }

  private Script readScript(int type) {
    if (type != 'Q') {
      throw new WinnowException(SqlState.NOT_SUPPORTED, "fast-path calls are not supported");
    }
    Body body = in.body();
    Sql text = body.text();
    backend.begin(Backend.shown(text));
    Script script = new Script(text);
    body.finish();
    return script;
  }

  private void runNext(Script script) {
    Statement statement = script.next();
    moreStatements = script.hasNext();

    if (statement instanceof Statement.Query) {
      out.releaseAll();
      in.moveBodyToQueries();
    }
    String tag;
    try (Portal portal = session.start(statement, List.of())) {
      if (portal.fields() != null) {
        out.rowDescription(portal.fields(), portal.formats());
      }
      tag = Objects.requireNonNull(answers.carry(portal, Long.MAX_VALUE));
    }
    if (!moreStatements) {
      // Before the tag, which is the acknowledgement.
      in.releaseBody();
      if (sync(tag)) {
        return;
      }
    }
    out.complete(tag);
  }

  /**
   * Says whether the answer was put off, which it is for a client that has sent more already, or
   * has lately done so. Its next statement may be just behind, and would wait for two answers.
   */
  private boolean sync(String tag) {
    boolean alone = !in.hasInput() && !out.isHolding();
    if (alone && loneTransactions == LONE_IN_A_PIPELINE) {
      session.sync();
      return false;
    }
    loneTransactions += alone ? 1 : 0;
    CompletableFuture<Long> acknowledgement = session.syncLater();
    if (acknowledgement != null) {
      loneTransactions = alone ? loneTransactions : 0;
      out.hold(acknowledgement, tag);
    }
    return acknowledgement != null;
  }

  /** Does one step, and says whether it succeeded. The client hears of a failure at once. */
  private boolean attempt(Runnable step) {
    try {
      session.run(step);
      return true;
    } catch (WinnowException error) {
      if (error.state().equals(Pipe.CLOSED)) {
        throw error;
      }
      pipe.requireNotExpelled();
      out.error("ERROR", error);
      out.flush();
      return false;
    }
  }

  /** Call it before an answer is sent, since the client's reply to it was not queued. */
  private void noteIfNothingQueued() {
    if (betweenQueries && !in.hasInput()) {
      session.transaction().outage().forget();
    }
  }

  private void ready() {
    Map<String, String> settings = session.variables().all();
    if (settings != reported) {
      for (String name : Variable.REPORTED) {
        String key = name.toLowerCase(Locale.ROOT);
        String value = session.variables().get(key);
        if (!value.equals(reported.get(key))) {
          out.parameterStatus(name, value);
        }
      }
      reported = settings;
    }
    pipe.requireNotExpelled();
    betweenQueries = true;
    noteIfNothingQueued();
    backend.idle();
    out.ready(session.status());
    pipe.setResting(session.status() == TransactionStatus.IDLE);
  }
}
