package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Callbacks;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.verdict.index.HashRange;
import winnow.verdict.index.HeldKeys;
import winnow.verdict.index.IndexFiles;
import winnow.verdict.index.KeyHash;
import winnow.verdict.index.KeyIndex;
import winnow.verdict.index.KeySums;
import winnow.verdict.round.Distrust;
import winnow.verdict.round.Report;
import winnow.verdict.round.credit.Pace;
import winnow.verdict.shard.SliceInbox.Arrivals;

/**
 * This node's copy of one range, whose bounds never change. It judges rounds in order, large ones
 * in steps, and catches up over covered rounds that it has no keys for. It lives on the context's
 * loop.
 */
final class Shard {
  private static final Logger LOG = LoggerFactory.getLogger(Shard.class);
  private static final int MAX_BATCH_ROUNDS = 256;
  private static final long MAX_BATCH_ROWS = 1 << 15;
  private static final long SMALL_BATCH_ROWS = 512;
  private static final long RETRY_MILLIS = 200;
  private static final long CAUGHT_UP_MILLIS = 500;
  private static final long LEARNED_MILLIS = 2000;

  /** After this many overdue times, a covered round is fetched from a sibling instead. */
  private static final int PATIENCE = 3;

  /** A copy that is more rows behind is being rebuilt or catching up, and is not waited for. */
  private static final long AWAITED_ROWS = 1 << 18;

  /** What a shard is for. */
  enum Role {
    /** A copy, now or in an uncovered round; or a learner. */
    SERVING,
    /** Being filled from the serving shard, to replace it without its {@link SpentKeys}. */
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

  /** What one index has made of a round so far. Only the judging thread changes it. */
  private static final class Answer {
    final Round round;
    final RoaringBitmap losers = new RoaringBitmap();
    int rows;

    Answer(Round round) {
      this.round = round;
    }
  }

  /** A round's next keys, and whether they are its last. */
  private record Work(Answer answer, List<HeldKeys> pieces, boolean ends) {
    Round round() {
      return answer.round;
    }
  }

  final Name name;
  final IndexManager indexManager;
  final SpentCount spent;
  private final ShardContext context;
  private final SliceInbox inbox;
  private final HashRange range;
  private final Chaser chaser;
  private final CatchUp catchUp;
  private final Runnable onChange;

  private Role role = Role.LINGERING;
  private long roleMillis;

  /** The index that {@code next} speaks of. */
  private @Nullable KeyIndex current;

  /** Every round before this number is answered, being judged, or covered and in the index. */
  private long next;

  /** Of the round that the current index has judged in part, if any. */
  private @Nullable Answer begun;

  private boolean workIsSmall;
  private boolean filled;
  private boolean fetching;
  private boolean paused;
  private long fetchAfterMillis = Long.MIN_VALUE;
  private long caughtUpUntilMillis = Long.MIN_VALUE;
  private long learnedUntilMillis = Long.MIN_VALUE;
  private long emptiedAtRound;
  private @Nullable Long stuckOnTable;

  Shard(
      ShardContext context,
      SliceInbox inbox,
      Name name,
      KeyHash hash,
      IndexManager.Workers workers,
      Runnable onChange) {
    this.context = context;
    this.inbox = inbox;
    this.name = name;
    this.range = name.range;
    this.onChange = onChange;
    IndexFiles files = new IndexFiles(context.host().disk(), context.room(), name.stem());
    this.indexManager = new IndexManager(context, files, hash, workers, onChange);
    this.spent = new SpentCount(context, workers.upkeep());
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
        indexManager.discard();
      }
    }
  }

  /** A paused shard takes in no keys, but still answers from those that it has. */
  void setPaused(boolean lacksRoom) {
    paused = lacksRoom;
  }

  boolean isPaused() {
    return paused;
  }

  boolean isFarBehind(LedgerState state) {
    KeyIndex index = indexManager.index();
    return index != null && state.watermark() - index.judged() > AWAITED_ROWS;
  }

  long next() {
    return next;
  }

  /** The table whose lost keys keep it from catching up, or from judging its next round. */
  @Nullable Long stuckOnTable(LedgerState state) {
    if (next < state.watermark()) {
      return stuckOnTable;
    }
    Arrivals head = inbox.at(next);
    return head == null ? null : chaser.stuckOnTable(state, head);
  }

  /** Whether it is at the watermark, or was a moment ago. */
  boolean isCaughtUp(LedgerState state) {
    return indexManager.index() != null
        && (next >= state.watermark() || context.now() < caughtUpUntilMillis);
  }

  /**
   * Whether a learner is as near to the watermark as it can get. It is sent no rounds, so while
   * rows land it trails by one fetch, however long that takes.
   */
  boolean hasLearned(LedgerState state) {
    return isCaughtUp(state)
        || (indexManager.index() == current && context.now() < learnedUntilMillis);
  }

  /** Whether it serves, and has caught up at some time since its index was opened. */
  boolean isFilled() {
    return role == Role.SERVING && filled && indexManager.index() == current;
  }

  /**
   * Whether to wait for it to judge the uncovered round that begins at this number. A dispute is
   * worth any wait, since the faulty copy may be the first to be rebuilt.
   */
  boolean willAnswer(LedgerState state, long firstSeq) {
    Arrivals asked = inbox.at(firstSeq);
    return !indexManager.hasFailingDisk()
        && !paused
        && (asked == null || judges(state, asked.round))
        && (catchUp.isInDispute(state) || !isFarBehind(state));
  }

  /**
   * Its index, if that will have judged all rows before a round that is not committed yet when the
   * {@link ShardContext#smallWork} that is queued is done.
   */
  @Nullable KeyIndex readyToPreview(LedgerState state, Round round) {
    boolean ready =
        next == round.firstSeq()
            && !paused
            && judges(state, round)
            && (workIsSmall || !indexManager.isWorking());
    return ready && indexManager.index() == current ? current : null;
  }

  /** Starts again from nothing, unless it has since it gave the answer. */
  void outvoted(LedgerState state, long round) {
    if (round >= emptiedAtRound) {
      LOG.error("key shard {} was outvoted in round {}, and will be rebuilt", name.stem(), round);
      emptiedAtRound = state.order().nextRound();
      indexManager.empty();
      catchUp.distrustSiblingsUntilCovered(round);
      context.reports().withdrawVerdicts(range.from(), range.to());
      Distrust.raiseOnSupersessions(context.ledger(), context.loop());
    }
  }

  /** Does whatever can be done now. Returns whether it waits for something that needs a timer. */
  boolean step(LedgerState state) {
    indexManager.step();
    KeyIndex index = indexManager.indexFor(state);
    if (index != current) {
      current = index;
      goBackToIndex();
      filled = false;
      caughtUpUntilMillis = Long.MIN_VALUE;
      learnedUntilMillis = Long.MIN_VALUE;
    }
    if (index == null || role == Role.LINGERING) {
      return false;
    }
    // An uncovered round is answered even if the index has it: the first answer may have been lost.
    next = Math.max(next, Math.min(index.judged(), state.watermark()));
    filled |= isCaughtUp(state);
    if (paused) {

      filled = isCaughtUp(state);
      return false;
    }
    if (!indexManager.isWorking() && !fetching) {
      advance(state, index);
    }
    Arrivals head = inbox.at(next);
    if (head != null && !fetching) {
      chaser.chase(state, head, round -> judges(state, round));
    }
    return head != null || next < state.watermark();
  }

  private void advance(LedgerState state, KeyIndex index) {
    List<Work> batch = new ArrayList<>();
    long rows = 0;
    Arrivals head = inbox.at(next);
    while (head != null
        && batch.size() < MAX_BATCH_ROUNDS
        && rows < MAX_BATCH_ROWS
        && judges(state, head.round)) {
      Work work = takeWork(head);
      if (work == null) {
        break;
      }
      for (HeldKeys piece : work.pieces) {
        rows += piece.rows();
      }
      batch.add(work);
      if (!work.ends) {
        break;
      }
      next = head.round.endSeq();
      head = inbox.at(next);
    }
    if (!batch.isEmpty()) {
      boolean small = rows <= SMALL_BATCH_ROWS && !Pace.isLarge(state.cluster());
      work(index, small, open -> judge(open, batch));
    } else if (next < state.watermark() && !isExpected(state, head)) {
      fetch(state, index);
    }
  }

  /** Keys that differ from their sum are dropped, and so are lacked and asked for again. */
  private void work(KeyIndex index, boolean small, Consumer<KeyIndex> task) {
    workIsSmall = small;
    indexManager.work(
        small ? context.smallWork() : indexManager.workers().judging(),
        index,
        open -> {
          try {
            task.accept(open);
          } catch (KeySums.Mismatch mismatch) {
            LOG.warn("key shard {} asks again: {}", name.stem(), mismatch.getMessage());
            context.host().meters().counter("winnow.judge.keys.mismatched").increment();
            context.loop().execute(this::goBackToIndex);
          }
        });
  }

  /** Forgets which keys it has handed to the index, and goes on from what that has judged. */
  private void goBackToIndex() {
    next = 0;
    begun = null;
  }

  /** The rest of a round's keys, or its next ones if many have arrived. */
  private @Nullable Work takeWork(Arrivals arrivals) {
    RangeKeys keys = arrivals.keysOf(range);
    Answer answer = begun;
    if (answer == null || answer.round.number() != arrivals.round.number()) {
      keys.rewind();
      answer = new Answer(arrivals.round);
    }
    boolean ends = keys.isComplete();
    if (!ends && (keys.bytes() < context.tuning().judgingStepBytes() || !keys.hasKeysBeforeGap())) {
      return null;
    }
    begun = ends ? null : answer;
    return new Work(answer, keys.take(), ends);
  }

  /** On the overlay, keys that a whole later round has overtaken are most likely lost. */
  private boolean isExpected(LedgerState state, @Nullable Arrivals covered) {
    return covered != null
        && judges(state, covered.round)
        && context.now() - covered.seenMillis < PATIENCE * inbox.overdueMillis()
        && (context.routes().isDirect()
            || inbox.from(covered).stream().noneMatch(later -> later.isComplete(range)));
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

  /** Runs on the judging thread. */
  private void judge(KeyIndex index, List<Work> batch) {
    List<HeldKeys> pieces = new ArrayList<>();
    batch.forEach(work -> pieces.addAll(work.pieces));
    int[] at = {0};
    LongConsumer lose =
        seq -> {
          while (seq >= batch.get(at[0]).round().endSeq()) {
            at[0]++;
          }
          while (seq < batch.get(at[0]).round().firstSeq()) {
            at[0]--;
          }
          batch.get(at[0]).answer.losers.add((int) (seq - batch.get(at[0]).round().firstSeq()));
        };
    boolean[] answered = {false};
    Runnable decided =
        () -> {
          answered[0] = batch.stream().allMatch(this::isConfirmed);
          if (answered[0]) {
            answer(index, batch);
          }
        };
    for (long table : index.judge(pieces, lose, decided)) {
      LedgerState state = context.ledger().state();
      if (!Shards.isUnindexed(state, table)
          && batch.getFirst().round().firstSeq() >= SpentKeys.endSeq(state, table)) {
        throw new WinnowException(
            SqlState.DATA_CORRUPTED,
            "the index differs from the rounds up to " + batch.getLast().round().number());
      }
    }
    batch.stream().filter(Work::ends).forEach(work -> index.advance(work.round().endSeq()));
    if (!answered[0]) {
      answer(index, batch);
    }
  }

  /**
   * A verdict that a sibling or a recheck must confirm need not wait until its keys are read back.
   */
  private boolean isConfirmed(Work work) {
    KeyMap.Range judged = work.round().keyMap().exactly(range.from(), range.to());
    return judged != null && judged.copies().size() > 1;
  }

  private void answer(KeyIndex index, List<Work> batch) {
    for (Work work : batch) {
      for (HeldKeys piece : work.pieces) {
        work.answer.rows += piece.rows();
      }
      if (work.ends
          && indexManager.index() == index
          && !SpentKeys.mayBeIn(context.ledger().state(), work.round())) {
        report(index, work.answer);
      }
    }
  }

  private void report(KeyIndex index, Answer answer) {
    answer.losers.runOptimize();
    context
        .reports()
        .submit(
            new Report.Verdict(
                context.self(),
                answer.round.number(),
                range.from(),
                range.to(),
                answer.rows,
                answer.losers,
                index.supersessionDigest(answer.round.firstSeq(), answer.round.endSeq())));
  }

  private void fetch(LedgerState state, KeyIndex index) {
    long startMillis = context.now();
    if (startMillis < fetchAfterMillis) {
      return;
    }
    fetching = true;
    Callbacks.on(
        context.loop(),
        catchUp.fetch(state, index.judged()),
        winners -> {
          fetching = false;
          stuckOnTable = null;
          if (indexManager.index() == index) {
            if (winners.endSeq() >= state.watermark()) {
              caughtUpUntilMillis = startMillis + CAUGHT_UP_MILLIS;
              learnedUntilMillis = context.now() + context.host().patience().millis(LEARNED_MILLIS);
            }
            work(index, false, open -> open.adopt(winners));
          }
          onChange.run();
        },
        failure -> {
          LOG.debug("key shard {} cannot catch up: {}", name.stem(), failure.getMessage());
          fetching = false;
          stuckOnTable = LostKeys.tableOf(failure);
          fetchAfterMillis = context.now() + RETRY_MILLIS;
        });
  }
}
