package winnow.cluster.ledger.catalog;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;

/** The old rules for tables, views and grants, which all went by name. */
public final class OldRelations {
  private OldRelations() {}

  /** The columns of a table or view, or null if there is none. */
  static @Nullable List<Field> fields(Catalog catalog, String name) {
    Table table = catalog.tables().get(name);
    if (table != null) {
      return table.fields();
    }
    OldView view = OldView.find(catalog, name);
    return view == null ? null : view.fields();
  }

  public static List<Field> require(Catalog catalog, String name) {
    OldView view = OldView.find(catalog, name);
    return view == null ? Relations.require(catalog, name) : view.fields();
  }

  public static void requireFree(Catalog catalog, String name) {
    if (fields(catalog, name) != null) {
      throw new WinnowException(SqlState.DUPLICATE_TABLE, name + " is taken");
    }
  }

  static String grantPrefix(String relation) {
    return "grant/\"" + relation.replace("\"", "\"\"") + "\"/";
  }

  public static Catalog define(Catalog catalog, OldView view, boolean replace) {
    OldView old = replace ? OldView.find(catalog, view.name()) : null;
    if (old == null) {
      requireFree(catalog, view.name());
    } else {
      Relations.requireColumnsKept(view.name(), old.fields(), view.fields());
    }
    for (OldView.Source source : view.reads().values()) {
      if (require(catalog, source.name()).size() < source.columns().size()) {
        throw Conflicts.conflict("\"" + source.name() + "\" is not as it was");
      }
    }
    Set<String> seen = new HashSet<>();
    for (Deque<String> open = new ArrayDeque<>(view.sources()); !open.isEmpty(); ) {
      OldView below = seen.add(open.getFirst()) ? OldView.find(catalog, open.getFirst()) : null;
      open.removeFirst();
      open.addAll(below == null ? List.of() : below.sources());
    }
    if (seen.contains(view.name())) {
      throw new WinnowException(
          new SqlState("42P17"), "view \"" + view.name() + "\" would read itself");
    }
    return view.storeIn(catalog);
  }

  public static Catalog dropView(Catalog catalog, String name) {
    OldView view = OldView.find(catalog, name);
    if (view == null) {
      throw new WinnowException(SqlState.UNDEFINED_TABLE, "view \"" + name + "\" does not exist");
    }
    return view.removeFrom(release(catalog, name));
  }

  /** Ends the grants of a relation that is about to be dropped, which no view may read. */
  public static Catalog release(Catalog catalog, String name) {
    if (OldView.all(catalog).stream().anyMatch(view -> view.sources().contains(name))) {
      throw new WinnowException(Relations.DEPENDED_ON, "a view reads " + name);
    }
    return grant(catalog, name, grants(catalog, name), false);
  }

  public static Catalog rename(Catalog catalog, String from, String to) {
    require(catalog, from);
    requireFree(catalog, to);
    Table table = catalog.tables().get(from);
    Catalog next =
        table == null
            ? catalog
            : catalog.with(
                new Table(table.id(), to, table.fields(), table.key()), catalog.version());
    for (OldView view : OldView.all(catalog)) {
      if (view.name().equals(from) || view.sources().contains(from)) {
        next = view.renaming(from, to).storeIn(view.removeFrom(next));
      }
    }
    List<String> grants = grants(catalog, from);
    return grant(grant(next, from, grants, false), to, grants, true);
  }

  /** The texts of a relation's grants. */
  static List<String> grants(Catalog catalog, String relation) {
    String prefix = grantPrefix(relation);
    return catalog.properties(prefix).keySet().stream()
        .map(name -> name.substring(prefix.length()))
        .toList();
  }

  public static Catalog grant(
      Catalog catalog, String relation, List<String> texts, boolean granted) {
    Catalog next = catalog;
    for (String text : texts) {
      next = next.withProperty(grantPrefix(relation) + text, granted ? "" : null);
    }
    return next;
  }
}
