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
import winnow.cluster.ledger.catalog.PastNames;
import winnow.cluster.ledger.catalog.Revision;
import winnow.cluster.ledger.catalog.StoredSubscription;

/**
 * What a subscription needs of {@code NAME_rejected} and {@code NAME_retried}, which outlive it.
 */
public final class RejectionTables {
  private static final String FIRST_SEQ = "first_seq";
  private static final String OWN_SEQ = "own_seq";
  private static final String FIRST_RETRIED_SEQ = "first_retried_seq";

  private RejectionTables() {}

  /** Rows that are numbered below this are those of earlier subscriptions. It is 0 if unknown. */
  public static long firstSeq(Subscription subscription) {
    return Long.parseLong(subscription.option(FIRST_SEQ, "0"));
  }

  /** As {@link #firstSeq}, for {@code NAME_retried}. */
  public static long firstRetriedSeq(Subscription subscription) {
    return Math.max(
        firstSeq(subscription), Long.parseLong(subscription.option(FIRST_RETRIED_SEQ, "0")));
  }

  /**
   * Rejected rows from this number on are surely its own. That is later than {@link #firstSeq} only
   * if it took the table over before the upgrade from 0.6.0 was finalized: the ledger then knows
   * when it was last changed, but not when it was made.
   */
  public static long ownSeq(Catalog catalog, Subscription subscription) {
    return lacksBounds(catalog, subscription)
        ? revision(catalog, subscription).since()
        : Math.max(firstSeq(subscription), Long.parseLong(subscription.option(OWN_SEQ, "0")));
  }

  /** With what its revision tells of its rows, since the next change replaces that. */
  static Subscription keepingBounds(CatalogEdit edit, Subscription subscription) {
    if (!lacksBounds(edit.catalog(), subscription)) {
      return subscription;
    }
    Revision last = revision(edit.catalog(), subscription);
    long seq = last.equals(Revision.NONE) ? edit.state().order().numbered() : last.since();
    // A table keeps its name while it is fed, so no own retry came before it got that.
    long retriedSeq =
        subscription.retryMicros() == 0
            ? seq
            : PastNames.namedSince(edit.state().catalog(), subscription.table());
    return subscription
        .with(OWN_SEQ, String.valueOf(seq))
        .with(FIRST_RETRIED_SEQ, String.valueOf(retriedSeq));
  }

  /** Ids are indexes in the ledger, but those of subscriptions from before 0.6.0 are negative. */
  private static boolean lacksBounds(Catalog catalog, Subscription subscription) {
    Table rejected = catalog.tables().get(subscription.rejectedTable());
    return rejected != null
        && (subscription.id() < 0 || rejected.id() < subscription.id())
        && !subscription.options().containsKey(FIRST_SEQ)
        && !subscription.options().containsKey(OWN_SEQ);
  }

  private static Revision revision(Catalog catalog, Subscription subscription) {
    StoredSubscription stored = catalog.subscriptions().get(subscription.id());
    return stored == null ? Revision.NONE : stored.revision();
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
