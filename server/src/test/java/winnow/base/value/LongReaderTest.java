package winnow.base.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;

/** The quick ways of reading a value, against the general ones, on values with one byte changed. */
class LongReaderTest {
  private static final ZoneId ZONE = ZoneId.of("Europe/London");
  private static final String LIKELY = "0123456789012359-+:. TZ/,eaFgG@`";
  private static final List<String> TIMES =
      List.of(
          "2024-02-29",
          "1999-12-31 23:59:59",
          "2100-02-28T09:05:00.5",
          "0001-01-01 10:20:30.123Z",
          "2026-10-25 01:30:00.123456+01",
          "2026-04-30 19:00:09.25-05:30",
          "2026-03-29 01:00:00+00:00");
  private static final List<String> NUMBERS =
      List.of("7", "-32768", "2147483647", "-12345678.25", "99999999.9", "123456789012345678");
  private static final Map<Type, List<String>> SAMPLES =
      Map.of(
          Type.BOOL,
          List.of("t", "0", "TRUE", "false"),
          Type.of(Kind.INT2),
          NUMBERS,
          Type.INT4,
          NUMBERS,
          Type.INT8,
          NUMBERS,
          Type.numeric(10, 2),
          NUMBERS,
          Type.numeric(18, 0),
          NUMBERS,
          Type.of(Kind.FLOAT8),
          NUMBERS,
          Type.DATE,
          TIMES,
          Type.TIMESTAMP,
          TIMES,
          Type.TIMESTAMPTZ,
          TIMES);

  private final Random random = new Random(1);

  @Test
  void aUsualSpellingHasTheValueThatTheGeneralReaderGives() {
    SAMPLES.forEach(
        (type, samples) -> {
          for (boolean key : List.of(false, true)) {
            compare(
                key ? ValueReader.exactText(type, ZONE) : ValueReader.text(type, ZONE),
                () -> samples.get(random.nextInt(samples.size())).getBytes(ISO_8859_1));
          }
        });
  }

  @Test
  void soHasAUsualBinaryValue() {
    for (Type type : SAMPLES.keySet()) {
      Type sent = type.kind() == Kind.NUMERIC ? Type.NUMERIC : type;
      String text = SAMPLES.get(type).get(type.kind() == Kind.NUMERIC && type.scale() > 0 ? 3 : 1);
      ByteSink value = new ByteSink(0);
      ValueWriter.binary(sent).write(ValueReader.parse(sent, ZONE, text), 0, value);
      compare(ValueReader.exactBinary(type), value::toBytes);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"20260131-14:30:00", "2026-01-31-14:30", "31-JAN-2026-1430", "2026-01-31-14"})
  void aTimeAfterAHyphenIsNotTakenForAnOffset(String text) {
    for (Type type : List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ)) {
      assertThatThrownBy(() -> ValueReader.parse(type, ZONE, text))
          .hasMessageContaining("invalid input syntax");
      assertThat(ValueReader.parse(type, ZONE, "2026-01-31 -05").isNull(0)).isFalse();
    }
  }

  @Test
  void aColumnKeepsItsNullsAndUnusualValuesInPlace() {
    byte[] bytes = "12 +3 -9223372036854775808".getBytes(ISO_8859_1);
    long[] spans = {Spans.of(0, 2), Spans.NULL, Spans.of(2, 5), Spans.of(6, bytes.length), 0};
    Column column = ValueReader.text(Type.INT8, ZONE).readAll(bytes, spans, 4, Type.Form.LONG);
    assertThat(List.of(0, 1, 2, 3))
        .map(row -> column.isNull(row) ? null : ValueWriter.longAt(column, row))
        .containsExactly(12L, null, 3L, Long.MIN_VALUE);
  }

  @Test
  void aUuidIsReadAsItIsBetweenBraces() {
    for (int round = 0; round < 5000; round++) {
      byte[] text = new UUID(random.nextLong(), random.nextLong()).toString().getBytes(ISO_8859_1);
      text[random.nextInt(text.length)] = (byte) random.nextInt(128);
      String plain = new String(text, ISO_8859_1);
      assertThat(uuid(plain)).as(plain).isEqualTo(uuid("{" + plain + "}"));
    }
  }

  private static byte[] uuid(String text) {
    try {
      return ((BytesColumn) ValueReader.parse(Type.of(Kind.UUID), ZONE, text)).copy(0);
    } catch (WinnowException refused) {
      return new byte[0];
    }
  }

  private void compare(ValueReader given, Supplier<byte[]> samples) {
    LongReader reader = (LongReader) given;
    int usual = 0;
    for (int round = 0; round < 4000; round++) {
      byte[] value = samples.get();
      value[random.nextInt(value.length)] =
          (byte)
              (round % 4 == 0 ? random.nextInt() : round % 4 == 1 ? random.nextInt(3) : likely());
      int from = random.nextInt(10);
      int to = from + value.length;
      byte[] bytes = new byte[to + random.nextInt(10)];
      for (int at = 0; at < bytes.length; at++) {
        bytes[at] = at >= from && at < to ? value[at - from] : likely();
      }
      long quick;
      try {
        quick = reader.usual(bytes, from, to);
      } catch (WinnowException keyWouldLoseAPart) {
        continue;
      }
      if (quick != LongReader.UNUSUAL) {
        assertThat(quick)
            .as(Bytes.quoted(bytes, from, to))
            .isEqualTo(reader.anyForm(bytes, from, to));
        usual++;
      }
    }
    assertThat(usual).isGreaterThan(20);
  }

  private byte likely() {
    return (byte) LIKELY.charAt(random.nextInt(LIKELY.length()));
  }
}
