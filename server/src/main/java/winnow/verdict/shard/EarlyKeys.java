package winnow.verdict.shard;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.verdict.index.KeyPack;
import winnow.verdict.shard.Messages.Part;

/**
 * The keys of durable rows that a writer reads while the ledger numbers them, so that their round
 * need not wait for that. Whatever is not here is read when the round comes. For one loop.
 */
final class EarlyKeys {
  /**
   * The keys of an extent's rows {@code [from, to)}.
   *
   * @param byCrew packed as if the rows' numbers were their offsets
   * @param bytes of the packs so far
   */
  record Reading(
      int from,
      int to,
      long mapVersion,
      CompletableFuture<List<List<Part>>> byCrew,
      AtomicLong bytes) {
    /** With the sums for the numbers that a slice gives these rows. */
    CompletableFuture<List<List<Part>>> numbered(Round.Slice slice, LongConsumer packed) {
      long seqBase = slice.firstSeq() - slice.from();
      return byCrew.thenApply(
          crews -> {
            packed.accept(bytes.get());
            for (List<Part> parts : crews) {
              parts.replaceAll(
                  part -> {
                    int[] sums = requireNonNull(part.sums());
                    return new Part(
                        part.copies(),
                        part.pack(),
                        KeyPack.numberedSums(part.pack(), sums, slice.extent(), seqBase));
                  });
            }
            return crews;
          });
    }
  }

  private final long mostBytes;
  private final AtomicLong heldBytes = new AtomicLong();
  private final Map<Long, Deque<Reading>> byExtent = new TreeMap<>();

  EarlyKeys(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** Forgets the keys that no round will ask for, and says whether to read more. */
  boolean makeRoom(LedgerState state) {
    byExtent.forEach(
        (id, readings) -> {
          Extent extent = state.extents().unfrozen().get(id);
          int firstWanted =
              extent == null || (extent.closed() && extent.isCovered(state.watermark()))
                  ? Integer.MAX_VALUE
                  : extent.seqs().rowsBelow(state.watermark());
          var _ = removeBefore(readings, firstWanted);
        });
    byExtent.values().removeIf(Deque::isEmpty);
    return heldBytes.get() < mostBytes / 2;
  }

  /**
   * Keeps the keys of rows that follow all earlier ones of their extent.
   *
   * @param reader starts reading them, and tells the size of each chunk
   */
  void add(
      long extent,
      int from,
      int to,
      long mapVersion,
      Function<LongConsumer, CompletableFuture<List<List<Part>>>> reader) {
    AtomicLong bytes = new AtomicLong();
    var byCrew =
        reader.apply(
            more -> {
              bytes.addAndGet(more);
              if (heldBytes.addAndGet(more) > mostBytes) {
                throw new WinnowException(SqlState.LIMIT_EXCEEDED, "they are too many to keep");
              }
            });
    byExtent
        .computeIfAbsent(extent, _ -> new ArrayDeque<>())
        .add(new Reading(from, to, mapVersion, byCrew, bytes));
  }

  /** Gives up the readings that lie within a slice and are packed by its round's map, in order. */
  List<Reading> take(Round.Slice slice, long mapVersion) {
    Deque<Reading> readings = byExtent.get(slice.extent());
    List<Reading> taken = readings == null ? new ArrayList<>() : removeBefore(readings, slice.to());
    taken.removeIf(
        one ->
            one.from < slice.from()
                || one.to > slice.to()
                || one.mapVersion != mapVersion
                || one.byCrew.isCompletedExceptionally());
    return taken;
  }

  private List<Reading> removeBefore(Deque<Reading> readings, int row) {
    List<Reading> removed = new ArrayList<>();
    while (!readings.isEmpty() && readings.getFirst().from < row) {
      Reading first = readings.removeFirst();
      var _ = first.byCrew.whenComplete((_, _) -> heldBytes.addAndGet(-first.bytes.get()));
      removed.add(first);
    }
    return removed;
  }
}
