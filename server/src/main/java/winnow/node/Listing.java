package winnow.node;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.LedgerState;
import winnow.query.engine.QueryEngine.SystemTable;
import winnow.query.sql.Schemas;

/** A table of the sys schema, declared column by column, with one row for each item. */
final class Listing<T> implements SystemTable {
  private static final Set<String> DEFINITIONS =
      Identifiers.words(
          "tables extents columns roles views view_columns view_reads grants privileges changes subscriptions meters coverage");

  private final String name;
  private final BiFunction<LedgerState, Schemas, List<T>> items;
  private final List<Field> fields = new ArrayList<>();
  private final List<Function<List<T>, Column>> columns = new ArrayList<>();

  Listing(String name, Function<LedgerState, List<T>> items) {
    this(name, (state, _) -> items.apply(state));
  }

  private Listing(String name, BiFunction<LedgerState, Schemas, List<T>> items) {
    this.name = name;
    this.items = items;
  }

  /** For items that hold texts which must be bound to be shown. */
  static <T> Listing<T> ofTexts(String name, BiFunction<LedgerState, Schemas, List<T>> items) {
    return new Listing<>(name, items);
  }

  Listing<T> number(String column, ToLongFunction<T> value) {
    return longs(column, Type.INT8, value);
  }

  Listing<T> time(String column, ToLongFunction<T> micros) {
    return longs(column, Type.TIMESTAMPTZ, micros);
  }

  Listing<T> flag(String column, Predicate<T> value) {
    return longs(column, Type.BOOL, item -> value.test(item) ? 1 : 0);
  }

  Listing<T> text(String column, Function<T, String> value) {
    fields.add(new Field(column, Type.TEXT, true));
    columns.add(all -> BytesColumn.of(all.stream().map(value).toArray(String[]::new)));
    return this;
  }

  private Listing<T> longs(String column, Type type, ToLongFunction<T> value) {
    fields.add(new Field(column, type, true));
    columns.add(all -> LongColumn.of(all.stream().mapToLong(value).toArray()));
    return this;
  }

  @Override
  public String schema() {
    return "sys";
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public boolean listsDefinitions() {
    return DEFINITIONS.contains(name);
  }

  @Override
  public List<Field> fields() {
    return fields;
  }

  @Override
  public Batch rows(LedgerState state, Schemas whole) {
    List<T> all = items.apply(state, whole);
    return new Batch(all.size(), columns.stream().map(column -> column.apply(all)).toList());
  }
}
