package winnow.cluster.ledger;

/**
 * What the leader saw when it made an entry. An entry cannot know when it will be committed, so the
 * time of the watermark that it brings is told by a later one.
 *
 * @param sinceMillis the time of day at which the leader first had this watermark
 * @param nowMillis may be {@link AgreedTime#UNKNOWN}, and the other times then mean nothing
 * @param stoodMillis until when the leader knows that live reads had the last stamped watermark
 */
public record Sight(long watermark, long sinceMillis, long nowMillis, long stoodMillis) {
  /** As 0.4.0 logged it. */
  record First(long watermark, long sinceMillis, long nowMillis) {}

  record Second(First rest, long stoodMillis) {}

  /** Of a leader that saw the watermark rise straight to this one. */
  public Sight(long watermark, long sinceMillis, long nowMillis) {
    this(watermark, sinceMillis, nowMillis, sinceMillis);
  }

  static Sight fromWire(First stored) {
    return new Sight(stored.watermark, stored.sinceMillis, stored.nowMillis);
  }

  static Sight fromWire2(Second stored) {
    First rest = stored.rest;
    return new Sight(rest.watermark, rest.sinceMillis, rest.nowMillis, stored.stoodMillis);
  }

  Second toWire2() {
    return new Second(new First(watermark, sinceMillis, nowMillis), stoodMillis);
  }
}
