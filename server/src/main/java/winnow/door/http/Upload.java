package winnow.door.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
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
  /** Stores the rows. The options are COPY's, for CSV. */
  void run(String table, Map<String, List<String>> options, Map<String, String> mapping) {
    AtomicReference<Batches> read = new AtomicReference<>();
    long rows =
        session.load(
            "POST",
            table,
            List.of(),
            target -> {
              Batches batches = rows(target, options, mapping);
              read.set(batches);
              return batches;
            });
    String leftOut =
        mapping.containsKey("where") && read.get() instanceof FieldRows fields
            ? ",\"left_out\":" + fields.leftOut()
            : "";
    session.sync();
    session.lingerUntilReadable();
    exchange.out().putText("{\"rows\":" + rows + leftOut + "}\n");
    exchange.finish(HttpResponseStatus.OK, Json.TYPE);
  }

  private Batches rows(
      Target target, Map<String, List<String>> given, Map<String, String> mappingOptions) {
    Mapping mapping = Mapping.of(mappingOptions);
    ZoneId zone = session.variables().zone();
    String type = exchange.mediaType();
    return switch (type) {
      case "application/x-ndjson", "application/jsonl", Json.TYPE -> {
        if (!given.isEmpty()) {
          throw Exchange.badRequest("JSON rows do not take the options " + given.keySet());
        }
        yield FieldRows.ofJson(exchange.body(), mapping, target, zone, memory);
      }
      case "text/csv", "text/tab-separated-values" -> {
        if (!Set.of("round", "keys_are_numbers", "decimal_mark")
            .containsAll(mappingOptions.keySet())) {
          throw Exchange.badRequest(
              "map, where, unknown_fields, epoch and decimal_strings are for JSON rows. For CSV, winnow load has them");
        }
        Map<String, List<String>> options = new HashMap<>(given);
        options.put("format", List.of("csv"));
        options.putIfAbsent("quoting", List.of("auto"));
        options.putIfAbsent("header", List.of("names"));
        options.putIfAbsent("delimiter", List.of(type.equals("text/csv") ? "," : "\t"));
        CopyOptions checked = CopyOptions.of(options);
        yield new CopyReader(exchange.body(), mapping.applyTo(target), checked, zone, memory)
            .checkingHeaders()
            .checking(mapping.pointCheck(checked));
      }
      default ->
          throw new WinnowException(
              SqlState.NOT_SUPPORTED,
              "rows cannot be read from Content-Type \"" + type + "\"",
              "Send text/csv, text/tab-separated-values or application/x-ndjson.");
    };
  }
}
