package winnow.query.read;

import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Workspace;
import winnow.verdict.index.Supersessions;
import winnow.verdict.shard.KeyLookup;

/**
 * Gets a holder the superseded sets of a scan's extents at its watermark, before the scan begins.
 * Scans that wait at the same time share one read of the key shards. Safe from any thread.
 */
final class SupersededSetFetcher {
  /** The sets of one scan take about this part of the budget at most. */
  private static final int BUDGET_PER_SCAN = 4;

  /** Sets that are more numbers away than this are made apart, and hold up no live read. */
  private static final long NEAR_SEQS = 1 << 23;

  private static final long FAR_QUEUE = -1;
  private static final int USUAL_EXTENT_ROWS = 1 << 20;

  /** A table or {@link #FAR_QUEUE}. Scans on either side of an outvoting share no sets. */
  private record QueueKey(long table, long outvotedAt) {}

  private record Asker(
      LedgerState state,
      long table,
      long watermark,
      List<ReadPiece> pieces,
      CompletableFuture<Map<Long, SupersededSet>> sets) {}

  /** A set on its way to another watermark. */
  private static final class Move {
    final RoaringBitmap between = new RoaringBitmap();
    final long fromSeq;
    final long untilSeq;
    SupersededSet set;

    Move(SupersededSet start, long watermark) {
      set = start;
      fromSeq = Math.min(start.watermark(), watermark);
      untilSeq = Math.max(start.watermark(), watermark);
    }
  }

  private final KeyLookup keys;
  private final Loop loop;
  private final SupersededSets kept;
  private final long scanBytes;

  /** A queue exists while a read for it is under way. */
  private final Map<QueueKey, Deque<Asker>> queues = new HashMap<>();

  SupersededSetFetcher(Host host, KeyLookup keys, Workspace workspace) {
    this.keys = keys;
    this.loop = host.loop("read-superseded");
    this.kept = new SupersededSets(host, loop, workspace);
    this.scanBytes = kept.budgetBytes() / BUDGET_PER_SCAN;
  }

  /** The first pieces of a request, one at least, whose sets may be held at once. */
  List<ReadPiece> fitting(LedgerState state, long table, long watermark, List<ReadPiece> pieces) {
    int count = 0;
    for (long bytes = 0; count < pieces.size() && bytes < scanBytes; count++) {
      long extent = pieces.get(count).extent();
      SupersededSet near = kept.nearest(state, extent, watermark);
      bytes +=
          near != null && Math.abs(near.watermark() - watermark) <= NEAR_SEQS
              ? near.heapBytes()
              : rowsOf(state, table, extent) / Byte.SIZE;
    }
    return pieces.subList(0, count);
  }

  /** The sets by extent. The watermark is at most the state's. */
  CompletableFuture<Map<Long, SupersededSet>> fetch(
      LedgerState state, long table, long watermark, List<ReadPiece> pieces) {
    Asker asker = new Asker(state, table, watermark, pieces, new CompletableFuture<>());
    Map<Long, SupersededSet> sets = new HashMap<>();
    long distance = 0;
    for (ReadPiece piece : pieces) {
      SupersededSet start = startFor(asker, piece.extent());
      sets.put(piece.extent(), start);
      distance = Math.max(distance, Math.abs(start.watermark() - watermark));
    }
    if (distance == 0) {
      return CompletableFuture.completedFuture(sets);
    }
    QueueKey queue =
        new QueueKey(distance > NEAR_SEQS ? FAR_QUEUE : table, state.barriers().outvotedAt());
    loop.execute(() -> enqueue(queue, asker));
    return asker.sets;
  }

  /** The nearest kept set, or the empty one from before the extent's first row. */
  private SupersededSet startFor(Asker asker, long extent) {
    SupersededSet near = kept.nearest(asker.state, extent, asker.watermark);
    if (near != null && near.watermark() <= asker.watermark) {
      return near;
    }
    long firstSeq = Math.min(asker.watermark, firstSeqOf(asker.state, asker.table, extent));
    return near != null && near.watermark() - asker.watermark < asker.watermark - firstSeq
        ? near
        : SupersededSet.empty(firstSeq);
  }

  private void enqueue(QueueKey queue, Asker asker) {
    boolean idle = !queues.containsKey(queue);
    Deque<Asker> waiting = queues.computeIfAbsent(queue, _ -> new ArrayDeque<>());
    waiting.add(asker);
    if (idle) {
      serve(queue, waiting);
    }
  }

  private void serve(QueueKey queue, Deque<Asker> waiting) {
    if (waiting.isEmpty()) {
      queues.remove(queue);
      return;
    }
    Fetch fetch = new Fetch();
    do {
      fetch.add(waiting.remove());
    } while (queue.table != FAR_QUEUE && !waiting.isEmpty() && fetch.mostBytes < scanBytes);
    fetch
        .read()
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure == null) {
                fetch.finish();
              } else {
                // The others would wait as long for the same shards.
                long table = fetch.askers.getFirst().table;
                waiting.stream().filter(asker -> asker.table == table).forEach(fetch.askers::add);
                waiting.removeIf(asker -> asker.table == table);
                fetch.askers.forEach(
                    asker -> asker.sets.completeExceptionally(WinnowException.of(failure)));
              }
              serve(queue, waiting);
            },
            loop);
  }

  /** One read of the key shards, for some scans of one table. */
  private final class Fetch {
    final List<Asker> askers = new ArrayList<>();
    long mostBytes;

    /** By extent and watermark. */
    private final Map<Long, Map<Long, Move>> moves = new HashMap<>();

    private long fromSeq = Long.MAX_VALUE;
    private long untilSeq;

    void add(Asker asker) {
      askers.add(asker);
      asker.pieces.forEach(piece -> move(asker, piece.extent()));
    }

    private Move move(Asker asker, long extent) {
      return moves
          .computeIfAbsent(extent, _ -> new TreeMap<>())
          .computeIfAbsent(asker.watermark, _ -> begin(asker, extent));
    }

    private Move begin(Asker asker, long extent) {
      Move move = new Move(startFor(asker, extent), asker.watermark);
      if (move.fromSeq < move.untilSeq) {
        fromSeq = Math.min(fromSeq, move.fromSeq);
        untilSeq = Math.max(untilSeq, move.untilSeq);
        mostBytes +=
            Math.min(
                rowsOf(asker.state, asker.table, extent) / Byte.SIZE,
                Character.BYTES * (move.untilSeq - move.fromSeq) / asker.pieces.size());
      }
      return move;
    }

    CompletableFuture<?> read() {
      long[] extents = Longs.toArray(new TreeMap<>(moves).keySet());
      return fromSeq >= untilSeq
          ? CompletableFuture.completedFuture(true)
          : keys.supersessions(
              new Supersessions.Selector(askers.getFirst().table, extents, fromSeq, untilSeq),
              loop,
              this::take);
    }

    private void take(Supersessions part) {
      for (int i = 0; i < part.size(); i++) {
        for (Move move : moves.getOrDefault(part.extents()[i], Map.of()).values()) {
          if (move.fromSeq <= part.causes()[i] && part.causes()[i] < move.untilSeq) {
            move.between.add(part.offsets()[i]);
          }
        }
      }
    }

    void finish() {
      moves.forEach(
          (extent, byWatermark) ->
              byWatermark.forEach(
                  (watermark, move) -> {
                    if (move.fromSeq < move.untilSeq) {
                      move.set = move.set.at(watermark, move.between);
                      kept.keep(askers.getFirst().state, extent, move.set);
                    }
                  }));
      for (Asker asker : askers) {
        Map<Long, SupersededSet> sets = new HashMap<>();
        asker.pieces.forEach(piece -> sets.put(piece.extent(), move(asker, piece.extent()).set));
        asker.sets.complete(sets);
      }
    }
  }

  /** No more than the number of an extent's first row. */
  private static long firstSeqOf(LedgerState state, long table, long extent) {
    Extent log = state.extents().unfrozen().get(extent);
    Frozen segment = state.extents().frozenOf(table).get(extent);
    return log != null && log.rows() > 0
        ? log.seqs().seqAt(0)
        : segment != null ? segment.firstSeq() : 0;
  }

  private static int rowsOf(LedgerState state, long table, long extent) {
    Extent log = state.extents().unfrozen().get(extent);
    Frozen segment = state.extents().frozenOf(table).get(extent);
    return log != null ? log.rows() : segment != null ? segment.rows() : USUAL_EXTENT_ROWS;
  }
}
