package winnow.verdict.shard;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.LightLoops;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.verdict.index.HashRange;
import winnow.verdict.index.HeldKeys;
import winnow.verdict.index.KeyIndex;
import winnow.verdict.index.KeyPack;
import winnow.verdict.index.KeySums;
import winnow.verdict.round.Preview;
import winnow.verdict.round.Report;
import winnow.verdict.shard.Messages.Delivery;
import winnow.verdict.shard.Messages.Part;

/**
 * The shards' end of {@link Preview}s. It tells the leader which rows would lose, and hands the
 * keys to the inbox only once the ledger shows that round. It lives on the context's loop.
 */
final class Previewer {
  private static final Logger LOG = LoggerFactory.getLogger(Previewer.class);

  /**
   * @param deliveries one for each slice
   * @param asked the shards that have had their turn
   */
  private record Held(
      int leader,
      Preview preview,
      Round round,
      List<Delivery> deliveries,
      long bytes,
      Set<Shard> asked) {}

  private final ShardContext context;
  private final SliceInbox inbox;

  /** By round. There are several only while this node's ledger is behind. */
  private final TreeMap<Long, Held> held = new TreeMap<>();

  private long heldBytes;

  Previewer(ShardContext context, SliceInbox inbox) {
    this.context = context;
    this.inbox = inbox;
  }

  /** Without a round's keys, this node's copies take its winners from their siblings. */
  void add(int leader, Preview preview, LedgerState state) {
    if (preview.eager()) {
      context.host().hurry();
    }
    if (preview.round() < state.order().nextRound()
        || preview.mapVersion() != state.keyMap().version()
        || heldBytes > context.tuning().inboxBytes() / 4) {
      return;
    }
    List<Round.Slice> slices = preview.slices();
    long endSeq = slices.getLast().firstSeq() + slices.getLast().rows();
    Round round =
        new Round(preview.round(), slices.getFirst().firstSeq(), endSeq, slices, state.keyMap());
    List<Delivery> deliveries = deliveries(preview, round);
    long bytes = deliveries.stream().mapToLong(Delivery::sizeBytes).sum();
    Held replaced =
        held.put(
            round.number(), new Held(leader, preview, round, deliveries, bytes, new HashSet<>()));
    heldBytes += bytes - (replaced == null ? 0 : replaced.bytes);
  }

  /** For the preview's round, or a beginning of it. */
  private static List<Delivery> deliveries(Preview preview, Round round) {
    List<Delivery> deliveries = new ArrayList<>();
    for (Round.Slice slice : round.slices()) {
      deliveries.add(new Delivery(round.number(), deliveries.size(), parts(preview, slice), false));
    }
    return deliveries;
  }

  private static List<Part> parts(Preview preview, Round.Slice slice) {
    List<Part> parts = new ArrayList<>();
    long seqBase = slice.firstSeq() - slice.from();
    for (Preview.Keys keys : preview.keys()) {
      if (isWithin(keys, slice)) {
        for (Preview.Pack pack : keys.packs()) {
          int[] sums = KeyPack.numberedSums(pack.bytes(), pack.sums(), slice.extent(), seqBase);
          parts.add(new Part(1, pack.bytes(), sums));
        }
      }
    }
    return parts;
  }

  /** Call it with each state, before the inbox sees that. */
  void observe(LedgerState state) {
    while (!held.isEmpty() && held.firstKey() < state.order().nextRound()) {
      Held oldest = held.pollFirstEntry().getValue();
      heldBytes -= oldest.bytes;
      if (oldest.round.isLastCoveredIn(state)) {
        inbox.addCovered(oldest.round, oldest.deliveries);
      } else if (oldest.round.firstSeq() < state.watermark()) {
        Round shorter = oldest.round.upTo(state.watermark());
        if (shorter.isLastCoveredIn(state) && hasKeysOfJust(oldest.preview, shorter)) {
          inbox.addCovered(shorter, deliveries(oldest.preview, shorter));
        }
      }
    }
  }

  /** A pack cannot be divided, and another leader may have ended the round within one. */
  private static boolean hasKeysOfJust(Preview preview, Round round) {
    long rows = 0;
    for (Round.Slice slice : round.slices()) {
      for (Preview.Keys keys : preview.keys()) {
        rows += isWithin(keys, slice) ? keys.rows() : 0;
      }
    }
    return rows == round.rows();
  }

  private static boolean isWithin(Preview.Keys keys, Round.Slice slice) {
    return keys.extent() == slice.extent() && keys.to() <= slice.to();
  }

  /** Has the shards that have come up to the next round preview it, in one answer. */
  void step(LedgerState state, List<Shard> shards) {
    Held next = held.get(state.order().nextRound());
    if (next == null) {
      return;
    }
    Map<HashRange, KeyIndex> ready = new LinkedHashMap<>();
    for (Shard shard : shards) {
      KeyIndex index = shard.readyToPreview(state, next.round);
      if (index != null && next.asked.add(shard)) {
        ready.put(shard.name.range(), index);
      }
    }
    if (!ready.isEmpty()) {
      context.smallWork().execute(() -> answer(next, ready));
    }
  }

  private void answer(Held preview, Map<HashRange, KeyIndex> indexes) {
    Round round = preview.round;
    Map<Long, List<HeldKeys>> byRange = new TreeMap<>();
    List<KeyMap.Range> ranges = round.keyMap().ranges();
    for (Delivery delivery : preview.deliveries) {
      delivery.open(
          round,
          (keys, range) ->
              byRange.computeIfAbsent(ranges.get(range).from(), _ -> new ArrayList<>()).add(keys));
    }
    List<Report.Verdict> verdicts = new ArrayList<>();
    indexes.forEach(
        (range, index) -> {
          List<HeldKeys> pieces = byRange.getOrDefault(range.from(), List.of());
          RoaringBitmap losers = losers(index, round, pieces);
          if (losers != null) {
            int rows = pieces.stream().mapToInt(HeldKeys::rows).sum();
            verdicts.add(
                new Report.Verdict(
                    context.self(), round.number(), range.from(), range.to(), rows, losers));
          }
        });
    if (!verdicts.isEmpty()) {
      var answer = new Preview.Answer(preview.preview.id(), verdicts);
      LightLoops.carry(() -> context.network().send(preview.leader, answer));
    }
  }

  /** An index remembers its own failure, and keys that differ from their sum are met again. */
  private static @Nullable RoaringBitmap losers(KeyIndex index, Round round, List<HeldKeys> keys) {
    RoaringBitmap losers = new RoaringBitmap();
    try {
      boolean whole =
          index.preview(round.firstSeq(), keys, seq -> losers.add((int) (seq - round.firstSeq())));
      losers.runOptimize();
      return whole ? losers : null;
    } catch (KeySums.Mismatch | WinnowException | UncheckedIOException failure) {
      LOG.warn("a key shard cannot preview round {}: {}", round.number(), failure.toString());
      return null;
    }
  }
}
