package winnow.lab.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Tables and queries derived from TPC-H, by Trino's generator. This is no audited TPC result. */
final class Tpch {
  private static final int QUERIES = 22;
  private static final int FILES_PER_SCALE = 30;
  private static final Map<String, String> COMPOSITE_KEYS =
      Map.of("lineitem", "l_orderkey, l_linenumber", "partsupp", "ps_partkey, ps_suppkey");
  private static final Pattern FEW_VALUES =
      Pattern.compile(
          "[nr]_name|._(returnflag|linestatus|ship(instruct|mode)|order(status|priority)"
              + "|mktsegment|mfgr|brand|type|container)");

  private Tpch() {}

  static List<Table> write(Path dir, double scale) {
    return TpchTable.getTables().stream().map(table -> write(table, dir, scale)).toList();
  }

  private static <E extends TpchEntity> Table write(TpchTable<E> table, Path dir, double scale) {
    String name = table.getTableName();
    List<String> columns = table.getColumns().stream().map(TpchColumn::getColumnName).toList();
    int parts = name.matches("nation|region") ? 1 : (int) Math.ceil(FILES_PER_SCALE * scale);
    return new Table(
        name,
        table.getColumns().stream()
            .map(column -> column.getColumnName() + " " + typeOf(column))
            .collect(Collectors.joining(", ")),
        COMPOSITE_KEYS.getOrDefault(name, columns.getFirst()),
        columns.stream().filter(FEW_VALUES.asMatchPredicate()).toList(),
        name.equals("lineitem") ? List.of("l_partkey, l_suppkey") : List.of(),
        Table.writeParts(
            dir.resolve(name),
            parts,
            part -> Iterables.transform(table.createGenerator(scale, part + 1, parts), Tpch::csv)));
  }

  private static String typeOf(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER, INTEGER -> "integer";
      case DATE -> "date";
      case DOUBLE -> "numeric(15,2)";
      case VARCHAR -> "text";
    };
  }

  /** The generator ends each value with a bar, and makes no quotation marks. */
  private static String csv(TpchEntity row) {
    String line = row.toLine();
    return '"' + line.substring(0, line.length() - 1).replace("|", "\",\"") + '"';
  }

  /** Each is one statement, with Q11's ties broken and its share fitted to the scale. */
  static List<String> queries(double scale) throws IOException {
    List<String> lines = new ArrayList<>();
    for (int number = 1; number <= QUERIES; number++) {
      String sql =
          Resources.toString(
              Resources.getResource(TpchTable.class, "queries/q" + number + ".sql"), UTF_8);
      lines.add(
          "Q%d: %s"
              .formatted(
                  number,
                  sql.replaceAll("--.*|;\\s*$", "")
                      .replaceAll("\\s+", " ")
                      .strip()
                      .replaceAll("CREATE OR REPLACE VIEW (\\w+) AS (.*);", "WITH $1 AS ($2)")
                      .replaceAll("decimal '(.*?)'", "CAST('$1' AS numeric(15,2))")
                      .replaceAll("date\\(('.*?')\\)", "DATE $1")
                      .replace("* 0.0001", "* %.10f".formatted(0.0001 / scale))
                      .replace("BY value DESC", "BY value DESC, ps_partkey")));
    }
    return lines;
  }
}
