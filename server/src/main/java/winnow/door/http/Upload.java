package winnow.door.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batches;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.copy.ClientMemory;
import winnow.door.copy.CopyOptions;
import winnow.door.copy.CopyReader;
import winnow.door.copy.Target;
import winnow.door.message.FieldRows;
import winnow.door.message.Mapping;
import winnow.door.session.Session;

/** POST /tables/NAME/rows: the body is one statement's rows. */
record Upload(Session session, Exchange exchange, ClientMemory memory) {
  /** The option that says that no line is a total. */
  static final String ALL_ROWS = "all_rows";

  /** Stores the rows. The options are {@link #ALL_ROWS}, and for CSV those of COPY. */
  void run(String table, Map<String, List<String>> options, Map<String, String> mapping) {
    AtomicReference<FieldRows> read = new AtomicReference<>();
    long rows =
        session.load("POST", table, List.of(), target -> rows(target, options, mapping, read::set));
    String leftOut =
        mapping.containsKey("where") && read.get() != null
            ? ",\"left_out\":" + read.get().leftOut()
            : "";
    session.sync();
    session.lingerUntilReadable();
    exchange.out().putText("{\"rows\":" + rows + leftOut + "}\n");
    exchange.finish(HttpResponseStatus.OK, Json.TYPE);
  }

  private Batches rows(
      Target target,
      Map<String, List<String>> given,
      Map<String, String> mappingOptions,
      Consumer<FieldRows> ifJson) {
    Map<String, List<String>> options = new HashMap<>(given);
    boolean allRows = isTrue(options.remove(ALL_ROWS));
    Mapping mapping = Mapping.of(mappingOptions);
    ZoneId zone = session.variables().zone();
    String type = exchange.mediaType();
    return switch (type) {
      case "application/x-ndjson", "application/jsonl", Json.TYPE -> {
        if (!options.isEmpty()) {
          throw Exchange.badRequest("JSON rows do not take the options " + options.keySet());
        }
        FieldRows rows =
            FieldRows.ofJson(exchange.body(), mapping, session.withSpelling(target), zone, memory);
        ifJson.accept(rows);
        yield allRows ? rows : new JsonTotals(rows, target.table());
      }
      case "text/csv", "text/tab-separated-values" -> {
        if (!Set.of("round", "keys_are_numbers", "decimal_mark")
            .containsAll(mappingOptions.keySet())) {
          throw Exchange.badRequest(
              "map, where, unknown_fields, epoch and decimal_strings are for JSON rows. For CSV, winnow load has them");
        }
        options.put("format", List.of("csv"));
        options.putIfAbsent("quoting", List.of("auto"));
        options.putIfAbsent("header", List.of("names"));
        PeekedBody body = new PeekedBody(exchange.body());
        String usual = type.equals("text/csv") ? "," : "\t";
        boolean byNames = options.get("header").equals(List.of("names"));
        options.putIfAbsent(
            "delimiter", List.of(byNames ? body.delimiter(usual, target.names()) : usual));
        CopyOptions checked = CopyOptions.of(options);
        boolean nullText = given.containsKey("null") || checked.format() != CopyOptions.Format.CSV;
        CsvBody.Stated stated = new CsvBody.Stated(allRows, mapping.pointIsStated(), nullText);
        yield new CopyReader(body, mapping.applyTo(target), checked, zone, memory)
            .asFile(new CsvBody(target.table(), checked, stated, memory.waiting()))
            .checking(mapping.pointCheck(checked));
      }
      default ->
          throw new WinnowException(
              SqlState.NOT_SUPPORTED,
              "rows cannot be read from Content-Type \"" + type + "\"",
              "Send text/csv, text/tab-separated-values or application/x-ndjson.");
    };
  }

  private static boolean isTrue(@Nullable List<String> values) {
    String value = values == null ? "false" : values.getLast();
    if (!value.matches("true|false")) {
      throw Exchange.badRequest(ALL_ROWS + " is true or false");
    }
    return value.equals("true");
  }
}
