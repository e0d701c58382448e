package winnow.cluster.raft;

import java.io.File;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import winnow.base.host.Setting;
import winnow.base.host.Settings;
import winnow.cluster.raft.log.RaftFolder;
import winnow.cluster.raft.relay.Proposer;

/** Where and why Ratis runs differently from its defaults. */
public final class RatisOptions {
  private static final long MAX_ENTRY_BYTES = Proposer.MAX_COMMAND_BYTES + 4096;

  private RatisOptions() {}

  /**
   * How long a leader may be silent, before patience stretches it. Ratis's own timers are the
   * fallback, and {@link Ballots} keeps them from deposing a leader that is still trusted.
   */
  public static long silenceMillis(Settings settings) {
    return settings.getLong(Setting.LEDGER_ELECTION_MS);
  }

  /** Ratis's shortest election timeout, unless an {@link ElectionTimer} stretches it. */
  static long timeoutMillis(Settings settings) {
    return silenceMillis(settings) * 3 / 2;
  }

  static TimeDuration longestTimeout(long shortestMillis) {
    return millis(shortestMillis * 4 / 3);
  }

  /** Ratis may read them meanwhile, the shortest first, so that one is set last. */
  static void lengthenFirstElection(RaftProperties options, long timeoutMillis) {
    Rpc.setFirstElectionTimeoutMax(options, longestTimeout(timeoutMillis));
    Rpc.setFirstElectionTimeoutMin(options, millis(timeoutMillis));
  }

  static RaftProperties of(Settings settings, RaftFolder folder, boolean alone) {
    RaftProperties options = storedIn(folder.path(RaftFolder.ROOT).toFile().getAbsoluteFile());
    RaftConfigKeys.Rpc.setType(options, new LinkRpcType());
    elections(options, timeoutMillis(settings), alone);
    log(options, settings.getLong(Setting.LEDGER_SNAPSHOT_ENTRIES));
    RaftServerConfigKeys.setStagingCatchupGap(options, 100);
    RaftServerConfigKeys.setStagingTimeout(options, millis(6 * silenceMillis(settings)));
    LeaderElection.setMemberMajorityAdd(options, true);
    // Sessions catch repeated proposals, so Ratis need not keep a minute of replies.
    RaftServerConfigKeys.RetryCache.setExpiryTime(options, millis(1000));
    return options;
  }

  /** Ratis would keep the path as text, split it at commas, and expand any variable in it. */
  private static RaftProperties storedIn(File root) {
    return new RaftProperties() {
      @Override
      public List<File> getFiles(String name, List<File> otherwise) {
        return name.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
            ? List.of(root)
            : super.getFiles(name, otherwise);
      }
    };
  }

  private static void elections(RaftProperties options, long timeoutMillis, boolean alone) {
    Rpc.setTimeoutMin(options, millis(timeoutMillis));
    Rpc.setTimeoutMax(options, longestTimeout(timeoutMillis));
    Rpc.setFirstElectionTimeoutMin(options, millis(alone ? 10 : timeoutMillis / 5));
    Rpc.setFirstElectionTimeoutMax(options, millis(alone ? 20 : timeoutMillis * 2 / 3));
    // By default a leader steps down after a pause of 10 s, and a server shuts down after a minute.
    TimeDuration never = TimeDuration.valueOf(3650, TimeUnit.DAYS);
    LeaderElection.setLeaderStepDownWaitTime(options, never);
    RaftServerConfigKeys.setCloseThreshold(options, never);
  }

  private static void log(RaftProperties options, long snapshotEntries) {
    // By default each commit is followed by a second entry, and a second sync, that records it.
    Log.setLogMetadataEnabled(options, false);
    Log.setAppendEntriesComposeEnabled(options, false);
    // The last two segments stay on the heap, at several times their size.
    Log.setSegmentSizeMax(options, SizeInBytes.valueOf("1MB"));
    Log.setPreallocatedSize(options, SizeInBytes.valueOf("1MB"));
    Log.setSegmentCacheNumMax(options, 1);
    Log.setWriteBufferSize(options, SizeInBytes.valueOf(MAX_ENTRY_BYTES + 16));
    Log.Appender.setBufferByteLimit(options, SizeInBytes.valueOf(MAX_ENTRY_BYTES));
    Log.Appender.setBufferElementLimit(options, 1024);
    Log.Appender.setSnapshotChunkSizeMax(options, SizeInBytes.valueOf("2MB"));
    // An absent voter must not keep the log from being cut.
    Log.setPurgeUptoSnapshotIndex(options, true);
    Log.setPurgeGap(options, 1);
    Log.setPurgePreservationLogNum(options, snapshotEntries * 3 / 2);
    Snapshot.setAutoTriggerEnabled(options, true);
    Snapshot.setAutoTriggerThreshold(options, snapshotEntries);
    Snapshot.setTriggerWhenStopEnabled(options, false);
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
