package winnow.tools.client;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.Type;
import winnow.base.value.Identifiers;
import winnow.door.message.TimeSpelling;

/** Tables' definitions, as a client reads and writes them. */
public final class Schema {
  private record Column(
      long table, String tableName, Field field, int keyPosition, String timeOfDay) {}

  private Schema() {}

  public static List<Table> tables(Client client) throws SQLException, IOException {
    return client.retrying(Schema::tables);
  }

  /** Oldest first. Reading the watermark brings the node's catalog up to date. */
  public static List<Table> tables(Connection open) throws SQLException {
    Map<Long, List<Column>> tables =
        Client.query(
                open,
                "SELECT *, watermark() FROM sys.columns ORDER BY table_id, position",
                Schema::column)
            .stream()
            .collect(Collectors.groupingBy(Column::table, LinkedHashMap::new, Collectors.toList()));
    return tables.values().stream().map(Schema::table).toList();
  }

  private static Column column(ResultSet row) throws SQLException {
    Type type =
        new Type(kind(row.getInt("type_oid")), row.getInt("precision"), row.getInt("scale"));
    String spelling = ifListed(row, TableOption.TIME_OF_DAY.sqlName());
    Field field =
        new Field(row.getString("name"), type, row.getBoolean("not_null"))
            .withDefault(ifListed(row, "default_value"));
    return new Column(
        row.getLong("table_id"),
        row.getString("table_name"),
        field,
        row.getInt("key_position"),
        Objects.requireNonNullElse(spelling, TimeSpelling.UNKNOWN.word()));
  }

  /** Nodes of earlier releases lack some columns. */
  private static @Nullable String ifListed(ResultSet row, String column) throws SQLException {
    ResultSetMetaData listed = row.getMetaData();
    for (int at = 1; at <= listed.getColumnCount(); at++) {
      if (listed.getColumnName(at).equals(column)) {
        return row.getString(at);
      }
    }
    return null;
  }

  private static Kind kind(int oid) {
    return Arrays.stream(Kind.values()).filter(kind -> kind.oid() == oid).findAny().orElseThrow();
  }

  private static Table table(List<Column> columns) {
    List<Integer> key =
        IntStream.range(0, columns.size())
            .filter(i -> columns.get(i).keyPosition() > 0)
            .boxed()
            .sorted(Comparator.comparingInt(i -> columns.get(i).keyPosition()))
            .toList();
    Column first = columns.getFirst();
    Map<String, String> options =
        key.isEmpty()
            ? Map.of()
            : Map.of(TableOption.TIME_OF_DAY.sqlName(), columns.get(key.getFirst()).timeOfDay());
    return new Table(
        first.table(),
        first.tableName(),
        columns.stream().map(Column::field).toList(),
        key,
        options);
  }

  /** A try whose answer was lost may have made it already. */
  public static void create(Client client, Table table) throws SQLException, IOException {
    client.retrying(
        open -> {
          Client.execute(open, definition(table).replaceFirst("TABLE", "TABLE IF NOT EXISTS"));
          return true;
        });
  }

  /**
   * Without a key, the statement has a blank for the user to fill in. A dropped column is made and
   * dropped again, so that the others get their positions.
   */
  public static String definition(Table table) {
    Table all = table.withAllColumns();
    StringJoiner drops =
        new StringJoiner(", ", "; ALTER TABLE " + Identifiers.quoteIfNeeded(table.name()) + " ", "")
            .setEmptyValue("");
    IntStream.range(0, table.fields().size())
        .filter(at -> table.fields().get(at).isDropped())
        .forEach(at -> drops.add("DROP " + Identifiers.quote(all.fields().get(at).name())));
    return creation(all) + drops;
  }

  private static String creation(Table table) {
    String columns =
        table.fields().stream()
            .map(
                f ->
                    "  "
                        + Identifiers.quoteIfNeeded(f.name())
                        + " "
                        + f.type()
                        + (f.defaultValue() == null
                            ? ""
                            : " DEFAULT " + Client.literal(f.defaultValue()))
                        + (f.notNull() ? " NOT NULL" : "")
                        + ",\n")
            .collect(joining());
    String key =
        table.key().isEmpty()
            ? "<the columns that make a row the same row>"
            : names(table.key().stream().map(table.fields()::get).toList());
    return "CREATE TABLE "
        + Identifiers.quoteIfNeeded(table.name())
        + " (\n"
        + columns
        + "  PRIMARY KEY ("
        + key
        + "))"
        + fixedOptions(table);
  }

  /** The others would begin to change the rows that are being put back. */
  private static String fixedOptions(Table table) {
    StringJoiner options = new StringJoiner(", ", " WITH (", ")").setEmptyValue("");
    for (TableOption option : TableOption.values()) {
      String value = table.shownOptions().get(option.sqlName());
      if (option.isFixed() && value != null) {
        options.add(option.sqlName() + " = " + Identifiers.quote(value));
      }
    }
    return options.toString();
  }

  /** What follows COPY. */
  public static String target(Table table, List<Field> fields) {
    return Identifiers.quoteIfNeeded(table.name()) + " (" + names(fields) + ")";
  }

  public static String names(List<Field> fields) {
    return fields.stream()
        .map(field -> Identifiers.quoteIfNeeded(field.name()))
        .collect(joining(", "));
  }
}
