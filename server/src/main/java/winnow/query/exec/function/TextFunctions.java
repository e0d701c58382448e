package winnow.query.exec.function;

import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.base.row.Effort;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;

/** Text functions that work on whole strings. Positions count characters, from 1. */
final class TextFunctions {
  private static final Pattern PLACEHOLDER =
      Pattern.compile("%(?:(\\d{1,6})\\$)?(-*)(\\d{0,6})(.?)", Pattern.DOTALL);

  private TextFunctions() {}

  static void define(Library library) {

    for (String fill : List.of("", ",text")) {
      library.strict("lpad(text,int4" + fill + ") text", row -> pad(row, true));
      library.strict("rpad(text,int4" + fill + ") text", row -> pad(row, false));
    }

    library.strict("starts_with / ^@(text,text) bool", row -> row.text(0).startsWith(row.text(1)));
    library.strict(
        "replace(text,text,text) text", row -> replace(row.text(0), row.text(1), row.text(2)));
    library.strict(
        "translate(text,text,text) text", row -> translate(row.text(0), row.text(1), row.text(2)));

    library.strict(
        "overlay(text,text,int4) text",
        row -> overlay(row.text(0), row.text(1), row.word(2), length(row.text(1))));
    library.strict(
        "overlay(text,text,int4,int4) text",
        row -> overlay(row.text(0), row.text(1), row.word(2), row.word(3)));
    library.strict(
        "repeat(text,int4) text", row -> repeat(row.text(0), Math.max(0, row.integer(1))));
    library.strict(
        "reverse(text) text", row -> new StringBuilder(row.text(0)).reverse().toString());
    library.strict("initcap(text) text", row -> initcap(row.text(0)));
    library.strict(
        "ascii(text) int4", row -> row.text(0).isEmpty() ? 0 : row.text(0).codePointAt(0));
    library.strict("chr(int4) text", row -> character(row.integer(0)));
    library.strict("to_hex(int4) text", row -> Integer.toHexString(row.integer(0)));
    library.strict("to_hex(int8) text", row -> Long.toHexString(row.word(0)));
    library.strict(
        "bits as integer(text,int4) int4",
        row -> (int) bits(row.text(0), row.integer(1), Kind.INT4));
    library.strict(
        "bits as bigint(text,int4) int8", row -> bits(row.text(0), row.integer(1), Kind.INT8));
    library.strict("quote_ident(text) text", row -> Identifiers.quoteIfNeeded(row.text(0)));
    library.strict("quote_literal(text) text", row -> literal(row.text(0)));
    for (String kind : List.of("text", "bytea")) {
      library.strict(
          "md5(" + kind + ") text", row -> HexFormat.of().formatHex(digest("MD5", row.bytes(0))));
    }
    for (int bits : List.of(224, 256, 384, 512)) {
      library.strict("sha" + bits + "(bytea) bytea", row -> digest("SHA-" + bits, row.bytes(0)));
    }
    library.strict("convert_to(text,text) bytea", row -> inUtf8(row.bytes(0), row.text(1)));
    library.strict("convert_from(bytea,text) text", row -> inUtf8(row.bytes(0), row.text(1)));
    library.strict("encode(bytea,text) text", row -> encode(row.bytes(0), row.text(1)));
    library.strict("decode(text,text) bytea", row -> decode(row.text(0), row.text(1)));
  }

  private static String literal(String text) {
    return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  /** Fills a template's %s, %I and %L, each of which may name its argument and a width. */
  static String format(Row row) {
    Matcher place = PLACEHOLDER.matcher(row.text(0));
    StringBuilder out = new StringBuilder();
    for (int argument = 0; place.find(); Row.checkTextLength(out.length())) {
      Effort.tick();
      String text = "%";
      if (!place.group().equals("%%")) {
        argument = place.group(1) == null ? argument + 1 : Integer.parseInt(place.group(1));
        text = formatted(row, argument, place.group(4));
        String padding =
            " ".repeat(Math.max(0, Integer.parseInt("0" + place.group(3)) - length(text)));
        text = place.group(2).isEmpty() ? padding + text : text + padding;
      }
      place.appendReplacement(out, Matcher.quoteReplacement(text));
    }
    return place.appendTail(out).toString();
  }

  private static String formatted(Row row, int argument, String style) {
    if (argument == 0 || argument >= row.size()) {
      throw FunctionErrors.invalid("too few arguments for format()");
    }
    boolean isNull = row.isNull(argument);
    return switch (style) {
      case "s" -> isNull ? "" : row.text(argument);
      case "L" -> isNull ? "NULL" : literal(row.text(argument));
      case "I" -> {
        if (isNull) {
          throw FunctionErrors.coded(
              "22004", "null values cannot be formatted as an SQL identifier");
        }
        yield Identifiers.quoteIfNeeded(row.text(argument));
      }
      default ->
          throw FunctionErrors.invalid("unrecognized format() type specifier \"" + style + "\"");
    };
  }

  static int length(String text) {
    return text.codePointCount(0, text.length());
  }

  /** The index after some characters, or the end. */
  private static int index(String text, long characters) {
    return text.offsetByCodePoints(0, Math.clamp(characters, 0, length(text)));
  }

  static String trim(String text, String characters, boolean left, boolean right) {
    int from = 0;
    int to = text.length();
    while (left && from < to && characters.indexOf(text.codePointAt(from)) >= 0) {
      Effort.tick();
      from = text.offsetByCodePoints(from, 1);
    }
    while (right && from < to && characters.indexOf(text.codePointBefore(to)) >= 0) {
      Effort.tick();
      to = text.offsetByCodePoints(to, -1);
    }
    return text.substring(from, to);
  }

  private static String pad(Row row, boolean left) {
    String text = row.text(0);
    String fill = row.text(2, " ");
    long missing = row.word(1) - length(text);
    if (missing <= 0 || fill.isEmpty()) {
      return text.substring(0, index(text, row.word(1)));
    }
    String padding = repeat(fill, (int) Math.ceilDiv(missing, length(fill)));
    padding = padding.substring(0, index(padding, missing));
    return left ? padding + text : text + padding;
  }

  private static String repeat(String text, int times) {
    Row.checkTextLength((long) text.length() * times);
    return text.repeat(times);
  }

  private static int position(String text, String part) {
    int at = text.indexOf(part);
    return at < 0 ? 0 : text.codePointCount(0, at) + 1;
  }

  private static String replace(String text, String part, String with) {
    StringBuilder out = new StringBuilder();
    int done = 0;
    for (int at;
        !part.isEmpty() && (at = ByteSearch.indexOf(text, part, done)) >= 0;
        done = at + part.length()) {
      Row.checkTextLength((long) out.length() + at - done + with.length());
      out.append(text, done, at).append(with);
    }
    return out.append(text, done, text.length()).toString();
  }

  private static String translate(String text, String from, String to) {
    Effort.allocating(2L * text.length());
    StringBuilder out = new StringBuilder(text.length());
    text.codePoints()
        .forEach(
            character -> {
              Effort.tick();
              int place = position(from, Character.toString(character));
              if (place == 0) {
                out.appendCodePoint(character);
              } else {
                out.append(to, index(to, place - 1L), index(to, place));
              }
            });
    return out.toString();
  }

  private static String overlay(String text, String part, long start, long count) {
    if (start <= 0) {
      throw FunctionErrors.coded("22011", "negative substring length not allowed");
    }
    return text.substring(0, index(text, start - 1))
        + part
        + text.substring(index(text, Arithmetic.inRange(start + count, Kind.INT4) - 1));
  }

  private static String initcap(String text) {
    char[] out = text.toCharArray();
    boolean inWord = false;
    for (int i = 0; i < out.length; i++) {
      boolean part = out[i] < 0x80 && Character.isLetterOrDigit(out[i]);
      if (part) {
        out[i] = inWord ? Character.toLowerCase(out[i]) : Character.toUpperCase(out[i]);
      }
      inWord = part;
    }
    return new String(out);
  }

  private static String character(int code) {
    if (code <= 0
        || code > Character.MAX_CODE_POINT
        || Character.getType(code) == Character.SURROGATE) {
      throw new WinnowException(
          code < 0 ? SqlState.INVALID_PARAMETER : SqlState.LIMIT_EXCEEDED,
          "requested character not valid for encoding: " + code);
    }
    return Character.toString(code);
  }

  private static byte[] inUtf8(byte[] text, String encoding) {
    if (!encoding.matches("(?i)utf-?8")) {
      throw FunctionErrors.unsupported("the encoding \"" + encoding + "\"");
    }
    if (!Utf8.isWellFormed(text) || Bytes.contains(text, (byte) 0)) {
      throw FunctionErrors.coded("22021", "invalid byte sequence for encoding \"UTF8\"");
    }
    return text;
  }

  private static byte[] digest(String algorithm, byte[] bytes) {
    try {
      return MessageDigest.getInstance(algorithm).digest(bytes);
    } catch (NoSuchAlgorithmException absent) {
      throw new IllegalStateException("every JDK has " + algorithm, absent);
    }
  }

  private static String encode(byte[] bytes, String format) {
    if (isHex(format)) {
      return HexFormat.of().formatHex(bytes);
    }
    int lineBytes = 57;
    return Base64.getMimeEncoder(76, new byte[] {'\n'}).encodeToString(bytes)
        + (bytes.length > 0 && bytes.length % lineBytes == 0 ? "\n" : "");
  }

  private static byte[] decode(String text, String format) {
    String dense = text.replaceAll("\\s", "");
    try {
      return isHex(format) ? HexFormat.of().parseHex(dense) : Base64.getDecoder().decode(dense);
    } catch (IllegalArgumentException malformed) {
      throw FunctionErrors.invalid("invalid " + format + " data");
    }
  }

  private static boolean isHex(String format) {
    if (!format.equalsIgnoreCase("hex") && !format.equalsIgnoreCase("base64")) {
      throw FunctionErrors.unsupported("the encoding \"" + format + "\"");
    }
    return format.equalsIgnoreCase("hex");
  }

  /** The first so many bits of a text such as x1F or 0101, filled up with zeros on the right. */
  private static long bits(String text, int count, Kind integer) {
    boolean hex = text.regionMatches(true, 0, "x", 0, 1);
    int digitBits = hex ? 4 : 1;
    long value = 0;
    int taken = 0;
    for (int at = hex || text.regionMatches(true, 0, "b", 0, 1) ? 1 : 0; at < text.length(); at++) {
      char c = text.charAt(at);
      int digit = c < 0x80 ? Character.digit(c, 1 << digitBits) : -1;
      if (digit < 0) {
        throw FunctionErrors.coded(
            "22P02", "\"%c\" is not a valid %s digit".formatted(c, hex ? "hexadecimal" : "binary"));
      }
      int kept = Math.min(digitBits, count - taken);
      value = (value << kept) | (digit >> (digitBits - kept));
      taken += kept;
    }
    if (count > (integer == Kind.INT4 ? Integer.SIZE : Long.SIZE)) {
      throw FunctionErrors.outOfRange(integer);
    }
    return value << (count - taken);
  }
}
