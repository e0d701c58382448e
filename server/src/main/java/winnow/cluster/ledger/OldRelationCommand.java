package winnow.cluster.ledger;

import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.OldView;

/** Steps that only releases up to 0.5.0 wrote. {@link OldCommit} takes them. */
public sealed interface OldRelationCommand extends CatalogCommand {
  @Override
  default LedgerState apply(LedgerState state) {
    throw new WinnowException(SqlState.WRONG_STATE, "an old step must be part of an old commit");
  }

  record DefineView(OldView view, boolean replace) implements OldRelationCommand {}

  record DropView(String name) implements OldRelationCommand {}

  record Rename(String from, String to) implements OldRelationCommand {}

  record Grant(String relation, List<String> texts, boolean granted)
      implements OldRelationCommand {}
}
