package winnow.verdict.round.credit;

import java.util.ArrayDeque;

/**
 * One feed's credit. An old key can cost hundreds of times a new one, and rounds are judged in
 * order, so every other feed waits behind it. Nobody knows beforehand which keys are old. A feed's
 * first rows all count as old, and later ones by the share that lately lost.
 */
final class Account {
  /** Old keys come in clumps, so a statement with none does not clear the next. */
  private static final double FADING = 0.8;

  /** While others write, a feed rests this many times as long as its cold keys took. */
  private static final int REST_PER_WORK = 3;

  private static final long MAX_REST_MILLIS = 8_000;

  /** Keys that took more than this many times as long as cold ones should have met a fault. */
  private static final int SLOWEST_DISK = 8;

  /** Others win nothing while they wait behind this feed, so they count as writing this long. */
  private static final long SHARED_MILLIS = 10_000;

  /** A statement that awaits credit. */
  record Waiting(int rows, Runnable append) {}

  final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private final Credit credit = new Credit();
  private long unjudgedRows;
  private long oldRowsJudged;
  private long oldRowsCharged;
  private long limitOldRows;
  private double oldShare = 1;
  private boolean learned;
  private long judgedMillis;
  private long restUntilMillis;
  private long sharedUntilMillis;
  private long ownWinners;
  private long othersWinners;

  /** The most rows that the feed should put in one piece of a large transaction. */
  private volatile long pieceRows;

  Account(Terms terms, long winners, long nowMillis) {
    judgedMillis = nowMillis;
    restUntilMillis = nowMillis;
    sharedUntilMillis = nowMillis;
    othersWinners = winners;
    setLimit(terms, nowMillis);
  }

  long pieceRows() {
    return pieceRows;
  }

  long restUntilMillis() {
    return restUntilMillis;
  }

  boolean isIdleSince(long millis) {
    return unjudgedRows == 0
        && waiting.isEmpty()
        && restUntilMillis < millis
        && judgedMillis < millis;
  }

  /** The credit may be exceeded by one statement, or a large one would wait for ever. */
  boolean hasCredit(long nowMillis) {
    return nowMillis >= restUntilMillis && unjudgedRows * oldShare < limitOldRows;
  }

  void spend(int rows) {
    unjudgedRows += rows;
  }

  /** Takes back rows whose verdicts tell nothing. */
  void refund(int rows) {
    unjudgedRows -= rows;
  }

  /** Takes back rows that have had their verdicts. */
  void repay(int rows, long lost, Terms terms, long nowMillis) {
    unjudgedRows -= rows;
    oldRowsJudged += lost;
    ownWinners += rows - lost;
    oldShare = Math.max(learned ? oldShare * FADING : 0, (double) lost / rows);
    learned = true;
    setLimit(terms, nowMillis);
  }

  /**
   * Charges the time that repaid rows took, and says whether the feed must rest for it.
   *
   * @param cold whether many of them lost, and took longer than new keys do
   * @param winners how many rows have won so far, in all tables
   */
  boolean charge(long numberedMillis, boolean cold, long winners, Terms terms, long nowMillis) {
    if (winners - ownWinners > othersWinners) {
      othersWinners = winners - ownWinners;
      sharedUntilMillis = nowMillis + SHARED_MILLIS;
    }
    long workMillis =
        Math.min(
            nowMillis - Math.max(numberedMillis, judgedMillis),
            terms.coldMillis(SLOWEST_DISK * (oldRowsJudged - oldRowsCharged)));
    oldRowsCharged = oldRowsJudged;
    judgedMillis = nowMillis;
    boolean rests = cold && nowMillis < sharedUntilMillis;
    if (rests) {
      long restMillis = Math.max(0, restUntilMillis - nowMillis) + REST_PER_WORK * workMillis;
      restUntilMillis = nowMillis + Math.min(MAX_REST_MILLIS, restMillis);
    }
    return rests;
  }

  private void setLimit(Terms terms, long nowMillis) {
    limitOldRows = credit.keys(oldRowsJudged, nowMillis, terms.leastOldRows(), terms);
    // With no old keys the quotient is infinite, and the cast gives the largest long.
    pieceRows = Math.max(1, (long) (limitOldRows / oldShare / 2));
  }
}
