package winnow.cluster.ledger;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Catalog;

/**
 * What the ledger knows of restores: the one under way, and the gaps that earlier ones left in the
 * sequence. It is kept in the catalog's properties, so a backup carries the gaps along.
 */
public final class Restoration {
  /** The name of the backup that is being restored. */
  static final String RUNNING = "restore/running";

  /** The name of the backup that was restored. */
  static final String FINISHED = "restore/finished";

  /** How many numbers no row of a user has had here: those of gaps, and of {@link Markers}. */
  static final String UNUSED = "restore/unused";

  /** Followed by a backup's watermark, it holds the first number given after its restore. */
  static final String GAP = "restore/gap/";

  /** Followed by a backup's watermark, it holds what its cluster may have lowered that to. */
  private static final String LOWERED = "restore/lowered/";

  private static final long EPOCH_MILLIS = 1_735_689_600_000L;
  private static final long NUMBERS_PER_MILLI = 1 << 14;
  private static final long WIDE_GAP = 1L << 40;

  /** Clears a restore by 0.6.0, which adds one wide gap for each restore in a cluster's descent. */
  private static final long HEAD_START = 8 * WIDE_GAP;

  /**
   * Half a second's numbers. More could put a later restore lower although all clocks are right.
   */
  private static final long CLOCKED_STEP = 500 * NUMBERS_PER_MILLI;

  /** Where the clock is plainly wrong, so that no order is at stake. */
  private static final long UNCLOCKED_STEP = 16 * WIDE_GAP;

  /** Begins the name of a table that a restore is filling. */
  public static final String WORKING_PREFIX = "restoring_";

  private Restoration() {}

  /**
   * Where a restored cluster's own numbers start. The backup cannot say how far the old cluster
   * went on, nor an earlier restore of the same backup, so this is where one would be that had
   * numbered 16 million rows in every second since 2025. That stays below 2^53, and so is exact in
   * a double, until 2042. It depends on the clock, so a later restore numbers higher whichever
   * backup it takes. If the clock is behind the backup, it is at least 2^40 above that.
   *
   * <p>A wrong clock can give two restores the same time. A random step keeps their numbers apart,
   * so that a position of one is refused in the other.
   */
  public static long firstNewSeq(long watermark, long wallMillis, RandomGenerator random) {
    long byClock =
        HEAD_START
            + (wallMillis - EPOCH_MILLIS) * NUMBERS_PER_MILLI
            - random.nextLong(CLOCKED_STEP);
    return byClock > Math.max(watermark, HEAD_START)
        ? byClock
        : Math.max(watermark + WIDE_GAP, HEAD_START) + random.nextLong(UNCLOCKED_STEP);
  }

  public static @Nullable String running(Catalog catalog) {
    return catalog.properties().get(RUNNING);
  }

  /** Null while a restore runs, when the mark may be that of its backup's cluster. */
  public static @Nullable String finished(Catalog catalog) {
    return running(catalog) == null ? catalog.properties().get(FINISHED) : null;
  }

  public static boolean hasFinished(Catalog catalog, String backup) {
    return backup.equals(finished(catalog));
  }

  public static long unusedNumbers(Catalog catalog) {
    return Long.parseLong(catalog.properties().getOrDefault(UNUSED, "0"));
  }

  /** Refuses a read of half a backup, or at a watermark whose rows stayed in the old cluster. */
  public static void requireReadable(Catalog catalog, long watermark) {
    requireNone(catalog);
    Gap gap = gapAround(catalog, watermark);
    if (gap != null) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "watermark " + watermark + " lies in a gap that the restore of a backup left",
          (gap.saved == 0 ? "No earlier watermark was kept" : "The backup ended at " + gap.saved)
              + ", and this cluster went on from "
              + gap.resumed
              + ".");
    }
  }

  /** The numbers between a backup's watermark and the first that was given after its restore. */
  public record Gap(long saved, long resumed) {}

  public static boolean hasGaps(Catalog catalog) {
    return !catalog.properties(GAP).isEmpty();
  }

  /** Whether a restore is under way, or has left its gap since this watermark. */
  public static boolean cameAfter(Catalog catalog, long watermark) {
    return running(catalog) != null
        || catalog.properties(GAP).values().stream()
            .anyMatch(resumed -> watermark < Long.parseLong(resumed));
  }

  public static List<Gap> gaps(Catalog catalog) {
    return catalog.properties(GAP).entrySet().stream()
        .map(
            each ->
                new Gap(
                    Long.parseLong(each.getKey().substring(GAP.length())),
                    Long.parseLong(each.getValue())))
        .toList();
  }

  /** The watermark of the latest backup that this cluster descends from, or 0. */
  public static long savedWatermark(Catalog catalog) {
    return gaps(catalog).stream().mapToLong(Gap::saved).max().orElse(0);
  }

  /** Null unless only the cluster that a backup came from can have had this watermark. */
  public static @Nullable Gap gapAround(Catalog catalog, long watermark) {
    for (Gap gap : gaps(catalog)) {
      if (gap.saved < watermark && watermark < gap.resumed) {
        return gap;
      }
    }
    return null;
  }

  /**
   * The properties to add for a backup that may end within a round, given its last stamp. The old
   * cluster's stamp went on growing if the round did, and {@code as_of} then lowered the backup's
   * watermark there.
   */
  public static Map<String, String> ofEndWithinRound(Stamp last) {
    return last.atomicWrite() && last.watermark() < last.endSeq()
        ? Map.of(LOWERED + last.endSeq(), Long.toString(last.firstSeq()))
        : Map.of();
  }

  /** Refuses a number that may have stood for a lower watermark before a restore. */
  public static void requireOneMeaning(Catalog catalog, long asOf) {
    String lowered = catalog.properties().get(LOWERED + asOf);
    if (lowered != null) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "watermark %d ends a backup that a release before 0.6.0 may have cut within a round"
              .formatted(asOf),
          "If so, the old cluster read it as %s. If watermark() gave it, use %s, which has the same rows."
              .formatted(lowered, catalog.properties().get(GAP + asOf)));
    }
  }

  /** Applies a command, unless it would disturb a restore that is under way. */
  public static LedgerState apply(Command command, LedgerState state) {
    if (command instanceof ExtentCommand.Open
        || command instanceof ExtentCommand.Close
        || (command instanceof CatalogCommand
            && !(command instanceof CatalogCommand.SetProperty)
            && !(command instanceof RoleCommand.PutFirstRole))) {
      requireNone(state.catalog());
    }
    return command.apply(state);
  }

  public static void requireNone(Catalog catalog) {
    if (running(catalog) != null) {
      throw new WinnowException(
          SqlState.UNAVAILABLE,
          "a backup is being restored into this cluster",
          "Wait for winnow restore to end. If it was interrupted, run it again.");
    }
  }
}
