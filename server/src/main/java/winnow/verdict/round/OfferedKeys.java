package winnow.verdict.round;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.OrderCommand.Length;

/**
 * The keys that writers have sent the leader along with their appends, and the order in which a
 * {@link Preview} takes them. For the sequencer's loop.
 *
 * <p>A row's verdict depends only on the rows before it. So rows that are still being synced go
 * last, and if they are not durable when the answers have come, the round simply ends before them.
 */
final class OfferedKeys {
  /** The keys pass the leader on the ledger's own links. */
  private static final long MOST_BYTES = 1 << 20;

  /**
   * The appends of a round, in the order of their numbers. Those of one extent are adjacent.
   *
   * @param awaited how many of the first ones the round should not go without
   */
  record Plan(List<Preview.Offer> offers, int awaited) {
    /** The lengths that number the first so many appends. */
    List<Length> lengths(int count) {
      Map<Long, Length> lengths = new LinkedHashMap<>();
      for (Preview.Offer offer : offers.subList(0, count)) {
        long extent = offer.keys().extent();
        lengths.put(extent, new Length(extent, offer.keys().to()));
      }
      return List.copyOf(lengths.values());
    }

    /** How many {@link EagerWait eager} writes the first so many appends have. */
    int eager(int count) {
      int eager = 0;
      for (Preview.Offer offer : offers.subList(0, count)) {
        eager += offer.eager();
      }
      return eager;
    }
  }

  private record Start(long extent, int offset) {
    static Start of(Preview.Offer offer) {
      return new Start(offer.keys().extent(), offer.keys().from());
    }
  }

  /** One extent's next appends. */
  private static final class Chain {
    final List<Preview.Offer> offers = new ArrayList<>();
    int end;
    int awaited;

    Chain(Extent extent) {
      end = extent.rows();
    }

    void add(Preview.Offer offer, boolean isAwaited) {
      offers.add(offer);
      end = offer.keys().to();
      awaited = isAwaited ? offers.size() : awaited;
    }
  }

  /** In the order of their arrival, which is about the order in which they become durable. */
  private final Map<Start, Preview.Offer> offered = new LinkedHashMap<>();

  /** Those that a round has gone without. They are previewed again only once they are durable. */
  private final Set<Start> late = new HashSet<>();

  private long bytes;

  void add(Preview.Offer offer) {
    if (bytes < MOST_BYTES && offered.putIfAbsent(Start.of(offer), offer) == null) {
      bytes += offer.keys().sizeBytes();
    }
  }

  void noteLate(List<Preview.Offer> offers) {
    offers.forEach(offer -> late.add(Start.of(offer)));
  }

  /** Forgets the keys that no later round can use. */
  void follow(LedgerState state) {
    offered.values().removeIf(offer -> !isUsable(offer.keys(), state));
    late.retainAll(offered.keySet());
    bytes = 0;
    for (Preview.Offer offer : offered.values()) {
      bytes += offer.keys().sizeBytes();
    }
  }

  private static boolean isUsable(Preview.Keys keys, LedgerState state) {
    Extent extent = state.extents().unfrozen().get(keys.extent());
    return extent != null
        && !extent.closed()
        && keys.from() >= extent.rows()
        && keys.mapVersion() == state.keyMap().version();
  }

  void clear() {
    offered.clear();
    late.clear();
    bytes = 0;
  }

  /**
   * A round of these durable rows and of those that are being synced. Null if it lacks any keys of
   * the former, or would have no rows. It must have {@link #follow}ed the state.
   *
   * @param spareRows how many rows it may add to the durable ones
   * @param awaitsEager whether the round should wait until eager writes are durable
   */
  @Nullable Plan plan(
      LedgerState state, List<Length> durable, long spareRows, boolean awaitsEager) {
    Map<Long, Chain> chains = new LinkedHashMap<>();
    for (Length length : durable) {
      Chain chain = chainOf(length.extent(), chains, state);
      while (chain.end < length.rows()) {
        Preview.Offer next = offered.get(new Start(length.extent(), chain.end));
        if (next == null || next.keys().to() > length.rows()) {
          return null;
        }
        chain.add(next, true);
      }
    }
    long left = spareRows;
    for (Preview.Offer offer : offered.values()) {
      Preview.Keys keys = offer.keys();
      if (keys.rows() <= left && !late.contains(Start.of(offer))) {
        Chain chain = chainOf(keys.extent(), chains, state);
        if (chain.end == keys.from()) {
          chain.add(offer, awaitsEager && offer.eager() > 0);
          left -= keys.rows();
        }
      }
    }
    Plan plan = arrange(List.copyOf(chains.values()));
    return plan.offers.isEmpty() ? null : plan;
  }

  private static Chain chainOf(long extent, Map<Long, Chain> chains, LedgerState state) {
    return chains.computeIfAbsent(
        extent, _ -> new Chain(requireNonNull(state.extents().unfrozen().get(extent))));
  }

  /**
   * All awaited appends come before any other. An extent has one slice, so of the extents that have
   * both kinds, only one can bring its others: the one that comes last.
   */
  private static Plan arrange(List<Chain> chains) {
    Chain last =
        chains.stream()
            .filter(chain -> chain.awaited > 0 && chain.awaited < chain.offers.size())
            .findFirst()
            .orElse(null);
    List<Preview.Offer> offers = new ArrayList<>();
    int awaited = 0;
    for (Chain chain : chains) {
      awaited += chain.awaited;
      if (chain != last) {
        offers.addAll(chain.offers.subList(0, chain.awaited));
      }
    }
    if (last != null) {
      offers.addAll(last.offers);
    }
    for (Chain chain : chains) {
      if (chain.awaited == 0) {
        offers.addAll(chain.offers);
      }
    }
    return new Plan(offers, awaited);
  }
}
