package winnow.door.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.door.copy.ClientMemory;
import winnow.door.copy.Target;
import winnow.door.definition.Subscription;

class SemicolonMessagesTest {
  private static final Table TABLE =
      new Table(
          1,
          "t",
          List.of(new Field("k", Type.INT8, true), new Field("n", Type.numeric(20, 3), false)),
          List.of(0));

  @ParameterizedTest
  @ValueSource(strings = {"", "n = n"})
  void aPointThatCouldSeparateThousandsIsRefusedUntilTheMarkIsKnown(String map) {
    MessageRows rows = subscribed(Map.of("map", map));
    assertThatThrownBy(() -> count(rows, "total;31.12")).hasMessageContaining("total");
    assertThatThrownBy(() -> count(rows, "1;250.000")).hasMessageContaining("thousands separator");
    for (String message : List.of("2;7", "3;1.5", "1;250.000")) {
      assertThat(count(rows, message)).isOne();
    }
    assertThat(count(subscribed(Map.of("map", map, "decimal_mark", ".")), "1;250.000")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"001.000", "-01.000", "0001.000", "000.250"})
  void zerosInFrontShowNoDecimalMark(String padded) {
    assertThatThrownBy(() -> count(subscribed(Map.of()), "1;" + padded + "\n2;250.000"))
        .hasMessageContaining("thousands separator");
  }

  private static MessageRows subscribed(Map<String, String> more) {
    Map<String, String> options = new HashMap<>(more);
    options.putAll(Map.of("format", "csv", "delimiter", ";", "round", "false", "strict", "true"));
    return new MessageRows(
        new Subscription(
            1, "s", "group", "unused:1", "topic", "t", List.of("k", "n"), "UTC", options),
        ClientMemory.of(64 << 20));
  }

  private static int count(MessageRows rows, String value) {
    KafkaMessage message = new KafkaMessage(0, 0, 0, null, value.getBytes(UTF_8), null, "", "");
    int count = 0;
    try (Batches read =
        rows.read(List.of(message), new Target("COPY", TABLE, List.of()), ZoneOffset.UTC)) {
      for (Batch batch = read.next(); batch != null; batch = read.next()) {
        count += batch.rows();
      }
    }
    return count;
  }
}
