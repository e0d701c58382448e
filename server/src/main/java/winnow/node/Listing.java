package winnow.node;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Effort;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.vector.Vectors;
import winnow.query.sql.Schemas;
import winnow.query.sql.catalog.SystemTable;

/** A system table, declared column by column, with one row for each item. */
public final class Listing<T> implements SystemTable {
  /** What an item takes until its row is made, beside the texts that the catalog holds anyway. */
  private static final int ITEM_BYTES = 64;

  private static final int BATCH_ROWS = 1024;

  private interface Items<T> {
    Stream<T> of(LedgerState state, Schemas whole, LongPredicate mayRead);
  }

  private final String schema;
  private final String name;
  private final Items<T> items;
  private final Map<Integer, Identifier> identifiers = new HashMap<>();
  private final List<Function<T, String>> texts = new ArrayList<>();
  private final List<Field> fields = new ArrayList<>();
  private final List<Function<List<T>, Column>> columns = new ArrayList<>();
  private boolean isPublic;

  Listing(String name, Function<LedgerState, List<T>> items) {
    this("sys." + name, (state, _, _) -> items.apply(state).stream());
  }

  private Listing(String qualifiedName, Items<T> items) {
    this.schema = qualifiedName.substring(0, qualifiedName.indexOf('.'));
    this.name = qualifiedName.substring(schema.length() + 1);
    this.items = items;
  }

  /** For items that are too many to make at once. */
  public static <T> Listing<T> streaming(
      String qualifiedName, BiFunction<LedgerState, Schemas, Stream<T>> items) {
    return new Listing<>(qualifiedName, (state, whole, _) -> items.apply(state, whole));
  }

  /** For items that depend on which tables their user may read whole. */
  static <T> Listing<T> byRights(
      String qualifiedName, BiFunction<LedgerState, LongPredicate, Stream<T>> items) {
    return new Listing<>(qualifiedName, (state, _, mayRead) -> items.apply(state, mayRead));
  }

  /** See {@link #isPublic}. */
  Listing<T> forEveryone() {
    isPublic = true;
    return this;
  }

  /** The name of the table or view that the row is about, or of its key. */
  public Listing<T> relation(String column, Function<T, String> value) {
    identifiers.put(fields.size(), Identifier.NAME);
    return text(column, value);
  }

  /** One of that relation's oids. */
  Listing<T> oid(String column, ToLongFunction<T> value) {
    identifiers.put(fields.size(), Identifier.OTHER);
    return number(column, value);
  }

  /** Such an oid as text, or such a name with its schema. */
  Listing<T> identifier(String column, Function<T, String> value) {
    identifiers.put(fields.size(), Identifier.OTHER);
    return text(column, value);
  }

  public Listing<T> number(String column, ToLongFunction<T> value) {
    return longs(column, Type.INT8, value);
  }

  /** NULL in the items that do not show it. */
  Listing<T> numberIf(String column, Predicate<T> shows, ToLongFunction<T> value) {
    fields.add(new Field(column, Type.INT8, false));
    columns.add(
        all -> {
          ColumnBuilder values = new ColumnBuilder(Type.Form.LONG, all.size());
          for (T item : all) {
            if (shows.test(item)) {
              values.addLong(value.applyAsLong(item));
            } else {
              values.addNull();
            }
          }
          return values.build();
        });
    return this;
  }

  Listing<T> time(String column, ToLongFunction<T> micros) {
    return longs(column, Type.TIMESTAMPTZ, micros);
  }

  Listing<T> flag(String column, Predicate<T> value) {
    return longs(column, Type.BOOL, item -> value.test(item) ? 1 : 0);
  }

  Listing<T> text(String column, Function<T, String> value) {
    texts.add(value);
    fields.add(new Field(column, Type.TEXT, true));
    columns.add(all -> BytesColumn.of(all.stream().map(value).toArray(String[]::new)));
    return this;
  }

  Listing<T> textOrNull(String column, Function<T, @Nullable String> value) {
    texts.add(item -> Objects.requireNonNullElse(value.apply(item), ""));
    fields.add(new Field(column, Type.TEXT, false));
    columns.add(
        all -> {
          ColumnBuilder values = new ColumnBuilder(Type.Form.BYTES, all.size());
          for (T item : all) {
            Optional.ofNullable(value.apply(item))
                .ifPresentOrElse(values::addString, values::addNull);
          }
          return values.build();
        });
    return this;
  }

  private Listing<T> longs(String column, Type type, ToLongFunction<T> value) {
    fields.add(new Field(column, type, true));
    columns.add(all -> LongColumn.of(all.stream().mapToLong(value).toArray()));
    return this;
  }

  @Override
  public String schema() {
    return schema;
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public boolean isPublic() {
    return isPublic;
  }

  @Override
  public List<Field> fields() {
    return fields;
  }

  @Override
  public Map<Integer, Identifier> identifiers() {
    return identifiers;
  }

  @Override
  public Batches rows(LedgerState state, Schemas whole, LongPredicate mayRead) {
    Iterator<T> rest = items.of(state, whole, mayRead).iterator();
    return () -> rest.hasNext() ? nextBatch(rest) : null;
  }

  private Batch nextBatch(Iterator<T> rest) {
    List<T> some = new ArrayList<>();
    long bytes = 0;
    while (rest.hasNext() && some.size() < BATCH_ROWS && bytes < Vectors.BATCH_BYTES) {
      some.add(rest.next());
      bytes += ITEM_BYTES + (long) Long.BYTES * fields.size();
      for (Function<T, String> text : texts) {
        bytes += text.apply(some.getLast()).length();
      }
    }
    Effort.check();
    Effort.allocating(bytes);
    return new Batch(some.size(), columns.stream().map(column -> column.apply(some)).toList());
  }
}
