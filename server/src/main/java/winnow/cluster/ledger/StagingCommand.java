package winnow.cluster.ledger;

import java.util.List;
import java.util.Map;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.cluster.ledger.catalog.Catalog;

/**
 * A table's life before its transaction commits. It has its id and can take rows, under a name that
 * no SQL can spell.
 */
public sealed interface StagingCommand extends CatalogCommand {

  /**
   * The table's id is this entry's index.
   *
   * @param owner the node whose transaction makes it
   * @param token tells it from the owner's others
   */
  record Stage(
      int owner, long token, List<Field> fields, List<Integer> key, Map<String, String> options)
      implements StagingCommand {
    public String name() {
      return "\0" + owner + "/" + token;
    }

    @Override
    public LedgerState apply(LedgerState state) {
      return CatalogCommand.add(state, new Table(state.index(), name(), fields, key, options));
    }
  }

  record Publish(long table, String name) implements StagingCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Table staged = CatalogCommand.find(state, table);
      return CatalogCommand.add(state, staged.withName(name));
    }
  }

  /** Drops a table, unless it has been published. */
  record Abandon(long table) implements StagingCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Table found = state.catalog().table(table);
      return found != null && Catalog.isStaged(found) ? new DropTable(table).apply(state) : state;
    }
  }

  static int owner(Table staged) {
    return Integer.parseInt(staged.name().substring(1, staged.name().indexOf('/')));
  }
}
