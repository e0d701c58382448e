package winnow.verdict.shard;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.host.DiskRoom;
import winnow.base.host.DiskRoom.Use;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Extents;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Member.Lack;
import winnow.verdict.index.HashRange;
import winnow.verdict.index.KeyIndex;
import winnow.verdict.shard.Shard.Role;

/** Decides which of a node's shards the disk has room for. It lives on the context's loop. */
final class ShardRoom {
  private final ShardContext context;
  private final DiskRoom room;
  private final DiskRoom.Refusal abandonedRewrite;

  /** The likely size of the successor, of which there is at most one. */
  private long rewriteBytes;

  /** The cluster's {@link #keyedRows} when a key range was last refused, or 0. */
  private long rowsAtRefusal;

  private @Nullable CompletableFuture<?> measuring;

  ShardRoom(ShardContext context) {
    this.context = context;
    this.room = context.room();
    this.abandonedRewrite = room.new Refusal();
  }

  /** Pauses or discards the shards that must not grow, and lets the others go on. */
  void ration(LedgerState state, List<Shard> shards, Set<HashRange> learning) {
    long promisedBytes = 0;
    long wantedBytes = 0;
    boolean anyRefused = false;
    boolean anyLearns = false;
    for (Shard shard : shards) {
      if (shard.role() == Role.SUCCESSOR
          && !room.fits(Use.REWRITE, Math.max(0, rewriteBytes - bytes(shard)))) {
        abandonedRewrite.note(Use.REWRITE, 2 * bytes(shard), context.now());
        shard.become(Role.DISCARDED);
      } else if (shard.role() == Role.SERVING && learning.contains(shard.name.range())) {
        long whole = likelyBytes(shard.name.range(), shards);
        long rest = Math.max(0, whole - bytes(shard));
        shard.setPaused(!room.fits(Use.COPY, promisedBytes + rest));
        if (shard.isPaused()) {
          wantedBytes += Math.max(whole, 2 * bytes(shard));
          anyRefused = true;
        } else {
          // Half of a split is deleted with the other half, and must then fit again.
          wantedBytes += whole;
          promisedBytes += rest;
          anyLearns |= !shard.hasLearned(state);
        }
      } else if (shard.role() == Role.SERVING) {
        shard.setPaused(!room.allows(Use.KEYS) && canBeSpared(state, shard));
      }
    }
    // The leader then takes all unfinished learners away, so those that fit finish first.
    if (anyRefused && !anyLearns) {
      room.keyRangeRefusal().note(Use.COPY, wantedBytes, context.now());
      rowsAtRefusal = keyedRows(state);
    }
  }

  /** Forgets what did not fit once a fifth of the keys have gone, since it is smaller now. */
  void reconsider(LedgerState state) {
    if (rowsAtRefusal > 0 && keyedRows(state) <= rowsAtRefusal * 4 / 5) {
      rowsAtRefusal = 0;
      room.keyRangeRefusal().lift();
    }
  }

  /** Includes expired rows until their keys are forgotten. */
  private static long keyedRows(LedgerState state) {
    Extents extents = state.extents();
    return extents.unfrozen().values().stream().mapToLong(Extent::rows).sum()
        + state.catalog().tables().values().stream()
            .mapToLong(table -> extents.sumsOf(table.id()).rows())
            .sum();
  }

  /** Whether to begin a successor of about this size. */
  boolean admitsRewrite(Shard shard, long bytes) {
    rewriteBytes = bytes;
    boolean fits = room.fits(Use.REWRITE, bytes);
    if (!fits) {
      room.shardRewriteRefusal().note(Use.REWRITE, bytes, context.now());
    }
    return fits && !abandonedRewrite.stands(context.now()) && hasMeasuredAgain(shard);
  }

  /** Even a successor that is discarded at once makes the other shards write their memtables. */
  private boolean hasMeasuredAgain(Shard shard) {
    if (measuring == null) {
      measuring = CompletableFuture.runAsync(room::measure, shard.indexManager.workers().upkeep());
      return false;
    }
    boolean done = measuring.isDone();
    measuring = done ? null : measuring;
    return done;
  }

  /**
   * A range's last copies never pause, since nothing expires while the watermark stands. Writers
   * refuse rows instead. But one that the others have left far behind is of no help while they run.
   */
  private boolean canBeSpared(LedgerState state, Shard shard) {
    KeyMap.Range range = state.keyMap().exactly(shard.name.range().from(), shard.name.range().to());
    List<Integer> copies = range == null ? List.of() : range.copies();
    long others = copies.stream().filter(node -> standsIn(state, node)).count();
    boolean othersGoOn =
        others > 0 || (copies.size() > 1 && copies.stream().allMatch(state.cluster()::isUp));
    return others >= (room.allows(Use.NEEDED_KEYS) ? 2 : 1)
        || (othersGoOn && shard.isPaused() && shard.isFarBehind(state));
  }

  private boolean standsIn(LedgerState state, int node) {
    Member member = state.cluster().member(node);
    return node != context.self()
        && member != null
        && state.cluster().isUp(node)
        && (member.writable() || member.lack() == Lack.ROWS);
  }

  /** Hashes spread keys evenly, so the node's fullest shard tells the size of any range. */
  private static long likelyBytes(HashRange range, List<Shard> shards) {
    double densest = 0;
    for (Shard shard : shards) {
      densest = Math.max(densest, (double) bytes(shard) / shard.name.range().width());
    }
    return (long) (densest * range.width());
  }

  private static long bytes(Shard shard) {
    KeyIndex index = shard.indexManager.index();
    return index == null ? 0 : index.likelyDiskBytes();
  }
}
