package winnow.sql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import winnow.row.SqlState;
import winnow.row.WinnowException;
import winnow.sql.syntax.Token.Sort;

/** Cuts a statement into tokens by PostgreSQL's rules, with standard_conforming_strings on. */
public final class Lexer {
  private static final int MAX_NAME_BYTES = 63;
  private static final String OPERATOR_SIGNS = "+-*/<>=~!@#%^&|`?";
  private static final String UNUSUAL_SIGNS = "~!@#%^&|`?";
  private static final SqlState BAD_ENCODING = new SqlState("22021");
  private static final SqlState BAD_ESCAPE = new SqlState("22025");

  private final String sql;
  private int at;

  public Lexer(String sql) {
    this.sql = sql;
  }

  /** The next token; at the end, an END token for ever. */
  public Token next() {
    skipBlanks();
    int start = at;
    if (at >= sql.length()) {
      return token(Sort.END, "", start);
    }
    char first = sql.charAt(at);
    if (first == '\'') {
      return token(Sort.STRING, string(false), start);
    } else if (first == '"') {
      return quotedName();
    } else if (first == '$') {
      return dollar();
    } else if (isDigit(first) || (first == '.' && isDigit(peek(1)))) {
      return number();
    } else if (startsWord(first)) {
      return word();
    } else if (OPERATOR_SIGNS.indexOf(first) >= 0) {
      return operator();
    }
    at += first == ':' && peek(1) == ':' ? 2 : 1;
    return token(Sort.PUNCTUATION, sql.substring(start, at), start);
  }

  private Token token(Sort sort, String text, int start) {
    return new Token(sort, text, start, at);
  }

  private char peek(int ahead) {
    return at + ahead < sql.length() ? sql.charAt(at + ahead) : '\0';
  }

  private void skipBlanks() {
    while (true) {
      skipSpacesAndLineComments();
      if (!sql.startsWith("/*", at)) {
        return;
      }
      int depth = 0;
      do {
        if (at >= sql.length()) {
          throw error("unterminated /* comment");
        }
        int change = sql.startsWith("/*", at) ? 1 : sql.startsWith("*/", at) ? -1 : 0;
        depth += change;
        at += change == 0 ? 1 : 2;
      } while (depth > 0);
    }
  }

  /** Returns whether a line ended on the way. */
  private boolean skipSpacesAndLineComments() {
    boolean lineEnded = false;
    boolean inComment = false;
    for (; at < sql.length(); at++) {
      char c = sql.charAt(at);
      if (c == '\n' || c == '\r') {
        lineEnded = true;
        inComment = false;
      } else if (c == '-' && peek(1) == '-') {
        inComment = true;
      } else if (!inComment && c != ' ' && c != '\t' && c != '\f') {
        break;
      }
    }
    return lineEnded;
  }

  private Token word() {
    int start = at;
    char prefix = Character.toLowerCase(peek(0));
    if (peek(1) == '\'' && prefix == 'e') {
      at++;
      return token(Sort.STRING, string(true), start);
    }
    boolean unicode = prefix == 'u' && peek(1) == '&' && (peek(2) == '\'' || peek(2) == '"');
    if (unicode || (peek(1) == '\'' && (prefix == 'b' || prefix == 'x'))) {
      throw Tokens.unsupported(unicode ? "a U& literal" : "a bit string");
    }
    StringBuilder folded = new StringBuilder();
    for (char c = peek(0); startsWord(c) || isDigit(c) || c == '$'; c = peek(0)) {
      folded.append(c >= 'A' && c <= 'Z' ? Character.toLowerCase(c) : c);
      at++;
    }
    return token(Sort.WORD, truncated(folded.toString()), start);
  }

  private Token quotedName() {
    int start = at;
    String name = quoted('"', "unterminated quoted identifier");
    if (name.isEmpty()) {
      throw error("zero-length delimited identifier");
    }
    return token(Sort.QUOTED_NAME, truncated(name), start);
  }

  private static String truncated(String name) {
    if (name.length() * 3 <= MAX_NAME_BYTES) {
      return name;
    }
    byte[] bytes = name.getBytes(UTF_8);
    int length = Math.min(bytes.length, MAX_NAME_BYTES);
    while (length < bytes.length && (bytes[length] & 0xC0) == 0x80) {
      length--;
    }
    return new String(bytes, 0, length, UTF_8);
  }

  private String quoted(char quote, String ifOpen) {
    StringBuilder text = new StringBuilder();
    while (true) {
      int close = sql.indexOf(quote, at + 1);
      if (close < 0) {
        throw error(ifOpen);
      }
      text.append(sql, at + 1, close);
      at = close + 1;
      if (peek(0) != quote) {
        return text.toString();
      }
      text.append(quote);
    }
  }

  /** Strings with only a line break between them are one. */
  private String string(boolean escapes) {
    StringBuilder text = new StringBuilder();
    int end;
    do {
      text.append(escapes ? escaped() : quoted('\'', "unterminated quoted string"));
      end = at;
    } while (skipSpacesAndLineComments() && peek(0) == '\'');
    at = end;
    return text.toString();
  }

  private String escaped() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    at++;
    while (peek(0) != '\'' || peek(1) == '\'') {
      if (at + 1 >= sql.length()) {
        throw error("unterminated quoted string");
      }
      char c = sql.charAt(at);
      at += c == '\'' || c == '\\' ? 1 : 0;
      if (c != '\\' || !escape(bytes)) {
        int point = sql.codePointAt(at);
        at += Character.charCount(point);
        bytes.writeBytes(Character.toString(point).getBytes(UTF_8));
      }
    }
    at++;
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.toByteArray())).toString();
      if (text.indexOf('\0') >= 0) {
        throw new CharacterCodingException();
      }
      return text;
    } catch (CharacterCodingException invalid) {
      throw new WinnowException(
          BAD_ENCODING, "invalid byte sequence for encoding \"UTF8\"", null, invalid);
    }
  }

  /** Reads what follows a backslash. Returns false if that character stands for itself. */
  private boolean escape(ByteArrayOutputStream bytes) {
    char c = peek(0);
    int named = "bfnrt".indexOf(c);
    if (named >= 0) {
      at++;
      bytes.write("\b\f\n\r\t".charAt(named));
    } else if (c >= '0' && c <= '7') {
      bytes.write(digits(8, 1, 3));
    } else if (c == 'x' && Character.digit(peek(1), 16) >= 0) {
      at++;
      bytes.write(digits(16, 1, 2));
    } else if (c == 'u' || c == 'U') {
      bytes.writeBytes(Character.toString(unicodeEscape()).getBytes(UTF_8));
    } else {
      return false;
    }
    return true;
  }

  private int unicodeEscape() {
    int count = sql.charAt(at++) == 'u' ? 4 : 8;
    int point = digits(16, count, count);
    if (point >> 10 == Character.MIN_HIGH_SURROGATE >> 10 && sql.startsWith("\\u", at)) {
      at += 2;
      char low = (char) digits(16, 4, 4);
      point = Character.isLowSurrogate(low) ? Character.toCodePoint((char) point, low) : 0;
    }
    if (point <= 0
        || !Character.isValidCodePoint(point)
        || Character.getType(point) == Character.SURROGATE) {
      throw error("invalid Unicode escape value");
    }
    return point;
  }

  private int digits(int radix, int fewest, int most) {
    int value = 0;
    int count = 0;
    for (; count < most && Character.digit(peek(0), radix) >= 0; count++) {
      value = value * radix + Character.digit(sql.charAt(at++), radix);
    }
    if (count < fewest) {
      throw new WinnowException(BAD_ESCAPE, "invalid Unicode escape");
    }
    return value;
  }

  private Token dollar() {
    int start = at++;
    if (isDigit(peek(0))) {
      skipDigits();
      refuseJunk("parameter", start);
      return token(Sort.PARAMETER, sql.substring(start + 1, at), start);
    }
    while (startsWord(peek(0)) || isDigit(peek(0))) {
      at++;
    }
    if (peek(0) != '$') {
      throw error("syntax error at or near \"$\"");
    }
    String tag = sql.substring(start, ++at);
    int close = sql.indexOf(tag, at);
    if (close < 0) {
      throw error("unterminated dollar-quoted string");
    }
    String text = sql.substring(at, close);
    at = close + tag.length();
    return token(Sort.STRING, text, start);
  }

  private Token number() {
    int start = at;
    skipDigits();
    if (peek(0) == '.' && peek(1) != '.') {
      at++;
      skipDigits();
    }
    int sign = peek(1) == '+' || peek(1) == '-' ? 1 : 0;
    if ((peek(0) == 'e' || peek(0) == 'E') && isDigit(peek(1 + sign))) {
      at += 1 + sign;
      skipDigits();
    }
    refuseJunk("numeric literal", start);
    return token(Sort.NUMBER, sql.substring(start, at), start);
  }

  private void refuseJunk(String what, int start) {
    if (startsWord(peek(0))) {
      throw error(
          "trailing junk after " + what + " at or near \"" + sql.substring(start, at + 1) + "\"");
    }
  }

  private void skipDigits() {
    while (isDigit(peek(0))) {
      at++;
    }
  }

  /** An operator made only of standard signs does not end in + or -, so a<-1 is a < -1. */
  private Token operator() {
    int start = at;
    boolean unusual = false;
    while (OPERATOR_SIGNS.indexOf(peek(0)) >= 0
        && !sql.startsWith("--", at)
        && !sql.startsWith("/*", at)) {
      unusual |= UNUSUAL_SIGNS.indexOf(sql.charAt(at++)) >= 0;
      if (at - start > MAX_NAME_BYTES) {
        throw error("operator too long");
      }
    }
    while (!unusual && at - start > 1 && (peek(-1) == '+' || peek(-1) == '-')) {
      at--;
    }
    String text = sql.substring(start, at);
    return token(Sort.OPERATOR, text.equals("!=") ? "<>" : text, start);
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  private static boolean startsWord(char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || c >= 0x80;
  }

  private static WinnowException error(String message) {
    return new WinnowException(SqlState.SYNTAX_ERROR, message);
  }
}
