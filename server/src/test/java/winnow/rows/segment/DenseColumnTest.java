package winnow.rows.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.ColumnSink;
import winnow.base.row.LongColumn;
import winnow.base.row.Patterns;

class DenseColumnTest {
  private static final int START = 3;
  private static final int ROWS = 2000;

  private final Random random = new Random(1);

  @Test
  void anyRangeOrChoiceOfAnyColumnReadsBack() {
    Set<Byte> forms = new HashSet<>();
    DenseColumn decoder = new DenseColumn();
    ColumnSink sink = new ColumnSink(0);
    for (int trial = 0; trial < 3000; trial++) {
      int first = random.nextInt(3);
      int rows = DenseEncoder.LEAST_ROWS + random.nextInt(trial % 100 == 0 ? 4049 : 400);
      Column column =
          switch (trial % 3) {
            case 0 -> longs(first + rows);
            case 1 -> Patterns.patterned(random, first + rows);
            default -> {
              BytesColumn few = Patterns.patterned(random, 1 + random.nextInt(20));
              yield few.gather(random.ints(first + rows, 0, few.size()).toArray(), first + rows);
            }
          };
      byte[] bytes = encode(column, first);
      forms.add(bytes[START]);

      int from = random.nextInt(rows + 1);
      int to = random.nextInt(from, rows + 1);
      int[] picked = random.ints(random.nextInt(30), 0, rows).sorted().toArray();
      sink.reuse(to - from + picked.length + rows);
      decoder.add(sink, bytes, START, rows, from, to);
      decoder.pick(sink, bytes, START, rows, picked, 0, picked.length, 0);
      decoder.add(sink, bytes, START, rows, 0, rows);
      int[] expected =
          IntStream.concat(
                  IntStream.concat(IntStream.range(from, to), IntStream.of(picked)),
                  IntStream.range(0, rows))
              .map(row -> first + row)
              .toArray();
      assertThat(text(sink.build())).isEqualTo(text(column.gather(expected, expected.length)));
    }
    assertThat(forms)
        .contains(
            DenseColumn.NUMBERS,
            DenseColumn.TRENDING,
            DenseColumn.WORDS,
            DenseColumn.CODED,
            (byte) 1);
  }

  @Test
  void strayValuesWidenNoOthersAndNoiseDoesNotGrow() {
    assertThat(
            textBytes(
                row ->
                    row % 400 == 7
                        ? "XNYS-20190321-0098765432"
                        : "XLON-20260105-%010d".formatted(70_000 + row)))
        .isLessThan(2);
    assertThat(textBytes(_ -> HexFormat.of().toHexDigits(random.nextLong()))).isLessThan(8.1);
    assertThat(textBytes(_ -> random.nextBoolean() ? "BUY" : "SELL")).isLessThan(0.16);
    assertThat(longBytes(row -> row % 500 == 9 ? 5000 : (1_700_000_000_000L + row) * 1000))
        .isLessThan(0.1);
    assertThat(longBytes(row -> 9000 - row * 777L + random.nextInt(100))).isLessThan(1.1);
    assertThat(longBytes(_ -> random.nextLong())).isLessThan(8.02);
  }

  @Test
  void compressingAndExpandingAreTheLibrarys() {
    for (int trial = 0; trial < 2000; trial++) {
      long mask =
          trial < 2 ? -trial : random.nextLong() & (trial % 2 == 0 ? -1 : random.nextLong());
      long word = random.nextLong();
      long[] words = {word};
      Words.compress(words, 1, mask);
      assertThat(words[0]).isEqualTo(Long.compress(word, mask));
      Words.expand(words, 1, mask, word & ~mask);
      assertThat(words[0]).isEqualTo(word);
    }
  }

  private double textBytes(IntFunction<String> values) {
    Column column =
        BytesColumn.of(IntStream.range(0, ROWS).mapToObj(values).toArray(String[]::new));
    return encode(column, 0).length / (double) ROWS;
  }

  private double longBytes(IntToLongFunction values) {
    Column column = LongColumn.of(IntStream.range(0, ROWS).mapToLong(values).toArray());
    return encode(column, 0).length / (double) ROWS;
  }

  private static byte[] encode(Column column, int from) {
    DenseEncoder encoder = new DenseEncoder(from, column.size(), START, 0);
    int end = encoder.add(column);
    assertThat(encoder.bytes().length).isEqualTo(end);
    return Arrays.copyOf(encoder.bytes(), end + DenseColumn.SLACK_BYTES);
  }

  /** Of any width and step, some rising, with strays and NULLs. */
  private LongColumn longs(int rows) {
    long base = random.nextLong() >> random.nextInt(64);
    long step = random.nextBoolean() ? 1 : random.nextLong() >>> random.nextInt(30, 64);
    long mask = BitPacking.mask(random.nextInt(65));
    boolean rising = random.nextInt(4) == 0;
    int strayEvery = 1 << random.nextInt(2, 12);
    long[] values = new long[rows];
    boolean[] nulls = random.nextInt(3) == 0 ? new boolean[rows] : null;
    int nullEvery = 1 + random.nextInt(9);
    for (int row = 0; row < rows; row++) {
      values[row] =
          random.nextInt(strayEvery) == 0
              ? List.of(Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong()).get(random.nextInt(3))
              : base + step * (rising ? row : random.nextLong() & mask);
      if (nulls != null) {
        nulls[row] = random.nextInt(nullEvery) == 0;
      }
    }
    return new LongColumn(values, nulls, rows);
  }

  private static List<?> text(Column column) {
    return column instanceof LongColumn longs
        ? IntStream.range(0, longs.size())
            .mapToObj(row -> longs.isNull(row) ? "NULL" : Long.toString(longs.values()[row]))
            .toList()
        : Patterns.text((BytesColumn) column);
  }
}
