package winnow.cluster.ledger.catalog;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.wire.Envelope;
import winnow.base.wire.Former;

/**
 * A view as releases up to 0.5.0 had it. It is the catalog property {@code view/NAME}, holding an
 * {@link Envelope} in base 64, and then a space and the zone, if it has one.
 *
 * @param sql as it was written
 * @param reads the tables and views that it names, by the name that {@code sql} has for them
 * @param zone that of its constant times; null if a release before 0.5.0 made it
 */
public record OldView(
    String name, String sql, List<Field> fields, Map<String, Source> reads, @Nullable String zone) {
  private static final String PREFIX = "view/";
  private static final Envelope<Written> FORMAT = new Envelope<>("view", 1, Written.class);

  /** Also a view as releases before 0.5.0 logged it. */
  record Written(String name, String sql, List<OldField> fields, Map<String, Source> reads)
      implements Former<OldView> {
    @Override
    public OldView current() {
      return new Zoned(this, null).current();
    }
  }

  /** As 0.5.0 logged it. */
  record Zoned(Written view, @Nullable String zone) implements Former<OldView> {
    @Override
    public OldView current() {
      return new OldView(
          view.name,
          view.sql,
          view.fields.stream().map(OldField::current).toList(),
          view.reads,
          zone);
    }
  }

  /**
   * What a view reads, which it follows through renames.
   *
   * @param name the one that it has now
   * @param columns as they were when the view was made, so that {@code *} shows no later one
   */
  public record Source(String name, List<String> columns) {}

  public static @Nullable OldView find(Catalog catalog, String name) {
    String text = text(catalog, name);
    return text == null ? null : decode(text);
  }

  /** Its stored form. */
  public static @Nullable String text(Catalog catalog, String name) {
    return catalog.properties().get(PREFIX + name);
  }

  public static List<OldView> all(Catalog catalog) {
    return catalog.properties(PREFIX).values().stream().map(OldView::decode).toList();
  }

  private static OldView decode(String text) {
    String[] parts = text.split(" ", 2);
    Written view = FORMAT.open(Base64.getDecoder().decode(parts[0]));
    return new Zoned(view, parts.length == 1 ? null : parts[1]).current();
  }

  public List<String> sources() {
    return reads.values().stream().map(Source::name).toList();
  }

  /** The view once this table or view, which may be itself, has another name. */
  OldView renaming(String from, String to) {
    Map<String, Source> renamed = new TreeMap<>(reads);
    renamed.replaceAll(
        (_, source) -> source.name.equals(from) ? new Source(to, source.columns) : source);
    return new OldView(name.equals(from) ? to : name, sql, fields, renamed, zone);
  }

  Catalog storeIn(Catalog catalog) {
    Written written = new Written(name, sql, fields.stream().map(OldField::of).toList(), reads);
    String view = Base64.getEncoder().encodeToString(FORMAT.seal(written));
    return catalog.withProperty(PREFIX + name, zone == null ? view : view + " " + zone);
  }

  Catalog removeFrom(Catalog catalog) {
    return catalog.withProperty(PREFIX + name, null);
  }
}
