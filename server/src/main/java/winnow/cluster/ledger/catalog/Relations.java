package winnow.cluster.ledger.catalog;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;

/**
 * The rules that tie tables, views and their grants together. Tables and views share one set of
 * names and ids, what a view reads stays, and a grant ends with its relation.
 */
public final class Relations {
  public static final SqlState DEPENDED_ON = new SqlState("2BP01");
  public static final SqlState BAD_DEFINITION = new SqlState("42P16");

  private Relations() {}

  /** The columns of a table or view, or null if there is none. */
  public static @Nullable List<Field> fields(Catalog catalog, String name) {
    Table table = catalog.tables().get(name);
    if (table != null) {
      return table.fields();
    }
    View view = catalog.views().get(name);
    return view == null ? null : view.fields();
  }

  /** The id of the table or view with this name, if there is one. */
  public static @Nullable Long id(Catalog catalog, String name) {
    return fields(catalog, name) == null ? null : requireId(catalog, name);
  }

  public static long requireId(Catalog catalog, String name) {
    require(catalog, name);
    Table table = catalog.tables().get(name);
    return table != null ? table.id() : Objects.requireNonNull(catalog.views().get(name)).id();
  }

  /** The name of a table or view; null if it is dropped, or only staged. */
  public static @Nullable String name(Catalog catalog, long id) {
    Table table = catalog.table(id);
    if (table != null) {
      return Catalog.isStaged(table) ? null : table.name();
    }
    View view = catalog.views().get(id);
    return view == null ? null : view.name();
  }

  /** All tables, and then all views. */
  public static List<String> names(Catalog catalog) {
    return Stream.concat(
            catalog.tables().keySet().stream(), catalog.views().byName().keySet().stream())
        .toList();
  }

  public static List<Field> require(Catalog catalog, String name) {
    List<Field> fields = fields(catalog, name);
    if (fields == null) {
      throw new WinnowException(
          SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
    }
    return fields;
  }

  public static void requireFree(Catalog catalog, String name) {
    if (fields(catalog, name) != null) {
      throw new WinnowException(
          SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }
  }

  /** With just the tables and views of these names, whatever they read. For listings. */
  public static Catalog only(Catalog catalog, Collection<String> names) {
    Map<String, Table> tables = new TreeMap<>();
    names.forEach(name -> tables.computeIfAbsent(name, catalog.tables()::get));
    List<View> views = names.stream().map(catalog.views()::get).filter(Objects::nonNull).toList();
    return new Catalog(catalog.version(), TreePMap.from(tables), catalog.properties())
        .with(catalog.objects().withViews(ObjectSet.of(views)));
  }

  /** Adds a view, or gives the one with its id its query. */
  public static Catalog define(Catalog catalog, View view) {
    View old = catalog.views().get(view.id());
    if (old == null) {
      requireFree(catalog, view.name());
    } else if (old.hasQueryOf(view)) {
      return catalog;
    } else {
      requireColumnsKept(view.name(), old.fields(), view.fields());
    }
    for (View.Source source : view.reads().values()) {
      String name = requireName(catalog, source.id());
      if (require(catalog, name).size() < source.columns().size()) {
        throw Conflicts.conflict("\"" + name + "\" is not as it was");
      }
    }
    if (reached(catalog, view.sources()).contains(view.id())) {
      throw new WinnowException(
          new SqlState("42P17"), "view \"" + view.name() + "\" would read itself");
    }
    return catalog.with(view);
  }

  public static void requireColumnsKept(String view, List<Field> old, List<Field> fields) {
    if (fields.size() < old.size() || !fields.subList(0, old.size()).equals(old)) {
      throw new WinnowException(
          BAD_DEFINITION,
          "cannot drop, rename or change the type of a column of view \"" + view + "\"",
          "New columns can be added at the end. Otherwise, drop the view first.");
    }
  }

  /** The ids of these relations, and of all that the views among them show. */
  public static Set<Long> reached(Catalog catalog, Collection<Long> relations) {
    Set<Long> seen = new LinkedHashSet<>();
    for (Deque<Long> open = new ArrayDeque<>(relations); !open.isEmpty(); ) {
      long id = open.pop();
      View view = seen.add(id) ? catalog.views().get(id) : null;
      open.addAll(view == null ? List.of() : view.sources());
    }
    return seen;
  }

  /** The views that name this table or view themselves. */
  public static List<View> readers(Catalog catalog, long relation) {
    return catalog.views().all().stream().filter(one -> one.sources().contains(relation)).toList();
  }

  public static Catalog dropView(Catalog catalog, long id) {
    View view = catalog.views().get(id);
    if (view == null) {
      throw new WinnowException(SqlState.UNDEFINED_TABLE, "the view has been dropped");
    }
    Catalog released = release(catalog, id, view.name());
    return released.with(released.objects().withViews(catalog.views().without(id)));
  }

  /**
   * Ends the grants and rules of a relation that is about to be dropped, which no view may read.
   */
  public static Catalog release(Catalog catalog, long id, String name) {
    List<View> readers = readers(catalog, id);
    if (!readers.isEmpty()) {
      throw new WinnowException(
          DEPENDED_ON,
          "cannot drop \"%s\" because view \"%s\" depends on it"
              .formatted(name, readers.getFirst().name()),
          "Use DROP ... CASCADE to drop the dependent views too.");
    }
    return catalog
        .with(catalog.objects().with(id, TableLifetime.ENDLESS))
        .with(catalog.grants().withoutAllOf(id));
  }

  public static Catalog rename(Catalog catalog, long id, String to, Revision revision) {
    requireName(catalog, id);
    requireFree(catalog, to);
    Table table = catalog.table(id);
    return table != null
        ? catalog.with(table.withName(to), catalog.version())
        : catalog.with(Objects.requireNonNull(catalog.views().get(id)).as(to, revision));
  }

  public static Table renameColumn(Table table, String from, String to) {
    int position = table.indexOf(from);
    if (position < 0) {
      throw new WinnowException(
          SqlState.UNDEFINED_COLUMN, "column \"" + from + "\" does not exist");
    } else if (table.indexOf(to) >= 0) {
      throw new WinnowException(
          SqlState.DUPLICATE_COLUMN,
          "column \"" + to + "\" of relation \"" + table.name() + "\" already exists");
    }
    return table.withField(position, table.fields().get(position).withName(to));
  }

  /** For a command whose statement has found the relation, so that its absence is a conflict. */
  public static String requireName(Catalog catalog, long id) {
    String name = name(catalog, id);
    if (name == null) {
      throw Conflicts.droppedMeanwhile();
    }
    return name;
  }
}
