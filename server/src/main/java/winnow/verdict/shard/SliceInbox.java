package winnow.verdict.shard;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.verdict.index.HashRange;
import winnow.verdict.index.HeldKeys;
import winnow.verdict.shard.Messages.Delivery;

/**
 * The recent rounds, and the keys that have arrived for this node's shards. When it is full it
 * forgets covered rounds, oldest first, and then refuses what was not asked for.
 */
final class SliceInbox {
  private static final long KEEP_COVERED_MILLIS = 5000;

  /**
   * Flow control keeps rounds to about this, so a longer one waited for something that was lost.
   * Learning from it would double the wait after each loss.
   */
  private static final long MAX_ROUND_MILLIS = 1500;

  private static final int KEEP_COVERED_ROUNDS = 4096;

  /** One round's keys so far. Slices are named by their position in the round. */
  final class Arrivals {
    final Round round;
    final long seenMillis;
    private final Map<Long, RangeKeys> byRange = new HashMap<>();

    /** By position in the key map, of the ranges that this node is a copy of in the round. */
    private final Map<Integer, RangeKeys> own = new HashMap<>();

    private final BitSet delivered = new BitSet();
    private boolean anyWithheld;
    private long heldBytes;
    private long sentMillis;

    private Arrivals(Round round, int[] ownRanges) {
      this.round = round;
      this.seenMillis = context.now();
      this.sentMillis = seenMillis;
      for (int range : ownRanges) {
        own.put(range, of(round.keyMap().ranges().get(range).from()));
      }
    }

    RangeKeys keysOf(HashRange range) {
      return of(range.from());
    }

    boolean isComplete(HashRange range) {
      return keysOf(range).isComplete();
    }

    /** Whether a slice should have been delivered to this node, and has not been. */
    boolean awaits(int slice) {
      return !own.isEmpty() && !delivered.get(slice);
    }

    /** Whether it {@link #awaits} a slice, and cannot have refused it for lack of room. */
    boolean expects(int slice) {
      return awaits(slice) && round.number() > lastRefusedRound;
    }

    /** Whether a holder has said that it will not send one of the slices. */
    boolean isAnyWithheld() {
      return anyWithheld;
    }

    /** Whether the inbox still has it. No keys may be added otherwise. */
    boolean isKept() {
      return rounds.get(round.firstSeq()) == this;
    }

    private void put(Delivery delivery) {
      if (delivered.get(delivery.slice())) {
        return;
      }
      delivered.set(delivery.slice());
      if (delivery.withheld()) {
        anyWithheld = true;
        return;
      }
      ObjIntConsumer<HeldKeys> keep =
          (keys, range) ->
              requireNonNull(own.get(range), "keys for another node's range")
                  .deliver(delivery.slice(), keys);
      delivery.open(round, keep);
      own.values().forEach(keys -> keys.endDelivery(delivery.slice()));
    }

    private RangeKeys of(long hashFrom) {
      return byRange.computeIfAbsent(hashFrom, _ -> new RangeKeys(round, this::count));
    }

    private void count(long change) {
      heldBytes += change;
      bytes += change;
    }
  }

  private final ShardContext context;

  /** By first sequence number. */
  private final TreeMap<Long, Arrivals> rounds = new TreeMap<>();

  private final Map<Long, Arrivals> roundsByNumber = new HashMap<>();

  /** Deliveries that came before this node's ledger had their round, by round. */
  private final TreeMap<Long, List<Delivery>> early = new TreeMap<>();

  private long nextRound;

  /** The longest that a round has lately taken from being seen to being covered. */
  private volatile long roundMillis;

  private long lastRoundMillis;
  private long earlierRoundMillis;
  private long lastRefusedRound = -1;
  private long watermark;
  private long rewoundAt;
  private long bytes;
  private long ownRangesVersion = -1;
  private int[] ownRanges = {};

  SliceInbox(ShardContext context) {
    this.context = context;
  }

  /** How long a slice may take before something is done about it. Safe from any thread. */
  long overdueMillis() {
    return context.host().patience().millis(context.tuning().overdueMillis())
        + (context.host().patience().isLargeCluster() ? 2 * roundMillis : 0);
  }

  /** The longest that a round has lately taken. Safe from any thread. */
  long roundMillis() {
    return roundMillis;
  }

  void observe(LedgerState state) {
    if (state.barriers().rewoundAt() != rewoundAt) {
      rewoundAt = state.barriers().rewoundAt();
      while (!rounds.isEmpty()) {
        forgetOldest();
      }
    }
    Arrivals awaited = rounds.get(watermark);
    if (awaited != null && state.watermark() > watermark) {
      long tookMillis = context.now() - awaited.seenMillis;
      // A fault holds up both open rounds, so it takes three slow ones to show strain.
      context
          .host()
          .patience()
          .noteRound(Math.min(tookMillis, Math.min(lastRoundMillis, earlierRoundMillis)));
      // Neither a round that spans an election, nor the wait for keys that were lost, must lengthen
      // the wait for the next one's.
      long usualMillis = Math.min(context.now() - awaited.sentMillis, lastRoundMillis);
      roundMillis = Math.max(roundMillis * 3 / 4, Math.min(usualMillis, MAX_ROUND_MILLIS));
      earlierRoundMillis = lastRoundMillis;
      lastRoundMillis = tookMillis;
    }
    for (Round round : state.order().uncovered()) {
      if (round.number() >= nextRound) {
        expect(round);
      }
    }
    nextRound = state.order().nextRound();
    watermark = state.watermark();
    while (!early.isEmpty() && early.firstKey() < nextRound) {
      for (Delivery delivery : early.pollFirstEntry().getValue()) {
        bytes -= delivery.sizeBytes();
        unpack(delivery);
      }
    }
  }

  /** Takes in a round that was covered by the entry that made it, with its keys. */
  void addCovered(Round round, List<Delivery> deliveries) {
    if (round.number() >= nextRound) {
      expect(round);
      nextRound = round.number() + 1;
      deliveries.forEach(this::add);
    }
  }

  private void expect(Round round) {
    Arrivals arrivals = new Arrivals(round, ownRanges(round.keyMap()));
    rounds.put(round.firstSeq(), arrivals);
    roundsByNumber.put(round.number(), arrivals);
  }

  /** Notes that the holders' next turn to send a round has come. */
  void noteResent(Round round) {
    Arrivals arrivals = roundsByNumber.get(round.number());
    if (arrivals != null) {
      arrivals.sentMillis = context.now();
    }
  }

  void add(Delivery delivery) {
    while (!hasRoom() && oldestCovered() != null) {
      forgetOldest();
    }
    if (!hasRoom() || delivery.sizeBytes() > context.tuning().inboxBytes()) {
      lastRefusedRound = Math.max(lastRefusedRound, delivery.round());
      return;
    }
    if (delivery.round() < nextRound) {
      unpack(delivery);
    } else {
      early.computeIfAbsent(delivery.round(), _ -> new ArrayList<>()).add(delivery);
      bytes += delivery.sizeBytes();
    }
  }

  boolean hasRoom() {
    return bytes < context.tuning().inboxBytes();
  }

  /** The round that numbered this row, if it is still known. */
  @Nullable Arrivals at(long seq) {
    Map.Entry<Long, Arrivals> floor = rounds.floorEntry(seq);
    return floor != null && seq < floor.getValue().round.endSeq() ? floor.getValue() : null;
  }

  /** This round and all known after it. */
  Collection<Arrivals> from(Arrivals first) {
    return rounds.tailMap(first.round.firstSeq()).values();
  }

  /** Forgets covered rounds that end by {@code seq}, or that are old. */
  void prune(long seq) {
    for (Arrivals oldest; (oldest = oldestCovered()) != null; forgetOldest()) {
      if (oldest.round.endSeq() > seq
          && context.now() - oldest.seenMillis < KEEP_COVERED_MILLIS
          && rounds.size() < KEEP_COVERED_ROUNDS) {
        return;
      }
    }
  }

  private @Nullable Arrivals oldestCovered() {
    Map.Entry<Long, Arrivals> oldest = rounds.firstEntry();
    return oldest != null && oldest.getKey() < watermark ? oldest.getValue() : null;
  }

  private void forgetOldest() {
    Arrivals oldest = rounds.pollFirstEntry().getValue();
    roundsByNumber.remove(oldest.round.number());
    bytes -= oldest.heldBytes;
  }

  private void unpack(Delivery delivery) {
    Arrivals arrivals = roundsByNumber.get(delivery.round());
    if (arrivals != null) {
      arrivals.put(delivery);
    }
  }

  private int[] ownRanges(KeyMap map) {
    if (map.version() != ownRangesVersion) {
      ownRangesVersion = map.version();
      ownRanges =
          IntStream.range(0, map.ranges().size())
              .filter(range -> map.ranges().get(range).copies().contains(context.self()))
              .toArray();
    }
    return ownRanges;
  }
}
