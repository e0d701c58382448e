package winnow.cluster.ledger;

import java.util.Set;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.ClosedPeriod;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.cluster.ledger.catalog.OldCatalog;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.TableLifetime;

/** Changes to a table's {@link ClosedPeriod}. */
public sealed interface ClosingCommand extends CatalogCommand {
  Set<Kind> TIME_KINDS = Set.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);
  Set<Kind> INTEGER_KINDS = Set.of(Kind.INT2, Kind.INT4, Kind.INT8);

  /**
   * Raises the bound. Its entry is also a fence, so no later one numbers rows whose writer has not
   * checked them against the bound.
   */
  record CloseBefore(long table, int column, long bound) implements ClosingCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Catalog catalog = OldCatalog.converted(state.catalog());
      TableLifetime old = catalog.objects().lifetimeOf(table);
      requireClosable(CatalogCommand.find(state, table), old.closed(), column);
      if (bound <= old.closed().bound()) {
        return state;
      }
      long freed = old.floor().freed();
      long seq = Math.max(freed, state.extents().endSeqOf(table));
      ClosedPeriod closed =
          new ClosedPeriod(column, old.closed().closings())
              .plus(new ClosedPeriod.Closing(bound, seq), freed);
      return new OrderCommand.Fence(state.index())
          .apply(state.with(catalog.with(catalog.objects().with(table, old.with(closed)))));
    }
  }

  /** Keeps a rule from closing a period after an admin has changed it. */
  record RequireCloseAfter(long table, String after) implements ClosingCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      if (!after.equals(CatalogCommand.find(state, table).option(TableOption.CLOSE_AFTER))) {
        throw Conflicts.conflict("it has another close_after");
      }
      return state;
    }
  }

  /** Throws unless a table with these closings can be closed by the column at this position. */
  static void requireClosable(Table table, ClosedPeriod closed, int column) {
    require(table.key().contains(column), "only a column of the primary key can be closed");
    require(
        column != table.column(TableOption.VERSION_COLUMN), "the version column cannot be closed");
    Field field = table.fields().get(column);
    require(
        TIME_KINDS.contains(field.type().kind()) || INTEGER_KINDS.contains(field.type().kind()),
        "only a date, a timestamp or an integer can be closed, and \"%s\" is of type %s"
            .formatted(field.name(), field.type()));
    int chosen = closed.column() >= 0 ? closed.column() : table.column(TableOption.CLOSE_COLUMN);
    if (chosen >= 0) {
      require(
          chosen == column,
          "table \"%s\" is closed by \"%s\", and can have no second such column"
              .formatted(table.name(), table.fields().get(chosen).name()));
    }
  }

  private static void require(boolean holds, String message) {
    if (!holds) {
      throw new WinnowException(Relations.BAD_DEFINITION, message);
    }
  }
}
