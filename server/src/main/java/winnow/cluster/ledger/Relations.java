package winnow.cluster.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;

/**
 * The rules that tie tables, views and their grants together. Tables and views share one set of
 * names, what a view reads stays, and a grant follows its relation and ends with it. A grant is the
 * property {@code grant/"RELATION"/TEXT}, whose text only the front doors read.
 */
public final class Relations {
  public static final SqlState DEPENDED_ON = new SqlState("2BP01");
  public static final SqlState BAD_DEFINITION = new SqlState("42P16");

  private Relations() {}

  /** The properties whose names begin with this. */
  public static SortedMap<String, String> properties(Catalog catalog, String prefix) {
    return catalog.properties().subMap(prefix, prefix + Character.MAX_VALUE);
  }

  /** The columns of a table or view, or null if there is none. */
  public static @Nullable List<Field> fields(Catalog catalog, String name) {
    Table table = catalog.tables().get(name);
    if (table != null) {
      return table.fields();
    }
    View view = View.find(catalog, name);
    return view == null ? null : view.fields();
  }

  /** All tables, and then all views. */
  public static List<String> names(Catalog catalog) {
    return Stream.concat(
            catalog.tables().keySet().stream(), View.all(catalog).stream().map(View::name))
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

  public static String grantPrefix(String relation) {
    return "grant/\"" + relation.replace("\"", "\"\"") + "\"/";
  }

  /** Without these relations, whatever reads them. For listings. */
  public static Catalog hiding(Catalog catalog, Predicate<String> hidden) {
    Catalog rest = catalog;
    for (Table table : catalog.tables().values()) {
      rest = hidden.test(table.name()) ? rest.without(table, rest.version()) : rest;
    }
    for (View view : View.all(catalog)) {
      rest = hidden.test(view.name()) ? view.removeFrom(rest) : rest;
    }
    return rest;
  }

  static Catalog define(Catalog catalog, View view, boolean replace) {
    View old = replace ? View.find(catalog, view.name()) : null;
    if (old == null) {
      requireFree(catalog, view.name());
    } else if (view.fields().size() < old.fields().size()
        || !view.fields().subList(0, old.fields().size()).equals(old.fields())) {
      throw new WinnowException(
          BAD_DEFINITION,
          "cannot drop, rename or change the type of a column of view \"" + view.name() + "\"",
          "New columns can be added at the end. Otherwise, drop the view first.");
    }
    for (View.Source source : view.reads().values()) {
      if (require(catalog, source.name()).size() < source.columns().size()) {
        throw CatalogCommit.conflict("\"" + source.name() + "\" is not as it was");
      }
    }
    Set<String> seen = new HashSet<>();
    for (Deque<String> open = new ArrayDeque<>(view.sources()); !open.isEmpty(); ) {
      View below = seen.add(open.getFirst()) ? View.find(catalog, open.getFirst()) : null;
      open.removeFirst();
      open.addAll(below == null ? List.of() : below.sources());
    }
    if (seen.contains(view.name())) {
      throw new WinnowException(
          new SqlState("42P17"), "view \"" + view.name() + "\" would read itself");
    }
    return view.storeIn(catalog);
  }

  static Catalog dropView(Catalog catalog, String name) {
    View view = View.find(catalog, name);
    if (view == null) {
      throw new WinnowException(SqlState.UNDEFINED_TABLE, "view \"" + name + "\" does not exist");
    }
    return view.removeFrom(release(catalog, name));
  }

  /** Ends the grants of a relation that is about to be dropped, which no view may read. */
  static Catalog release(Catalog catalog, String name) {
    List<View> readers = View.reading(catalog, name);
    if (!readers.isEmpty()) {
      throw new WinnowException(
          DEPENDED_ON,
          "cannot drop \"%s\" because view \"%s\" depends on it"
              .formatted(name, readers.getFirst().name()),
          "Use DROP ... CASCADE to drop the dependent views too.");
    }
    return grant(catalog, name, grants(catalog, name), false);
  }

  static Catalog rename(Catalog catalog, String from, String to) {
    require(catalog, from);
    requireFree(catalog, to);
    Table table = catalog.tables().get(from);
    Catalog next =
        table == null
            ? catalog
            : catalog.with(
                new Table(table.id(), to, table.fields(), table.key()), catalog.version());
    for (View view : View.all(catalog)) {
      if (view.name().equals(from) || view.sources().contains(from)) {
        next = view.renaming(from, to).storeIn(view.removeFrom(next));
      }
    }
    List<String> grants = grants(catalog, from);
    return grant(grant(next, from, grants, false), to, grants, true);
  }

  static Table renameColumn(Table table, String from, String to) {
    int position = table.indexOf(from);
    if (position < 0) {
      throw new WinnowException(
          SqlState.UNDEFINED_COLUMN, "column \"" + from + "\" does not exist");
    } else if (table.indexOf(to) >= 0) {
      throw new WinnowException(
          SqlState.DUPLICATE_COLUMN,
          "column \"" + to + "\" of relation \"" + table.name() + "\" already exists");
    }
    List<Field> fields = new ArrayList<>(table.fields());
    fields.set(
        position, new Field(to, fields.get(position).type(), fields.get(position).notNull()));
    return new Table(table.id(), table.name(), fields, table.key());
  }

  /** The texts of a relation's grants. */
  public static List<String> grants(Catalog catalog, String relation) {
    String prefix = grantPrefix(relation);
    return properties(catalog, prefix).keySet().stream()
        .map(name -> name.substring(prefix.length()))
        .toList();
  }

  static Catalog grant(Catalog catalog, String relation, List<String> texts, boolean granted) {
    Catalog next = catalog;
    for (String text : texts) {
      next = next.withProperty(grantPrefix(relation) + text, granted ? "" : null);
    }
    return next;
  }
}
