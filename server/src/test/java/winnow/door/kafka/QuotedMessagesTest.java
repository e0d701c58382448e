package winnow.door.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.row.Batches;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.door.copy.ClientMemory;
import winnow.door.copy.Target;
import winnow.door.definition.Subscription;

/** What a subscription makes of numbers in quotes, one message after another. */
class QuotedMessagesTest {
  private static final Table TABLE =
      new Table(
          1,
          "t",
          List.of(
              new Field("k", Type.TEXT, true),
              new Field("amount", Type.numeric(18, 2), false),
              new Field("account", Type.INT8, false)),
          List.of(0));

  /** A minus stands before each value that is refused. */
  @ParameterizedTest
  @CsvSource({
    "amount, -2093 -1500 12.50 2093",
    "amount, -AMPQ -AYag -2093",
    "amount, -0.12345 -2093",
    "amount, 150 -None 2093 -None -None -None 1500",
    "amount, 150 -AMPQ -AYag -AZ== -2093 7 2093",
    "account, 10002000 -None -null -NULL -AMPQ 10002001",
    "amount, -13.700 -1.250 0.50 13.700"
  })
  void aValueWithTwoReadingsIsTakenOnceItsSenderHasShownWhichItMeans(String column, String values) {
    MessageRows rows = subscribed(Map.of());
    for (String value : values.split(" ", -1)) {
      assertThat(isTaken(rows, "T1", column, value.replace("-", "")))
          .as(value)
          .isEqualTo(!value.startsWith("-"));
    }
  }

  @Test
  void anOptionSaysWhatNoMessageHasShown() {
    assertThat(isTaken(subscribed(Map.of("decimal_strings", "true")), "T1", "amount", "2093"))
        .isTrue();
    assertThat(isTaken(subscribed(Map.of("decimal_mark", ".")), "T1", "amount", "13.700")).isTrue();
  }

  @Test
  void aKeyMayHaveAWordForTotals() {
    assertThat(isTaken(subscribed(Map.of()), "TOTAL", "amount", "5")).isTrue();
  }

  private static MessageRows subscribed(Map<String, String> more) {
    Map<String, String> options = new HashMap<>(more);
    options.putAll(Map.of("format", "json", "round", "false", "strict", "true"));
    List<String> columns = List.of("k", "amount", "account");
    return new MessageRows(
        new Subscription(1, "s", "group", "unused:1", "topic", "t", columns, "UTC", options),
        ClientMemory.of(64 << 20));
  }

  private static boolean isTaken(MessageRows rows, String key, String column, String value) {
    byte[] json = "{\"k\":\"%s\",\"%s\":\"%s\"}".formatted(key, column, value).getBytes(UTF_8);
    KafkaMessage message = new KafkaMessage(0, 0, 0, null, json, null, "", "");
    try (Batches read =
        rows.read(List.of(message), new Target("COPY", TABLE, List.of()), ZoneOffset.UTC)) {
      return read.next() != null && read.next() == null;
    } catch (WinnowException refused) {
      return false;
    }
  }
}
