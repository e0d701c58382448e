package winnow.cluster.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Table;
import winnow.base.row.TableIndex;
import winnow.base.row.Type;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.ColumnRules;
import winnow.cluster.ledger.catalog.OldCatalog;

/**
 * A change to one column, by the {@link ColumnRules}. It touches no stored row, and rows that were
 * checked before it can still be stored after it.
 */
public sealed interface ColumnCommand extends CatalogCommand {
  long table();

  String column();

  /** Whether a statement that lacks this command would store other values than it should. */
  static boolean changesValues(CatalogCommand command) {
    return command instanceof DropColumn || command instanceof SetDefault;
  }

  @Override
  default boolean canForbidWrites() {
    return changesValues(this);
  }

  /** The sequence number is the next to be given. */
  Table change(Table old, int position, long nextSeq);

  @Override
  default LedgerState apply(LedgerState state) {
    Table old = CatalogCommand.find(state, table());
    Table changed = change(old, ColumnRules.position(old, column()), state.order().numbered());
    Catalog catalog = OldCatalog.converted(state.catalog());
    return state.with(catalog.with(changed, state.index()));
  }

  record WidenColumn(long table, String column, Type type) implements ColumnCommand {
    @Override
    public Table change(Table old, int position, long nextSeq) {
      ColumnRules.requireWidening(old, position, type);
      return old.withWider(position, type);
    }
  }

  /** Its indexes go with it. */
  record DropColumn(long table, String column) implements ColumnCommand {
    @Override
    public Table change(Table old, int position, long nextSeq) {
      ColumnRules.requireDroppable(old, position);
      List<TableIndex> others =
          old.indexes().stream().filter(index -> !index.columns().contains(position)).toList();
      return old.withField(position, old.fields().get(position).dropped(nextSeq))
          .withIndexes(others);
    }
  }

  record AllowNulls(long table, String column) implements ColumnCommand {
    @Override
    public Table change(Table old, int position, long nextSeq) {
      ColumnRules.requireNullable(old, position);
      return old.withField(position, old.fields().get(position).withNotNull(false));
    }
  }

  /** A null value removes the default. */
  record SetDefault(long table, String column, @Nullable String value) implements ColumnCommand {
    @Override
    public Table change(Table old, int position, long nextSeq) {
      Table changed = old.withField(position, old.fields().get(position).withDefault(value));
      ColumnRules.requireNoDefaultInKey(changed);
      return changed;
    }
  }
}
