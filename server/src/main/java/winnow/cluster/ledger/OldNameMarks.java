package winnow.cluster.ledger;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import winnow.base.row.Table;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.OldTableMarks;
import winnow.cluster.ledger.catalog.OldView;

/**
 * Follows the names that one commit's steps free and give, of tables, views and columns alike, and
 * leaves the marks that {@link OldTableMarks} describes.
 */
public final class OldNameMarks {
  /** The marks that the steps have set so far, by their properties. */
  private final Map<String, Long> marks = new HashMap<>();

  private final Set<String> reused = new HashSet<>();
  private final Set<String> renamedTables = new HashSet<>();
  private final Set<String> replacedViews = new HashSet<>();
  private final Set<Long> dropped = new HashSet<>();

  /** Notes a step that was taken in this catalog. */
  void see(CatalogCommand step, Catalog before) {
    switch (step) {
      case StagingCommand.Publish(_, String name) -> give(OldTableMarks.property(name), before);
      case OldRelationCommand.DefineView(OldView view, _) -> define(view, before);
      case OldRelationCommand.DropView(String name) -> free(OldTableMarks.property(name));
      case CatalogCommand.DropTable(long id) -> drop(id, before);
      case OldRelationCommand.Rename(String from, String to) -> rename(from, to, before);
      case CatalogCommand.AddColumn add ->
          give(OldTableMarks.property(add.table(), add.field().name()), before);
      case RelationCommand.RenameColumn(long table, String from, String to) -> {
        give(OldTableMarks.property(table, to), before);
        free(OldTableMarks.property(table, from));
      }
      default -> {}
    }
  }

  /** A view that gets another query is a new meaning of its name. */
  private void define(OldView view, Catalog before) {
    OldView old = OldView.find(before, view.name());
    if (old == null) {
      give(OldTableMarks.property(view.name()), before);
    } else if (!old.equals(view)) {
      replace(OldTableMarks.property(view.name()));
    }
  }

  private void replace(String property) {
    reused.add(property);
    replacedViews.add(property);
  }

  private void drop(long id, Catalog before) {
    dropped.add(id);
    Table table = before.table(id);
    if (table != null && !Catalog.isStaged(table)) {
      free(OldTableMarks.property(table.name()));
    }
  }

  /**
   * A mark goes along, so that a table is never seen without the rows it was made with, and a
   * replaced view not through the views that follow it.
   */
  private void rename(String from, String to, Catalog before) {
    String old = OldTableMarks.property(from);
    String property = OldTableMarks.property(to);
    give(property, before);
    if (before.tables().containsKey(from)) {
      renamedTables.add(property);
    }
    if (replacedViews.remove(old)) {
      replace(property);
    }
    long first = marks.getOrDefault(old, OldTableMarks.firstWatermark(before, from));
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
          .map(table -> OldTableMarks.property(table.name()))
          .filter(renamedTables::contains)
          .forEach(property -> all.put(property, endSeq));
    }
    Catalog noted = catalog;
    for (Map.Entry<String, Long> mark : all.entrySet()) {
      noted = noted.withProperty(mark.getKey(), mark.getValue().toString());
    }
    for (long table : dropped) {
      for (String column : noted.properties(OldTableMarks.property(table, "")).keySet()) {
        noted = noted.withProperty(column, null);
      }
    }
    return noted;
  }
}
