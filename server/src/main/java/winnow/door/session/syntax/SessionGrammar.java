package winnow.door.session.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.sql.syntax.Token.Sort;

/** Transactions, settings and cursors, after their first word. */
final class SessionGrammar {
  private SessionGrammar() {}

  static Statement control(String verb, ScriptTokens in) {
    if (verb.equals("savepoint")) {
      return new Statement.Savepoint(in.name());
    }
    if (verb.equals("release")) {
      in.take("savepoint");
      return new Statement.Release(in.name());
    }
    in.takeAny("work", "transaction");
    if (verb.equals("begin") || verb.equals("start")) {
      return new Statement.Begin(verb.equals("begin") ? "BEGIN" : "START TRANSACTION", modes(in));
    }
    if (verb.equals("rollback") && in.take("to")) {
      in.take("savepoint");
      return new Statement.RollbackTo(in.name());
    }
    if (in.lexer.is("prepared")) {
      throw ScriptTokens.unsupported("two-phase commit", null);
    }
    in.takeAll("and", "no", "chain");
    return new Statement.End(
        verb.equals("commit") || verb.equals("end"), in.takeAll("and", "chain"));
  }

  /** Whether the modes ask for READ ONLY or READ WRITE, or null for neither. */
  private static @Nullable Boolean modes(ScriptTokens in) {
    Boolean readOnly = null;
    while (!in.atEnd()) {
      if (in.takeAll("isolation", "level")) {
        in.require(
            in.take("serializable")
                || in.takeAll("repeatable", "read")
                || (in.take("read") && in.takeAny("committed", "uncommitted")));
      } else if (in.take("read")) {
        readOnly = in.lexer.is("only");
        in.require(in.takeAny("only", "write"));
      } else {
        in.require(in.take(',') || in.take("deferrable") || in.takeAll("not", "deferrable"));
      }
    }
    return readOnly;
  }

  static Statement set(ScriptTokens in) {
    boolean defaults = in.takeAll("session", "characteristics", "as", "transaction");
    if (defaults || in.take("transaction")) {
      Boolean readOnly = modes(in);
      String prefix = defaults ? "default_transaction_" : "transaction_";
      return readOnly == null
          ? new Statement.Assign("SET", prefix + "isolation", null, !defaults)
          : new Statement.Assign("SET", prefix + "read_only", readOnly.toString(), !defaults);
    }
    boolean local = in.take("local");
    in.take("session");
    if (in.lexer.is("role") || in.lexer.is("authorization") || in.lexer.is("constraints")) {
      throw in.unsupportedHere("SET ", null);
    }
    if (in.take("names")) {
      return new Statement.Assign("SET", "client_encoding", in.value(), local);
    }
    boolean timeZone = in.lexer.is("time");
    String name = settingName(in);
    in.require(timeZone || in.take("to") || in.take('='));
    if (in.take("default") || (timeZone && in.take("local"))) {
      return new Statement.Assign("SET", name, null, local);
    }
    if (timeZone && in.lexer.is("interval")) {
      throw ScriptTokens.unsupported(
          "an interval as the session's time zone", "Give its hours, as in SET TIME ZONE 5.5.");
    }
    List<String> values = new ArrayList<>();
    do {
      String sign = in.lexer.is('-') || in.lexer.is('+') ? in.value() : "";
      values.add(sign + in.value());
    } while (in.take(','));
    return new Statement.Assign("SET", name, String.join(", ", values), local);
  }

  static Statement reset(ScriptTokens in) {
    return new Statement.Assign("RESET", in.take("all") ? null : settingName(in), null, false);
  }

  static String settingName(ScriptTokens in) {
    if (in.takeAll("time", "zone")) {
      return "timezone";
    }
    if (in.takeAll("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    if (in.takeAll("session", "authorization")) {
      return "session_authorization";
    }
    String name = in.name();
    return (in.take('.') ? name + "." + in.name() : name).toLowerCase(Locale.ROOT);
  }

  static Statement declare(ScriptTokens in) {
    String name = in.name();
    boolean binary = false;
    while (!in.take("cursor")) {
      if (in.take("binary")) {
        binary = true;
      } else if (in.lexer.is("scroll")) {
        throw ScriptTokens.unsupported("a SCROLL cursor", "Cursors only move forward.");
      } else {
        in.require(in.takeAny("insensitive", "asensitive") || in.takeAll("no", "scroll"));
      }
    }
    in.takeAll("without", "hold");
    boolean hold = in.takeAll("with", "hold");
    in.expect("for");
    in.require(Script.atQuery(in));
    return new Statement.Declare(name, binary, hold, Script.query(in.rest()));
  }

  static Statement fetch(ScriptTokens in, boolean skip) {
    in.takeAny("next", "forward");
    long count = 1;
    if (in.take("all")) {
      count = Long.MAX_VALUE;
    } else if (in.lexer.sort() == Sort.NUMBER) {
      count = in.integer();
    }
    if (count == 0
        || in.take('-')
        || in.takeAny("prior", "first", "last", "absolute", "relative", "backward")) {
      throw new WinnowException(SqlState.WRONG_STATE, "cursor can only scan forward");
    }
    in.takeAny("from", "in");
    return new Statement.Fetch(in.name(), count, skip);
  }
}
