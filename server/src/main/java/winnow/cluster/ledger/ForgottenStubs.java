package winnow.cluster.ledger;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.OldRows;

/**
 * Stubs that reads no longer show from some watermark on. They stay for the reads of earlier ones
 * until they are {@linkplain ArchiveCommand.FreeStubs freed}.
 *
 * @param since above all rows that were numbered then, so no read had had this watermark
 * @param ids of those that are not archived
 * @param shares the volume's {@link SegmentList#shares}, if there is one
 */
public record ForgottenStubs(
    long since, List<Long> ids, @Nullable Volume volume, List<PlacementGroup> shares) {
  /** The state without the stubs that a table has forgotten by this watermark. */
  public static LedgerState freedAt(LedgerState state, long table, long watermark) {
    List<ForgottenStubs> all = state.extents().archiveOf(table).forgotten();
    List<ForgottenStubs> due = all.stream().takeWhile(stubs -> stubs.since <= watermark).toList();
    if (due.isEmpty()) {
      return state;
    }
    Extents left = state.extents().withForgotten(table, all.stream().skip(due.size()));
    for (ForgottenStubs stubs : due) {
      left = stubs.removeFrom(left, table);
    }
    String wholeFrom = Long.toString(due.getLast().since);
    return state.with(left).with(state.catalog().withProperty(wholeFromProperty(table), wholeFrom));
  }

  /** The extents without any stubs that a table has begun to forget. */
  public static Extents allFreed(LedgerState state, long table) {
    return freedAt(state, table, Long.MAX_VALUE).extents();
  }

  /**
   * The first watermark at which a table still has just the stubs that it showed. That lies above
   * any restored backup that 0.6.0 may have made, which did not check its keys: its nodes noted no
   * such watermark, and its command left the {@link #atCutProperty} in place.
   */
  public static long wholeFrom(Catalog catalog, long table) {
    long noted = Long.parseLong(catalog.properties().getOrDefault(wholeFromProperty(table), "0"));
    if (noted > 0 && !catalog.properties().containsKey(atCutProperty(table))) {
      return noted;
    }
    OldRows old = catalog.objects().past().oldRows();
    return Restoration.gaps(catalog).stream()
        .filter(gap -> old == null || gap.saved() <= old.below())
        .mapToLong(gap -> gap.saved() + 1)
        .reduce(noted, Math::max);
  }

  /**
   * In a backup's cut, says how many of a table's rows {@code keys.*} no longer showed at the cut.
   * The command of 0.6.0 would refuse a field for it.
   */
  public static String atCutProperty(long table) {
    return "table/" + table + "/forgotten-at-cut";
  }

  public static String wholeFromProperty(long table) {
    return "table/" + table + "/keys-whole-from";
  }

  /** Whether some stubs go on showing until another row is numbered. */
  public static boolean awaitNumber(LedgerState state) {
    return state.extents().archives().values().stream()
        .flatMap(archive -> archive.forgotten().stream())
        .anyMatch(stubs -> stubs.since > state.order().numbered());
  }

  Extents removeFrom(Extents extents, long table) {
    return volume != null
        ? extents.without(volume, shares)
        : extents.without(
            table,
            ids.stream().map(id -> requireNonNull(extents.frozenOf(table).get(id))).toList());
  }
}
