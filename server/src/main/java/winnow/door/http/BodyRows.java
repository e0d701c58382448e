package winnow.door.http;

import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batches;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.copy.ByteSource;
import winnow.door.copy.ClientMemory;
import winnow.door.copy.CopyOptions;
import winnow.door.copy.CopyReader;
import winnow.door.copy.PointCheck;
import winnow.door.copy.Target;
import winnow.door.message.FieldRows;
import winnow.door.message.Mapping;

/**
 * Reads the body of a POST as rows.
 *
 * @param given the options {@link #ALL_ROWS}, and for CSV those of COPY
 */
record BodyRows(
    String type,
    Map<String, List<String>> given,
    Map<String, String> mappingOptions,
    ZoneId zone,
    ClientMemory memory) {
  /** The option that says that no line is a total. */
  static final String ALL_ROWS = "all_rows";

  private static final Set<String> JSON_TYPES =
      Set.of("application/x-ndjson", "application/jsonl", Json.TYPE);

  boolean isJson() {
    return JSON_TYPES.contains(type);
  }

  Batches read(ByteSource body, Target target) {
    Map<String, List<String>> options = new HashMap<>(given);
    boolean allRows = isTrue(options.remove(ALL_ROWS));
    Mapping mapping = Mapping.of(mappingOptions);
    if (isJson()) {
      if (!options.isEmpty()) {
        throw Exchange.badRequest("JSON rows do not take the options " + options.keySet());
      }
      FieldRows rows = FieldRows.ofJson(body, mapping, target, zone, memory);
      return allRows ? rows : rows.refusingTotals();
    }
    if (!type.equals("text/csv") && !type.equals("text/tab-separated-values")) {
      throw new WinnowException(
          SqlState.NOT_SUPPORTED,
          "rows cannot be read from Content-Type \"" + type + "\"",
          "Send text/csv, text/tab-separated-values or application/x-ndjson.");
    }
    if (!Set.of("round", "keys_are_numbers", "decimal_mark").containsAll(mappingOptions.keySet())) {
      throw Exchange.badRequest(
          "map, where, unknown_fields, epoch and decimal_strings are for JSON rows. For CSV, winnow load has them");
    }
    options.put("format", List.of("csv"));
    options.putIfAbsent("quoting", List.of("auto"));
    options.putIfAbsent("header", List.of("names"));
    PeekedBody text = new PeekedBody(body);
    String usual = type.equals("text/csv") ? "," : "\t";
    boolean byNames = options.get("header").equals(List.of("names"));
    options.putIfAbsent(
        "delimiter", List.of(byNames ? text.delimiter(usual, target.names()) : usual));
    CopyOptions checked = CopyOptions.of(options);
    boolean nullText = given.containsKey("null") || checked.format() != CopyOptions.Format.CSV;
    CsvBody.Stated stated = new CsvBody.Stated(allRows, nullText);
    PointCheck points = mapping.pointCheck(PointCheck.Beside.ANY, checked.delimiter() == ';');
    return new CopyReader(text, mapping.applyTo(target), checked, zone, memory)
        .asFile(new CsvBody(target.table(), checked, stated, points))
        .checking(points);
  }

  private static boolean isTrue(@Nullable List<String> values) {
    String value = values == null ? "false" : values.getLast();
    if (!value.matches("true|false")) {
      throw Exchange.badRequest(ALL_ROWS + " is true or false");
    }
    return value.equals("true");
  }
}
