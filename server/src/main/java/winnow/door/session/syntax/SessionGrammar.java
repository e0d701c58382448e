package winnow.door.session.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.sql.syntax.Token.Sort;
import winnow.query.sql.syntax.Tokens;

/** Transactions, settings and cursors, after their first word. */
final class SessionGrammar {
  private static final Pattern OFFSET = Pattern.compile("([+-]?)(\\d\\d?)(:[0-5]\\d)?");

  private SessionGrammar() {}

  static Statement control(String verb, Tokens in) {
    if (verb.equals("savepoint")) {
      return new Statement.Savepoint(in.identifier());
    }
    if (verb.equals("release")) {
      in.accept("savepoint");
      return new Statement.Release(in.identifier());
    }
    in.acceptAny("work", "transaction");
    if (verb.equals("begin") || verb.equals("start")) {
      return new Statement.Begin(verb.equals("begin") ? "BEGIN" : "START TRANSACTION", modes(in));
    }
    if (verb.equals("rollback") && in.accept("to")) {
      in.accept("savepoint");
      return new Statement.RollbackTo(in.identifier());
    }
    if (in.sees("prepared")) {
      throw Tokens.unsupported("two-phase commit", null);
    }
    in.accept("and", "no", "chain");
    return new Statement.End(
        verb.equals("commit") || verb.equals("end"), in.accept("and", "chain"));
  }

  /** Whether the modes ask for READ ONLY or READ WRITE, or null for neither. */
  private static @Nullable Boolean modes(Tokens in) {
    Boolean readOnly = null;
    while (!in.atEnd()) {
      if (in.accept("isolation", "level")) {
        in.require(
            in.accept("serializable")
                || in.accept("repeatable", "read")
                || (in.accept("read") && in.acceptAny("committed", "uncommitted")));
      } else if (in.accept("read")) {
        readOnly = in.sees("only");
        in.require(in.acceptAny("only", "write"));
      } else {
        in.require(in.accept(',') || in.accept("deferrable") || in.accept("not", "deferrable"));
      }
    }
    return readOnly;
  }

  static Statement set(Tokens in) {
    boolean defaults = in.accept("session", "characteristics", "as", "transaction");
    if (defaults || in.accept("transaction")) {
      Boolean readOnly = modes(in);
      String prefix = defaults ? "default_transaction_" : "transaction_";
      return readOnly == null
          ? new Statement.Assign("SET", prefix + "isolation", null, !defaults)
          : new Statement.Assign("SET", prefix + "read_only", readOnly.toString(), !defaults);
    }
    boolean local = in.accept("local");
    in.accept("session");
    if (in.accept("role")) {
      var _ = in.accept("to") || in.accept('=');
      return new Statement.Assign("SET", "role", in.value(), local);
    }
    if (in.sees("authorization") || in.sees("constraints")) {
      throw in.unsupportedHere("SET ", null);
    }
    if (in.accept("names")) {
      return new Statement.Assign("SET", "client_encoding", in.value(), local);
    }
    return assignment(in, local);
  }

  /** A setting's name, and then its value. */
  static Statement.Assign assignment(Tokens in, boolean local) {
    boolean timeZone = in.sees("time");
    String name = settingName(in);
    in.require(timeZone || in.accept("to") || in.accept('='));
    if (in.accept("default") || (timeZone && in.accept("local"))) {
      return new Statement.Assign("SET", name, null, local);
    }
    if (timeZone && in.accept("interval")) {
      return new Statement.Assign("SET", name, zoneOfInterval(in), local);
    }
    List<String> values = new ArrayList<>();
    do {
      String sign = in.lexer().is('-') || in.lexer().is('+') ? in.value() : "";
      values.add(sign + in.value());
    } while (in.accept(','));
    return new Statement.Assign("SET", name, String.join(", ", values), local);
  }

  /** An interval counts east, and the setting's offset west. */
  private static String zoneOfInterval(Tokens in) {
    Matcher offset = OFFSET.matcher(in.string().strip());
    boolean ofMinutes = in.accept("hour", "to", "minute");
    boolean ofHours = !ofMinutes && in.accept("hour");
    if (!offset.matches() || (offset.group(3) == null) != ofHours) {
      throw Tokens.unsupported(
          "this interval as a time zone", "Write it as in INTERVAL '+05:30' HOUR TO MINUTE.");
    }
    String size = offset.group(2) + (ofHours ? ":00" : offset.group(3));
    return size.matches("[0:]*") ? "UTC" : (offset.group(1).equals("-") ? "+" : "-") + size;
  }

  static Statement lock(Tokens in) {
    in.accept("table");
    List<String> relations = new ArrayList<>();
    do {
      relations.add(in.relation());
    } while (in.accept(','));
    if (!in.accept("in", "access", "share", "mode")) {
      throw Tokens.unsupported(
          "LOCK in any mode but ACCESS SHARE", "Reads stay at their watermark without a lock.");
    }
    in.accept("nowait");
    return new Statement.Lock(relations);
  }

  static Statement.Assign reset(Tokens in) {
    return new Statement.Assign("RESET", in.accept("all") ? null : settingName(in), null, false);
  }

  static String settingName(Tokens in) {
    if (in.accept("time", "zone")) {
      return "timezone";
    }
    if (in.accept("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    if (in.accept("session", "authorization")) {
      return "session_authorization";
    }
    String name = in.identifier();
    return (in.accept('.') ? name + "." + in.identifier() : name).toLowerCase(Locale.ROOT);
  }

  static Statement declare(Tokens in) {
    String name = in.identifier();
    boolean binary = false;
    while (!in.accept("cursor")) {
      if (in.accept("binary")) {
        binary = true;
      } else if (in.sees("scroll")) {
        throw Tokens.unsupported("a SCROLL cursor", "Cursors only move forward.");
      } else {
        in.require(in.acceptAny("insensitive", "asensitive") || in.accept("no", "scroll"));
      }
    }
    in.accept("without", "hold");
    boolean hold = in.accept("with", "hold");
    in.expect("for");
    in.require(Script.atQuery(in));
    return new Statement.Declare(name, binary, hold, Script.query(in.rest()));
  }

  static Statement fetch(Tokens in, boolean skip) {
    in.acceptAny("next", "forward");
    long count = 1;
    if (in.accept("all")) {
      count = Long.MAX_VALUE;
    } else if (in.lexer().sort() == Sort.NUMBER) {
      count = in.integer();
    }
    if (count == 0
        || in.accept('-')
        || in.acceptAny("prior", "first", "last", "absolute", "relative", "backward")) {
      throw new WinnowException(SqlState.WRONG_STATE, "cursor can only scan forward");
    }
    in.acceptAny("from", "in");
    return new Statement.Fetch(in.identifier(), count, skip);
  }
}
