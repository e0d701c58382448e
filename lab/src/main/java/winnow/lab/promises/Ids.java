package winnow.lab.promises;

import java.util.HexFormat;
import java.util.Locale;
import java.util.SplittableRandom;

/** The form of a key's second column. Logs, segments and the key index pack each in its own way. */
enum Ids {
  NUMBER,
  /** 24 hexadecimal digits. */
  HEX,
  /** Text of 20 to 120 bytes. Its style changes along the ids, so some blocks have several. */
  LONG;

  private static final HexFormat DIGITS = HexFormat.of();
  private static final String PROSE = "-für-den-Börsenplatz-Zürich-settled-net-of-fees".repeat(2);
  private static final int IDS_PER_STYLE = 300;

  String type() {
    return this == NUMBER ? "bigint" : "text";
  }

  /** Values sort as their ids do. */
  String value(int id) {
    return switch (this) {
      case NUMBER -> Integer.toString(id);
      case HEX -> DIGITS.toHexDigits(id) + noise(id, 16);
      case LONG -> "order/2026/" + DIGITS.toHexDigits(id) + "/" + ending(id);
    };
  }

  String literal(int id) {
    return this == NUMBER ? value(id) : "'" + value(id) + "'";
  }

  private static String ending(int id) {
    return switch (id / IDS_PER_STYLE % 5) {
      case 0 -> noise(id, 64);
      case 1 -> noise(id, id % 49);
      case 2 -> noise(id, 33).toUpperCase(Locale.ROOT);
      case 3 -> PROSE;
      default -> PROSE.substring(0, id % 40) + noise(id, id % 17);
    };
  }

  private static String noise(int id, int digits) {
    byte[] bytes = new byte[(digits + 1) / 2];
    new SplittableRandom(id).nextBytes(bytes);
    return DIGITS.formatHex(bytes).substring(0, digits);
  }
}
