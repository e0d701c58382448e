package winnow.cluster.ledger;

/**
 * What the leader saw when it made an entry. An entry cannot know when it will be committed, so the
 * time of the watermark that it brings is told by a later one.
 *
 * @param sinceMillis the time of day at which the leader first had this watermark
 * @param nowMillis may be {@link Timeline#UNKNOWN_TIME}, and the other times then mean nothing
 * @param stoodMillis until when the leader knows that live reads had the last stamped watermark
 * @param clockMillis the time of day, even where {@code nowMillis} is unknown because the clocks
 *     have gone back. It is 0 if there is none, and below level 3.
 */
public record WatermarkObservation(
    long watermark, long sinceMillis, long nowMillis, long stoodMillis, long clockMillis) {
  public WatermarkObservation(long watermark, long sinceMillis, long nowMillis, long stoodMillis) {
    this(watermark, sinceMillis, nowMillis, stoodMillis, 0);
  }

  /** Of a leader that saw the watermark rise straight to this one. */
  public WatermarkObservation(long watermark, long sinceMillis, long nowMillis) {
    this(watermark, sinceMillis, nowMillis, sinceMillis);
  }
}
