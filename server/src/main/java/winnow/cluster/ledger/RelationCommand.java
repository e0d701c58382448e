package winnow.cluster.ledger;

import java.util.List;
import java.util.Map;
import winnow.base.row.Table;
import winnow.cluster.ledger.catalog.Revision;

/** Changes to views and names, by the rules of {@link Relations}. */
public sealed interface RelationCommand extends ObjectCommand {
  /** Makes a view, or replaces the query of the one with its id. */
  record PutView(View view) implements RelationCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      return Relations.define(catalog, view.as(view.name(), revision)).at(revision.version());
    }
  }

  record RemoveView(long view) implements RelationCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      return Relations.dropView(catalog, view).at(revision.version());
    }
  }

  /** Of a table or a view. */
  record SetName(long relation, String name) implements RelationCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      return Relations.rename(catalog, relation, name, revision).at(revision.version());
    }
  }

  record RenameColumn(long table, String from, String to) implements RelationCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      return catalog.with(
          Relations.renameColumn(existing(catalog, table), from, to), revision.version());
    }
  }

  /** Sets some of {@link Table#options}, and removes others. */
  record SetOptions(long table, Map<String, String> set, List<String> reset)
      implements RelationCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      return catalog.with(existing(catalog, table).withOptions(set, reset), revision.version());
    }
  }

  private static Table existing(Catalog catalog, long table) {
    Table found = catalog.table(table);
    if (found == null) {
      throw CatalogCommit.conflict("it has been dropped");
    }
    return found;
  }

  /** Adds a line to the {@link ChangeLog}. */
  record Log(long millis, String role, String statement) implements RelationCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      return ChangeLog.add(catalog, millis, role, statement).at(revision.version());
    }
  }
}
