package winnow.door.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.TimestampProto;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.StatedLimit;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueWriter;
import winnow.door.copy.Target;

class MessageFormatsTest {
  private static final Table TRADES =
      new Table(
          1,
          "trades",
          List.of(
              new Field("trade_id", Type.INT8, true),
              new Field("amount", Type.numeric(30, 2), false),
              new Field("at", Type.TIMESTAMPTZ, false),
              new Field("note", Type.TEXT, false),
              new Field("day", Type.DATE, false),
              new Field("blob", Type.BYTEA, false),
              new Field("lots", Type.INT4, false)),
          List.of(0));

  private static final String AVRO =
      """
      {"type": "record", "name": "Trade", "fields": [
        {"name": "id", "aliases": ["trade_id"], "type": ["long", "double"]},
        {"name": "legs", "type": {"type": "array", "items": {"type": "map", "values": "string"}}},
        {"name": "cash", "type": ["null", {"type": "record", "name": "Cash", "fields": [
          {"name": "amount", "type": {"type": "bytes", "logicalType": "decimal", "precision": 30, "scale": 3}}]}]},
        {"name": "at", "type": {"type": "long", "logicalType": "timestamp-nanos"}},
        {"name": "tags", "type": {"type": "map", "values": {"type": "enum", "name": "Side", "symbols": ["BUY", "SELL"]}}},
        {"name": "day", "type": {"type": "int", "connect.name": "io.debezium.time.Date"}},
        {"name": "blob", "type": {"type": "fixed", "name": "Two", "size": 2}}]}""";

  private static final String PROTO =
      """
      syntax = "proto3";
      package feed;
      import "google/protobuf/timestamp.proto";
      import "google/protobuf/wrappers.proto";
      import "google/type/money.proto";
      message Cash { confluent.type.Decimal exact = 1; double rough = 2; optional sint64 whole = 3; }
      message Trade {
        enum Side { BUY = 0; SELL = 1; }
        uint64 trade_id = 1;
        Cash cash = 2;
        google.protobuf.Timestamp at = 3;
        Side side = 4;
        google.type.Money price = 5;
        repeated int32 legs = 6;
        map<string, Cash> more = 7;
        oneof party { string note = 20; bytes blob = 21; }
        google.protobuf.Int64Value fee = 22;
        google.type.Date day = 23;
      }""";

  private record Sent(byte[] value, byte[] keptKey, int partition, long offset, long timeMillis)
      implements TopicMessage {
    @Override
    public byte[] header(String name) {
      return name.equals("a.b") ? "head".getBytes(UTF_8) : null;
    }
  }

  /**
   * The rows without their trailing NULLs, or the error. Options are NAME:VALUE between semicolons.
   */
  private static String read(String options, String schema, byte[]... values) {
    Map<String, String> given =
        new HashMap<>(
            Splitter.on(';')
                .omitEmptyStrings()
                .withKeyValueSeparator(Splitter.on(':').limit(2))
                .split(options));
    if (!schema.isEmpty()) {
      given.put("schema", schema);
    }
    List<String> rows = new ArrayList<>();
    try {
      Mapping mapping = Mapping.of(given);
      FieldNode root = FieldNode.root(mapping, TRADES);
      List<Sent> sent =
          Stream.of(values)
              .map(value -> new Sent(value, "42".getBytes(UTF_8), 3, 9, 1500))
              .toList();
      MessageDecoder decoder = new MessageFormat(given).decoder(root, List.of("amount", "note"));
      Batches batches =
          new FieldRows(
              new MessageFields(sent, decoder, root, TRADES),
              root,
              new Target("MESSAGE", TRADES, List.of()),
              ZoneId.of("Europe/Paris"));
      for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
        for (int row = 0; row < batch.rows(); row++) {
          List<String> cells = new ArrayList<>();
          for (Type type : TRADES.types()) {
            Column column = batch.column(cells.size());
            cells.add(
                column.isNull(row)
                    ? ""
                    : ValueWriter.text(type, ZoneOffset.UTC).string(column, row));
          }
          rows.add(String.join(",", cells).replaceAll(",+$", ""));
        }
      }
    } catch (WinnowException refusal) {
      return "error: " + refusal.getMessage();
    }
    return String.join("/", rows);
  }

  private static void expect(String actual, String expected) {
    if (expected.startsWith("error: ")) {
      assertThat(actual).startsWith("error: ").contains(expected.substring("error: ".length()));
    } else {
      assertThat(actual).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          '' | {"tradeId":1,"Amount":12345678901234567890.10,"new":null} | 1,12345678901234567890.10
          '' | {"trade_id":1,"new":0} | error: no such column (MESSAGE trades, line 1, column new)
          unknown_fields:reject | {"trade_id":1,"new":null} | error: no such column
          unknown_fields:skip | [{"trade_id":1,"new":{"a":[1]}},{"trade_id":2}] | 1/2
          '' | {"trade_id":1,"lots":100.0} | 1,,,,,,100
          '' | {"trade_id":1,"lots":100.50} | error: invalid input syntax for type integer
          '' | [] | error: holds no row
          '' | {"trade_id":1,"TRADE_ID":2} | error: appears twice
          '' | {"trade_id":1,"note":{}} | error: holds an object or an array
          '' | {"trade_id":1,"amount":1.005} | error: would lose a part of "1.005"
          '' | {"trade_id":1,"at":"2026-01-01 00:00:00.0000001Z"} | error: would lose a part
          '' | {"trade_id":1,"day":"2026-01-01 10:00"} | error: would lose a part
          '' | {"trade_id":1,"amount":1.500,"at":"2026-10-25 02:30"} | 1,1.50,2026-10-25 01:30:00+00
          round:true | {"trade_id":1,"amount":1.005} | 1,1.01
          epoch:millis | {"trade_id":1,"at":1767312000123,"day":"1767312000000"} | 1,,2026-01-02 00:00:00.123+00,,2026-01-02
          epoch:seconds | {"trade_id":1,"at":-0.5} | 1,,1969-12-31 23:59:59.5+00
          epoch:millis | {"trade_id":1,"at":1767312000} | error: no likely time in millis
          map:trade_id = a.id, amount = a.cash.sum;unknown_fields:skip | {"x":1,"amount":7,"note":"é","a":{"cash":{"sum":2},"id":1}} | 1,2.00,,é
          map:amount = a.sum | {"trade_id":1,"a":null} | 1
          map:amount = a.sum | {"trade_id":1,"a":[{"sum":1}]} | error: inside an array
          map:note = "a.b", amount = trade_id | {"trade_id":1,"a.b":"x"} | 1,1.00,,x
          map:* = after.*;where:op = c, op = r | {"after":{"trade_id":1},"op":"c"} {"after":[],"op":"d"} {"after":{"trade_id":2},"op":"r"} | 1/2
          where:note = a, amount? = 1.5 | {"trade_id":1,"note":"a"} {"trade_id":2,"note":"a","amount":1.5} | 2,1.50,,a
          map:trade_id = $key, amount = $offset, at = $time, note = $header.a.b, blob = $key | {} | 42,9.00,1970-01-01 00:00:01.5+00,head,,\\x3432
          '' | {"trade_id":1.0} | error: invalid input syntax for type bigint
          epoch:micros;round:true | {"trade_id":1,"day":20454} {"trade_id":2,"day":-1} {"trade_id":3,"day":2932896} | 1,,,,2026-01-01/2,,,,1969-12-31/3,,,,9999-12-31
          epoch:seconds | {"trade_id":1,"day":86400} {"trade_id":2,"day":1767312000} | 1,,,,1970-01-02/2,,,,2026-01-02
          map:trade_id = $key, * = after | {"after":"{}"} | error: fields of after inside an array or a plain value
          map:trade_id = $key, * = a.b | {"a":[{"b":{"amount":1}}]} | error: fields of a.b inside an array
          map:note = amount.currency | {"trade_id":1,"amount":{"value":1,"currency":"EUR"}} | error: holds an object or an array
          '' | {"trade_id":1,"schema":{"type":"struct"}} | error: column schema
          unknown_fields:skip | {"schema":{"type":[1],"fields":[[],2]},"payload":{"amount":1},"trade_id":1} | 1
          map:trade_id = $partition, note = $header.none? | {} | 3
          map:trade_id = $partition, note = $header.none | {} | error: no field $header.none
          map:amount = a.sun | {"trade_id":1,"a":{"sum":1}} | error: no field a.sun, which the map names
          map:amount = a.fee?, note = "a.b" ? , lots = n? | {"trade_id":1,"a":{},"n":2} | 1,,,,,,2
          map:note = "a?" | {"trade_id":1,"a?":"x"} | 1,,,x
          map:note = ? | {} | error: a question mark follows
          map:amount = fee | {"trade_id":1,"fee":null} | 1
          map:trade_id = $key, * = aftr | {"after":{"amount":1}} | error: no field aftr
          map:trade_id = $key, * = more.*? | {} | 42
          where:nte = a | {"trade_id":1,"note":"a"} | error: no field nte, which where tests
          map:amount = a?.sum? | {"trade_id":1,"a":{"sum":1}} | error: a? needs double quotes
          where:note = a? | {"trade_id":1,"note":"a"} | error: a? needs double quotes
          where:note = "a?" | {"trade_id":1,"note":"a?"} | 1,,,a?
          where:kind = a | {"trade_id":1,"kind":{"string":"a"}} | error: no field kind, which where tests as a plain value
          where:kind = a | {"trade_id":1,"kind":["a"]} | error: no field kind, which where tests as a plain value
          where:kind? = a | {"trade_id":1,"kind":["a"]} {"trade_id":2,"kind":"a"} | 2
          where:note.x = a | {"trade_id":1,"note":"a"} | error: no field note.x
          where:note = a, lots = 1 | {"note":"b"} {"lots":null} {"trade_id":1,"note":"a","lots":1} | 1,,,a,,,1
          map:* = after | {"after":{"trade_id":1,"amount":"2093"},"op":"c"} | error: in Base64
          map:* = after | {"op":"c","after":{"trade_id":"+123"}} | error: in Base64
          map:* = payload.after | {"schema":null,"payload":{"after":{"trade_id":1,"amount":"1e10"},"op":"c"}} | error: in Base64
          unknown_fields:skip | {"trade_id":1,"amount":"2093","__deleted":"false"} | error: in Base64
          unknown_fields:skip | {"trade_id":1,"amount":"2093","__db":"x"} | error: in Base64
          unknown_fields:skip | {"trade_id":1,"amount":"2093","__typename":"Trade"} {"trade_id":2,"amount":"5"} | 1,2093.00/2,5.00
          map:* = data.after | {"iodebeziumop":"c","data":{"after":{"trade_id":1,"amount":"2093"}}} | error: in Base64
          map:* = after;decimal_strings:true | {"after":{"trade_id":1,"amount":"2093"},"op":"c"} | 1,2093.00
          map:* = after | {"after":{"trade_id":1234,"amount":"2.50","note":"2093"},"op":"c"} | 1234,2.50,,2093
          map:trade_id = after;unknown_fields:skip | {"after":"2093","op":"c"} | 2093
          map:trade_id = ref | {"ref":1,"amt":5} | error: column amount gets no value while no column takes the field amt
          map:trade_id = ref;unknown_fields:skip | {"ref":1,"amt":5} | 1
          map:trade_id = ref | {"ref":1,"amt":null} | 1
          map:* = after | {"after":{"trade_id":1},"source":{"db":"x"}} | 1
          map:* = after | {"after":{"trade_id":1,"cash":{"amount":1}}} | error: no column takes the field after.cash
          where:kind = a | {"trade_id":1,"kind":"b","kind":"a"} | error: kind appears more than once
          where:kind = a | {"trade_id":1,"kind":"a","kind":"a"} {"kind":"b","kind":"c"} | 1
          '' | {"trade_id":"007"} | error: leading zeros
          keys_are_numbers:true | {"trade_id":"007"} | 7
          '' | {"trade_id":1.2345678901234568e+18} | error: floating-point
          '' | {"trade_id":"1234","lots":"1000","amount":"12.50"} | 1234,12.50,,,,,1000
          map:amount = amount? | {"trade_id":1,"Amount":5} {"trade_id":2} | 1,5.00/2
          epoch:millis | {"trade_id":1,"at":20454} | error: no likely time
          '' | {"trade_id":1,"at":"2026-01-01 10:00:00 UTC+2"} | error: east or west
          '' | {"trade_id":1,"at":"2026-01-01 10:00:00 UTC+0"} | 1,,2026-01-01 10:00:00+00
          map:id = trade_id | {} | error: column "id", which the table lacks
          map:trade_id | {} | error: map lists COLUMN = FIELD
          map:note = $topic | {} | error: $topic is none of
          where:op != d | {} | error: where lists FIELD = VALUE
          format:csv;map:trade_id = $key | 1.5,"a""b" | 42,1.50,,a"b
          format:csv;map:trade_id = $key | 1.5 | error: has 1 values, and not 2
          """)
  void fieldsBecomeColumnsAsTheOptionsSay(String options, String message, String expected) {
    expect(read(options, "", message.getBytes(UTF_8)), expected);
  }

  /** Kafka Connect's envelope around a row of trade 1 and one more field. */
  private static byte[] enveloped(String field, String type, String value) {
    return """
        {"schema":{"type":"struct","fields":[{"type":"struct","fields":[{%s,"field":"%s"}],"field":"after"}]},
         "payload":{"after":{"trade_id":1,"%s":%s},"op":"c"}}"""
        .formatted(type, field, field, value)
        .getBytes(UTF_8);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          amount | "type":"bytes","name":"org.apache.kafka.connect.data.Decimal","parameters":{"scale":"2"} | "2093" | 1,-24044.89
          amount | "type":"bytes","name":"org.apache.kafka.connect.data.Decimal","parameters":{"scale":"2"} | 2093 | 1,2093.00
          amount | "type":"bytes","name":"org.apache.kafka.connect.data.Decimal","parameters":{"scale":"2"} | "1.5" | error: base64
          amount | "type":"bytes","name":"org.apache.kafka.connect.data.Decimal" | "2093" | error: lacks its scale
          amount | "type":"struct","name":"io.debezium.data.VariableScaleDecimal" | {"scale":1,"value":"MDk="} | 1,1234.50
          amount | "type":"struct","name":"io.debezium.data.VariableScaleDecimal" | null | 1
          amount | "type":"string" | "2093" | 1,2093.00
          at | "type":"int64","name":"org.apache.kafka.connect.data.Timestamp" | 1500 | 1,,1970-01-01 00:00:01.5+00
          at | "type":"int64","name":"io.debezium.time.MicroTimestamp" | 1769869800123456 | 1,,2026-01-31 13:30:00.123456+00
          note | "type":"int64","name":"io.debezium.time.MicroTime" | 52200500000 | 1,,,14:30:00.5
          day | "type":"int32","name":"io.debezium.time.Date" | 20454 | 1,,,,2026-01-01
          blob | "type":"bytes" | "AP8Q" | 1,,,,,\\x00ff10
          """)
  void jsonWithKafkaConnectsSchemaIsReadByIt(
      String field, String type, String value, String expected) {
    byte[] message = enveloped(field, type, value);
    expect(read("map:* = after;where:op = c", "", message), expected);
    expect(read("map:* = payload.after;where:payload.op = c", "", message), expected);
  }

  @Test
  void aSchemaAfterItsPayloadIsRefused() {
    String sorted = "{\"payload\":{\"trade_id\":1},\"schema\":{\"type\":\"struct\"}}";
    expect(read("map:* = payload", "", sorted.getBytes(UTF_8)), "error: must come before");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2093 | error: say decimal_strings true
          AMPQ 2093 | error: say decimal_strings true
          2093 1500 2500 AMPQ | error: AMPQ
          2093 12.5 | 1,2093.00/1,12.50
          100 2093 | 1,100.00/1,2093.00
          1000 1500 2500 | error: amount: "1000"
          1000 1500 250 | 1,1000.00/1,1500.00/1,250.00
          """)
  void aNumberThatCouldBeBase64IsDigitsOnlyIfItsColumnShowsDigits(String amounts, String expected) {
    byte[][] messages =
        Stream.of(amounts.split(" "))
            .map(amount -> ("{\"trade_id\":1,\"amount\":\"" + amount + "\"}").getBytes(UTF_8))
            .toArray(byte[][]::new);
    expect(read("", "", messages), expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          io.debezium.time.Timestamp | 9223372036825200000 | infinity
          io.debezium.time.Timestamp | -9223372036832400 | -infinity
          io.debezium.time.MicroTimestamp | 9223372036825200 | infinity
          io.debezium.time.MicroTimestamp | -9223372036832400000 | -infinity
          io.debezium.time.MicroTimestamp | -9223372036854775808 | -infinity
          io.debezium.time.NanoTimestamp | 9223372036825200000 | infinity
          io.debezium.time.NanoTimestamp | 9223372036854775807 | infinity
          org.apache.kafka.connect.data.Timestamp | 9223372036825200000 | infinity
          io.debezium.time.Date | -2147472692 | infinity
          io.debezium.time.Date | 2146033979 | infinity
          io.debezium.time.Date | -622191234 | infinity
          io.debezium.time.Date | -2147472691 | -infinity
          org.apache.kafka.connect.data.Date | -625821272 | -infinity
          """)
  void debeziumsInfinitiesAreInfinitiesWithASchemaOrWithout(String name, long count, String word)
      throws IOException {
    String field = name.endsWith("Date") ? "day" : "at";
    String row = (field.equals("day") ? "1,,,," : "1,,") + word;
    String type = "\"type\":\"int64\",\"name\":\"" + name + "\"";
    expect(read("map:* = after", "", enveloped(field, type, String.valueOf(count))), row);
    String after = "{\"trade_id\":1,\"%s\":%d}".formatted(field, count);
    for (String unit : List.of("millis", "micros", "nanos")) {
      byte[] message = ("{\"op\":\"c\",\"after\":" + after + "}").getBytes(UTF_8);
      expect(read("map:* = after;epoch:" + unit, "", message), row);
    }
    String avro =
        """
        {"type": "record", "name": "T", "fields": [{"name": "trade_id", "type": "long"},
          {"name": "%s", "type": {"type": "long", "connect.name": "%s"}}]}"""
            .formatted(field, name);
    expect(read("format:avro", avro, Samples.avro(avro, after)), row);
  }

  @Test
  void aPlainTimestampThatHasTheCountOfAnInfinityKeepsItsTime() throws IOException {
    String avro =
        """
        {"type": "record", "name": "T", "fields": [{"name": "trade_id", "type": "long"},
          {"name": "at", "type": {"type": "long", "logicalType": "timestamp-micros"}}]}""";
    byte[] message = Samples.avro(avro, "{\"trade_id\":1,\"at\":9223372036825200}");
    expect(read("format:avro", avro, message), "1,,2262-04-11 23:47:16.8252+00");
  }

  @Test
  void debeziumsPlaceholderIsRefusedInEveryFormThatAColumnWouldTake() throws IOException {
    String word = "__debezium_unavailable_value";
    String base64 = "\"X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==\"";
    String refused = "error: Debezium sent a placeholder";
    String map = "{\"%1$s\":\"%1$s\"}".formatted(word);
    for (String text :
        List.of(
            word,
            base64.replace("\"", ""),
            "5f5f646562657a69756d5f756e617661696c61626c655f76616c7565",
            UUID.nameUUIDFromBytes(word.getBytes(UTF_8)).toString(),
            "[\"" + word + "\"]",
            map)) {
      String message = "{\"trade_id\":1,\"note\":\"" + text.replace("\"", "\\\"") + "\"}";
      expect(read("", "", message.getBytes(UTF_8)), refused);
    }
    expect(read("map:* = after", "", enveloped("blob", "\"type\":\"bytes\"", base64)), refused);
    byte[] inMap = ("{\"trade_id\":1,\"tags\":" + map + "}").getBytes(UTF_8);
    expect(read("map:note = tags.side?;unknown_fields:skip", "", inMap), refused);
    expect(read("unknown_fields:skip", "", inMap), "1");
    byte[] inArray = ("{\"trade_id\":1,\"note\":[\"" + word + "\"]}").getBytes(UTF_8);
    expect(read("", "", inArray), "error: holds an object or an array");
    byte[] proto = Samples.protobuf(PROTO, "blob: '" + word + "'").toByteArray();
    expect(read("format:protobuf;unknown_fields:skip", PROTO, proto), refused);
    String unread = "{\"trade_id\":1,\"note\":\"saw %1$s\",\"terms\":\"%1$s\"}".formatted(word);
    expect(read("unknown_fields:skip", "", unread.getBytes(UTF_8)), "1,,,saw " + word);
  }

  @Test
  void base64IsNotTakenForDigitsAfterAnotherSendersDigits() {
    byte[] digits = "{\"trade_id\":1,\"amount\":\"12.5\"}".getBytes(UTF_8);
    byte[] base64 = "{\"trade_id\":2,\"amount\":\"2093\"}".getBytes(UTF_8);
    String rows = read("", "", digits, base64);
    StatedLimit.shows("not to contain", () -> assertThat(rows).doesNotContain("2,2093.00"));
  }

  @Test
  void kafkaConnectsSchemaCountsInMapsInsideOtherObjectsAndUnderConditions() {
    String decimal = "'name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'2'}";
    String envelope =
        ("{'schema':{'type':'struct','name':'Fee','fields':[{'field':'fees','type':'map','values':{"
                + decimal
                + "}}]},'payload':{'trade_id':1,'fees':{'tax':'2093'}}}")
            .replace('\'', '"');
    expect(read("map:amount = fees.tax", "", envelope.getBytes(UTF_8)), "1,-24044.89");
    expect(
        read("map:amount = fees.tax;where:schema.name = Fee", "", envelope.getBytes(UTF_8)),
        "1,-24044.89");
    expect(
        read(
            "map:* = data.payload, amount = data.payload.fees.tax",
            "",
            ("{\"data\":" + envelope + "}").getBytes(UTF_8)),
        "1,-24044.89");
  }

  @Test
  void mappedCsvPassesOverTheMarksAndBlankLinesOfJoinedFiles() {
    byte[] joined = "\uFEFF1,a\n  \n\uFEFF2,b\n".getBytes(UTF_8);
    expect(read("format:csv;map:trade_id = $key", "", joined), "42,1.00,,a/42,2.00,,b");
  }

  @Test
  void aRenamedAvroFieldServesBothOfItsNames() throws IOException {
    String schema =
        """
        {"type": "record", "name": "T", "fields": [{"name": "trade_id", "type": "long"},
          {"name": "state", "aliases": ["note"], "type": "string"},
          {"name": "money", "aliases": ["cash"], "type": {"type": "record", "name": "M", "fields": [
            {"name": "sum", "aliases": ["total"], "type": "long"}]}}]}""";
    byte[] message = Samples.avro(schema, "{\"trade_id\":1,\"state\":\"F\",\"money\":{\"sum\":5}}");
    expect(
        read(
            "format:avro;where:state = F, note? = F;map:amount = cash.total?, lots = money.sum?",
            schema,
            message),
        "1,5.00,,F,,,5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"legs", "cash", "more"})
  void aConditionOnAProtobufListOrMessageIsRefused(String field) throws IOException {
    byte[] message = Samples.protobuf(PROTO, "trade_id: 1 legs: 1 cash { whole: 1 }").toByteArray();
    expect(
        read("format:protobuf;unknown_fields:skip;where:" + field + " = 1", PROTO, message),
        "error: which where tests as a plain value");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          optional int64 amount = 010; | 4005 | 1,5.00
          optional S note = 2; enum S { BUY = 010; SELL = 012; } | 100a | 1,,,SELL
          optional string note = 2 [default = "\\342\\202\\254\\u20ac\\"010"]; /* " */ | '' | 1,,,€€"010
          optional bytes blob = 2 [default = "a\\\\n\\xff"]; | '' | 1,,,,,\\x615c6eff
          optional double amount = 2 [default = 1.010e01]; | '' | 1,10.10
          optional int32 amount = 2 [(default) = 5]; | '' | 1
          optional google.type.DayOfWeek note = 2; optional google.type.LatLng place = 3; | 1001 | 1,,,MONDAY
          optional int32 amount = 2; | 10ffffffff0f | error: could be -1, or 4294967295
          optional int32 amount = 2; | 10ffffffffffffffffff01 | 1,-1.00
          optional google.protobuf.Timestamp at = 3; | 1a02083c1a0310e807 | 1,,1970-01-01 00:01:00.000001+00
          """)
  void protobufIsReadAsItsOwnToolsReadItOrRefused(String fields, String bytes, String expected) {
    String schema = "message T { optional int64 trade_id = 1; " + fields + " }";
    expect(read("format:protobuf", schema, HexFormat.of().parseHex("0801" + bytes)), expected);
  }

  @Test
  void aConditionThatOnlySomeEntriesOfAFixGroupMeetIsRefused() {
    byte[] bothSides = Samples.fix("35=AE|17=5|552=2|54=2|118=70|54=1|").getBytes(UTF_8);
    String options = "format:fix;map:trade_id = 17, amount = 118;where:54 = 1";
    expect(read(options, "", bothSides), "error: 54 appears more than once");
    expect(read(options + ", 54 = 2", "", bothSides), "5,70.00");
    expect(read(options + ", 35 = 8", "", bothSides), "");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\1", "|", "^A", "\\001"})
  void damagedFixIsRefusedAndDataIsReadWhateverTheLogWritesForSoh(String sign) {
    String good = Samples.fix("35=8|17=5|95=6|96=a|17=6|381=7|");
    expect(readFix(good.replace("\1", sign)), "5,7.00,,a\00117=6");
    for (String part : List.of("35=8\00117=6\001381=70", "381=70\1")) {
      expect(readFix((good + "\n" + part).replace("\1", sign)), "error: only a part");
    }
    expect(
        readFix(Samples.fix("35=8|17=5|95=4|96=abc|381=7|15=EUR|").replace("\1", sign)),
        "error: does not end where its length says");
  }

  @Test
  void eachFixMessageHasItsOwnDelimiterAndACommaLeavesItsTimeInUtc() {
    String message = Samples.fix("35=8|17=5|60=20260131-14:30:00,123|");
    String row = "5,,2026-01-31 14:30:00.123+00";
    expect(readFix(message.replace("\1", "^") + message.replace("\1", "^A")), row + "/" + row);
  }

  @Test
  void debeziumsAvroDecimalMayHaveAScaleOfItsOwn() throws IOException {
    String schema =
        """
        {"type": "record", "name": "T", "fields": [{"name": "trade_id", "type": "long"},
          {"name": "amount", "type": {"type": "record", "name": "io.debezium.data.VariableScaleDecimal",
            "fields": [{"name": "scale", "type": "int"}, {"name": "value", "type": "bytes"}]}}]}""";
    byte[] message =
        Samples.avro(schema, "{\"trade_id\":1,\"amount\":{\"scale\":1,\"value\":\"09\"}}");
    expect(read("format:avro", schema, message), "1,1234.50");
    expect(read("format:avro;map:* = aftr", schema), "error: the schema has no field aftr");
  }

  @Test
  void moneyFeedsTheColumnOfItsNameWhileItsCurrencyIsMapped() throws IOException {
    String proto = PROTO.replace("Money price", "Money amount");
    byte[] message =
        Samples.protobuf(proto, "amount { currency_code: 'EUR' units: 5 }").toByteArray();
    expect(read("format:protobuf;map:note = amount.currency_code", proto, message), "0,5.00,,EUR");
  }

  @Test
  void aTombstoneIsRejectedUnlessAConditionLeavesItOut() {
    expect(read("map:trade_id = $key", "", (byte[]) null), "error: holds no row");
    expect(read("where:op = c", "", (byte[]) null), "");
  }

  @Test
  void nestingAndWorkAreBounded() {
    expect(
        read("unknown_fields:skip", "", ("{\"a\":" + "[".repeat(100_000)).getBytes(UTF_8)),
        "error: nesting depth");
    String record =
        "{\"type\":\"record\",\"name\":\"R\",\"fields\":[{\"name\":\"a\",\"type\":%s}]}";
    byte[] twos = new byte[100_000];
    Arrays.fill(twos, (byte) 2);
    expect(
        read("format:avro", record.replace("%s", "[\"null\",\"R\"]"), twos),
        "error: nested over 1000 deep");
    expect(
        read(
            "format:avro",
            record.replace("%s", "{\"type\":\"array\",\"items\":\"null\"}"),
            HexFormat.of().parseHex("feffffffffffff7f00")),
        "error: over 10000000 values");
  }

  @ParameterizedTest
  @CsvSource({"18.75, 127, 18.75", "-40, 127, -40.00", "1200, -2, 1200.00", "0.125, 127, error"})
  void anAvroDecimalMayHaveAScaleBeyondItsPrecision(String amount, int scale, String stored)
      throws IOException {
    String schema =
        """
        {"type": "record", "name": "Row", "fields": [{"name": "trade_id", "type": "long"},
          {"name": "amount", "type": {"type": "bytes", "logicalType": "decimal", "precision": 64, "scale": %d}}]}"""
            .formatted(scale);
    byte[] unscaled = new BigDecimal(amount).setScale(scale).unscaledValue().toByteArray();
    String digits = HexFormat.of().withPrefix("\\u00").formatHex(unscaled);
    byte[] message = Samples.avro(schema, "{\"trade_id\": 1, \"amount\": \"" + digits + "\"}");
    assertThat(read("format:avro", schema, message))
        .startsWith(stored.equals("error") ? stored : "1," + stored);
  }

  private static byte[] avroTrade(String id, String amount, long nanos) throws IOException {
    String digits =
        HexFormat.of()
            .withPrefix("\\u00")
            .formatHex(new BigDecimal(amount).setScale(3).unscaledValue().toByteArray());
    return Samples.avro(
        AVRO,
        """
        {"id": {%s}, "legs": [{"a": "b"}], "cash": {"Cash": {"amount": "%s"}}, "at": %d,
         "tags": {"x": "BUY", "side": "SELL"}, "day": -1, "blob": "ab"}"""
            .formatted(id, digits, nanos));
  }

  private static String readAvro(byte[] message) {
    return read(
        "format:avro;unknown_fields:skip;map:amount = cash.amount, note = tags.side",
        AVRO,
        message);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.00",
        "-0.01",
        "1.28",
        "-9223372036854775.80",
        "9223372036854775.81",
        "-123456789012345678901234567.89"
      })
  void avroDecimalsAndTimesAreExact(String amount) throws IOException {
    expect(
        readAvro(avroTrade("\"long\": 7", amount, -1000)),
        "7," + amount + ",1969-12-31 23:59:59.999999+00,SELL,1969-12-31,\\x6162");
  }

  @Test
  void avroThatWouldLoseDigitsOrDoesNotFitIsRefused() throws IOException {
    expect(readAvro(avroTrade("\"long\": 7", "0.001", 0)), "error: lose a part of \"0.001\"");
    expect(readAvro(avroTrade("\"long\": 7", "0", 1)), "error: would lose a part");
    expect(readAvro(avroTrade("\"double\": 1e17", "0", 0)), "error: floating-point");
    byte[] whole = avroTrade("\"long\": 7", "0", 0);
    for (int length = 0; length < whole.length + 2; length++) {
      expect(
          readAvro(Arrays.copyOf(whole, length)),
          length == whole.length ? readAvro(whole) : "error: ");
    }
    expect(
        read("format:avro;map:amount = cash.amonut", AVRO),
        "error: the schema has no field cash.amonut");
    expect(
        read("format:avro;unknown_fields:skip;map:amount = blob", AVRO, whole),
        "error: holds bytes, which are no numeric");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          amount = cash.exact | trade_id: 1 cash { exact { value: "\\377" scale: 2 } } at { seconds: 1 nanos: 1000 } legs: [1, 2] | 1,-0.01,1970-01-01 00:00:01.000001+00
          amount = price, note = price.currency_code | trade_id: 1 price { currency_code: "EUR" units: -1 nanos: -750000000 } | 1,-1.75,,EUR
          amount = price | trade_id: 1 price { nanos: 1 } | error: lose a part of "0.000000001"
          amount = cash.rough, note = side | cash {} | 0,0.00,,BUY
          amount = cash.rough, note = side | side: SELL | 0,,,SELL
          amount = cash.rough | cash { rough: 10.1 } | 0,10.10
          amount = cash.whole | cash {} | 0
          amount = cash.whole | cash { whole: -5 } day { year: 2026 month: 1 day: 2 } blob: "a" | 0,-5.00,,,2026-01-02,\\x61
          amount = fee | fee {} | 0,0.00
          amount = fee | fee { value: 3 } | 0,3.00
          amount = cash | cash {} | error: holds an object or an array
          amount = legs | legs: 1 | error: holds an object or an array
          amount = fee | trade_id: 18446744073709551615 | error: "18446744073709551615" is out of range
          """)
  void protobufValuesAreExactAndAbsentOnesFollowTheirSyntax(
      String map, String message, String expected) throws IOException {
    expect(
        read(
            "format:protobuf;unknown_fields:skip;map:" + map,
            PROTO,
            Samples.protobuf(PROTO, message).toByteArray()),
        expected);
  }

  @Test
  void protobufMessagesThatAreJoinedMergeAsItsLibraryMergesThem() throws IOException {
    byte[] joined =
        Bytes.concat(
            Samples.protobuf(PROTO, "trade_id: 1 note: 'a' cash { rough: 2 }").toByteArray(),
            Samples.protobuf(PROTO, "trade_id: 2 blob: 'b' cash { whole: 1 }").toByteArray());
    expect(
        read("format:protobuf;unknown_fields:skip;map:amount = cash.rough", PROTO, joined),
        "2,2.00,,,,\\x62");
  }

  @Test
  void proto2AndSetsOfDescriptorsAreRead() throws IOException {
    String old =
        "message T { required int64 trade_id = 1; optional string note = 2 [default = 'none']; optional int32 amount = 3; }";
    expect(read("format:protobuf", old, new byte[] {8, 1}), "1,,,none");
    expect(read("format:protobuf", old, new byte[] {8, 1, 72, 1}), "error: column number 9");
    expect(
        read("format:protobuf", old, Samples.protobuf(old, "amount: 1").toByteArray()),
        "error: lacks the required trade_id");
    byte[] set =
        FileDescriptorSet.newBuilder()
            .addFile(TimestampProto.getDescriptor().toProto())
            .build()
            .toByteArray();
    expect(
        read(
            "format:protobuf;map:trade_id = seconds",
            Base64.getMimeEncoder().encodeToString(set),
            new byte[] {8, 5}),
        "5");
  }

  @Test
  void damagedMessagesFailOnlyAsBadMessages() throws IOException {
    byte[] avro = avroTrade("\"long\": 7", "1.5", 0);
    byte[] proto =
        Samples.protobuf(
                PROTO,
                "trade_id: 1 cash { exact { value: 'a' scale: 2 } } at { seconds: 1 } fee { value: 3 } day { year: 1 }")
            .toByteArray();
    byte[] fix = Samples.fix("17=1|95=3|96=a|b|60=20260131-14:30:00|").getBytes(UTF_8);
    byte[] json =
        enveloped(
            "amount",
            "\"name\":\"io.debezium.data.VariableScaleDecimal\"",
            "{\"scale\":1,\"value\":\"MDk=\"}");
    Random ofJson = new Random(43);
    Random random = new Random(42);
    for (int round = 0; round < 1500; round++) {
      assertThat(
              List.of(
                  read("map:* = after", "", damaged(json, ofJson)),
                  readAvro(damaged(avro, random)),
                  read(
                      "format:protobuf;unknown_fields:skip;map:amount = cash.exact, note = fee",
                      PROTO,
                      damaged(proto, random)),
                  read("format:fix;map:trade_id = 17, at = 60", "", damaged(fix, random))))
          .allMatch(outcome -> outcome.matches("(?s)error: .+|-?\\d+(,.*)?"));
    }
  }

  private static byte[] damaged(byte[] message, Random random) {
    byte[] copy = message.clone();
    int from = random.nextInt(copy.length);
    Arrays.fill(
        copy,
        from,
        Math.min(copy.length, from + (random.nextBoolean() ? 1 : random.nextInt(12))),
        (byte) random.nextInt());
    return copy;
  }

  private static String readFix(String message) {
    return read(
        "format:fix;where:35 = 8;map:trade_id = 17, amount = 381?, at = 60?, note = 96?, day = 75?",
        "",
        message.getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\1", "|", "^A", "<SOH>"})
  void fixIsReadWithAnyUsualDelimiterAndItsTimesAreInUtc(String delimiter) {
    String messages =
        Samples.fix("35=W|17=1|17=2|")
            + Samples.fix("35=8|17=5|448=A|448=B|381=0010.5|60=20260131-14:30:00.123|75=20260130|");
    expect(
        readFix(messages.replace("\1", delimiter)),
        "5,10.50,2026-01-31 14:30:00.123+00,,2026-01-30");
  }

  @ParameterizedTest
  @ValueSource(strings = {";", "^", "^A"})
  void aFixTextMayHoldTheSignThatItsLogWritesForSoh(String sign) {
    String text = "late" + sign + " 2 lots" + sign;
    expect(readFix(Samples.fix("35=8|96=" + text + "|17=5|").replace("\1", sign)), "5,,," + text);
    expect(
        readFix(Samples.fix("35=8|17=5|58=a" + sign + "381=9|").replace("\1", sign)),
        "error: has the checksum");
  }

  @Test
  void fixDataGoesIntoByteaAsItIs() {
    byte[] message = Samples.fix("17=5|95=5|96=\\x41\0|").getBytes(UTF_8);
    expect(read("format:fix;map:trade_id = 17, blob = 96", "", message), "5,,,,,\\x5c78343100");
  }

  @Test
  void aBadFixMessageIsNamed() {
    String good = Samples.fix("35=8|34=12|17=5|381=10|");
    expect(readFix(good.replace("381=10", "381=90")), "error: message with 34=12 has the checksum");
    expect(readFix(good.replace("9=23", "9=32")), "error: has a body of 23 bytes, but says 9=32");
    expect(
        readFix(Samples.fix("35=8|34=12|17=5|381=1|381=2|")),
        "error: 34=12 has tag 381 more than once");
    expect(readFix(good + "\n" + good.substring(3)), "error: only a part of a FIX message");
    expect(readFix(good + good.substring(0, 30)), "error: ends before its checksum");
    expect(readFix(Samples.fix("35=8|17=5|95=7|96=a|17=6\n|")), "5,,,a\00117=6\n");
  }
}
