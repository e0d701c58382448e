package winnow.base.row;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static winnow.base.row.Patterns.patterned;
import static winnow.base.row.Patterns.text;

import java.util.HashSet;
import java.util.HexFormat;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ValuePackingTest {
  @Test
  void anyRangeOrChoiceOfPatternedValuesReadsBack() {
    Random random = new Random(1);
    Set<Integer> forms = new HashSet<>();
    for (int trial = 0; trial < 3000; trial++) {
      BytesColumn column =
          trial % 10 == 0 ? longDigits(random) : patterned(random, 1 + random.nextInt(400));
      int first = random.nextInt(Math.min(3, column.size()));
      int rows = column.size() - first;
      byte[] encoded = encode(column, first);
      forms.add(encoded[0] & (ColumnEncoder.HAS_NULLS - 1));

      int from = random.nextInt(rows + 1);
      int to = random.nextInt(from, rows + 1);
      int[] picked = random.ints(random.nextInt(9), 0, rows).sorted().toArray();
      ColumnDecoder decoder = new ColumnDecoder(to - from + picked.length + rows);
      decoder.add(encoded, 0, rows, from, to);
      decoder.pick(encoded, 0, rows, picked, 0, picked.length, 0);
      decoder.add(encoded, 0, rows, 0, rows);
      int[] expected =
          IntStream.concat(
                  IntStream.concat(IntStream.range(from, to), IntStream.of(picked)),
                  IntStream.range(0, rows))
              .map(row -> first + row)
              .toArray();
      assertThat(text((BytesColumn) decoder.build()))
          .isEqualTo(text(column.gather(expected, expected.length)));
    }
    assertThat(forms)
        .containsExactlyInAnyOrder(
            ColumnEncoder.BYTES, ColumnEncoder.PLANES, ColumnEncoder.HEX, ColumnEncoder.COMPRESSED);
  }

  @Test
  void identifiersAndProseShrinkButNoiseDoesNotGrow() {
    Random random = new Random(2);
    assertThat(bytesPerRow(row -> "XLON-20260105-%010d".formatted(70_000 + row))).isLessThan(2.2);
    assertThat(bytesPerRow(_ -> HexFormat.of().toHexDigits(random.nextLong()))).isLessThan(8.1);
    assertThat(bytesPerRow(_ -> new UUID(random.nextLong(), random.nextLong()).toString()))
        .isLessThan(18.2);
    assertThat(bytesPerRow(row -> "{\"n\": " + row * row + ", \"status\": \"settled in full\"}"))
        .isLessThan(16);
    byte[] noise = new byte[40];
    assertThat(
            bytesPerRow(
                _ -> {
                  random.nextBytes(noise);
                  return new String(noise, ISO_8859_1);
                }))
        .isLessThan(40.1);
  }

  /** Some are empty or NULL, and in some columns one byte is no digit. */
  private static BytesColumn longDigits(Random random) {
    HexFormat hex = random.nextBoolean() ? HexFormat.of() : HexFormat.of().withUpperCase();
    ColumnBuilder builder = new ColumnBuilder(Type.Form.BYTES, 1);
    int rows = 1 + random.nextInt(20);
    for (int row = 0; row < rows; row++) {
      byte[] bytes = new byte[400];
      random.nextBytes(bytes);
      String value =
          hex.formatHex(bytes).substring(random.nextInt(9) == 0 ? 800 : random.nextInt(800));
      if (random.nextInt(9) == 0) {
        builder.addNull();
      } else {
        builder.addString(value);
      }
    }
    BytesColumn column = (BytesColumn) builder.build();
    int end = column.offsets()[rows];
    if (end > 0 && random.nextInt(3) == 0) {
      column.data()[random.nextBoolean() ? end - 1 : random.nextInt(end)] = (byte) random.nextInt();
    }
    return column;
  }

  private static double bytesPerRow(IntFunction<String> values) {
    ColumnBuilder builder = new ColumnBuilder(Type.Form.BYTES, 1000);
    for (int row = 0; row < 1000; row++) {
      byte[] value = values.apply(row).getBytes(ISO_8859_1);
      builder.addBytes(value, 0, value.length);
    }
    return encode((BytesColumn) builder.build(), 0).length / 1000.0;
  }

  private static byte[] encode(BytesColumn column, int from) {
    ColumnEncoder encoder = ColumnEncoder.tight(column, from, column.size());
    byte[] bytes = new byte[encoder.sizeBytes()];
    assertThat(encoder.write(bytes, 0)).isEqualTo(bytes.length);
    return bytes;
  }
}
