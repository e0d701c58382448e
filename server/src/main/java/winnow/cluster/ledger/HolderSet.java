package winnow.cluster.ledger;

import java.util.List;

/** Some nodes, and the segments of all tables that exactly they hold. */
public record HolderSet(List<Integer> holders, Segments.Sums sums) {}
