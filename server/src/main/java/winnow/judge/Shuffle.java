package winnow.judge;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.host.Loop;
import winnow.index.Piece;
import winnow.judge.Messages.Delivery;
import winnow.judge.Messages.Part;
import winnow.ledger.Extent;
import winnow.ledger.LedgerState;
import winnow.ledger.Round;

/**
 * Sends the keys of each new round's slices to the shards, from one holder of each. It promises
 * nothing: a shard asks for whatever does not arrive.
 */
final class Shuffle {
  private static final Logger LOG = LoggerFactory.getLogger(Shuffle.class);

  private final Context context;
  private final KeyReader reader;
  private final Router router;
  private @Nullable Layout layout;
  private long nextRound;

  Shuffle(Context context, KeyReader reader, Router router) {
    this.context = context;
    this.reader = reader;
    this.router = router;
  }

  void start(Loop loop) {
    context.ledger().subscribe(loop, _ -> sendNewRounds());
  }

  /** The holder that is to send an extent's slices: its writer, unless that seems to be down. */
  static int sender(Context context, LedgerState state, Extent extent) {
    if (extent.holders().contains(extent.writer()) && context.seemsUp(state, extent.writer())) {
      return extent.writer();
    }
    for (int holder : extent.holders()) {
      if (context.seemsUp(state, holder)) {
        return holder;
      }
    }
    return extent.holders().getFirst();
  }

  /** Looks at the newest state only, since a round that is covered needs no sending. */
  private void sendNewRounds() {
    LedgerState state = context.ledger().state();
    if (state.order().nextRound() == nextRound) {
      return;
    }
    for (Round round : state.order().uncovered()) {
      if (round.number() >= nextRound) {
        List<Delivery> deliveries = new ArrayList<>();
        for (Round.Slice slice : round.slices()) {
          Extent extent = state.extents().unfrozen().get(slice.extent());
          if (extent != null
              && extent.holders().contains(context.self())
              && sender(context, state, extent) == context.self()) {
            split(state, round, slice, extent, deliveries);
          }
        }
        router.send(state, deliveries);
      }
    }
    nextRound = state.order().nextRound();
  }

  private void split(
      LedgerState state, Round round, Round.Slice slice, Extent extent, List<Delivery> into) {
    if (layout == null || layout.map().version() != round.keyMap().version()) {
      layout = new Layout(round.keyMap());
    }
    List<List<Piece>> byRange;
    try {
      byRange = reader.split(state, slice, extent.key(), layout);
    } catch (RuntimeException failure) {
      LOG.warn("cannot send the keys of extent {}: {}", extent.id(), failure.toString());
      return;
    }
    layout
        .rangesByNode()
        .forEach(
            (node, ranges) -> {
              List<Part> parts = new ArrayList<>();
              for (int range : ranges) {
                for (Piece piece : byRange.get(range)) {
                  parts.add(new Part(round.keyMap().ranges().get(range).from(), piece));
                }
              }
              into.add(new Delivery(node, round.number(), slice.extent(), parts));
            });
  }
}
