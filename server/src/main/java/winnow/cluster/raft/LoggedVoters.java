package winnow.cluster.raft;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.Peers;

/**
 * The voters as a running server's files have them. Ratis counts majorities by a copy that it keeps
 * apart from its log, and a voter whose copy is wrong can elect a second leader.
 */
record LoggedVoters(RaftServer.Division division, LogMachine machine) {
  /** Fails the server unless it goes by the last configuration in its files. */
  void check() {
    synchronized (division) {
      try {
        RaftConfiguration used = division.getRaftConf();
        LogEntryProto logged = lastBefore(Long.MAX_VALUE);
        boolean agree =
            logged == null
                ? used.getLogEntryIndex() < 0
                : used.getLogEntryIndex() == logged.getIndex()
                    && Peers.voters(used).equals(Peers.voters(logged.getConfigurationEntry()));
        if (!agree) {
          throw new IOException("Raft's voters are not the last in its log: " + used);
        }
      } catch (IOException | RuntimeException failure) {
        machine.fail(failure);
      }
    }
  }

  /** The last configuration below an index. No change begins until that one is committed. */
  @Nullable LogEntryProto lastBefore(long index) throws IOException {
    RaftLog log = division.getRaftLog();
    long start = Math.max(0, log.getStartIndex());
    LogEntryHeader[] headers = log.getEntries(start, Math.max(start, index));
    for (int i = headers.length - 1; i >= 0; i--) {
      if (headers[i].getLogEntryBodyCase() == LogEntryProto.LogEntryBodyCase.CONFIGURATIONENTRY) {
        return log.get(headers[i].getIndex());
      }
    }
    LogEnd snapshot = machine.snapshots().latestEnd();
    return snapshot.equals(LogEnd.EMPTY) ? null : machine.snapshots().configurationAt(snapshot);
  }
}
