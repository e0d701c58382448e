package winnow.cluster.raft;

import java.lang.reflect.Field;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;

/**
 * Ratis's election timeout. A vote takes four syncs, one after another, so on slow disks it would
 * never come in a fixed time. The timeout is twice what a vote has been seen to take, and is back
 * to normal once a leader has committed. Only speed rests on it. Safe from any thread.
 */
final class ElectionTimer {
  /** From one term to the next, so that a single long stall does not hold up later elections. */
  private static final int MOST_GROWTH = 8;

  private record Stretch(long term, long millis, long ceilingMillis) {}

  private final long promptMillis;
  private volatile Stretch stretch = new Stretch(-1, 0, 0);
  private volatile RaftServer.@Nullable Division division;

  ElectionTimer(long promptMillis) {
    this.promptMillis = promptMillis;
  }

  long millis() {
    Stretch now = stretch;
    return now.term > appliedTerm() ? now.millis : promptMillis;
  }

  /** How long to listen for a vote. One that is too late to count still tells how long it took. */
  long listeningMillis() {
    return MOST_GROWTH * MOST_GROWTH * millis();
  }

  synchronized void noteVote(long term, long tookMillis) {
    long before = millis();
    if (term > appliedTerm() && 2 * tookMillis > before) {
      long ceiling = term > stretch.term ? MOST_GROWTH * before : stretch.ceilingMillis;
      stretch =
          new Stretch(Math.max(term, stretch.term), Math.min(2 * tookMillis, ceiling), ceiling);
      stretchFirstElection();
    }
  }

  /** Whether votes have been slow, and an election that began so long ago may still be won. */
  boolean mayStillWin(long agoMillis) {
    long millis = millis();
    return millis > promptMillis && agoMillis < millis;
  }

  /** Ratis marks the thread that collects a candidate's votes only by its name. */
  static boolean holdsElection(Thread thread) {
    return thread.getName().contains("-LeaderElection");
  }

  /**
   * Ratis fixes its timeouts when it starts, and offers no way to change them.
   *
   * @param recordTerm waits for this voter's record of a term. An election's time runs from then,
   *     so that even the first one knows how slow the disk is.
   */
  synchronized void govern(RaftServer.Division started, LongConsumer recordTerm) {
    try {
      Field field = started.getClass().getDeclaredField("divisionProperties");
      field.setAccessible(true);
      field.set(started, new Timeouts(started, recordTerm));
    } catch (ReflectiveOperationException changed) {
      throw new IllegalStateException("this Ratis keeps its timeouts elsewhere", changed);
    }
    division = started;
    stretchFirstElection();
  }

  /** Until it has known a leader or voted, Ratis reads other timeouts, afresh each time. */
  private void stretchFirstElection() {
    RaftServer.Division running = division;
    long millis = millis();
    if (running != null && millis > promptMillis) {
      RatisOptions.lengthenFirstElection(running.getRaftServer().getProperties(), millis);
    }
  }

  private long appliedTerm() {
    RaftServer.Division running = division;
    TermIndex applied =
        running == null ? null : running.getStateMachine().getLastAppliedTermIndex();
    return applied == null ? -1 : applied.getTerm();
  }

  private final class Timeouts implements DivisionProperties {
    private final RaftServer.Division owner;
    private final LongConsumer recordTerm;
    private final DivisionProperties fixed;

    /** Ratis asks for the least and then the most, and fails if the second is the smaller. */
    private final ThreadLocal<Long> leastTold = ThreadLocal.withInitial(() -> 0L);

    Timeouts(RaftServer.Division owner, LongConsumer recordTerm) {
      this.owner = owner;
      this.recordTerm = recordTerm;
      fixed = owner.properties();
    }

    @Override
    public TimeDuration minRpcTimeout() {
      if (holdsElection(Thread.currentThread()) && !Thread.holdsLock(owner)) {
        recordTerm.accept(owner.getInfo().getCurrentTerm());
      }
      leastTold.set(millis());
      return TimeDuration.valueOf(leastTold.get(), TimeUnit.MILLISECONDS);
    }

    @Override
    public TimeDuration maxRpcTimeout() {
      long least = Math.max(millis(), leastTold.get());
      leastTold.remove();
      return RatisOptions.longestTimeout(least);
    }

    @Override
    public TimeDuration rpcSleepTime() {
      return fixed.rpcSleepTime();
    }

    @Override
    public TimeDuration rpcSlownessTimeout() {
      return fixed.rpcSlownessTimeout();
    }
  }
}
