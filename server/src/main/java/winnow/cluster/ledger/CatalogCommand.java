package winnow.cluster.ledger;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.base.wire.StoredAs;

/** Changes to tables and properties. */
@StoredAs("winnow.ledger.CatalogCommand")
public sealed interface CatalogCommand extends Command {
  /** The table's id is this entry's index. */
  record CreateTable(String name, List<Field> fields, List<Integer> key) implements CatalogCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      TreePMap<String, Table> tables = state.catalog().tables();
      if (tables.containsKey(name)) {
        throw new WinnowException(
            SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
      }
      return put(state, tables.plus(name, new Table(state.index(), name, fields, key)));
    }
  }

  record DropTable(long table) implements CatalogCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return put(state, state.catalog().tables().minus(find(state, table).name()))
          .with(state.extents().drop(table, state.watermark()));
    }
  }

  record AddColumn(long table, Field field) implements CatalogCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Table old = find(state, table);
      if (old.indexOf(field.name()) >= 0) {
        throw new WinnowException(
            SqlState.DUPLICATE_COLUMN,
            "column \"" + field.name() + "\" of relation \"" + old.name() + "\" already exists");
      }
      List<Field> fields = new ArrayList<>(old.fields());
      fields.add(field);
      Table changed = new Table(table, old.name(), fields, old.key());
      return put(state, state.catalog().tables().plus(old.name(), changed));
    }
  }

  /** Sets a property, or removes it when the value is null. */
  record SetProperty(String name, @Nullable String value) implements CatalogCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Catalog old = state.catalog();
      return state.with(
          new Catalog(
              old.version(),
              old.tables(),
              value == null ? old.properties().minus(name) : old.properties().plus(name, value)));
    }
  }

  static Table find(LedgerState state, long id) {
    Table table = state.catalog().table(id);
    if (table == null) {
      throw new WinnowException(SqlState.UNDEFINED_TABLE, "the table has been dropped");
    }
    return table;
  }

  private static LedgerState put(LedgerState state, TreePMap<String, Table> tables) {
    return state.with(new Catalog(state.index(), tables, state.catalog().properties()));
  }
}
