package winnow.cluster.ledger;

import java.util.List;
import java.util.Map;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.TableIndex;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.ChangeLog;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.cluster.ledger.catalog.Indexes;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.Revision;
import winnow.cluster.ledger.catalog.View;

/** Changes to views and names, by the rules of {@link Relations}. */
public sealed interface RelationCommand extends ObjectCommand {
  /** Makes a view, or replaces the query of the one with its id. */
  record PutView(View view) implements RelationCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      return Relations.define(catalog, view.as(view.name(), revision)).at(revision.version());
    }
  }

  /** Notes the types that a view's query gives, now that a table's column is wider. */
  record RetypeView(long view, List<Field> fields) implements RelationCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      View old = catalog.views().get(view);
      if (old == null) {
        throw Conflicts.droppedMeanwhile();
      }
      return catalog.with(old.withFields(fields, revision)).at(revision.version());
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

  record AddIndex(long table, TableIndex index) implements RelationCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      return catalog.with(
          Indexes.added(catalog, existing(catalog, table), index), revision.version());
    }
  }

  record RemoveIndex(long table, String name) implements RelationCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      return catalog.with(Indexes.removed(existing(catalog, table), name), revision.version());
    }
  }

  private static Table existing(Catalog catalog, long table) {
    Table found = catalog.table(table);
    if (found == null) {
      throw Conflicts.conflict("it has been dropped");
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
