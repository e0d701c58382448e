package winnow.base.row;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Byte values that are nearly identifiers, for trying packings. */
public final class Patterns {
  private static final List<String> ALPHABETS =
      List.of(
          "-",
          "x",
          "01",
          "0123456789",
          "0123456789abcdef",
          "0123456789ABCDEF",
          "abcdef",
          "ABCDEF",
          "09afAF",
          "0123456789abcdefg",
          "/0:9@AFG`af",
          "PQRSTUVWXYZ",
          "\0\1\177\200\377\260\341");

  private Patterns() {}

  /** Each stretch of positions has its alphabet. Some values are short, NULL or out of pattern. */
  public static BytesColumn patterned(Random random, int rows) {
    String[] alphabets = new String[1 + random.nextInt(90)];
    int kinds = 1 + random.nextInt(ALPHABETS.size());
    for (int at = 0; at < alphabets.length; at++) {
      boolean goesOn = at > 0 && random.nextInt(6) > 0;
      alphabets[at] = goesOn ? alphabets[at - 1] : ALPHABETS.get(random.nextInt(kinds));
    }
    int shortening = random.nextBoolean() ? 0 : random.nextInt(alphabets.length + 1);
    boolean odd = random.nextInt(3) == 0;
    boolean shifted = random.nextInt(5) == 0;
    ColumnBuilder builder = new ColumnBuilder(Type.Form.BYTES, 1);
    for (int row = 0; row < rows; row++) {
      byte[] value = new byte[alphabets.length - random.nextInt(shortening + 1)];
      int shift = shifted ? random.nextInt(8) : 0;
      for (int at = 0; at < value.length; at++) {
        String alphabet = alphabets[(at + shift) % alphabets.length];
        value[at] = (byte) alphabet.charAt(random.nextInt(alphabet.length()));
      }
      if (odd && value.length > 0 && random.nextInt(rows) == 0) {
        value[random.nextInt(value.length)] = (byte) random.nextInt();
      }
      if (odd && random.nextInt(10) == 0) {
        builder.addNull();
      } else {
        builder.addBytes(value, 0, value.length);
      }
    }
    // Gathering leaves no room after the last value.
    return ((BytesColumn) builder.build()).gather(IntStream.range(0, rows).toArray(), rows);
  }

  public static List<@Nullable String> text(BytesColumn column) {
    List<@Nullable String> values = new ArrayList<>();
    for (int row = 0; row < column.size(); row++) {
      values.add(column.isNull(row) ? null : HexFormat.of().formatHex(column.copy(row)));
    }
    return values;
  }
}
