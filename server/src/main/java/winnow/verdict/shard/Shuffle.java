package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Callbacks;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.cluster.overlay.Seating;
import winnow.verdict.shard.Messages.Consignment;
import winnow.verdict.shard.SentSlices.Item;

/**
 * Sends the keys of each new round's slices to the shards, from one holder of each. It promises
 * nothing: a shard asks for whatever does not arrive.
 *
 * <p>If a sender is paused, that would be every shard calling a few holders. So a second holder
 * stands by, and sends a slice to all if it has not had its own share of it in time.
 *
 * <p>On the overlay a corner may be what failed, and sending again what is only slow can bring a
 * busy cluster down. So a late round first gets a {@link RollCall}, and only what that shows to be
 * lost or stuck is sent again. For faults that it cannot see, the holders take turns to send all of
 * a round that is overdue.
 */
final class Shuffle {
  private static final Logger LOG = LoggerFactory.getLogger(Shuffle.class);
  private static final long LONGEST_GAP_MILLIS = 500;

  private final ShardContext context;
  private final KeySplitter splitter;
  private final Router router;
  private final Shards shards;
  private final Loop loop;
  private final RollCall rollCall;
  private final AtomicBoolean lookIsQueued = new AtomicBoolean();

  private @Nullable KeyLayout layout;
  private @Nullable Seating seated;
  private List<Addressees> addressees = List.of();
  private long nextRound;

  Shuffle(ShardContext context, KeySplitter splitter, Router router, Shards shards, Loop loop) {
    this.context = context;
    this.splitter = splitter;
    this.router = router;
    this.shards = shards;
    this.loop = loop;
    this.rollCall = new RollCall(context, loop);
  }

  void start() {
    context
        .ledger()
        .replica()
        .subscribe(
            Runnable::run,
            state -> {
              if (!state.order().uncovered().isEmpty() && !lookIsQueued.getAndSet(true)) {
                loop.execute(this::sendNewRounds);
              }
            });
  }

  /** Looks at the newest state only, since a round that is covered needs no sending. */
  private void sendNewRounds() {
    lookIsQueued.set(false);
    LedgerState state = context.ledger().state();
    if (state.order().nextRound() == nextRound) {
      return;
    }
    for (Round round : state.order().uncovered()) {
      if (round.number() >= nextRound) {
        begin(round, sendersBySlice(state, round));
      }
    }
    nextRound = state.order().nextRound();
    rollCall.askAbsent(state);
  }

  private void begin(Round round, Map<Integer, List<Integer>> senders) {
    if (senders.isEmpty()) {
      return;
    }
    SentSlices bill = sentSlices(round);
    send(bill, bill.add(slicesOnDuty(senders, 0)));
    if (context.routes().isDirect()) {
      standBy(bill, slicesOnDuty(senders, 1));
    } else {
      long now = context.now();
      loop.after(lateMillis(), () -> watch(bill, now, 0));
    }
  }

  /**
   * How long a round may take before its holders ask what it waits for. A round that waited for
   * that teaches only a part of its time, so the wait cannot feed itself.
   */
  private long lateMillis() {
    return rollCall.promptMillis() + rollCall.restMillis() + shards.roundMillis() / 3;
  }

  private SentSlices sentSlices(Round round) {
    Seating seating = context.routes().seating();
    if (layout == null || layout.map().version() != round.keyMap().version() || seating != seated) {
      layout = new KeyLayout(round.keyMap());
      seated = seating;
      addressees = Addressees.of(layout, context.routes());
    }
    return new SentSlices(round, layout, addressees);
  }

  /** By the position of each slice that this node holds, its holders in their order of duty. */
  private Map<Integer, List<Integer>> sendersBySlice(LedgerState state, Round round) {
    Map<Integer, List<Integer>> senders = new TreeMap<>();
    for (int slice = 0; slice < round.slices().size(); slice++) {
      Extent extent = state.extents().unfrozen().get(round.slices().get(slice).extent());
      if (extent != null && extent.holders().contains(context.self())) {
        List<Integer> line = Senders.of(context, extent, round, slice);
        line.sort(Comparator.comparing(node -> !isPresent(node)));
        senders.put(slice, line);
      }
    }
    return senders;
  }

  private boolean isPresent(int node) {
    return context.routes().seemsUp(node) && !rollCall.isAbsent(node);
  }

  /** The positions of the slices among whose senders this node has that rank. */
  private List<Integer> slicesOnDuty(Map<Integer, List<Integer>> senders, int rank) {
    List<Integer> slices = new ArrayList<>();
    senders.forEach(
        (slice, line) -> {
          if (line.get(rank % line.size()) == context.self()) {
            slices.add(slice);
          }
        });
    return slices;
  }

  /** The longer a round has been late, the less another look is likely to find. */
  private void watch(SentSlices bill, long turnMillis, int turn) {
    LedgerState state = context.ledger().state();
    if (bill.round.firstSeq() < state.watermark()) {
      return;
    }
    inquire(state, bill);
    long now = context.now();
    long waitedMillis = now - turnMillis;
    long gapMillis =
        Math.clamp(waitedMillis / 8, RollCall.GAP_MILLIS, LONGEST_GAP_MILLIS)
            + rollCall.restMillis();
    if (waitedMillis
        < Math.max(shards.overdueMillis(), lateMillis() + rollCall.limitMillis())
            + LONGEST_GAP_MILLIS) {
      loop.after(gapMillis, () -> watch(bill, turnMillis, turn));
    } else {
      shards.noteResent(bill.round);
      sendAgain(bill, bill.add(slicesOnDuty(sendersBySlice(state, bill.round), turn + 1)));
      loop.after(gapMillis, () -> watch(bill, now, turn + 1));
    }
  }

  /** Acts on what the roll call has shown so far, and asks those who have not accounted for it. */
  private void inquire(LedgerState state, SentSlices bill) {
    rollCall.look(state, bill.round);
    Map<Integer, List<Integer>> senders = sendersBySlice(state, bill.round);
    senders.keySet().removeIf(bill::has);
    List<Item> again = bill.renew(item -> !isPresent(item.corner) && isPresent(hopOf(item)));
    again.addAll(bill.add(slicesOnDuty(senders, 0)));
    sendAgain(bill, again);

    bill.byCorner()
        .forEach(
            (corner, items) -> {
              rollCall.askCorner(corner, receipt -> bill.check(items, receipt));
              if (rollCall.isDoubtful(corner)) {
                context
                    .routes()
                    .cornersTo(corner)
                    .limit(state.cluster().copies())
                    .forEach(rollCall::ask);
              }
            });
    for (List<Integer> line : senders.values()) {
      int ahead = rollCall.isDoubtful(line.getFirst()) ? line.indexOf(context.self()) : 1;
      line.subList(0, ahead).forEach(rollCall::ask);
    }
  }

  private void standBy(SentSlices bill, List<Integer> slices) {
    Round round = bill.round;
    Runnable check =
        () -> {
          slices.removeIf(slice -> !shards.awaits(round, slice));
          if (!slices.isEmpty() && round.firstSeq() >= context.ledger().state().watermark()) {
            loop.execute(() -> send(bill, bill.add(slices)));
          }
        };
    if (!slices.isEmpty()) {
      context.loop().after(shards.overdueMillis(), check);
    }
  }

  private void sendAgain(SentSlices bill, List<Item> items) {
    long slices = items.stream().mapToInt(item -> item.slice).distinct().count();
    context.host().meters().counter("winnow.judge.slices.resent").increment((double) slices);
    send(bill, items);
  }

  private void send(SentSlices bill, List<Item> items) {
    LedgerState state = context.ledger().state();
    Map<Integer, List<Item>> bySlice = new TreeMap<>();
    items.forEach(item -> bySlice.computeIfAbsent(item.slice, _ -> new ArrayList<>()).add(item));
    Map<Integer, List<Consignment>> ready = new TreeMap<>();
    var allowance = splitter.newAllowance();
    for (List<Item> ofSlice : bySlice.values()) {
      Round.Slice slice = bill.round.slices().get(ofSlice.getFirst().slice);
      Extent extent = state.extents().unfrozen().get(slice.extent());
      if (extent == null) {
        continue;
      }
      var split = splitter.split(state, slice, extent, bill.layout, allowance);
      if (split.state() == Future.State.SUCCESS) {
        consign(ofSlice, item -> item.to.consign(bill.round, item.slice, split.resultNow()), ready);
      } else {
        Callbacks.on(
            loop,
            split,
            byCrew -> post(ofSlice, item -> item.to.consign(bill.round, item.slice, byCrew)),
            failure -> {
              if (failure.state().equals(SqlState.LIMIT_EXCEEDED)) {
                post(ofSlice, item -> item.to.withhold(bill.round, item.slice));
              } else {
                LOG.warn("cannot send the keys of extent {}: {}", extent.id(), failure.toString());
              }
            });
      }
    }
    router.post(state, ready);
  }

  private void post(List<Item> items, Function<Item, Consignment> contents) {
    Map<Integer, List<Consignment>> byHop = new TreeMap<>();
    consign(items, contents, byHop);
    router.post(context.ledger().state(), byHop);
  }

  private void consign(
      List<Item> items,
      Function<Item, Consignment> contents,
      Map<Integer, List<Consignment>> byHop) {
    for (Item item : items) {
      item.sentTo(hopOf(item));
      byHop.computeIfAbsent(item.corner, _ -> new ArrayList<>()).add(contents.apply(item));
    }
  }

  /** Some of its addressees may have been retired since its round began, and so have no column. */
  private int hopOf(Item item) {
    int[] nodes = item.to.nodes();
    int node =
        Arrays.stream(nodes)
            .filter(one -> context.routes().columnOf(one) >= 0)
            .findFirst()
            .orElse(nodes[0]);
    return context.routes().isDirect()
        ? node
        : context
            .routes()
            .cornersTo(node)
            .filter(corner -> !rollCall.isAbsent(corner))
            .findFirst()
            .orElseGet(() -> context.routes().cornerTo(node));
  }
}
