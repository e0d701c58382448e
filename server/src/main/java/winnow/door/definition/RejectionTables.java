package winnow.door.definition;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Map;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Revision;
import winnow.cluster.ledger.catalog.StoredSubscription;

/**
 * What a subscription needs of {@code NAME_rejected} and {@code NAME_retried}, which outlive it.
 */
public final class RejectionTables {
  private static final String FIRST_SEQ = "first_seq";
  private static final String FIRST_RETRIED_SEQ = "first_retried_seq";

  /** What 0.7.0 inferred for {@link #FIRST_SEQ}, and would prefer to it. */
  private static final String INFERRED_SEQ = "own_seq";

  /** The options by which an admin says where an old subscription's rows begin. */
  static final List<String> BOUNDS = List.of(FIRST_SEQ, FIRST_RETRIED_SEQ);

  private RejectionTables() {}

  /** Rows that are numbered below this are those of earlier subscriptions. It is 0 if unknown. */
  public static long firstSeq(Subscription subscription) {
    return Long.parseLong(subscription.option(FIRST_SEQ, "0"));
  }

  /** As {@link #firstSeq}, for {@code NAME_retried}. */
  public static long firstRetriedSeq(Subscription subscription) {
    String first = subscription.options().get(FIRST_SEQ);
    return first == null ? 0 : Long.parseLong(subscription.option(FIRST_RETRIED_SEQ, first));
  }

  /** Rejected rows from this number on are surely its own, as all since its last change are. */
  public static long ownSeq(Catalog catalog, Subscription subscription) {
    return mayHoldAnothersRows(catalog, subscription, subscription.rejectedTable())
        ? revision(catalog, subscription).since()
        : firstSeq(subscription);
  }

  /** Refuses a retry that could not tell its subscription's rows from an earlier one's. */
  public static void requireBounds(Catalog catalog, Subscription subscription) {
    for (String table : List.of(subscription.rejectedTable(), subscription.retriedTable())) {
      if (mayHoldAnothersRows(catalog, subscription, table)) {
        throw new WinnowException(
            SqlState.WRONG_STATE,
            ("%s does not know which rows of \"%s\" an earlier one of its name wrote. Say where its"
                    + " own begin: ALTER SUBSCRIPTION %s SET (first_seq N, first_retried_seq M)")
                .formatted(subscription, table, Identifiers.quote(subscription.name())),
            ("N is the _seq of its first row in \"%s\", and M of its first in \"%s\". Give 0 if all"
                    + " of a table's rows are its own, and the value of watermark() if none is.")
                .formatted(subscription.rejectedTable(), subscription.retriedTable()));
      }
    }
  }

  /** With the {@link #BOUNDS} that are among the options of an ALTER SUBSCRIPTION. */
  static Subscription withStatedBounds(
      LedgerState state, Subscription subscription, Map<String, String> set) {
    if (BOUNDS.stream().noneMatch(set::containsKey)) {
      return subscription;
    }
    Subscription.require(
        subscription.predatesStrictness(), subscription + " knows where its own rows begin");
    Subscription stated = subscription.with(INFERRED_SEQ, null);
    for (String bound : BOUNDS) {
      Long seq = Longs.tryParse(set.getOrDefault(bound, ""));
      Subscription.require(
          seq != null && seq >= 0 && seq <= state.order().numbered(),
          "first_seq and first_retried_seq go together, each from 0 to watermark()");
      stated = stated.with(bound, String.valueOf(seq));
    }
    return stated;
  }

  /** Ids are indexes in the ledger, but those of subscriptions from before 0.6.0 are negative. */
  private static boolean mayHoldAnothersRows(
      Catalog catalog, Subscription subscription, String name) {
    Table table = catalog.tables().get(name);
    return table != null
        && (subscription.id() < 0 || table.id() < subscription.id())
        && !subscription.options().containsKey(FIRST_SEQ);
  }

  private static Revision revision(Catalog catalog, Subscription subscription) {
    StoredSubscription stored = catalog.subscriptions().get(subscription.id());
    return stored == null ? Revision.NONE : stored.revision();
  }

  /** A new subscription, to which none of this state's rows belong. */
  static Subscription startingAfter(LedgerState state, Subscription subscription) {
    return subscription.with(FIRST_SEQ, String.valueOf(state.order().numbered()));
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
