package winnow.cluster.ledger;

import java.util.List;
import winnow.base.row.Table;
import winnow.base.wire.StoredAs;

/** Changes to views, names and grants, by the rules of {@link Relations}. */
@StoredAs("winnow.ledger.RelationCommand")
public sealed interface RelationCommand extends CatalogCommand {
  Catalog change(Catalog catalog);

  @Override
  default LedgerState apply(LedgerState state) {
    return state.with(change(state.catalog()).at(state.index()));
  }

  record DefineView(View view, boolean replace) implements RelationCommand {
    @Override
    public Catalog change(Catalog catalog) {
      return Relations.define(catalog, view, replace);
    }
  }

  record DropView(String name) implements RelationCommand {
    @Override
    public Catalog change(Catalog catalog) {
      return Relations.dropView(catalog, name);
    }
  }

  /** Of a table or a view. */
  record Rename(String from, String to) implements RelationCommand {
    @Override
    public Catalog change(Catalog catalog) {
      return Relations.rename(catalog, from, to);
    }
  }

  record RenameColumn(long table, String from, String to) implements RelationCommand {
    @Override
    public Catalog change(Catalog catalog) {
      Table found = catalog.table(table);
      if (found == null) {
        throw CatalogCommit.conflict("it has been dropped");
      }
      return catalog.with(Relations.renameColumn(found, from, to), catalog.version());
    }
  }

  /** Adds some of a relation's grants, or removes them when not {@code granted}. */
  record Grant(String relation, List<String> texts, boolean granted) implements RelationCommand {
    @Override
    public Catalog change(Catalog catalog) {
      Relations.require(catalog, relation);
      return Relations.grant(catalog, relation, texts, granted);
    }
  }

  /** Adds a line to the {@link ChangeLog}. */
  record Log(long millis, String role, String statement) implements RelationCommand {
    @Override
    public Catalog change(Catalog catalog) {
      return ChangeLog.add(catalog, millis, role, statement);
    }
  }
}
