package winnow.cluster.raft;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;

/**
 * Makes a leader step down when it has long been unable to apply a committed entry, since all nodes
 * wait for it while Ratis's heartbeats go on. The {@link MembershipManager} cannot, as it takes
 * office only once the term's first entry is applied. Runs on the ledger's loop.
 */
final class ApplyWatch {
  private static final Logger LOG = LoggerFactory.getLogger(ApplyWatch.class);

  /** Nothing shows that the others' disks are quicker, so one that is only slow must not do it. */
  private static final long STUCK_MILLIS = 5000;

  private final Host host;
  private long entry = -1;
  private long sinceMillis;

  ApplyWatch(Host host) {
    this.host = host;
  }

  void beat(@Nullable RatisServer server) {
    long now = host.patience().awakeMillis();
    long unapplied = server == null ? -1 : server.unappliedEntry();
    if (server == null || unapplied < 0 || unapplied != entry) {
      entry = unapplied;
      sinceMillis = now;
    } else if (now - sinceMillis >= host.patience().millis(STUCK_MILLIS)
        && !server.voters().isOnly(server.self())) {
      LOG.warn("This node's disk keeps it from applying entry {}, so it steps down", entry);
      sinceMillis = now;
      server.yieldUntilApplied(entry);
      MembershipManager.resign(host, server);
    }
  }
}
