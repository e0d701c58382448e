package winnow.cluster.ledger;

import java.util.List;
import org.pcollections.TreePVector;

/**
 * The latest {@link Stamp}s. Older ones are in pages on the voters' disks, so the state stays
 * small. Only the last stamp ever changes, and it answers for no time until another follows it.
 *
 * @param pages how many have left the state
 * @param firstPage those before it are {@linkplain TimelineCommand.Forget forgotten}
 * @param firstSeq where the rows end that the forgotten pages had stamped
 */
public record Timeline(long pages, List<Stamp> recent, long firstPage, long firstSeq) {
  static final Timeline EMPTY = new Timeline(0, List.of(), 0, 0);

  /** From which pages are forgotten. */
  public static final int FORGETTING_LEVEL = 4;

  /** Stands for the time of day where the voters have not agreed on one. */
  public static final long UNKNOWN_TIME = Long.MIN_VALUE;

  /** How long one stamp may go on taking in entries, and so the precision of all times. */
  public static final long GRAIN_MILLIS = 250;

  /** No later stamp can have an earlier time. */
  public long clockMillis() {
    return recent.isEmpty() ? Long.MIN_VALUE : recent.getLast().lastMillis();
  }

  /** Whether the clocks have gone back, and rows still have to take their times from them. */
  public boolean isCatchingUpAt(long millis) {
    return millis < clockMillis() && recent.getLast().isTimedBlind();
  }

  /**
   * Whether the watermark has risen, and no stamp says when. Until one does the clock stands, since
   * the times that it passed would keep the old watermark for ever.
   */
  public boolean lacksRise(Order order) {
    return !recent.isEmpty()
        && recent.getLast().endSeq() == order.numbered()
        && recent.getLast().watermark() < order.watermark();
  }

  /** No watermark up to this one awaits the time at which it came. */
  public long stampedWatermark(Order order) {
    return lacksRise(order) && !recent.getLast().isBlind()
        ? recent.getLast().watermark()
        : order.watermark();
  }

  /** Stamps the watermark that the leader saw, and the rows that its entry numbered. */
  Timeline afterStep(
      WatermarkObservation observation, Order before, long endSeq, boolean divisible) {
    long firstSeq = before.numbered();
    boolean sameRound = !before.tail().isEmpty();
    boolean wasBlind = !recent.isEmpty() && recent.getLast().isBlind();
    // An old observation ends no blindness, since a stamp before that may have a higher watermark.
    if (observation.nowMillis() == Timeline.UNKNOWN_TIME
        || (wasBlind && observation.watermark() < before.watermark())) {
      long millis = Math.max(0, clockMillis());
      boolean timed = observation.clockMillis() > 0 && endSeq > firstSeq;
      long blind = timed ? Stamp.blindAt(observation.clockMillis()) : Stamp.BLIND;
      return note(new Stamp(millis, millis, firstSeq, endSeq, blind, divisible), sameRound);
    }
    long watermark =
        Math.max(observation.watermark(), recent.isEmpty() ? 0 : recent.getLast().watermark());
    Timeline seen = this;
    if (lacksRise(before) && watermark > recent.getLast().watermark()) {
      long since = observation.sinceMillis();
      seen = wasBlind ? this : beforeRise(observation);
      seen = seen.note(new Stamp(since, since, firstSeq, firstSeq, watermark, false), false);
    }
    long millis = seen.lacksRise(before) ? seen.clockMillis() : observation.nowMillis();
    return seen.note(new Stamp(millis, millis, firstSeq, endSeq, watermark, divisible), sameRound);
  }

  /**
   * Whether the last stamp began over a grain before the leader made its entry. The clock stands
   * still for an entry that was made before the leader saw the watermark's latest rise, as it is
   * behind a slow commit.
   */
  boolean isEarlyFor(WatermarkObservation observation) {
    Stamp last = recent.getLast();
    return !last.isBlind() && observation.nowMillis() > last.firstMillis() + GRAIN_MILLIS;
  }

  /**
   * Marks the start of the time in which the watermark may have risen unseen. If that was short,
   * the rise joins this stamp, and so is as precise as any other.
   */
  private Timeline beforeRise(WatermarkObservation observation) {
    long stood = Math.max(observation.stoodMillis(), clockMillis());
    if (stood >= observation.sinceMillis()) {
      return this;
    }
    Stamp last = recent.getLast();
    long watermark =
        observation.sinceMillis() - stood < GRAIN_MILLIS ? last.watermark() : Stamp.BLIND;
    return plus(new Stamp(stood, stood, last.endSeq(), last.endSeq(), watermark, false));
  }

  /**
   * Adds a stamp of one moment, to the last if that is young. The end of every round is a
   * watermark, so it never comes to lie inside an atomic write stamp.
   *
   * @param sameRound whether its rows belong to the round of the rows before them
   */
  Timeline note(Stamp next, boolean sameRound) {
    long millis = Math.max(next.lastMillis(), clockMillis());
    Stamp last = recent.isEmpty() ? null : recent.getLast();
    boolean hasRows = next.endSeq() > next.firstSeq();
    if (last == null
        || millis - last.firstMillis() >= GRAIN_MILLIS
        || last.endSeq() != next.firstSeq()
        || last.isBlind() != next.isBlind()
        || !last.sharesArrivalWith(next)
        || (last.atomicWrite() ? hasRows && !sameRound : next.atomicWrite())) {
      return plus(
          new Stamp(
              millis,
              millis,
              next.firstSeq(),
              next.endSeq(),
              next.watermark(),
              next.atomicWrite()));
    }
    Stamp grown =
        new Stamp(
            last.firstMillis(),
            millis,
            last.firstSeq(),
            next.endSeq(),
            last.isTimedBlind() ? last.watermark() : next.watermark(),
            last.atomicWrite());
    return with(TreePVector.from(recent).with(recent.size() - 1, grown));
  }

  public Timeline with(List<Stamp> latest) {
    return new Timeline(pages, latest, firstPage, firstSeq);
  }

  Timeline plus(Stamp stamp) {
    return with(TreePVector.from(recent).plus(stamp));
  }
}
