package winnow.cluster.raft.log;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;

/**
 * A voter's snapshots. The file {@code snapshot.TERM_INDEX} stands in for the log up to that entry,
 * and is an {@link Envelope} around a {@link Content}.
 */
public final class Snapshots implements StateMachineStorage {
  /**
   * What a snapshot holds.
   *
   * @param configuration the last configuration entry up to that index, as Ratis writes it
   * @param image as of that index or a later committed one; replay skips what it has
   */
  public record Content(byte[] configuration, Image image) {
    LogEntryProto configurationEntry() {
      try {
        return LogEntryProto.parseFrom(configuration);
      } catch (InvalidProtocolBufferException malformed) {
        throw new IllegalStateException("a whole snapshot has a bad configuration", malformed);
      }
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Snapshots.class);
  public static final Envelope<Content> FORMAT =
      new Envelope<>("ledger snapshot", 2, Content.class);
  private static final Pattern NAME = Pattern.compile("snapshot\\.(\\d+)_(\\d+)");

  /** The older one, with the log since, makes up for damage to the newer. */
  private static final int KEPT = 2;

  private final RaftFolder folder;
  private volatile @Nullable SnapshotInfo latest;

  public Snapshots(RaftFolder folder) {
    this.folder = folder;
  }

  public static String file(LogEnd end) {
    return RaftFolder.SNAPSHOTS + "/snapshot." + end.term() + "_" + end.index();
  }

  /** Oldest first. */
  List<LogEnd> list() {
    return folder.disk().list(RaftFolder.SNAPSHOTS).stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(name -> new LogEnd(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
        .sorted()
        .toList();
  }

  public @Nullable Content readIfWhole(LogEnd end) {
    try {
      return FORMAT.open(folder.disk().readAll(file(end)));
    } catch (WinnowException error) {
      if (!error.state().equals(SqlState.DATA_CORRUPTED)) {
        throw error;
      }
      LOG.warn("{} is damaged", file(end));
      return null;
    }
  }

  public LogEntryProto configurationAt(LogEnd end) throws RaftLogIOException {
    Content content = readIfWhole(end);
    if (content == null) {
      throw new RaftLogIOException("the snapshot is damaged");
    }
    return content.configurationEntry();
  }

  public void write(LogEnd end, Content content) {
    folder.disk().replace(file(end), FORMAT.seal(content));
    refresh();
    List<LogEnd> all = list();
    all.subList(0, Math.max(0, all.size() - KEPT)).forEach(old -> folder.disk().delete(file(old)));
  }

  /** Looks for a newer snapshot, such as one that Ratis has received. */
  public synchronized void refresh() {
    List<LogEnd> all = list();
    if (!all.isEmpty() && all.getLast().reaches(latestEnd())) {
      LogEnd end = all.getLast();
      FileInfo file = new FileInfo(folder.path(file(end)), null);
      latest = new SingleFileSnapshotInfo(file, end.term(), end.index());
    }
  }

  public LogEnd latestEnd() {
    SnapshotInfo snapshot = latest;
    return snapshot == null ? LogEnd.EMPTY : new LogEnd(snapshot.getTerm(), snapshot.getIndex());
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return latest;
  }

  @Override
  public void init(RaftStorage storage) {
    refresh();
  }

  /** {@link RaftFolder} makes the folder. */
  @Override
  public void format() {}

  /** {@link #write} has done it. */
  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}
}
