package winnow.cluster.ledger;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import winnow.base.row.Table;

/**
 * Follows the names that one commit's steps free and give, of tables, views and columns alike, and
 * leaves the marks that {@link Remakes} describes.
 */
final class Reuses {
  /** The marks that the steps have set so far, by their properties. */
  private final Map<String, Long> marks = new HashMap<>();

  private final Set<String> reused = new HashSet<>();
  private final Set<String> renamedTables = new HashSet<>();
  private final Set<String> replacedViews = new HashSet<>();
  private final Set<Long> dropped = new HashSet<>();

  /** Notes a step that was taken in this catalog. */
  void see(CatalogCommand step, Catalog before) {
    switch (step) {
      case StagingCommand.Publish(_, String name) -> give(Remakes.property(name), before);
      case RelationCommand.DefineView(View view, _) -> define(view, before);
      case RelationCommand.DropView(String name) -> free(Remakes.property(name));
      case CatalogCommand.DropTable(long id) -> drop(id, before);
      case RelationCommand.Rename(String from, String to) -> rename(from, to, before);
      case CatalogCommand.AddColumn add ->
          give(Remakes.property(add.table(), add.field().name()), before);
      case RelationCommand.RenameColumn(long table, String from, String to) -> {
        give(Remakes.property(table, to), before);
        free(Remakes.property(table, from));
      }
      default -> {}
    }
  }

  /** A view that gets another query is a new meaning of its name. */
  private void define(View view, Catalog before) {
    View old = View.find(before, view.name());
    if (old == null) {
      give(Remakes.property(view.name()), before);
    } else if (!old.equals(view)) {
      replace(Remakes.property(view.name()));
    }
  }

  private void replace(String property) {
    reused.add(property);
    replacedViews.add(property);
  }

  private void drop(long id, Catalog before) {
    dropped.add(id);
    Table table = before.table(id);
    if (table != null && !StagingCommand.isStaged(table)) {
      free(Remakes.property(table.name()));
    }
  }

  /**
   * A mark goes along, so that a table is never seen without the rows it was made with, and a
   * replaced view not through the views that follow it.
   */
  private void rename(String from, String to, Catalog before) {
    String old = Remakes.property(from);
    String property = Remakes.property(to);
    give(property, before);
    if (before.tables().containsKey(from)) {
      renamedTables.add(property);
    }
    if (replacedViews.remove(old)) {
      replace(property);
    }
    long first = marks.getOrDefault(old, Remakes.firstWatermark(before, from));
    if (first > 0) {
      marks.put(property, first);
    }
    free(old);
  }

  private void give(String property, Catalog before) {
    if (marks.containsKey(property) || before.properties().containsKey(property)) {
      reused.add(property);
    }
  }

  private void free(String property) {
    marks.put(property, 0L);
    reused.remove(property);
    renamedTables.remove(property);
    replacedViews.remove(property);
  }

  /** Whether a name is given again, which only a commit that numbers rows may do. */
  boolean any() {
    return !reused.isEmpty();
  }

  /**
   * With the marks, for a commit whose rows end at this number; 0 if it has none.
   *
   * @param written the tables that have those rows, under their new names
   */
  Catalog noteIn(Catalog catalog, long endSeq, List<Table> written) {
    Map<String, Long> all = new HashMap<>(marks);
    if (endSeq > 0) {
      reused.forEach(property -> all.put(property, endSeq));
      written.stream()
          .map(table -> Remakes.property(table.name()))
          .filter(renamedTables::contains)
          .forEach(property -> all.put(property, endSeq));
    }
    Catalog noted = catalog;
    for (Map.Entry<String, Long> mark : all.entrySet()) {
      noted = noted.withProperty(mark.getKey(), mark.getValue().toString());
    }
    for (long table : dropped) {
      for (String column : Relations.properties(noted, Remakes.property(table, "")).keySet()) {
        noted = noted.withProperty(column, null);
      }
    }
    return noted;
  }
}
