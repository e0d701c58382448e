package winnow.door.session.syntax;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.session.syntax.Statement.Definition;
import winnow.query.sql.syntax.Lexer;
import winnow.query.sql.syntax.Sql;
import winnow.query.sql.syntax.Token.Sort;
import winnow.query.sql.syntax.Tokens;

/** The statements that change what is defined, after their first word. */
record DefinitionGrammar(Tokens in) {
  private static final int MAX_LOGGED_CHARACTERS = 400;

  /** The statement's verb began at {@code start}. */
  Statement parse(String verb, int start) {
    if (verb.equals("alter") && in.accept("cluster")) {
      return alterCluster();
    }
    if (verb.matches("create|alter|drop") && in.accept("sink")) {
      Statement.SinkChange change = new SinkGrammar(in).parse(verb);
      return new Statement.OfSink(change, shown(in.lexer().since(start), true));
    }
    boolean secret = in.sees("role") || in.sees("user") || in.sees("subscription");
    Definition change = change(verb);
    return new Statement.Logged(change, shown(in.lexer().since(start), secret));
  }

  private Definition change(String verb) {
    if (verb.equals("grant") || verb.equals("revoke")) {
      return new RoleGrammar(in).grant(verb.equals("grant"));
    } else if (in.acceptAny("role", "user")) {
      return new RoleGrammar(in).role(verb);
    } else if (verb.equals("create") && in.accept("subscription")) {
      return createSubscription();
    } else if (verb.equals("alter") && in.accept("subscription")) {
      return alterSubscription();
    } else if (verb.equals("drop") && in.accept("subscription")) {
      boolean ifExists = in.accept("if", "exists");
      return new Statement.DropSubscription(in.identifier(), ifExists);
    }
    return new RelationGrammar(in).parse(verb);
  }

  /** The start of a statement on one line, without comments, and perhaps without its passwords. */
  private static String shown(Sql text, boolean secret) {
    StringBuilder shown = new StringBuilder();
    boolean hides = false;
    int end = text.from();
    for (Lexer at = new Lexer(text); at.sort() != Sort.END; at.advance()) {
      shown.append(at.start() > end ? " " : "");
      shown.append(hides && !at.is('=') && !at.is("null") ? "'***'" : at.text());
      hides =
          secret
              && (at.value().matches("(?i)(registry_)?password|(access|secret)_key|session_token")
                  || (hides && at.is('=')));
      end = at.text().to();
      if (shown.codePointCount(0, shown.length()) > MAX_LOGGED_CHARACTERS) {
        return shown.substring(0, shown.offsetByCodePoints(0, MAX_LOGGED_CHARACTERS)) + "...";
      }
    }
    return shown.toString();
  }

  private Statement.Definition createSubscription() {
    String name = in.identifier();
    in.expect("connection");
    String brokers = in.string();
    in.expect("topic");
    String topic = in.string();
    in.expect("into");
    String table = in.relation();
    List<String> columns = in.columns();
    Map<String, String> options = in.accept("with") ? options() : Map.of();
    return new Statement.CreateSubscription(name, brokers, topic, table, columns, options);
  }

  private Statement.Definition alterSubscription() {
    String name = in.identifier();
    if (in.accept("set")) {
      return new Statement.AlterSubscription(name, options(), List.of());
    } else if (in.accept("reset")) {
      List<String> options = in.columns();
      in.require(!options.isEmpty());
      return new Statement.AlterSubscription(name, Map.of(), options);
    } else if (in.accept("retry", "rejected")) {
      return new Statement.RetryRejected(name);
    }
    boolean enable = in.accept("enable");
    in.require(enable || in.accept("disable"));
    return new Statement.EnableSubscription(name, enable);
  }

  private Map<String, String> options() {
    return options(in, Set.of("round", "tls", "enabled")::contains);
  }

  /** Options in parentheses, by lower-case name. */
  static Map<String, String> options(Tokens in, Predicate<String> mayLackValue) {
    Map<String, String> options = new HashMap<>();
    in.expect('(');
    do {
      String option = in.identifier();
      in.accept('=');
      // As in PostgreSQL, an option without a value is true.
      boolean bare = in.lexer().is(',') || in.lexer().is(')');
      in.require(!bare || mayLackValue.test(option));
      in.require(options.put(option, bare ? "true" : in.value()) == null);
    } while (in.accept(','));
    in.expect(')');
    return options;
  }

  /** The usual error would quote what may be a key. */
  private Statement.Definition setStorage() {
    try {
      String url = in.string();
      Map<String, String> options = in.accept("with") ? options(in, "take_over"::equals) : Map.of();
      in.require(in.atEnd());
      return new Statement.SetStorage(url, options);
    } catch (WinnowException _) {
      throw new WinnowException(
          SqlState.SYNTAX_ERROR,
          "syntax error in ALTER CLUSTER SET STORAGE",
          "Write SET STORAGE 's3://bucket/prefix' WITH (name 'value', ...), with each option once.");
    }
  }

  private Statement.Definition alterCluster() {
    if (in.accept("set", "tolerate")) {
      return new Statement.Tolerate(in.integer());
    }
    if (in.accept("set", "storage")) {
      return setStorage();
    }
    if (in.accept("reset", "storage")) {
      return new Statement.ResetStorage();
    }
    if (in.accept("finalize", "upgrade")) {
      return new Statement.FinalizeUpgrade();
    }
    if (in.accept("confirm", "time")) {
      return new Statement.ConfirmTime();
    }
    boolean retire = in.accept("retire", "node");
    in.require(retire || in.accept("drain", "node"));
    return new Statement.RemoveNode(in.integer(), retire, retire && in.accept("accept", "damage"));
  }
}
