package winnow.door.session.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Texts;
import winnow.query.sql.syntax.Lexer;
import winnow.query.sql.syntax.Sql;
import winnow.query.sql.syntax.Token.Sort;
import winnow.query.sql.syntax.Tokens;

/** Parses the statements of a text one after another. */
public final class Script {
  /** The longest query text. Planning one takes far more memory than its length. */
  public static final int MAX_QUERY_BYTES = 1 << 20;

  static final String CORRECTIONS =
      "Rows are never changed. A correction is a new row with a higher version, in a table WITH (version_column = ...).";

  private static final int MAX_ARGUMENTS = 100;

  private final Tokens in;

  public Script(Sql text) {
    Texts.countCharacters(text.bytes(), text.from(), text.to());
    in = new Tokens(text);
  }

  /** The one statement of a text, which may be empty. */
  public static Statement single(Sql text) {
    Script script = new Script(text);
    Statement statement = script.next();
    if (script.hasNext()) {
      throw new WinnowException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    return statement;
  }

  public boolean hasNext() {
    while (in.lexer().is(';')) {
      in.lexer().advance();
    }
    return !in.atEnd();
  }

  /** The text from the next statement on. */
  public Sql rest() {
    return in.lexer().rest();
  }

  /** The next statement, or an empty one at the end. */
  public Statement next() {
    if (!hasNext()) {
      return new Statement.Empty();
    }
    Statement statement = atQuery(in) ? new Statement.Query(query(in.rest())) : command();
    in.require(in.atEnd());
    return statement;
  }

  static boolean atQuery(Tokens in) {
    Lexer at = in.lexer();
    return at.is("select")
        || at.is("with")
        || at.is("values")
        || at.is("table")
        || at.is("explain")
        || at.is('(');
  }

  /** The text of a query for the engine. */
  public static String query(Sql text) {
    if (text.length() > MAX_QUERY_BYTES) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED,
          "query is longer than the limit of " + MAX_QUERY_BYTES + " bytes");
    }
    return text.toString();
  }

  /** Whether these expressions may read a table. */
  public static boolean hasSubquery(Sql expressions) {
    for (Lexer at = new Lexer(expressions); at.sort() != Sort.END; at.advance()) {
      if (at.is("select") || at.is("table")) {
        return true;
      }
    }
    return false;
  }

  private Statement command() {
    in.require(in.lexer().sort() == Sort.WORD);
    int start = in.lexer().start();
    String verb = in.value();
    return switch (verb) {
      case "insert" -> WriteGrammar.insert(in);
      case "copy" -> WriteGrammar.copy(in);
      case "create", "drop", "alter", "grant", "revoke", "refresh" ->
          new DefinitionGrammar(in).parse(verb, start);
      case "begin", "start", "commit", "end", "rollback", "abort", "savepoint", "release" ->
          SessionGrammar.control(verb, in);
      case "set" -> SessionGrammar.set(in);
      case "reset" -> SessionGrammar.reset(in);
      case "show" -> new Statement.Show(SessionGrammar.settingName(in));
      case "declare" -> SessionGrammar.declare(in);
      case "fetch", "move" -> SessionGrammar.fetch(in, verb.equals("move"));
      case "close" -> new Statement.Close(nameOrAll());
      case "deallocate" -> {
        in.accept("prepare");
        yield new Statement.Deallocate(nameOrAll());
      }
      case "discard" -> {
        in.expect("all");
        yield new Statement.DiscardAll();
      }
      case "unlisten" -> {
        if (!in.accept('*')) {
          in.identifier();
        }
        yield new Statement.Unlisten();
      }
      case "update", "delete", "merge", "truncate" -> throw refuse(verb, CORRECTIONS);
      case "prepare", "execute" -> throw refuse(verb, "Use your driver's prepared statements.");
      case "vacuum", "analyze", "analyse", "reindex", "cluster", "checkpoint" ->
          throw refuse(verb, "Tables need no upkeep.");
      case "call" -> call();
      case "lock" -> SessionGrammar.lock(in);
      case "comment", "do", "import", "listen", "load", "notify", "reassign" ->
          throw refuse(verb, null);
      case "security" -> throw refuse(verb, null);
      default -> {
        in.lexer().moveTo(start);
        throw in.unexpected();
      }
    };
  }

  private Statement call() {
    if (!in.accept("sys")) {
      throw refuse("call", null);
    }
    in.expect('.');
    String name = in.identifier();
    in.expect('(');
    List<String> arguments = new ArrayList<>();
    while (!in.accept(')')) {
      in.require(arguments.isEmpty() || in.accept(','));
      in.require(in.lexer().sort() == Sort.STRING || in.lexer().sort() == Sort.NUMBER);
      in.require(arguments.size() < MAX_ARGUMENTS);
      arguments.add(in.value());
    }
    return new Statement.Call(name, arguments);
  }

  private @Nullable String nameOrAll() {
    return in.accept("all") ? null : in.identifier();
  }

  private static WinnowException refuse(String verb, @Nullable String hint) {
    return Tokens.unsupported(verb.toUpperCase(Locale.ROOT), hint);
  }
}
