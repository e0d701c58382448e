package winnow.node;

import static java.util.stream.Collectors.joining;
import static winnow.query.sql.RelationOids.KEY_SUFFIX;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.Table;
import winnow.base.row.TableIndex;
import winnow.base.row.Type;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.LedgerState;
import winnow.query.sql.RelationOids;
import winnow.query.sql.catalog.SystemTable;

/**
 * The listings under the views of pg_catalog. Each name and oid is a column of its own, so that a
 * condition on it can narrow the listing.
 */
final class CatalogTables {
  private static final Field SEQ = new Field("_seq", Type.INT8, false);
  private static final List<Field> OF_RAW = List.of(SEQ, new Field("_excluded", Type.BOOL, false));
  private static final List<Field> OF_EXCLUDED =
      List.of(
          SEQ, new Field("_winner_seq", Type.INT8, false), new Field("_differs", Type.BOOL, false));

  /**
   * A row of pg_class.
   *
   * @param relation the table or view that it is or belongs to
   * @param added the columns after that relation's
   */
  private record Entry(
      long oid,
      String schema,
      String relation,
      String name,
      String kind,
      List<Field> own,
      List<Field> added) {
    Entry(
        long oid, String schema, String relation, String kind, List<Field> own, List<Field> added) {
      this(oid, schema, relation, relation, kind, own, added);
    }

    int columns() {
      return own.size() + added.size();
    }

    Stream<Attribute> attributes() {
      return IntStream.range(0, columns())
          .mapToObj(
              i ->
                  new Attribute(
                      this, i + 1, i < own.size() ? own.get(i) : added.get(i - own.size())));
    }
  }

  /** A row of pg_index. A table's key has one too. */
  private record ListedIndex(long oid, Table table, TableIndex index, boolean isKey) {
    static Stream<ListedIndex> of(Table table) {
      TableIndex key = new TableIndex(table.name() + KEY_SUFFIX, table.key());
      return Stream.concat(
          Stream.of(new ListedIndex(RelationOids.of(table) + RelationOids.INDEX, table, key, true)),
          table.indexes().stream()
              .map(index -> new ListedIndex(RelationOids.of(table, index), table, index, false)));
    }

    String numbers() {
      return index.columns().stream().map(at -> String.valueOf(at + 1)).collect(joining(" "));
    }

    String names() {
      return index.columnNames(table).stream()
          .map(Identifiers::quoteIfNeeded)
          .collect(joining(", "));
    }

    Entry entry(List<Field> fields) {
      List<Field> own =
          index.columns().stream().map(at -> at == TableIndex.SEQ ? SEQ : fields.get(at)).toList();
      return new Entry(oid, "public", table.name(), index.name(), "i", own, List.of());
    }
  }

  private record Attribute(Entry of, int number, Field field) {}

  private CatalogTables() {}

  static List<SystemTable> all() {
    return List.of(
        Listing.streaming("pg_catalog._tables", (state, _) -> tables(state))
            .oid("relid", RelationOids::of)
            .oid("index_oid", table -> RelationOids.of(table) + RelationOids.INDEX)
            .oid("constraint_oid", table -> RelationOids.of(table) + RelationOids.CONSTRAINT)
            .relation("name", Table::name)
            .relation("key_name", table -> table.name() + KEY_SUFFIX)
            .number("keys", table -> table.key().size())
            .text("key_numbers", table -> key(table, i -> String.valueOf(i + 1), " "))
            .text(
                "key_names",
                table ->
                    key(table, i -> Identifiers.quoteIfNeeded(table.fields().get(i).name()), ", ")),
        Listing.streaming(
                "pg_catalog._indexes", (state, _) -> tables(state).flatMap(ListedIndex::of))
            .oid("relid", one -> RelationOids.of(one.table))
            .oid("index_oid", ListedIndex::oid)
            .relation("name", one -> one.table.name())
            .relation("index_name", one -> one.index.name())
            .flag("is_key", ListedIndex::isKey)
            .number("keys", one -> one.index.columns().size())
            .text("key_numbers", ListedIndex::numbers)
            .text("key_names", ListedIndex::names),
        DefinitionTables.views(
            "pg_catalog._views",
            listing -> listing.oid("relid", shown -> RelationOids.of(shown.view()))),
        Listing.streaming("pg_catalog._classes", (state, _) -> entries(state))
            .oid("oid", Entry::oid)
            .identifier("oid_text", entry -> String.valueOf(entry.oid))
            .identifier("qualified", entry -> entry.schema + "." + entry.name())
            .relation("name", Entry::name)
            .relation("relation", Entry::relation)
            .text("schema", Entry::schema)
            .text("kind", Entry::kind)
            .number("columns", Entry::columns),
        Listing.streaming(
                "pg_catalog._attributes", (state, _) -> entries(state).flatMap(Entry::attributes))
            .oid("attrelid", column -> column.of.oid)
            .text("attname", column -> column.field.name())
            .number("atttypid", column -> column.field.type().oid())
            .number("attnum", Attribute::number)
            .number("digits", column -> column.field.type().precision())
            .number("scale", column -> column.field.type().scale())
            .flag("attnotnull", column -> column.of.kind.equals("r") && column.field.notNull())
            .textOrNull("default_text", CatalogTables::shownDefault));
  }

  private static Stream<Table> tables(LedgerState state) {
    return state.catalog().tables().values().stream().map(Table::visible);
  }

  /** As PostgreSQL shows it. */
  private static @Nullable String shownDefault(Attribute column) {
    String value = column.field.defaultValue();
    Kind kind = column.field.type().kind();
    if (value == null || !column.of.kind.equals("r")) {
      return null;
    } else if (kind == Kind.BOOL) {
      return String.valueOf(value.equals("t"));
    }
    return kind.isNumber() && value.matches("[0-9.]+")
        ? value
        : "'" + value.replace("'", "''") + "'::" + (kind == Kind.CHAR ? Type.TEXT : Type.of(kind));
  }

  private static String key(Table table, Function<Integer, String> column, String separator) {
    return table.key().stream().map(column).collect(joining(separator));
  }

  private static Stream<Entry> entries(LedgerState state) {
    return Stream.concat(
        tables(state).flatMap(CatalogTables::entriesOf),
        state.catalog().views().all().stream()
            .map(
                view ->
                    new Entry(
                        RelationOids.of(view),
                        "public",
                        view.name(),
                        view.materialized() ? "m" : "v",
                        view.fields(),
                        List.of())));
  }

  private static Stream<Entry> entriesOf(Table table) {
    long oid = RelationOids.of(table);
    String name = table.name();
    List<Field> fields = new ArrayList<>(table.fields());
    table
        .key()
        .forEach(i -> fields.set(i, new Field(fields.get(i).name(), fields.get(i).type(), true)));
    Stream<Entry> latest =
        table.isVersioned()
            ? Stream.of(
                new Entry(oid + RelationOids.LATEST, "latest", name, "v", fields, List.of()))
            : Stream.empty();
    Stream<Entry> usual =
        Stream.of(
            new Entry(oid, "public", name, "r", fields, List.of()),
            new Entry(oid + RelationOids.RAW, "raw", name, "v", fields, OF_RAW),
            new Entry(oid + RelationOids.EXCLUDED, "excluded", name, "v", fields, OF_EXCLUDED));
    return Streams.concat(usual, ListedIndex.of(table).map(index -> index.entry(fields)), latest);
  }
}
