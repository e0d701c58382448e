package winnow.cluster.ledger;

/**
 * What the ledger keeps of a {@link SegmentList}.
 *
 * @param number how many volumes its table had had before it
 * @param lot whose holders keep the list, as they do the lot's segments
 * @param checksum of the list
 */
public record Volume(long table, int number, long lot, Bounds bounds, long checksum) {}
