package winnow.cluster.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.OldCatalog;
import winnow.cluster.ledger.catalog.Relations;

/** Changes to tables and properties. */
public sealed interface CatalogCommand extends Command
    permits CatalogCommand.CreateTable,
        CatalogCommand.DropTable,
        CatalogCommand.AddColumn,
        CatalogCommand.SetProperty,
        CatalogCommand.ReplaceProperty,
        CatalogCommand.Require,
        LifetimeCommand,
        ClosingCommand,
        ColumnCommand,
        ObjectCommand,
        OldRelationCommand,
        StagingCommand {
  /** Whether it can forbid a write that was allowed before it. */
  default boolean canForbidWrites() {
    return !(this instanceof StagingCommand.Publish
        || this instanceof AddColumn
        || this instanceof RelationCommand.RetypeView
        || this instanceof Require
        || (this instanceof SetProperty set && TableSources.owns(set.name()))
        || this instanceof RelationCommand.PutView
        || this instanceof RelationCommand.Log
        || this instanceof RoleCommand.AddGrants);
  }

  /** The table's id is this entry's index. */
  record CreateTable(
      String name, List<Field> fields, List<Integer> key, Map<String, String> options)
      implements CatalogCommand {
    /** Without options. */
    public CreateTable(String name, List<Field> fields, List<Integer> key) {
      this(name, fields, key, Map.of());
    }

    @Override
    public LedgerState apply(LedgerState state) {
      return add(state, new Table(state.index(), name, fields, key, options));
    }
  }

  record DropTable(long table) implements CatalogCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Table dropped = find(state, table);
      StoredSink.requireWritten(state, dropped);
      return state
          .with(
              Relations.release(SinkHistory.without(state.catalog(), table), table, dropped.name())
                  .without(dropped, state.index()))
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
      Table changed = old.withFields(fields);
      return state.with(state.catalog().with(changed, state.index()));
    }
  }

  /** Sets a property, or removes it when the value is null. */
  record SetProperty(String name, @Nullable String value) implements CatalogCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      if (value != null && TableSources.staysInDoubt(state, name)) {
        return state;
      }
      return state.with(
          OldCatalog.readIfAmong(List.of(name), state.catalog().withProperty(name, value)));
    }
  }

  /**
   * Sets a property if its value still begins as the new one does. Only releases up to 0.5.0 wrote
   * it.
   */
  record ReplaceProperty(String name, int sharedChars, String value) implements CatalogCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      String old = state.catalog().properties().get(name);
      return old != null && old.regionMatches(0, value, 0, sharedChars)
          ? new SetProperty(name, value).apply(state)
          : state;
    }
  }

  /** Changes nothing, and is rejected unless all the premises hold. */
  record Require(List<Premise> premises) implements CatalogCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Premise.require(premises, state.catalog());
      return state;
    }
  }

  static Table find(LedgerState state, long id) {
    Table table = state.catalog().table(id);
    if (table == null) {
      throw new WinnowException(SqlState.UNDEFINED_TABLE, "the table has been dropped");
    }
    return table;
  }

  /** Gives a table its name, which must be free. */
  static LedgerState add(LedgerState state, Table table) {
    Relations.requireFree(state.catalog(), table.name());
    return state.with(state.catalog().with(table, state.index()));
  }
}
