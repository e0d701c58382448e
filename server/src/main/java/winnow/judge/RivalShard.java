package winnow.judge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.host.Callbacks;
import winnow.index.Doubts;
import winnow.index.FingerprintIndex;
import winnow.index.FollowingIndex;
import winnow.index.HashRange;
import winnow.index.IndexFiles;
import winnow.index.KeyHash;
import winnow.index.Piece;
import winnow.index.RivalIndex;
import winnow.judge.Inbox.Arrivals;
import winnow.ledger.KeyMap;
import winnow.ledger.LedgerState;
import winnow.ledger.Round;
import winnow.order.Report;
import winnow.row.SqlState;
import winnow.row.WinnowException;

/**
 * This node's copy of one range, whose bounds never change. It judges rounds in order once it has
 * every slice, and catches up over covered rounds that it has no keys for. It lives on the
 * context's loop.
 */
final class RivalShard {
  private static final Logger LOG = LoggerFactory.getLogger(RivalShard.class);
  private static final int MAX_BATCH_ROUNDS = 256;
  private static final long MAX_BATCH_BYTES = 1 << 20;
  private static final long STUCK_MILLIS = 5000;
  private static final long RETRY_MILLIS = 200;
  private static final long CAUGHT_UP_MILLIS = 500;

  /** After this many overdue times, a covered round is fetched from a sibling instead. */
  private static final int PATIENCE = 3;

  /** What a shard is for. */
  enum Role {
    /** A copy, now or in an uncovered round; or a learner. */
    SERVING,
    /** Being filled from the serving shard, to replace it without the keys of dropped tables. */
    SUCCESSOR,
    /** No longer needed, but kept a little for others to catch up from. */
    LINGERING,
    DISCARDED
  }

  /** A range, and which of this node's indexes of it. */
  record Name(HashRange range, int generation) {
    static @Nullable Name parse(String stem) {
      String[] parts = stem.split("-");
      try {
        return parts.length != 3
            ? null
            : new Name(
                new HashRange(Long.parseLong(parts[0], 16), Long.parseLong(parts[1], 16) + 1),
                Integer.parseInt(parts[2]));
      } catch (NumberFormatException _) {
        return null;
      }
    }

    String stem() {
      return range + "-" + generation;
    }
  }

  /** A round's keys, with a sibling's ruling on them unless they are to be probed. */
  private record Work(Round round, List<Piece> pieces, Duty.@Nullable Ruling ruling) {
    int rows() {
      int rows = 0;
      for (Piece piece : pieces) {
        rows += piece.rows();
      }
      return rows;
    }
  }

  final Name name;
  final RivalKeeper keeper;
  final Duty duty;
  private final Confirmer confirmer;
  private final Context context;
  private final Inbox inbox;
  private final HashRange range;
  private final Chaser chaser;
  private final CatchUp catchUp;
  private final Runnable onChange;

  private Role role = Role.LINGERING;
  private long roleMillis;

  /** The index that {@code next} speaks of. */
  private @Nullable RivalIndex current;

  /** Every round before this number is answered, being judged, or covered and in the index. */
  private long next;

  /** Whether the current index waits for keys from the raw rows. */
  private boolean confirming;

  private long workMillis;
  private boolean fetching;
  private long fetchAfterMillis = Long.MIN_VALUE;
  private long caughtUpUntilMillis = Long.MIN_VALUE;
  private long emptiedAtRound;

  RivalShard(
      Context context,
      Inbox inbox,
      Confirmer confirmer,
      Name name,
      KeyHash hash,
      RivalKeeper.Workers workers,
      Runnable onChange) {
    this.context = context;
    this.inbox = inbox;
    this.name = name;
    this.range = name.range;
    this.onChange = onChange;
    this.confirmer = confirmer;
    this.duty = new Duty(context, range);
    IndexFiles files = new IndexFiles(context.host().disk(), name.stem());
    this.keeper = new RivalKeeper(context, files, hash, workers, onChange);
    this.chaser = new Chaser(context, inbox, range, onChange);
    this.catchUp = new CatchUp(context, range);
    this.roleMillis = context.now();
  }

  Role role() {
    return role;
  }

  long millisInRole() {
    return context.now() - roleMillis;
  }

  void become(Role changed) {
    if (role != changed) {
      role = changed;
      roleMillis = context.now();
      if (changed == Role.DISCARDED) {
        keeper.discard();
      }
    }
  }

  long next() {
    return next;
  }

  /** Whether it is at the watermark, or was a moment ago. */
  boolean isCaughtUp(LedgerState state) {
    return keeper.index() != null
        && (next >= state.watermark() || context.now() < caughtUpUntilMillis);
  }

  /** Starts again from nothing, unless it has since it gave the answer. */
  void outvoted(LedgerState state, long round) {
    if (round >= emptiedAtRound) {
      LOG.error("key shard {} was outvoted in round {}, and will be rebuilt", name.stem(), round);
      emptiedAtRound = state.order().nextRound();
      keeper.empty();
    }
  }

  /** Tells the copies after this one that they need not probe, if that is so. */
  void beat(LedgerState state) {
    if (role == Role.SERVING && keeper.index() instanceof FollowingIndex index) {
      duty.probes(state);
      index.wantFilter(duty.needsFilter());
      boolean stuck = keeper.isWorking() && context.now() - workMillis > STUCK_MILLIS;
      if (next >= state.watermark() && !stuck) {
        duty.sayAble(state);
      }
    }
  }

  /** Does whatever can be done now. Returns whether it waits for something that needs a timer. */
  boolean step(LedgerState state) {
    keeper.step();
    RivalIndex index = keeper.index();
    if (index != current) {
      current = index;
      next = 0;
      confirming = false;
      caughtUpUntilMillis = Long.MIN_VALUE;
    }
    if (index == null || role == Role.LINGERING) {
      return false;
    }
    // An uncovered round is answered even if the index has it: the first answer may have been lost.
    next = Math.max(next, Math.min(index.judged(), state.watermark()));
    if (!keeper.isWorking() && !fetching && !confirming) {
      advance(state, index);
    }
    Arrivals head = inbox.at(next);
    if (head != null && !fetching) {
      chaser.chase(state, head, round -> judges(state, round));
    }
    return head != null || next < state.watermark();
  }

  private void advance(LedgerState state, RivalIndex index) {
    List<Work> batch = new ArrayList<>();
    long bytes = 0;
    boolean probes =
        index instanceof FingerprintIndex || duty.probes(state) || index.judged() > next;
    Arrivals head = inbox.at(next);
    boolean follows = head != null && index.judged() <= next && duty.of(head.round) != null;
    while (head != null
        && batch.size() < MAX_BATCH_ROUNDS
        && bytes < MAX_BATCH_BYTES
        && judges(state, head.round)
        && head.isComplete(range)) {
      Duty.Ruling ruling = follows ? duty.of(head.round) : null;
      if (follows ? ruling == null : !probes) {
        break;
      }
      List<Piece> pieces = head.take(range);
      for (Piece piece : pieces) {
        bytes += piece.sizeBytes();
      }
      batch.add(new Work(head.round, pieces, ruling));
      next = head.round.endSeq();
      head = inbox.at(next);
    }
    if (!batch.isEmpty()) {
      workMillis = context.now();
      start(index, batch);
    } else if (next < state.watermark() && !isExpected(state, head)) {
      fetch(state, index);
    }
  }

  private boolean isExpected(LedgerState state, @Nullable Arrivals covered) {
    return covered != null
        && judges(state, covered.round)
        && context.now() - covered.seenMillis < PATIENCE * Chaser.overdueMillis(context, state);
  }

  /**
   * Whether to judge a round from its slices. Besides its own rounds, a shard takes on uncovered
   * ones from before it was a copy, since the copies of that time may all be gone.
   */
  private boolean judges(LedgerState state, Round round) {
    KeyMap.Range then = round.keyMap().exactly(range.from(), range.to());
    if (role != Role.SERVING || then == null) {
      return false;
    }
    if (then.copies().contains(context.self())) {
      return true;
    }
    KeyMap.Range now = state.keyMap().exactly(range.from(), range.to());
    return round.firstSeq() >= state.watermark()
        && (now == null || now.copies().contains(context.self()));
  }

  private void start(RivalIndex index, List<Work> batch) {
    List<Piece> pieces = new ArrayList<>();
    batch.forEach(work -> pieces.addAll(work.pieces));
    RoaringBitmap[] losers = new RoaringBitmap[batch.size()];
    Arrays.setAll(losers, _ -> new RoaringBitmap());
    int[] at = {0};
    LongConsumer lose =
        seq -> {
          while (seq >= batch.get(at[0]).round.endSeq()) {
            at[0]++;
          }
          losers[at[0]].add((int) (seq - batch.get(at[0]).round.firstSeq()));
        };
    Runnable finish =
        () -> {
          index.advance(batch.getLast().round.endSeq());
          for (int i = 0; i < losers.length && keeper.index() == index; i++) {
            report(batch.get(i), losers[i]);
          }
        };
    switch (index) {
      case FingerprintIndex prints -> confirm(prints, pieces, lose, finish);
      case FollowingIndex full ->
          keeper.work(
              index,
              _ -> {
                if (batch.getFirst().ruling == null) {
                  probe(full, batch, pieces, lose, losers);
                } else {
                  follow(full, batch, pieces, losers);
                }
                finish.run();
              });
    }
  }

  /** No other work starts until the holders have answered and the doubts are decided. */
  private void confirm(
      FingerprintIndex index, List<Piece> pieces, LongConsumer lose, Runnable finish) {
    confirming = true;
    keeper.work(
        index,
        _ -> {
          Doubts doubts = index.nominate(pieces);
          CompletableFuture<List<Doubts.Keys>> keys =
              confirmer.keys(doubts.asks(), false, () -> keeper.index() == index);
          keys.thenAcceptAsync(
                  answers -> {
                    index.decide(doubts, answers, lose);
                    finish.run();
                  },
                  keys.isDone() ? Runnable::run : keeper.workers().judging())
              .whenCompleteAsync(
                  (_, failure) -> {
                    // A failure leaves the index stopped, and the next one starts afresh.
                    confirming &= current != index || failure != null;
                    onChange.run();
                  },
                  context.loop());
        });
  }

  private void probe(
      FollowingIndex index,
      List<Work> batch,
      List<Piece> pieces,
      LongConsumer lose,
      RoaringBitmap[] losers) {
    for (long table : index.judge(pieces, lose)) {
      if (!RivalShards.isDropped(context.ledger().state(), table)) {
        throw new WinnowException(
            SqlState.DATA_CORRUPTED,
            "the index differs from the rounds up to " + batch.getLast().round.number());
      }
    }
    List<Duty.Ruling> rulings = new ArrayList<>();
    for (int i = 0; i < losers.length; i++) {
      losers[i].runOptimize();
      rulings.add(
          new Duty.Ruling(batch.get(i).round.firstSeq(), batch.get(i).rows(), losers[i].clone()));
    }
    duty.announce(rulings);
  }

  /** A follower reports too: intake is paced by that, and the prober's report may be lost. */
  private static void follow(
      FollowingIndex index, List<Work> batch, List<Piece> pieces, RoaringBitmap[] losers) {
    LongStream.Builder seqs = LongStream.builder();
    for (int i = 0; i < losers.length; i++) {
      Work work = batch.get(i);
      if (work.ruling == null || work.ruling.rows() != work.rows()) {
        throw new WinnowException(
            SqlState.DATA_CORRUPTED, "the copies differ on round " + work.round.number());
      }
      losers[i] = work.ruling.losers();
      losers[i].forEach((int position) -> seqs.add(work.round.firstSeq() + position));
    }
    index.follow(pieces, seqs.build().toArray());
  }

  private void report(Work work, RoaringBitmap losers) {
    losers.runOptimize();
    context
        .reports()
        .submit(
            new Report.Verdict(
                context.self(),
                work.round.number(),
                range.from(),
                range.to(),
                work.rows(),
                losers));
  }

  private void fetch(LedgerState state, RivalIndex index) {
    long startMillis = context.now();
    if (startMillis < fetchAfterMillis) {
      return;
    }
    fetching = true;
    Callbacks.on(
        context.loop(),
        catchUp.fetch(state, index.judged()),
        step -> {
          fetching = false;
          if (keeper.index() == index) {
            if (step.stretch().endSeq() >= state.watermark()) {
              caughtUpUntilMillis = startMillis + CAUGHT_UP_MILLIS;
            }
            workMillis = context.now();
            switch (index) {
              case FollowingIndex full -> keeper.work(index, _ -> absorb(full, step));
              case FingerprintIndex prints ->
                  confirm(
                      prints,
                      step.stretch().pieces(),
                      _ -> {},
                      () -> prints.advance(step.stretch().endSeq()));
            }
          }
          onChange.run();
        },
        failure -> {
          LOG.debug("key shard {} cannot catch up: {}", name.stem(), failure.getMessage());
          fetching = false;
          fetchAfterMillis = context.now() + RETRY_MILLIS;
        });
  }

  private static void absorb(FollowingIndex index, CatchUp.Step step) {
    if (step.winnersOnly()) {
      index.adopt(step.stretch());
    } else {
      index.judge(step.stretch().pieces(), _ -> {});
      index.advance(step.stretch().endSeq());
    }
  }
}
