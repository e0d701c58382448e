package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Callbacks;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.verdict.index.KeyPiece;
import winnow.verdict.shard.Messages.Delivery;
import winnow.verdict.shard.Messages.Part;

/**
 * Sends the keys of each new round's slices to the shards, from one holder of each. It promises
 * nothing: a shard asks for whatever does not arrive.
 *
 * <p>If a sender is paused, that would be every shard calling a few holders. So a second holder
 * stands by, and sends a slice to all if it has not had its own share of it in time.
 */
final class Shuffle {
  private static final Logger LOG = LoggerFactory.getLogger(Shuffle.class);

  private final ShardContext context;
  private final KeySplitter splitter;
  private final Router router;
  private final Shards shards;
  private final Loop loop;
  private @Nullable KeyLayout layout;
  private long nextRound;

  Shuffle(ShardContext context, KeyReader reader, Router router, Shards shards, Loop loop) {
    this.context = context;
    this.splitter = new KeySplitter(context, reader);
    this.router = router;
    this.shards = shards;
    this.loop = loop;
  }

  void start() {
    context.ledger().subscribe(loop, _ -> sendNewRounds());
  }

  /**
   * An extent's holders in their order of duty: the writer first, and those that seem down last.
   */
  static List<Integer> senders(ShardContext context, LedgerState state, Extent extent) {
    List<Integer> holders = inOrderOfDuty(extent);
    List<Integer> senders = new ArrayList<>(holders.size());
    for (Integer holder : holders) {
      if (context.seemsUp(state, holder)) {
        senders.add(holder);
      }
    }
    holders.removeAll(senders);
    senders.addAll(holders);
    return senders;
  }

  /** An extent's holders, the writer first. */
  static List<Integer> inOrderOfDuty(Extent extent) {
    List<Integer> holders = new ArrayList<>(extent.holders());
    holders.sort(Comparator.comparing(node -> node != extent.writer()));
    return holders;
  }

  /** Looks at the newest state only, since a round that is covered needs no sending. */
  private void sendNewRounds() {
    LedgerState state = context.ledger().state();
    if (state.order().nextRound() == nextRound) {
      return;
    }
    for (Round round : state.order().uncovered()) {
      if (round.number() >= nextRound) {
        send(state, round, slicesOnDuty(state, round, 0));
        standBy(state, round, slicesOnDuty(state, round, 1));
      }
    }
    nextRound = state.order().nextRound();
  }

  /** The positions of the slices among whose senders this node has that rank. */
  private List<Integer> slicesOnDuty(LedgerState state, Round round, int rank) {
    List<Integer> slices = new ArrayList<>();
    for (int slice = 0; slice < round.slices().size(); slice++) {
      Extent extent = state.extents().unfrozen().get(round.slices().get(slice).extent());
      if (extent != null
          && extent.holders().contains(context.self())
          && senders(context, state, extent).indexOf(context.self()) == rank) {
        slices.add(slice);
      }
    }
    return slices;
  }

  private void standBy(LedgerState state, Round round, List<Integer> slices) {
    Runnable check =
        () -> {
          slices.removeIf(slice -> !shards.awaits(round, slice));
          if (!slices.isEmpty() && round.firstSeq() >= context.ledger().state().watermark()) {
            loop.execute(() -> send(context.ledger().state(), round, slices));
          }
        };
    if (!slices.isEmpty()) {
      context.loop().after(Chaser.overdueMillis(context, state), check);
    }
  }

  private void send(LedgerState state, Round round, List<Integer> slices) {
    if (slices.isEmpty()) {
      return;
    }
    if (layout == null || layout.map().version() != round.keyMap().version()) {
      layout = new KeyLayout(round.keyMap());
    }
    KeyLayout by = layout;
    List<Delivery> ready = new ArrayList<>();
    for (int slice : slices) {
      Extent extent = state.extents().unfrozen().get(round.slices().get(slice).extent());
      if (extent == null) {
        continue;
      }
      CompletableFuture<List<Delivery>> split =
          splitter
              .split(state, round.slices().get(slice), extent.key(), by)
              .thenApply(byRange -> deliveries(round, slice, by, byRange))
              .exceptionally(
                  failure -> {
                    LOG.warn(
                        "cannot send the keys of extent {}: {}", extent.id(), failure.toString());
                    return List.of();
                  });
      if (split.isDone()) {
        ready.addAll(split.resultNow());
      } else {
        Callbacks.on(loop, split, late -> router.send(context.ledger().state(), late), _ -> {});
      }
    }
    router.send(state, ready);
  }

  private static List<Delivery> deliveries(
      Round round, int slice, KeyLayout layout, List<List<KeyPiece>> byRange) {
    List<Delivery> deliveries = new ArrayList<>();
    layout
        .rangesByNode()
        .forEach(
            (node, ranges) -> {
              List<Part> parts = new ArrayList<>();
              for (int range : ranges) {
                for (KeyPiece piece : byRange.get(range)) {
                  parts.add(new Part(round.keyMap().ranges().get(range).from(), piece));
                }
              }
              deliveries.add(new Delivery(node, round.number(), slice, parts));
            });
    return deliveries;
  }
}
