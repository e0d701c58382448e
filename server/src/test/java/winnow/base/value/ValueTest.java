package winnow.base.value;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;

class ValueTest {
  private static final ZoneId ZONE = ZoneId.of("America/New_York");

  @Test
  void readsAndWritesAsPostgresqlDoes() throws IOException {
    SoftAssertions softly = new SoftAssertions();
    for (String[] recorded : recorded()) {
      Type type = type(recorded[0]);
      String actual;
      try {
        Column value = ValueReader.parse(type, ZONE, recorded[1]);
        byte[] binary = binary(type, value);
        actual = text(type, value) + "|" + HexFormat.of().formatHex(binary);
        softly.assertThat(text(type, readBinary(type, binary))).isEqualTo(text(type, value));
      } catch (WinnowException error) {
        actual = "!" + error.state().code() + "|";
      }
      softly
          .assertThat(actual)
          .as("%s '%s'", type, recorded[1])
          .isEqualTo(recorded[2] + "|" + recorded[3]);
    }
    softly.assertAll();
  }

  @Test
  void neverGuessesTheOrderOfDayAndMonth() {
    for (String date : List.of("01/02/2024", "13/02/2024", "1.2.2024", "24-01-02", "today")) {
      assertThatThrownBy(() -> ValueReader.parse(Type.DATE, ZONE, date))
          .isInstanceOfSatisfying(
              WinnowException.class, error -> assertThat(error.hint()).contains("year first"));
    }
  }

  @Test
  void countsDaysAsTheCalendarDoes() {
    for (LocalDate day = LocalDate.of(1, 1, 1); day.getYear() < 10_000; day = day.plusDays(37)) {
      assertThat(ValueWriter.longAt(ValueReader.parse(Type.DATE, ZONE, day.toString()), 0))
          .isEqualTo(day.toEpochDay());
    }
  }

  @Test
  void readsAndWritesDigitsAnywhereInABuffer() {
    Random random = new Random(4);
    for (int i = 0; i < 300_000; i++) {
      long value = i < 20_000 ? i * 10_001L : random.nextLong() >> random.nextInt(64);
      ByteSink out = new ByteSink(0);
      out.putText("9".repeat(random.nextInt(10)));
      int from = out.size();
      out.putDecimal(value, 1);
      assertThat(out.toString().substring(from)).isEqualTo(Long.toString(value));
      byte[] bytes = out.toBytes();
      int first = value < 0 ? from + 1 : from;
      assertThat(Digits.parse(bytes, first, bytes.length))
          .isEqualTo(bytes.length - first > 18 ? Digits.INVALID : Math.abs(value));
      bytes[random.nextInt(first, bytes.length)] = (byte) ('9' + 1 + random.nextInt(246));
      assertThat(Digits.parse(bytes, first, bytes.length)).isEqualTo(Digits.INVALID);
    }
  }

  @Test
  void roundsNumericsTheSameFromTextAndBinary() {
    Random random = new Random(1);
    for (int i = 0; i < 50_000; i++) {
      int precision = 1 + random.nextInt(38);
      Type type = Type.numeric(precision, random.nextInt(precision + 1));
      BigDecimal value =
          BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(12));
      BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
      String text = value.toPlainString();
      byte[] binary = binary(Type.NUMERIC, ValueReader.parse(Type.NUMERIC, ZONE, text));
      if (rounded.precision() > precision) {
        assertThatThrownBy(() -> ValueReader.parse(type, ZONE, text))
            .hasMessageContaining("overflow");
        assertThatThrownBy(() -> readBinary(type, binary)).hasMessageContaining("overflow");
      } else {
        assertThat(text(type, ValueReader.parse(type, ZONE, text)))
            .isEqualTo(rounded.toPlainString());
        assertThat(text(type, readBinary(type, binary))).isEqualTo(rounded.toPlainString());
      }
    }
  }

  @Test
  void acceptsExactlyTheUtf8ThatTheJdkDoes() {
    Random random = new Random(2);
    byte[] interesting = HexFormat.of().parseHex("41414141417f808f909fa0bfc0c2dfe0edeff0f4f5ff");
    for (int i = 0; i < 50_000; i++) {
      byte[] bytes = "plain ascii text".getBytes(UTF_8);
      for (int at = random.nextInt(bytes.length), n = 4; at < bytes.length && n > 0; at++, n--) {
        bytes[at] = interesting[random.nextInt(interesting.length)];
      }
      try {
        long characters = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).codePoints().count();
        assertThat(Texts.countCharacters(bytes, 0, bytes.length)).isEqualTo(characters);
      } catch (CharacterCodingException malformed) {
        assertThatThrownBy(() -> Texts.countCharacters(bytes, 0, bytes.length))
            .isInstanceOf(WinnowException.class);
      }
    }
  }

  @Test
  void damagedValuesGetACodedErrorOrCanBeWrittenBack() throws IOException {
    Random random = new Random(3);
    int accepted = 0;
    for (String[] recorded : recorded()) {
      Type type = type(recorded[0]);
      for (int i = 0; i < 200; i++) {
        boolean binary = i % 2 == 0;
        byte[] bytes = binary ? HexFormat.of().parseHex(recorded[3]) : recorded[1].getBytes(UTF_8);
        bytes = Arrays.copyOf(bytes, Math.max(1, bytes.length + random.nextInt(5) / 4));
        bytes[random.nextInt(bytes.length)] =
            (byte) (binary ? random.nextInt() : 32 + random.nextInt(40));
        ColumnBuilder column = new ColumnBuilder(type.form(), 1);
        try {
          (binary ? ValueReader.binary(type) : ValueReader.text(type, ZONE))
              .read(bytes, 0, bytes.length, column);
        } catch (WinnowException refused) {
          assertThat(refused.state().code()).matches("22...|0A000");
          assertThat(column.size()).isZero();
          continue;
        }
        assertThat(text(type, column.build())).isNotNull();
        accepted++;
      }
    }
    assertThat(accepted).isGreaterThan(1000);
  }

  private static List<String[]> recorded() throws IOException {
    try (InputStream in = ValueTest.class.getResourceAsStream("postgresql.txt")) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> line.split("\\|", -1))
          .toList();
    }
  }

  private static Type type(String name) {
    String[] parts = name.split("[(,)]");
    Kind kind =
        Arrays.stream(Kind.values())
            .filter(k -> k.sqlName().equals(parts[0]) || k.name().equalsIgnoreCase(parts[0]))
            .findFirst()
            .orElseThrow();
    return new Type(
        kind,
        parts.length > 1 ? Integer.parseInt(parts[1]) : Type.ANY,
        parts.length > 2 ? Integer.parseInt(parts[2]) : Type.ANY);
  }

  private static String text(Type type, Column value) {
    return ValueWriter.text(type, ZONE).string(value, 0);
  }

  private static byte[] binary(Type type, Column value) {
    ByteSink out = new ByteSink(0);
    ValueWriter.binary(type).write(value, 0, out);
    return out.toBytes();
  }

  private static Column readBinary(Type type, byte[] bytes) {
    ColumnBuilder column = new ColumnBuilder(type.form(), 1);
    ValueReader.binary(type).read(bytes, 0, bytes.length, column);
    return column.build();
  }
}
