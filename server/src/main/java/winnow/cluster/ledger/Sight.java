package winnow.cluster.ledger;

/**
 * What the leader saw when it made an entry. An entry cannot know when it will be committed, so the
 * time of the watermark that it brings is told by a later one.
 *
 * @param sinceMillis the time of day at which the leader first had this watermark, or the least
 *     long if it has had it since it started
 */
public record Sight(long watermark, long sinceMillis, long nowMillis) {}
