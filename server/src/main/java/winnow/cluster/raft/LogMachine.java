package winnow.cluster.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.LightLoops;
import winnow.cluster.raft.log.CommitMark;
import winnow.cluster.raft.log.LedgerEntry;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.MarkWriter;
import winnow.cluster.raft.log.RaftFolder;
import winnow.cluster.raft.log.Snapshots;

/** Ratis's state machine. It keeps no state of its own, and hands what is committed to a sink. */
final class LogMachine extends BaseStateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(LogMachine.class);
  private static final CompletableFuture<Message> DONE =
      CompletableFuture.completedFuture(Message.EMPTY);

  /** With fewer voters, no other log makes up for a damaged one. */
  private static final int REDUNDANT_VOTERS = 3;

  private final RaftFolder folder;
  private final Snapshots snapshots;
  private final Voter.Sink sink;
  private final Executor chores;
  private final MarkWriter mark;
  private final AtomicBoolean truncated = new AtomicBoolean();
  private volatile Runnable beforeLogCloses = () -> {};
  private volatile boolean paused;
  private volatile boolean belowFloor;
  private volatile @Nullable Throwable failure;

  // Used by the thread that applies entries.
  private boolean unmarked;
  private byte[] configuration = new byte[0];
  private long reportedSnapshot = RaftLog.INVALID_LOG_INDEX;
  private CompletableFuture<?> writing = DONE;

  /** The file that takes entries, once its name is durable. Used by the thread that writes it. */
  private @Nullable String syncedOpenFile;

  LogMachine(RaftFolder folder, Voter.Sink sink, Executor chores) {
    this.folder = folder;
    this.snapshots = new Snapshots(folder);
    this.sink = sink;
    this.chores = chores;
    this.mark = new MarkWriter(folder.disk(), this::fail);
  }

  Snapshots snapshots() {
    return snapshots;
  }

  /** Why the files can no longer be used as they are. */
  @Nullable Throwable failure() {
    return failure;
  }

  void fail(Throwable cause) {
    failure = cause;
  }

  /** Says what to do first, whether the node closes Ratis or Ratis shuts itself down. */
  void beforeLogCloses(Runnable step) {
    beforeLogCloses = step;
  }

  void changesFrom(long configuration) {
    sink.changesFrom(configuration);
  }

  void setBelowFloor(boolean below) {
    belowFloor = below;
  }

  /** Called before a new leader writes anything. One that asked for no votes has met no floor. */
  @Override
  public void notifyLeaderChanged(RaftGroupMemberId self, RaftPeerId leader) {
    if (belowFloor && self.getPeerId().equals(leader)) {
      IllegalStateException refusal = new IllegalStateException("it stood below its floor");
      fail(refusal);
      throw refusal;
    }
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    reinitialize();
  }

  /** Ratis has received a snapshot, and is about to put it in the place of its log. */
  @Override
  public void pause() {
    folder.syncTree(RaftFolder.INCOMING);
    paused = true;
  }

  @Override
  public void reinitialize() throws IOException {
    paused = false;
    snapshots.refresh();
    LogEnd end = snapshots.latestEnd();
    if (end.equals(LogEnd.EMPTY)) {
      return;
    }
    Snapshots.Content content = snapshots.readIfWhole(end);
    if (content == null) {
      throw new IOException("the snapshot is damaged");
    }
    configuration = content.configuration();
    reportedSnapshot = end.index();
    sink.install(content.image());
    setLastAppliedTermIndex(TermIndex.valueOf(end.term(), end.index()));
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    if (!markCommitted(entry.getIndex())) {
      return DONE;
    }
    byte[] bytes = entry.getStateMachineLogEntry().getLogData().toByteArray();
    LightLoops.carry(() -> sink.commit(new LedgerEntry(entry.getTerm(), entry.getIndex(), bytes)));
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return DONE;
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    if (!markCommitted(index)) {
      return;
    }
    try {
      LogEntryProto entry = getServer().join().getDivision(getGroupId()).getRaftLog().get(index);
      if (entry != null && entry.hasConfigurationEntry()) {
        configuration = entry.toByteArray();
      }
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
    sink.commit(new LedgerEntry(term, index, new byte[0]));
    super.notifyTermIndexUpdated(term, index);
  }

  /**
   * Returns whether the entry may be applied. One mark serves all that were committed together.
   * After a failure none is applied, until Ratis has been restarted.
   */
  private boolean markCommitted(long index) {
    if (!unmarked && index > mark.index()) {
      try {
        RaftServer.Division division = getServer().join().getDivision(getGroupId());
        RaftConfiguration voters = division.getRaftConf();
        boolean exact =
            voters.getCurrentPeers().size() < REDUNDANT_VOTERS
                || !voters.getPreviousPeers().isEmpty();
        mark.advance(new CommitMark(division.getRaftLog().getLastCommittedIndex(), exact));
      } catch (IOException | UncheckedIOException failed) {
        unmarked = true;
        fail(failed);
      }
    }
    return !unmarked;
  }

  /**
   * Ratis applies nothing during this call, so it only starts the writing. Ratis calls again after
   * every entry, until a call reports the snapshot.
   */
  @Override
  public long takeSnapshot() {
    long written = snapshots.latestEnd().index();
    if (written > reportedSnapshot && written <= getLastAppliedTermIndex().getIndex()) {
      reportedSnapshot = written;
      return written;
    }
    if (writing.isDone() && snapshots.latestEnd().index() == reportedSnapshot) {
      TermIndex applied = getLastAppliedTermIndex();
      LogEnd end = new LogEnd(applied.getTerm(), applied.getIndex());
      byte[] configurationThen = configuration;
      writing =
          sink.image()
              .thenAcceptAsync(
                  image -> write(end, new Snapshots.Content(configurationThen, image)), chores);
    }
    return RaftLog.INVALID_LOG_INDEX;
  }

  private void write(LogEnd end, Snapshots.Content content) {
    try {
      snapshots.write(end, content);
    } catch (UncheckedIOException failed) {
      LOG.warn("Could not write a snapshot of the ledger: {}", failed.getMessage());
      fail(failed);
    }
  }

  /** Called before each sync of the log. A new log file's name must be durable by then. */
  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      if (syncedOpenFile == null || !folder.disk().surelyExists(syncedOpenFile)) {
        syncedOpenFile = folder.openLogFile();
        folder.syncLogFolder();
      }
      return CompletableFuture.completedFuture(null);
    } catch (UncheckedIOException failure) {
      // If it were thrown, the writing thread would close Ratis, and wait 3 s for itself to end.
      return CompletableFuture.failedFuture(new IOException(failure));
    }
  }

  /** Called before the files are cut. */
  @Override
  public CompletableFuture<Void> truncate(long index) {
    truncated.set(true);
    return CompletableFuture.completedFuture(null);
  }

  /** Cutting the log deletes files, and the open one may be made again under the same name. */
  void syncIfTruncated() {
    if (truncated.getAndSet(false)) {
      folder.syncLogFolder();
    }
  }

  /** Called by the thread that applies entries, as it ends. */
  @Override
  public void close() {
    beforeLogCloses.run();
    mark.close();
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
    fail(cause);
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pending) {
    sink.deposed();
  }
}
