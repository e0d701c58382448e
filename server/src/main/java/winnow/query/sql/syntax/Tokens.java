package winnow.query.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.query.sql.syntax.Token.Sort;

/** A cursor over a statement's tokens, which also keeps the limits on its size and nesting. */
public final class Tokens {
  /** How deep a statement's tree may be. Every later stage recurses along it. */
  public static final int MAX_DEPTH = 400;

  public static final int MAX_TOKENS = 500_000;

  private final TokenReader reader;
  private final List<Token> read = new ArrayList<>();
  private int position;
  private int depth;

  public Tokens(String sql) {
    reader = new TokenReader(Sql.of(sql));
  }

  public Token peek() {
    return peek(0);
  }

  public Token peek(int ahead) {
    while (read.size() <= position + ahead) {
      if (read.size() > MAX_TOKENS) {
        throw new WinnowException(
            SqlState.TOO_COMPLEX, "query has more than " + MAX_TOKENS + " tokens");
      }
      read.add(reader.next());
    }
    return read.get(position + ahead);
  }

  public Token take() {
    Token token = peek();
    position++;
    return token;
  }

  /** Whether these words or signs come next. */
  public boolean sees(String... texts) {
    for (int i = 0; i < texts.length; i++) {
      if (!peek(i).is(texts[i])) {
        return false;
      }
    }
    return true;
  }

  /** Takes these words or signs if they all come next. */
  public boolean accept(String... texts) {
    boolean seen = sees(texts);
    position += seen ? texts.length : 0;
    return seen;
  }

  public void expect(String... texts) {
    for (String text : texts) {
      if (!accept(text)) {
        throw unexpected();
      }
    }
  }

  /** Refuses a feature of PostgreSQL's by name, if the words that begin it come next. */
  public void refuse(String feature, String... texts) {
    if (sees(texts)) {
      throw unsupported(feature);
    }
  }

  public Token expect(Sort sort) {
    if (peek().sort() != sort) {
      throw unexpected();
    }
    return take();
  }

  /** Whether the next token may name a table or column. */
  public boolean seesName() {
    Token token = peek();
    return token.sort() == Sort.QUOTED_NAME
        || (token.sort() == Sort.WORD && !Identifiers.isReserved(token.text()));
  }

  public String name() {
    if (!seesName()) {
      throw unexpected();
    }
    return take().text();
  }

  /** A name after AS or a dot, where reserved words count too. */
  public String label() {
    if (!peek().isName()) {
      throw unexpected();
    }
    return take().text();
  }

  /** One or more items with commas between. */
  public <T> List<T> list(Supplier<T> item) {
    List<T> items = new ArrayList<>();
    do {
      items.add(item.get());
    } while (accept(","));
    return items;
  }

  public <T> T inParentheses(Supplier<T> content) {
    expect("(");
    T result = content.get();
    expect(")");
    return result;
  }

  /** Goes one level down. Returns the level to hand to {@link #ascend}. */
  int descend() {
    if (depth >= MAX_DEPTH) {
      throw tooDeep();
    }
    return depth++;
  }

  void ascend(int level) {
    depth = level;
  }

  public WinnowException unexpected() {
    Token token = peek();
    String where =
        token.sort() == Sort.END ? "at end of input" : "at or near \"" + token.written() + "\"";
    return new WinnowException(SqlState.SYNTAX_ERROR, "syntax error " + where);
  }

  public static WinnowException tooDeep() {
    return new WinnowException(
        SqlState.TOO_COMPLEX, "query is nested more than " + MAX_DEPTH + " deep");
  }

  public static WinnowException unsupported(String what) {
    return new WinnowException(SqlState.NOT_SUPPORTED, what + " is not supported");
  }
}
