package winnow.door.statement;

import com.google.common.base.Verify;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueWriter;
import winnow.door.session.Prepared;
import winnow.door.session.Result;
import winnow.door.session.Session;
import winnow.door.session.SessionQuery;
import winnow.door.session.Sessions;
import winnow.door.session.backend.AdvisoryLocks;
import winnow.door.session.setting.Variable;
import winnow.door.session.syntax.Statement;
import winnow.query.sql.syntax.Lexer;
import winnow.query.sql.syntax.Sql;
import winnow.query.sql.syntax.Token;
import winnow.query.sql.syntax.Tokens;

/**
 * The functions that act on the session. Each is called as the only column of a query, which gives
 * their arguments: {@code SELECT set_config('TimeZone', $1, false)}.
 */
public final class SessionCalls {
  private static final Pattern LIKELY =
      Pattern.compile(
          "(?is)\\s*select\\s+(?:pg_catalog\\s*\\.\\s*)?(set_config|pg_(?:try_)?advisory_(?:xact_)?lock|pg_advisory_unlock(?:_all)?)\\s*\\(");
  private static final Pattern ALIAS =
      Pattern.compile("(?is)\\s*(?:as\\s+(\\w+))?(\\s*|\\s*from\\b.*)");

  private static final String UNLOCK_ALL = "pg_advisory_unlock_all";

  private final Sessions node;
  private final Session session;
  private final AdvisoryLocks locks;

  SessionCalls(Sessions node, Session session, AdvisoryLocks locks) {
    this.locks = locks;
    this.node = node;
    this.session = session;
  }

  static boolean isOne(Statement.Query query) {
    return LIKELY.matcher(query.sql()).lookingAt();
  }

  public static boolean isSetConfig(Statement statement) {
    Matcher head = LIKELY.matcher(statement instanceof Statement.Query query ? query.sql() : "");
    return head.lookingAt() && head.group(1).equalsIgnoreCase("set_config");
  }

  Prepared prepare(Statement.Query statement, List<@Nullable Type> declared) {
    Matcher head = LIKELY.matcher(statement.sql());
    Verify.verify(head.lookingAt());
    String function = head.group(1).toLowerCase(Locale.ROOT);
    List<String> arguments = new ArrayList<>();
    Matcher rest = ALIAS.matcher(split(Sql.of(statement.sql().substring(head.end())), arguments));
    if (!rest.matches()) {
      throw Tokens.unsupported(
          function + " beside anything else in a select list", "Call it by itself.");
    }
    SessionQuery query =
        new SessionQuery(
            node, session, "SELECT " + typed(function, arguments) + " " + rest.group(2), declared);
    boolean answers = function.contains("try") || function.endsWith("unlock");
    String name = rest.group(1) == null ? function : rest.group(1).toLowerCase(Locale.ROOT);
    Field field = new Field(name, answers ? Type.BOOL : Type.TEXT, false);
    return new Prepared(
        statement,
        query.parameters(),
        List.of(field),
        given ->
            new Result.Rows(
                "SELECT",
                List.of(field),
                Batches.of(List.of(callForEach(function, query.start(given), field.type())))));
  }

  /** Adds the arguments up to the closing parenthesis, and returns what follows that. */
  private static String split(Sql text, List<String> arguments) {
    Lexer at = new Lexer(text);
    for (int depth = 0, start = 0; at.sort() != Token.Sort.END; at.advance()) {
      if (depth == 0 && (at.is(',') || at.is(')'))) {
        arguments.add(new Sql(text.bytes(), start, at.start()).toString());
        start = at.start() + 1;
        if (at.is(')')) {
          return new Sql(text.bytes(), start, text.to()).toString();
        }
      }
      depth += at.is('(') || at.is('[') ? 1 : at.is(')') || at.is(']') ? -1 : 0;
    }
    throw new WinnowException(SqlState.SYNTAX_ERROR, "syntax error at end of input");
  }

  private static String typed(String function, List<String> arguments) {
    String kind =
        function.equals("set_config") ? "set" : function.equals(UNLOCK_ALL) ? "all" : "lock";
    int count = arguments.size() == 1 && arguments.getFirst().isBlank() ? 0 : arguments.size();
    String form =
        switch (kind + "/" + count) {
          case "all/0" -> "''::text";
          case "set/3" -> "(%s)::text, (%s)::text, (%s)::bool";
          case "lock/1" -> "(%s)::int8::text";
          case "lock/2" -> "(%s)::int4 || ',' || (%s)::int4";
          default ->
              throw new WinnowException(
                  SqlState.UNDEFINED_FUNCTION,
                  "function " + function + " does not take " + count + " arguments");
        };
    return form.formatted(arguments.toArray());
  }

  private Batch callForEach(String function, Batches calls, Type type) {
    ValueWriter text = ValueWriter.text(Type.TEXT, ZoneOffset.UTC);
    ColumnBuilder results = new ColumnBuilder(type.form(), 1);
    try (calls) {
      for (Batch batch = calls.next(); batch != null; batch = calls.next()) {
        for (int row = 0; row < batch.rows(); row++) {
          if (results.size() == AdvisoryLocks.MAX_PER_SESSION) {
            throw new WinnowException(
                SqlState.LIMIT_EXCEEDED,
                function + " may be called for at most " + AdvisoryLocks.MAX_PER_SESSION + " rows");
          }
          if (batch.column(0).isNull(row)) {
            results.addNull();
          } else if (function.equals("set_config")) {
            String name = text.string(batch.column(0), row).toLowerCase(Locale.ROOT);
            boolean local =
                !batch.column(2).isNull(row) && ValueWriter.longAt(batch.column(2), row) != 0;
            session
                .transaction()
                .set(
                    name,
                    batch.column(1).isNull(row) ? null : text.string(batch.column(1), row),
                    local);
            results.addString(session.variables().get(name));
          } else {
            lock(function, text.string(batch.column(0), row), results);
          }
        }
      }
    }
    return Batch.of(results.build());
  }

  private void lock(String function, String key, ColumnBuilder result) {

    boolean forTransaction = function.contains("xact");
    if (function.equals(UNLOCK_ALL)) {
      locks.unlockAll(session.id());
      result.addString("");
    } else if (function.endsWith("unlock")) {
      result.addLong(locks.unlock(session.id(), key) ? 1 : 0);
    } else if (function.contains("try")) {
      result.addLong(locks.tryLock(session, key, forTransaction) ? 1 : 0);
    } else {
      locks.lock(
          session, key, forTransaction, Variable.millis(session.variables().get("lock_timeout")));
      result.addString("");
    }
  }
}
