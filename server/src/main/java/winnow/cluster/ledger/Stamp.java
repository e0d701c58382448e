package winnow.cluster.ledger;

import org.jspecify.annotations.Nullable;

/**
 * What some neighbouring entries did to the sequence, and when, by the leader's time of day. From
 * one stamp to the next, nothing that they know falls.
 *
 * @param firstSeq with {@code endSeq}, the rows that they numbered, which may be none
 * @param watermark as live reads had it at {@code lastMillis}, or {@link #BLIND}, {@link #LOST} or
 *     what {@link #blindAt} gives
 * @param atomicWrite whether no read may end among the rows, since that could split a statement or
 *     a transaction. They are then of one round, but for {@code rounds}.
 * @param rounds the places among such rows at which a read may end all the same
 */
public record Stamp(
    long firstMillis,
    long lastMillis,
    long firstSeq,
    long endSeq,
    long watermark,
    boolean atomicWrite,
    @Nullable RoundEnds rounds) {
  /**
   * In place of a watermark: nobody knows which one live reads had from this stamp's time until the
   * next one's, nor when in between its rows were numbered.
   */
  static final long BLIND = -1;

  /**
   * In place of a watermark: stamps between the one before and this one are gone. Only a restore
   * adds such a stamp, and never as the last.
   */
  private static final long LOST = -2;

  /** This value and all lower ones hold a time. See {@link #blindAt}. */
  private static final long TIMED = -3;

  /** From which a blind stamp may hold a time. */
  public static final int TIMED_BLIND_LEVEL = 3;

  /** What a backup holds in place of a page that no member has. */
  public static final Stamp LOST_PAGE = new Stamp(0, 0, 0, 0, LOST, false);

  public Stamp(
      long firstMillis,
      long lastMillis,
      long firstSeq,
      long endSeq,
      long watermark,
      boolean atomicWrite) {
    this(firstMillis, lastMillis, firstSeq, endSeq, watermark, atomicWrite, null);
  }

  /** The last number up to one of its rows' at which a read may end. */
  public long lastEndBy(long seq) {
    return atomicWrite ? firstSeq + ends().lastBy(seq - firstSeq) : seq;
  }

  RoundEnds ends() {
    return rounds == null ? RoundEnds.NONE : rounds;
  }

  /**
   * In place of a watermark, from level 3: it is blind, but its rows were numbered at this time of
   * day. That may lie before its own times, which cannot follow clocks that go back. No search goes
   * by it.
   */
  static long blindAt(long clockMillis) {
    return TIMED - clockMillis;
  }

  public boolean isBlind() {
    return watermark < 0;
  }

  /** When its first rows were numbered, or {@link Timeline#UNKNOWN_TIME}. */
  public long arrivalMillis() {
    if (isTimedBlind()) {
      return TIMED - watermark;
    }
    return isBlind() ? Timeline.UNKNOWN_TIME : firstMillis;
  }

  boolean isTimedBlind() {
    return watermark <= TIMED;
  }

  /** As a cluster below level 3 can hold it. */
  public Stamp withoutTimeIfBlind() {
    return isTimedBlind()
        ? new Stamp(firstMillis, lastMillis, firstSeq, endSeq, BLIND, atomicWrite, rounds)
        : this;
  }

  /** Whether a later stamp's rows may be said to have arrived when this one's did. */
  boolean sharesArrivalWith(Stamp next) {
    if (isTimedBlind() && next.isTimedBlind()) {
      long laterMillis = next.arrivalMillis() - arrivalMillis();
      return laterMillis >= 0 && laterMillis < Timeline.GRAIN_MILLIS;
    }
    return isTimedBlind() == next.isTimedBlind() || next.firstSeq == next.endSeq;
  }

  public boolean endsLoss() {
    return watermark == LOST;
  }

  /** The stamp to put before this one, if those that led up to it are gone. */
  public Stamp lossBefore() {
    return new Stamp(firstMillis, firstMillis, firstSeq, firstSeq, LOST, false);
  }

  boolean follows(Stamp earlier) {
    return firstMillis >= earlier.lastMillis
        && firstSeq >= earlier.endSeq
        && (isBlind() || watermark >= earlier.watermark)
        && !equals(earlier);
  }
}
