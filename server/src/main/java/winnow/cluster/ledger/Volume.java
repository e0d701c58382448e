package winnow.cluster.ledger;

/**
 * What the ledger keeps of a {@link SegmentList}.
 *
 * @param number how many volumes its table had had before it
 * @param placementGroup whose holders keep the list, as they do the placement group's segments
 * @param checksum of the list
 */
public record Volume(long table, int number, long placementGroup, Bounds bounds, long checksum) {}
