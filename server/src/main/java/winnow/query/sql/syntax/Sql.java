package winnow.query.sql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

/** A stretch of SQL in UTF-8. A large INSERT is never made into a String. */
public record Sql(byte[] bytes, int from, int to) {
  public static Sql of(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return new Sql(bytes, 0, bytes.length);
  }

  public int length() {
    return to - from;
  }

  @Override
  public String toString() {
    return new String(bytes, from, length(), UTF_8);
  }
}
