package winnow.session.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;
import winnow.row.SqlState;
import winnow.row.WinnowException;
import winnow.value.ByteSink;
import winnow.value.Bytes;

/** Walks over the tokens of SQL in UTF-8, by PostgreSQL's rules, without making objects. */
final class Lexer {
  enum Token {
    WORD,
    QUOTED_NAME,
    STRING,
    NUMBER,
    PARAMETER,
    /** One character, or the two of a cast. */
    SYMBOL,
    END
  }

  private static final int MAX_PARAMETER = 65_535;

  private final byte[] sql;
  private final int limit;
  private Token token = Token.END;
  private int start;
  private int end;
  private int previousEnd;

  /** For strings and quoted names: the length of each delimiter, and whether to decode. */
  private int opener;

  private int closer;
  private boolean escaped;

  /** Starts on the first token of the text. */
  Lexer(Sql text) {
    sql = text.bytes();
    limit = text.to();
    end = text.from();
    advance();
  }

  Token token() {
    return token;
  }

  int start() {
    return start;
  }

  /** Goes back, or on, to the token at a position. */
  void moveTo(int position) {
    end = position;
    advance();
  }

  /** The text from a position to the end of the token before this one. */
  Sql since(int position) {
    return new Sql(sql, position, Math.max(position, previousEnd));
  }

  Sql text() {
    return new Sql(sql, start, end);
  }

  boolean is(char symbol) {
    return token == Token.SYMBOL && sql[start] == symbol && end - start == 1;
  }

  boolean isCast() {
    return token == Token.SYMBOL && end - start == 2;
  }

  /** Whether this is a keyword, which is given in lower case. */
  boolean is(String keyword) {
    if (token != Token.WORD || end - start != keyword.length()) {
      return false;
    }
    for (int i = 0; i < keyword.length(); i++) {
      if (lower(sql[start + i]) != keyword.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  /** A word in lower case, the content of a string or quoted name, or else the token as it is. */
  String value() {
    if (token == Token.STRING || token == Token.QUOTED_NAME) {
      return content().toString();
    }
    byte[] folded = Arrays.copyOfRange(sql, start, end);
    for (int i = 0; i < folded.length; i++) {
      folded[i] = lower(folded[i]);
    }
    return new String(folded, UTF_8);
  }

  /** The number after a parameter's dollar sign. */
  int parameter() {
    int number = 0;
    for (int at = start + 1; at < end && number <= MAX_PARAMETER; at++) {
      number = number * 10 + sql[at] - '0';
    }
    if (number < 1 || number > MAX_PARAMETER) {
      throw new WinnowException(new SqlState("42P02"), "there is no parameter " + text());
    }
    return number;
  }

  /** What a string or a quoted name stands for. */
  Sql content() {
    int to = end - closer;
    if (!escaped) {
      return new Sql(sql, start + opener, to);
    }
    ByteSink out = new ByteSink(to - start);
    for (int at = start + opener; at < to; ) {
      if (sql[at] == '\\' && opener == 2) {
        at = unescape(at + 1, to, out);
      } else {
        out.put(sql[at]);
        at += sql[at] == sql[to] ? 2 : 1;
      }
    }
    return new Sql(out.array(), 0, out.size());
  }

  private int unescape(int from, int to, ByteSink out) {
    byte c = sql[from];
    boolean octal = c >= '0' && c <= '7';
    int most = octal ? 3 : c == 'x' ? 2 : c == 'u' ? 4 : c == 'U' ? 8 : 0;
    int first = octal ? from : from + 1;
    int at = first;
    int value = 0;
    for (; at < to && at - first < most; at++) {
      if (octal ? (sql[at] & ~7) != '0' : !HexFormat.isHexDigit(sql[at])) {
        break;
      }
      value = value * (octal ? 8 : 16) + HexFormat.fromHexDigit(sql[at]);
    }
    if (most >= 4) {
      if (at - first < most
          || !Character.isValidCodePoint(value)
          || Character.getType(value) == Character.SURROGATE) {
        throw new WinnowException(
            SqlState.SYNTAX_ERROR,
            "invalid Unicode escape",
            "Write \\uXXXX, or \\UXXXXXXXX in place of a surrogate pair.");
      }
      out.putText(Character.toString(value));
    } else if (at > first) {
      out.put(value);
    } else {
      int letter = "bfnrt".indexOf(c);
      out.put(letter < 0 ? c : "\b\f\n\r\t".charAt(letter));
    }
    return at;
  }

  void advance() {
    previousEnd = end;
    start =
        end < limit && sql[end] > ' ' && sql[end] != '-' && sql[end] != '/' ? end : skipBlanks(end);
    if (start == limit) {
      found(Token.END, limit);
      return;
    }
    byte c = sql[start];
    if (c == ',') {
      found(Token.SYMBOL, start + 1);
      return;
    }
    int next = peek(start + 1);
    if (c == '\'' || c == '"') {
      quoted(1);
    } else if (isDigit(c) || (c == '.' && isDigit(next))) {
      number();
    } else if (lower(c) == 'e' && next == '\'') {
      quoted(2);
    } else if (isLetter(c)) {
      int at = start + 1;
      while (at < limit && (isLetter(sql[at]) || isDigit(sql[at]) || sql[at] == '$')) {
        at++;
      }
      found(Token.WORD, at);
    } else if (c == '$') {
      dollar();
    } else {
      found(Token.SYMBOL, start + (c == ':' && next == ':' ? 2 : 1));
    }
  }

  /**
   * From a comma, goes on to the last comma before anything but words, numbers and plain strings.
   * That is far quicker than finding each token between.
   */
  void skipPlainValues() {
    int comma = start;
    for (int at = end; at < limit; at++) {
      byte c = sql[at];
      if (c == ',') {
        comma = at;
      } else if (c == '\'' && lower(sql[at - 1]) != 'e') {
        at = Bytes.indexOf(sql, at + 1, limit, c);
      } else if (c == '-' ? peek(at + 1) == '-' : c == '/' || c == ';' || (c > ' ' && c <= ')')) {
        break;
      }
    }
    start = comma;
    end = comma + 1;
  }

  WinnowException syntaxError() {
    return new WinnowException(
        SqlState.SYNTAX_ERROR,
        token == Token.END
            ? "syntax error at end of input"
            : "syntax error at or near " + Bytes.quoted(sql, start, end));
  }

  private void found(Token kind, int tokenEnd) {
    token = kind;
    end = tokenEnd;
  }

  private int skipBlanks(int from) {
    int at = from;
    while (at < limit) {
      byte c = sql[at];
      if (c == ' ' || (c >= '\t' && c <= '\r')) {
        at++;
      } else if (c == '-' && peek(at + 1) == '-') {
        while (at < limit && sql[at] != '\n' && sql[at] != '\r') {
          at++;
        }
      } else if (c == '/' && peek(at + 1) == '*') {
        at = skipComment(at);
      } else {
        break;
      }
    }
    return at;
  }

  private int skipComment(int from) {
    int depth = 0;
    for (int at = from; at + 1 < limit; at++) {
      if (sql[at] == '/' && sql[at + 1] == '*') {
        depth++;
        at++;
      } else if (sql[at] == '*' && sql[at + 1] == '/') {
        at++;
        if (--depth == 0) {
          return at + 1;
        }
      }
    }
    throw unterminated("/* comment", from);
  }

  private void quoted(int openerLength) {
    opener = openerLength;
    closer = 1;
    escaped = false;
    byte quote = sql[start + opener - 1];
    byte escape = opener == 2 ? (byte) '\\' : quote;
    int first = opener == 2 ? start + opener : Bytes.indexOf(sql, start + 1, limit, quote);
    for (int at = first; at < limit; at++) {
      if (sql[at] == quote || sql[at] == escape) {
        if (sql[at] == quote && peek(at + 1) != quote) {
          found(quote == '"' ? Token.QUOTED_NAME : Token.STRING, at + 1);
          return;
        }
        escaped = true;
        at++;
      }
    }
    throw unterminated(quote == '"' ? "quoted identifier" : "quoted string", start);
  }

  private void number() {
    int at = skipDigits(start);
    if (peek(at) == '.') {
      at = skipDigits(at + 1);
    }
    if (peek(at) == 'e' || peek(at) == 'E') {
      int digits = peek(at + 1) == '+' || peek(at + 1) == '-' ? at + 2 : at + 1;
      at = isDigit(peek(digits)) ? skipDigits(digits) : at;
    }
    found(Token.NUMBER, at);
  }

  private void dollar() {
    if (isDigit(peek(start + 1))) {
      found(Token.PARAMETER, skipDigits(start + 1));
      return;
    }
    int tagEnd = start + 1;
    while (tagEnd < limit && (isLetter(sql[tagEnd]) || isDigit(sql[tagEnd]))) {
      tagEnd++;
    }
    if (peek(tagEnd++) != '$') {
      found(Token.SYMBOL, start + 1);
      return;
    }
    opener = tagEnd - start;
    closer = opener;
    escaped = false;
    for (int at = tagEnd; at + closer <= limit; at++) {
      if (sql[at] == '$' && Arrays.equals(sql, at, at + closer, sql, start, tagEnd)) {
        found(Token.STRING, at + closer);
        return;
      }
    }
    throw unterminated("dollar-quoted string", start);
  }

  private WinnowException unterminated(String what, int from) {
    return new WinnowException(
        SqlState.SYNTAX_ERROR,
        "unterminated " + what + " at or near " + Bytes.quoted(sql, from, limit));
  }

  private int skipDigits(int from) {
    int at = from;
    while (at < limit && isDigit(sql[at])) {
      at++;
    }
    return at;
  }

  private int peek(int at) {
    return at < limit ? sql[at] : 0;
  }

  private static boolean isDigit(int c) {
    return c >= '0' && c <= '9';
  }

  private static boolean isLetter(byte c) {
    return c < 0 || c == '_' || ((c | 0x20) >= 'a' && (c | 0x20) <= 'z');
  }

  private static byte lower(byte c) {
    return c >= 'A' && c <= 'Z' ? (byte) (c | 0x20) : c;
  }
}
