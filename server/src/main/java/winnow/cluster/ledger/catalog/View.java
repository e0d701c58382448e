package winnow.cluster.ledger.catalog;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;

/**
 * A saved query.
 *
 * @param sql as it was written
 * @param reads the tables and views that it names, by the name that {@code sql} has for them
 * @param zone that of its constant times; null if a release before 0.5.0 made it
 * @param materialized whether its groups are kept. Its query is then never replaced.
 */
public record View(
    long id,
    String name,
    Revision revision,
    String sql,
    List<Field> fields,
    Map<String, Source> reads,
    @Nullable String zone,
    boolean materialized)
    implements CatalogObject {
  /**
   * A table or view that it reads, under whatever name.
   *
   * @param columns as they were when the view was made, so that {@code *} shows no later one. One
   *     that was dropped by then has the empty name.
   */
  public record Source(long id, List<String> columns) {
    /** The name that it has now, in a catalog that has the view. */
    public String name(Catalog catalog) {
      return Objects.requireNonNull(Relations.name(catalog, id));
    }
  }

  public List<Long> sources() {
    return reads.values().stream().map(Source::id).toList();
  }

  public boolean hasQueryOf(View other) {
    return equals(other.as(name, revision));
  }

  public View as(String newName, Revision changed) {
    return new View(id, newName, changed, sql, fields, reads, zone, materialized);
  }

  public View withFields(List<Field> retyped, Revision changed) {
    return new View(id, name, changed, sql, retyped, reads, zone, materialized);
  }

  /** See {@link CatalogItem#withIds}. */
  public View withIds(LongUnaryOperator newId) {
    Map<String, Source> moved = new TreeMap<>(reads);
    moved.replaceAll((_, source) -> new Source(newId.applyAsLong(source.id), source.columns));
    return new View(
        newId.applyAsLong(id), name, revision.restored(), sql, fields, moved, zone, materialized);
  }
}
