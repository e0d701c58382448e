package winnow.door.session.upgraded;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.CatalogPast;
import winnow.cluster.ledger.catalog.ChangeLog;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.time.Stamps;
import winnow.door.session.upgraded.LoggedRelations.Naming;

/**
 * Refuses a read of the past whose names may have meant something else then. Releases before 0.6.0
 * changed names and columns without a record in {@link CatalogPast}, and the log of changes shows
 * which.
 */
public record OldNames(LedgerState state, Stamps stamps) {
  /** A line has one node's time of its statement, and the transaction committed later. */
  private static final long MARGIN_MILLIS = Duration.ofDays(1).toMillis();

  /**
   * The present watermark passes, since live reads give the same answer there. So does a backup's,
   * until the restored cluster has numbered a row.
   *
   * @param named the tables and views that a query names, by today's names
   * @param reached those and all that its views read. A view finds its tables' columns by position.
   */
  public void requireKnown(long watermark, Set<String> named, Set<String> reached) {
    if (beyondGaps(watermark) >= state.watermark()) {
      return;
    }
    for (String name : reached) {
      Table table = state.catalog().tables().get(name);
      long first = table == null || named.contains(name) ? firstKnown(name, watermark) : 0;
      if (watermark < first) {
        long readable = Math.min(beyondGaps(first), state.watermark());
        throw new WinnowException(
            SqlState.INVALID_PARAMETER,
            "\"%s\" may have had other columns or another meaning at watermark %d, which a release before 0.6.0 did not record"
                .formatted(name, watermark),
            "It can be read from watermark %d on.".formatted(readable)
                + (table == null
                    ? ""
                    : " If it has been as it is since an earlier one: "
                        + OldTables.remedy(table, TableOption.NAMES_SINCE, "WATERMARK")));
      }
    }
  }

  /** The number itself, or the end of the restores' gaps that follow it, which have no rows. */
  private long beyondGaps(long watermark) {
    for (Restoration.Gap gap : Restoration.gaps(state.catalog())) {
      if (gap.saved() <= watermark && watermark < gap.resumed()) {
        return beyondGaps(gap.resumed());
      }
    }
    return watermark;
  }

  /** Any number up to the watermark, if that is known. */
  private long firstKnown(String name, long watermark) {
    Catalog catalog = state.catalog();
    Table table = catalog.tables().get(name);
    String stated = table == null ? null : table.option(TableOption.NAMES_SINCE);
    if (stated != null) {
      return Long.parseLong(stated);
    }
    OldTables old = new OldTables(state);
    Long id = Relations.id(catalog, name);
    long end = old.end(name);
    if (id == null || end == 0 || watermark > end || catalog.objects().past().hasBirthOf(id)) {
      return 0;
    }
    long last = lastInDoubt(id, old.logged(name));
    return last < 0 ? 0 : Math.min(last, end) + 1;
  }

  /** The last watermark that may lie before a change which has no record, or -1. */
  private long lastInDoubt(long id, LoggedRelations.Story story) {
    Catalog catalog = state.catalog();
    CatalogPast past = catalog.objects().past();
    long millis =
        Math.max(
            lastUnrecorded(
                story.columns, name -> past.of(id).columns().timesGiven(name, _ -> true)),
            lastUnrecorded(
                story.reusedNames, name -> past.names().timesGiven(name, to -> to == id)));
    if (past.of(id).firstWatermark() == 0) {
      millis = Math.max(millis, story.replacedMillis);
    }
    // Even one that the log shows made may have taken a name whose earlier use it has lost.
    if (!ChangeLog.isWhole(catalog)) {
      millis = Math.max(millis, ChangeLog.lines(catalog).getFirst().millis());
    }
    long last = millis == 0 ? -1 : stamps.numberedBy(state, millis + MARGIN_MILLIS);
    // Only an admin's backup has the log.
    long restored = story.madeAt == 0 ? Restoration.savedWatermark(catalog) : 0;
    return restored == 0 ? last : Math.max(last, restored);
  }

  /** When a name was last given without a record, or 0. Those with one are the latest. */
  private static long lastUnrecorded(List<Naming> all, ToLongFunction<String> recorded) {
    Map<String, Long> seen = new HashMap<>();
    for (Naming naming : all.reversed()) {
      if (seen.merge(naming.name(), 1L, Long::sum) > recorded.applyAsLong(naming.name())) {
        return naming.millis();
      }
    }
    return 0;
  }
}
