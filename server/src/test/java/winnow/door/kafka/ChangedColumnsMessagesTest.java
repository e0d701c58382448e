package winnow.door.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.value.ValueWriter;
import winnow.door.copy.ClientMemory;
import winnow.door.copy.Target;
import winnow.door.definition.Subscription;

/** Messages for a table whose column netamount was dropped, and net_amount added with a default. */
class ChangedColumnsMessagesTest {
  private static final Table TABLE =
      new Table(
          1,
          "t",
          List.of(
              new Field("id", Type.INT8, true),
              new Field("netamount", Type.INT4, false).dropped(5),
              new Field("net_amount", Type.INT8, false).withDefault("7")),
          List.of(0));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          json | '' | {"id":1,"netAmount":12} | 12
          json | '' | {"id":1,"netamount":3,"net_amount":12} | 12
          json | '' | {"id":1,"netamount":"no number"} | 7
          json | '' | {"id":1,"netamount":{"by":"x"}} | 7
          json | '' | {"id":1,"netamount":"__debezium_unavailable_value"} | 7
          json | netamount = cash.old, net_amount = cash.net | {"id":1,"cash":{"net":12}} | 12
          json | net_amount = cash.net? | {"id":1,"cash":{}} | 7
          json | net_amount = cash.net | {"id":1,"cash":null} | NULL
          csv | '' | 1,no number | 7
          csv | id = id | 1,no number | 7
          """)
  void aDroppedColumnNeitherTakesAnothersFieldNorRefusesAValue(
      String format, String map, String value, String expected) {
    Map<String, String> options =
        Map.of("format", format, "map", map, "round", "false", "strict", "true");
    List<String> columns = List.of("id", "netamount");
    MessageRows rows =
        new MessageRows(
            new Subscription(1, "s", "group", "unused:1", "topic", "t", columns, "UTC", options),
            ClientMemory.of(64 << 20));
    KafkaMessage message = new KafkaMessage(0, 0, 0, null, value.getBytes(UTF_8), null, "", "");
    try (Batches read =
        rows.read(List.of(message), new Target("COPY", TABLE, List.of()), ZoneOffset.UTC)) {
      Column amount = Objects.requireNonNull(read.next()).column(2);
      assertThat(amount.isNull(0) ? "NULL" : "" + ValueWriter.longAt(amount, 0))
          .isEqualTo(expected);
    }
  }
}
