package winnow.judge;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import winnow.index.HashRange;
import winnow.index.Piece;
import winnow.judge.Messages.Delivery;
import winnow.judge.Messages.Part;
import winnow.ledger.KeyMap;
import winnow.ledger.LedgerState;
import winnow.ledger.Round;

/**
 * The recent rounds, and the keys that have arrived for this node's shards. When it is full it
 * forgets covered rounds, oldest first, and then refuses what was not asked for.
 */
final class Inbox {
  private static final long KEEP_COVERED_MILLIS = 5000;
  private static final int KEEP_COVERED_ROUNDS = 4096;

  /** One round's keys so far. A slice with no keys in a range is there as an empty list. */
  final class Arrivals {
    final Round round;
    final long seenMillis;
    private final Map<Long, Map<Long, List<Piece>>> byRangeAndExtent = new HashMap<>();
    private long heldBytes;

    private Arrivals(Round round, long seenMillis) {
      this.round = round;
      this.seenMillis = seenMillis;
    }

    boolean has(HashRange range, Round.Slice slice) {
      return of(range.from()).containsKey(slice.extent());
    }

    boolean isComplete(HashRange range) {
      return of(range.from()).size() == round.slices().size();
    }

    /** Adds all of a slice's keys in a range, unless they are here already. */
    void put(long hashFrom, long extent, List<Piece> pieces) {
      if (rounds.get(round.firstSeq()) == this
          && of(hashFrom).putIfAbsent(extent, pieces) == null) {
        count(pieces, 1);
      }
    }

    /** Removes a complete range's keys, and returns them in sequence order. */
    List<Piece> take(HashRange range) {
      Map<Long, List<Piece>> byExtent = of(range.from());
      List<Piece> ordered = new ArrayList<>();
      for (Round.Slice slice : round.slices()) {
        List<Piece> pieces = byExtent.remove(slice.extent());
        if (pieces == null) {
          throw new IllegalStateException("round " + round.number() + " lacks a slice");
        }
        ordered.addAll(pieces);
      }
      count(ordered, -1);
      return ordered;
    }

    private Map<Long, List<Piece>> of(long hashFrom) {
      return byRangeAndExtent.computeIfAbsent(hashFrom, _ -> new HashMap<>());
    }

    private void count(List<Piece> pieces, int sign) {
      for (Piece piece : pieces) {
        heldBytes += sign * piece.sizeBytes();
        bytes += sign * piece.sizeBytes();
      }
    }
  }

  private final Context context;

  /** By first sequence number. */
  private final TreeMap<Long, Arrivals> rounds = new TreeMap<>();

  private final Map<Long, Arrivals> roundsByNumber = new HashMap<>();

  /** Deliveries that came before this node's ledger had their round, by round. */
  private final TreeMap<Long, List<Delivery>> early = new TreeMap<>();

  private long nextRound;
  private long watermark;
  private long bytes;
  private long ownRangesVersion = -1;
  private List<KeyMap.Range> ownRanges = List.of();

  Inbox(Context context) {
    this.context = context;
  }

  void observe(LedgerState state) {
    for (Round round : state.order().uncovered()) {
      if (round.number() >= nextRound) {
        Arrivals arrivals = new Arrivals(round, context.now());
        rounds.put(round.firstSeq(), arrivals);
        roundsByNumber.put(round.number(), arrivals);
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

  void add(Delivery delivery) {
    while (!hasRoom() && oldestCovered() != null) {
      forgetOldest();
    }
    if (!hasRoom()) {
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
    if (arrivals == null) {
      return;
    }
    KeyMap map = arrivals.round.keyMap();
    if (map.version() != ownRangesVersion) {
      ownRangesVersion = map.version();
      ownRanges = map.ranges().stream().filter(r -> r.copies().contains(context.self())).toList();
    }
    for (KeyMap.Range range : ownRanges) {
      List<Piece> pieces = new ArrayList<>(0);
      for (Part part : delivery.parts()) {
        if (part.hashFrom() == range.from()) {
          pieces.add(part.piece());
        }
      }
      arrivals.put(range.from(), delivery.extent(), pieces);
    }
  }
}
