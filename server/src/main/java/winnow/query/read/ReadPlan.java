package winnow.query.read;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ForgottenStubs;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Volumes;
import winnow.cluster.ledger.catalog.TimeSpan;
import winnow.query.plan.Plan;
import winnow.rows.segment.Condition;
import winnow.verdict.shard.KeyLookup;

/**
 * The rows that a read has to cover, and who holds them.
 *
 * @param firstSeq rows numbered below it are left out
 * @param floor so are those below this, which have expired. It does not make the read a tail.
 * @param parts at most one for an extent
 */
public record ReadPlan(
    long ledgerIndex, long firstSeq, long floor, long watermark, long table, List<Part> parts) {
  /** Some rows of an extent, any one of whose holders may read them. The first is its home. */
  public record Part(ReadPiece piece, List<Integer> holders) {}

  /** Every row from {@code fromSeq} up to the watermark that conditions on {@code _seq} allow. */
  public static CompletableFuture<ReadPlan> of(
      Volumes volumes, LedgerState state, long fromSeq, long watermark, Plan.Scan scan) {
    long table = scan.table().id();
    requireReadable(state, watermark, table);
    Pushdown pushdown = Pushdown.of(scan);
    long firstSeq = fromSeq > 0 ? Math.max(fromSeq, pushdown.firstSeq()) : pushdown.firstSeq();
    long endSeq = Math.min(watermark, pushdown.endSeq());
    long floor = ExpiredRows.floorFor(state, watermark, scan, pushdown, firstSeq);
    long firstShown = Math.max(firstSeq, floor);
    LedgerState shown =
        scan.mode() == Plan.Mode.KEYS ? ForgottenStubs.freedAt(state, table, watermark) : state;
    return volumes
        .overlapping(shown, table, firstShown, endSeq, times -> mayPass(times, scan, pushdown))
        .thenApply(
            segments ->
                new ReadPlan(
                    state.index(),
                    firstSeq,
                    floor,
                    watermark,
                    table,
                    partsOf(state, scan, segments, firstShown, endSeq)));
  }

  private static List<Part> partsOf(
      LedgerState state, Plan.Scan scan, List<Frozen> segments, long firstSeq, long endSeq) {
    long table = scan.table().id();
    List<Part> parts = new ArrayList<>();
    Function<Frozen, Part> homes = Homes.of(state.extents(), table);
    for (Frozen segment : segments) {
      // The ledger has dropped a segment's numbers, so its holder finds where the read ends.
      if (scan.mode() != Plan.Mode.EXCLUDED || segment.losers() > 0) {
        parts.add(homes.apply(segment));
      }
    }
    for (Extent log : state.extents().unfrozen().values()) {
      if (log.table() == table) {
        ReadPiece piece =
            ReadPiece.of(log.id(), log.seqs().rowsBelow(firstSeq), log.seqs().rowsBelow(endSeq));
        if (!piece.isEmpty()) {
          parts.add(new Part(piece, Homes.ofLog(log, state.cluster())));
        }
      }
    }
    return parts;
  }

  static boolean mayPass(TimeSpan times, Plan.Scan scan, Pushdown pushdown) {
    for (Condition condition : pushdown.conditions()) {
      if (scan.mode().dropsLosers()
          && condition.column() == times.column()
          && condition instanceof Condition.OnLongs onTimes
          && times.ranges().stream()
              .noneMatch(range -> onTimes.passesAny(range.least(), range.greatest()))) {
        return false;
      }
    }
    return true;
  }

  /** The part of this plan in some extents. */
  public ReadPlan only(Set<Long> extents) {
    List<Part> kept = parts.stream().filter(part -> extents.contains(part.piece.extent())).toList();
    return with(kept);
  }

  /** The same read, of other rows. */
  public ReadPlan with(List<Part> others) {
    return new ReadPlan(ledgerIndex, firstSeq, floor, watermark, table, others);
  }

  /** The rows that the key shards named, after {@link ExpiredRows#hide}. */
  public static CompletableFuture<ReadPlan> of(
      Volumes volumes, LedgerState state, long watermark, long table, KeyLookup.Winners winners) {
    Map<Long, RoaringBitmap> offsets = new TreeMap<>();
    for (int i = 0; i < winners.seqs().length; i++) {
      if (winners.seqs()[i] != KeyLookup.ABSENT) {
        offsets
            .computeIfAbsent(winners.extents()[i], _ -> new RoaringBitmap())
            .add(winners.offsets()[i]);
      }
    }
    return at(volumes, state, watermark, table, offsets);
  }

  /** The rows at some offsets, by extent. */
  static CompletableFuture<ReadPlan> at(
      Volumes volumes,
      LedgerState state,
      long watermark,
      long table,
      Map<Long, RoaringBitmap> offsets) {
    Map<Long, ReadPiece> pieces = new LinkedHashMap<>();
    offsets.forEach((extent, listed) -> pieces.put(extent, ReadPiece.at(extent, listed.toArray())));
    return ofPieces(volumes, state, watermark, table, pieces);
  }

  /** Just these rows, by extent. They are below the watermark. */
  public static CompletableFuture<ReadPlan> ofPieces(
      Volumes volumes, LedgerState state, long watermark, long table, Map<Long, ReadPiece> pieces) {
    requireReadable(state, watermark, table);
    return volumes
        .holders(state, table, pieces.keySet())
        .thenApply(
            holders ->
                new ReadPlan(
                    state.index(),
                    Pushdown.UNBOUNDED,
                    state.catalog().floorOf(table).firstKeptAt(watermark),
                    watermark,
                    table,
                    partsAt(pieces, holders)));
  }

  private static List<Part> partsAt(
      Map<Long, ReadPiece> pieces, Map<Long, List<Integer>> holdersByExtent) {
    List<Part> parts = new ArrayList<>();
    pieces.forEach(
        (extent, piece) -> {
          List<Integer> holders = holdersByExtent.getOrDefault(extent, List.of());
          if (holders.isEmpty()) {
            throw new WinnowException(
                SqlState.DATA_CORRUPTED, "an index names extent " + extent + ", which is unknown");
          }
          parts.add(new Part(piece, Homes.byHash(extent, holders)));
        });
    return parts;
  }

  /** Refuses a read whose verdicts are not all known, or not trusted. */
  public static void requireReadable(LedgerState state, long watermark, long table) {
    if (state.catalog().table(table) == null) {
      throw new WinnowException(SqlState.UNDEFINED_TABLE, "the table has been dropped");
    }
    if (watermark > state.watermark()) {
      throw new WinnowException(
          SqlState.UNAVAILABLE,
          "rows are covered only up to " + state.watermark() + ", not " + watermark,
          "Try again.");
    }
    Long doubted = state.order().doubted().get(table);
    if (doubted != null && watermark > doubted) {
      throw new WinnowException(
          SqlState.DATA_CORRUPTED,
          (state.catalog().objects().lifetimeOf(table).keysLost()
                  ? "lost keys leave no verdicts for this table's rows from number %d on"
                  : "copies of the key index disagree about this table's rows from number %d on")
              .formatted(doubted),
          "Run winnow verify. SET winnow.as_of = " + doubted + " reads the rows before them.");
    }
  }

  public long rows() {
    return parts.stream().mapToLong(part -> part.piece.rows()).sum();
  }
}
