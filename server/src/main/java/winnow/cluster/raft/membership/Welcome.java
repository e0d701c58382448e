package winnow.cluster.raft.membership;

import java.util.Map;
import winnow.cluster.ledger.Cluster;

/** The caller's member id, and the answering node's {@link Roster}. */
public record Welcome(int member, long index, Cluster cluster, Map<Integer, String> announced) {}
