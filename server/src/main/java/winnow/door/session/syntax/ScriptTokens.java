package winnow.door.session.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.query.sql.syntax.Lexer;
import winnow.query.sql.syntax.Sql;
import winnow.query.sql.syntax.Token.Sort;

/** The steps that every statement's grammar is made of. */
final class ScriptTokens {
  private static final int MAX_LIST = 10_000;

  final Lexer lexer;

  ScriptTokens(Sql text) {
    lexer = new Lexer(text);
  }

  static WinnowException unsupported(String what, @Nullable String hint) {
    return new WinnowException(SqlState.NOT_SUPPORTED, what + " is not supported", hint);
  }

  /** Refuses the feature that this word begins, or reports a syntax error if it is no word. */
  WinnowException unsupportedHere(String prefix, @Nullable String hint) {
    return lexer.sort() == Sort.WORD
        ? unsupported(prefix + lexer.value().toUpperCase(Locale.ROOT), hint)
        : lexer.syntaxError();
  }

  boolean atEnd() {
    return lexer.sort() == Sort.END || lexer.is(';');
  }

  boolean take(char symbol) {
    boolean found = lexer.is(symbol);
    if (found) {
      lexer.advance();
    }
    return found;
  }

  boolean take(String keyword) {
    boolean found = lexer.is(keyword);
    if (found) {
      lexer.advance();
    }
    return found;
  }

  /** Takes all these keywords, or none. */
  boolean takeAll(String... keywords) {
    if (!lexer.is(keywords[0])) {
      return false;
    }
    int start = lexer.start();
    for (String keyword : keywords) {
      if (!take(keyword)) {
        lexer.moveTo(start);
        return false;
      }
    }
    return true;
  }

  /** Takes one of these keywords if it is next. */
  boolean takeAny(String... keywords) {
    for (String keyword : keywords) {
      if (take(keyword)) {
        return true;
      }
    }
    return false;
  }

  void expect(char symbol) {
    require(take(symbol));
  }

  void expect(String keyword) {
    require(take(keyword));
  }

  void require(boolean wellFormed) {
    if (!wellFormed) {
      throw lexer.syntaxError();
    }
  }

  /** Takes any token, and returns its {@link Lexer#value}. */
  String value() {
    require(!atEnd());
    String value = lexer.value();
    lexer.advance();
    return value;
  }

  String string() {
    require(lexer.sort() == Sort.STRING);
    return value();
  }

  int integer() {
    require(lexer.sort() == Sort.NUMBER && lexer.value().matches("[0-9]{1,9}"));
    return Integer.parseInt(value());
  }

  boolean atName() {
    return lexer.sort() == Sort.WORD || lexer.sort() == Sort.QUOTED_NAME;
  }

  String name() {
    require(atName());
    int length = (lexer.sort() == Sort.WORD ? lexer.text() : lexer.content()).length();
    require(length > 0);
    if (length > Identifiers.MAX_BYTES) {
      throw new WinnowException(
          SqlState.NAME_TOO_LONG, "a name may have at most " + Identifiers.MAX_BYTES + " bytes");
    }
    return value();
  }

  List<String> names() {
    List<String> names = new ArrayList<>();
    do {
      require(names.size() < MAX_LIST);
      names.add(name());
    } while (take(','));
    return names;
  }

  /** Names in parentheses, or none if no parenthesis is next. */
  List<String> columns() {
    if (!take('(')) {
      return List.of();
    }
    List<String> names = names();
    expect(')');
    return names;
  }

  /** The name of a table that can be changed, without its schema. */
  String table() {
    String name = name();
    for (int part = 0; take('.'); part++) {
      if (!name.equals("public") && !(part == 0 && name.equals("winnow"))) {
        throw new WinnowException(
            new SqlState("3F000"),
            "schema \"" + name + "\" has no tables that can be changed",
            "Tables are in the schema public.");
      }
      name = name();
    }
    return name;
  }

  /** Takes the rest of the statement, or up to a parenthesis that it did not open. */
  Sql rest() {
    int start = lexer.start();
    for (int depth = 0; !atEnd() && (depth > 0 || !lexer.is(')')); lexer.advance()) {
      depth += lexer.is('(') ? 1 : lexer.is(')') ? -1 : 0;
    }
    return lexer.since(start);
  }
}
