package winnow.judge;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import winnow.host.Message;
import winnow.index.HashRange;
import winnow.ledger.KeyMap;
import winnow.ledger.LedgerState;
import winnow.ledger.Round;

/**
 * Whether this copy of a range probes, and the rulings of the one that does. A copy probes unless
 * one before it in the key map has lately said that it is able to. Two may probe at once, since
 * they rule alike, so no lease is needed. It lives on the context's loop.
 */
final class Duty {
  /** A round's losers in one range, as positions in the round. */
  record Ruling(long firstSeq, int rows, RoaringBitmap losers) {}

  record Rulings(HashRange range, List<Ruling> rulings) implements Message {}

  /** From a copy that is at the watermark, to those after it. */
  record Able(HashRange range) implements Message {}

  private static final int MAX_RULINGS = 8192;
  private static final long BUILD_FILTER_MILLIS = 300;
  private static final long DROP_FILTER_MILLIS = 3000;

  private final Context context;
  private final HashRange range;
  private final TreeMap<Long, Ruling> rulings = new TreeMap<>();
  private final Map<Integer, Long> heardMillis = new HashMap<>();
  private boolean probing;
  private boolean filtered;
  private long sinceMillis;

  Duty(Context context, HashRange range) {
    this.context = context;
    this.range = range;
  }

  void take(Rulings message) {
    message.rulings.forEach(ruling -> rulings.put(ruling.firstSeq, ruling));
    while (rulings.size() > MAX_RULINGS) {
      rulings.pollFirstEntry();
    }
  }

  void heard(int node) {
    heardMillis.put(node, context.now());
  }

  @Nullable Ruling of(Round round) {
    rulings.headMap(round.firstSeq()).clear();
    return rulings.get(round.firstSeq());
  }

  boolean probes(LedgerState state) {
    List<Integer> copies = copies(state);
    long since = context.now() - context.tuning().overdueMillis();
    int rank = copies.indexOf(context.self());
    boolean now = true;
    for (int node : copies.subList(0, Math.max(0, rank))) {
      now &=
          heardMillis.getOrDefault(node, Long.MIN_VALUE) < since || !context.seemsUp(state, node);
    }
    if (now != probing) {
      probing = now;
      sinceMillis = context.now();
    }
    long settledMillis = rank == 0 ? 0 : probing ? BUILD_FILTER_MILLIS : DROP_FILTER_MILLIS;
    if (context.now() - sinceMillis >= settledMillis) {
      filtered = probing;
    }
    return probing;
  }

  boolean needsFilter() {
    return filtered || Design.CHOSEN != Design.ONE;
  }

  void sayAble(LedgerState state) {
    List<Integer> copies = copies(state);
    int rank = copies.indexOf(context.self());
    for (int i = rank + 1; rank >= 0 && i < copies.size(); i++) {
      context.network().send(copies.get(i), new Able(range));
    }
  }

  /** Safe from any thread. */
  void announce(List<Ruling> made) {
    LedgerState state = context.ledger().state();
    for (int node : copies(state)) {
      if (node != context.self() && context.seemsUp(state, node)) {
        context.network().send(node, new Rulings(range, made));
      }
    }
  }

  private List<Integer> copies(LedgerState state) {
    KeyMap.Range now = state.keyMap().exactly(range.from(), range.to());
    return now == null ? List.of() : now.copies();
  }
}
