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

  /** So many stamps may come faster than one a grain, before rounds of several rows share them. */
  private static final int BURST_STAMPS = 128;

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
      WatermarkObservation observation, Order before, long endSeq, boolean divisible, int level) {
    long firstSeq = before.numbered();
    Joining joining =
        before.tail().isEmpty()
            ? level >= RoundEnds.LEVEL ? Joining.AS_ANOTHER_ROUND : Joining.ONLY_SINGLE_ROWS
            : Joining.AS_SAME_ROUND;
    boolean wasBlind = !recent.isEmpty() && recent.getLast().isBlind();
    // An old observation ends no blindness, since a stamp before that may have a higher watermark.
    if (observation.nowMillis() == Timeline.UNKNOWN_TIME
        || (wasBlind && observation.watermark() < before.watermark())) {
      long millis = Math.max(0, clockMillis());
      boolean timed = observation.clockMillis() > 0 && endSeq > firstSeq;
      long blind = timed ? Stamp.blindAt(observation.clockMillis()) : Stamp.BLIND;
      return note(new Stamp(millis, millis, firstSeq, endSeq, blind, divisible), joining);
    }
    long watermark =
        Math.max(observation.watermark(), recent.isEmpty() ? 0 : recent.getLast().watermark());
    Timeline seen = this;
    if (lacksRise(before) && watermark > recent.getLast().watermark()) {
      long since = observation.sinceMillis();
      seen = wasBlind ? this : beforeRise(observation);
      seen = seen.note(new Stamp(since, since, firstSeq, firstSeq, watermark, false));
    }
    long millis = seen.lacksRise(before) ? seen.clockMillis() : observation.nowMillis();
    return seen.note(new Stamp(millis, millis, firstSeq, endSeq, watermark, divisible), joining);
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

  /** How new rows may join the last stamp. */
  private enum Joining {
    /** Only if neither has rows that must not be split. */
    ONLY_SINGLE_ROWS,
    AS_SAME_ROUND,
    AS_ANOTHER_ROUND
  }

  /** For rows that begin a round, or none. */
  Timeline note(Stamp next) {
    return note(next, Joining.ONLY_SINGLE_ROWS);
  }

  /**
   * Adds a stamp of one moment, to the last if that is young. The end of every round is a
   * watermark, so it lies inside an atomic write stamp only as one of its {@link RoundEnds}.
   */
  private Timeline note(Stamp next, Joining joining) {
    long millis = Math.max(next.lastMillis(), clockMillis());
    Stamp last = recent.isEmpty() ? null : recent.getLast();
    boolean newRound = next.endSeq() > next.firstSeq() && joining != Joining.AS_SAME_ROUND;
    if (last == null
        || millis - last.firstMillis() >= GRAIN_MILLIS
        || last.endSeq() != next.firstSeq()
        || last.isBlind() != next.isBlind()
        || !last.sharesArrivalWith(next)
        || (last.atomicWrite() ? newRound && !takesRound(joining, millis) : next.atomicWrite())) {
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
            last.atomicWrite(),
            last.atomicWrite() && newRound
                ? last.ends().plus(last.endSeq() - last.firstSeq())
                : last.rounds());
    return with(TreePVector.from(recent).with(recent.size() - 1, grown));
  }

  /** A round keeps its own time, unless stamps have lately come faster than one a grain. */
  private boolean takesRound(Joining joining, long millis) {
    int latest = Math.min(recent.size(), BURST_STAMPS);
    return joining == Joining.AS_ANOTHER_ROUND
        && (latest == BURST_STAMPS || pages > 0)
        && millis - recent.get(recent.size() - latest).firstMillis() < latest * GRAIN_MILLIS
        && !recent.getLast().ends().isFull();
  }

  public Timeline with(List<Stamp> latest) {
    return new Timeline(pages, latest, firstPage, firstSeq);
  }

  Timeline plus(Stamp stamp) {
    return with(TreePVector.from(recent).plus(stamp));
  }
}
