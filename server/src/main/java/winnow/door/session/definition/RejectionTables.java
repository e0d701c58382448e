package winnow.door.session.definition;

import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.WinnowException;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Premise;

/**
 * What a subscription needs of {@code NAME_rejected} and {@code NAME_retried}, which outlive it.
 */
public final class RejectionTables {
  private static final String FIRST_SEQ = "first_seq";

  private RejectionTables() {}

  /** Rows that are numbered below this are those of earlier subscriptions. It is 0 if unknown. */
  public static long firstSeq(Subscription subscription) {
    return Long.parseLong(subscription.option(FIRST_SEQ, "0"));
  }

  /** A new subscription, to which none of this state's rows belong. */
  static Subscription startingAfter(LedgerState state, Subscription subscription) {
    return ClusterLevel.current() > ClusterLevel.FIRST
        ? subscription.with(FIRST_SEQ, String.valueOf(state.order().numbered()))
        : subscription;
  }

  /** Refuses an edit that has closed this table to rows that a subscription must write. */
  static void requireOpen(CatalogEdit edit, String table) {
    if (table.endsWith("_rejected") || table.endsWith("_retried")) {
      edit.premises().add(Premise.subscriptions(edit.state().catalog()));
      Subscription.all(edit.catalog()).stream()
          .filter(each -> List.of(each.rejectedTable(), each.retriedTable()).contains(table))
          .filter(each -> each.writesTo(table))
          .forEach(each -> requireOpen(edit.catalog(), each, table));
    }
  }

  /** A row can take a later time, but its other key columns say which message it is about. */
  static void requireOpen(Catalog catalog, Subscription subscription, String name) {
    Table table = catalog.tables().get(name);
    if (table == null) {
      return;
    }
    String time = name.equals(subscription.rejectedTable()) ? "kafka_time" : "retried_at";
    for (int closed :
        List.of(catalog.closedOf(table.id()).column(), table.column(TableOption.CLOSE_COLUMN))) {
      if (closed >= 0 && closed != table.indexOf(time)) {
        throw new WinnowException(
            SqlState.WRONG_STATE,
            "%s cannot write to table \"%s\" if that is closed by %s"
                .formatted(subscription, name, table.fields().get(closed).name()),
            "Close it by %s. If it is closed already, rename it while no subscription writes to it."
                .formatted(time));
      }
    }
  }
}
