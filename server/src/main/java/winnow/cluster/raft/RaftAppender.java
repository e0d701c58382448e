package winnow.cluster.raft;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.Peers;

/**
 * The leader's thread for one follower, with one call in flight. Unlike Ratis's own, it never
 * sleeps through a new entry, and it goes back for a follower that has lost what it acknowledged.
 *
 * <p>Only the quickest majority gets each entry at once. A follower whose answer was not needed
 * gets the next entries in one batch, a little later, and so takes the place of any that has
 * slowed. While commits are {@link LinkRpc#expedite expedited}, none rests.
 */
public final class RaftAppender extends LogAppenderBase {
  private static final long HEARTBEAT_MILLIS = 125;
  private static final long LINGER_MILLIS = 30;
  private static final long RETRY_MILLIS = 50;
  private static final long START_MILLIS = 15_000;
  private static final long NEARBY_ENTRIES = 100;

  private final LinkRpc rpc;
  private final LogMachine machine;
  private final long term;
  private final Semaphore work = new Semaphore(0);
  private boolean spare;
  private long commitToldAtNanos;

  /** The last entry of an append that has had no answer, or else -1. */
  private long unansweredEnd = -1;

  RaftAppender(
      RaftServer.Division server,
      LeaderState leader,
      FollowerInfo follower,
      LinkRpc rpc,
      LogMachine machine) {
    super(server, leader, follower);
    this.rpc = rpc;
    this.machine = machine;
    term = server.getInfo().getCurrentTerm();
    rpc.noteAnswer(follower.getId());
  }

  @Override
  public void run() throws InterruptedException, InterruptedIOException {
    // Until the follower answers, nothing but heartbeats is read from disk for it.
    boolean answering = false;
    while (isRunning()) {
      work.drainPermits();
      if (hasLeft()) {
        Thread.sleep(HEARTBEAT_MILLIS);
        continue;
      }
      try {
        SnapshotInfo snapshot = answering ? shouldInstallSnapshot() : null;
        if (snapshot == null) {
          append(!answering || !hasAppendEntries());
        } else {
          install(snapshot);
        }
        answering = true;
        if (spare) {
          spare = false;
          Thread.sleep(LINGER_MILLIS);
        }
        if (!hasAppendEntries()) {
          work.tryAcquire(HEARTBEAT_MILLIS, TimeUnit.MILLISECONDS);
        }
      } catch (InterruptedIOException stopped) {
        throw stopped;
      } catch (IOException failure) {
        if (failure instanceof RaftLogIOException && isRunning()) {
          machine.fail(failure);
        }
        answering = false;
        if (isNewcomer()) {
          askAfterFollower();
          // A busy Ratis checks on newcomers only when told this, and would never give one up.
          getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
        Thread.sleep(RETRY_MILLIS);
      }
    }
  }

  @Override
  public void notifyLogAppender() {
    if (!rpc.isMoreComing() && hasAppendEntries()) {
      work.release();
    }
  }

  private void append(boolean heartbeat) throws IOException {
    FollowerInfo follower = getFollower();
    AppendEntriesRequestProto request =
        newAppendEntriesRequest(CallId.getAndIncrement(), heartbeat);
    if (request == null) {
      throw new IOException("the log no longer has the follower's next entry");
    }
    request = withRareCommitIndex(withoutNewerEntries(request));
    if (request.getEntriesCount() > 0) {
      unansweredEnd = request.getEntriesList().getLast().getIndex();
    }
    noteCommit();
    follower.updateLastRpcSendTime(request.getEntriesCount() == 0);
    AppendEntriesReplyProto reply = rpc.appendEntries(request, this::askAfterFollower);
    noteAnswer();
    if (request.getEntriesCount() > 0) {
      unansweredEnd = -1;
    }
    long previous = request.hasPreviousLog() ? request.getPreviousLog().getIndex() : -1;
    switch (reply.getResult()) {
      case SUCCESS -> matched(previous + request.getEntriesCount());
      case INCONSISTENCY ->
          follower.setNextIndex(
              reply.getNextIndex() == follower.getNextIndex()
                  ? Math.max(0, follower.getNextIndex() - 1)
                  : Math.min(reply.getNextIndex(), getRaftLog().getNextIndex()));
      default -> refused(reply.getTerm());
    }
  }

  /** An append may tell of a commit that counts this leader's copy, and is not applied yet. */
  private void noteCommit() throws IOException {
    try {
      TermIndex last = getRaftLog().getTermIndex(getRaftLog().getLastCommittedIndex());
      if (last != null) {
        rpc.note().promise(new LogEnd(last.getTerm(), last.getIndex()));
      }
    } catch (IllegalArgumentException | IllegalStateException closed) {
      throw new IOException("the log is closed", closed);
    }
  }

  /**
   * A repeat adds nothing, so a follower that has synced the entries since can answer at once. With
   * newer ones it would need another sync, and a slow disk would never answer in time.
   */
  private AppendEntriesRequestProto withoutNewerEntries(AppendEntriesRequestProto request) {
    if (request.getEntriesCount() == 0 || request.getEntries(0).getIndex() > unansweredEnd) {
      return request;
    }
    List<LogEntryProto> repeated =
        request.getEntriesList().stream().filter(one -> one.getIndex() <= unansweredEnd).toList();
    return request.toBuilder().clearEntries().addAllEntries(repeated).build();
  }

  /** The feed tells nodes of commits. Ratis needs them only for snapshots, and so in batches. */
  private AppendEntriesRequestProto withRareCommitIndex(AppendEntriesRequestProto request) {
    long now = System.nanoTime();
    if (now - commitToldAtNanos < TimeUnit.MILLISECONDS.toNanos(HEARTBEAT_MILLIS)) {
      return request.toBuilder().setLeaderCommit(-1).clearCommitInfos().build();
    }
    commitToldAtNanos = now;
    return request;
  }

  /** Whether a majority had this entry without this follower, which is not far behind. */
  private boolean wasSpare(long index) {
    long[] followers = getServer().getInfo().getFollowerMatchIndices();
    return followers != null
        && !isNewcomer()
        && getRaftLog().getNextIndex() - index < NEARBY_ENTRIES
        && 2 * (1 + Arrays.stream(followers).filter(match -> match >= index).count())
            > followers.length + 1;
  }

  private void matched(long index) {
    FollowerInfo follower = getFollower();
    spare = index > follower.getMatchIndex() && !rpc.isExpedited() && wasSpare(index);
    if (index >= follower.getNextIndex()) {
      follower.setNextIndex(index + 1);
    }
    if (follower.updateMatchIndex(index) || isNewcomer()) {
      getLeaderState().onFollowerSuccessAppendEntries(follower);
    }
  }

  /**
   * Ratis keeps the appender of a voter that was leaving when this leader was elected. The log of
   * that voter must go on showing that it is leaving, for {@link VoteRequests}.
   */
  private boolean hasLeft() {
    return !isNewcomer() && getServer().getRaftConf().getPeer(getFollowerId()) == null;
  }

  /** Ratis could not add that voter again beside it. It restarts no appender for one that left. */
  void dropIfLeft() {
    if (isRunning() && hasLeft()) {
      getLeaderState().restart(this);
    }
  }

  private boolean isNewcomer() {
    return getLeaderState().isFollowerBootstrapping(getFollower());
  }

  private void noteAnswer() {
    getFollower().updateLastRpcResponseTime();
    rpc.noteAnswer(getFollowerId());
  }

  /**
   * A follower that waits for its disk still follows, so the leader need not step down. Nor need it
   * give up on a newcomer that is alive and still starting Ratis.
   */
  private void askAfterFollower() {
    rpc.termOf(getFollowerId())
        .thenAccept(
            followerTerm -> {
              boolean starting = !rpc.isSilentFor(Peers.member(getFollowerId()), START_MILLIS);
              if (isNewcomer() ? starting : followerTerm == term) {
                getFollower().updateLastRpcResponseTime();
                rpc.noteReached(getFollowerId());
              }
            });
  }

  public void install(SnapshotInfo snapshot) throws IOException {
    // Ratis would send this leader's latest voters, which the follower's log does not have yet.
    LogEntryProto voters =
        machine.snapshots().configurationAt(new LogEnd(snapshot.getTerm(), snapshot.getIndex()));
    FollowerInfo follower = getFollower();
    for (InstallSnapshotRequestProto chunk :
        newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
      // It would also send the latest term that it has heard of, which may be another leader's.
      InstallSnapshotReplyProto reply =
          rpc.installSnapshot(
              chunk.toBuilder()
                  .setLeaderTerm(term)
                  .setLastRaftConfigurationLogEntryProto(voters)
                  .build());
      noteAnswer();
      if (reply.getResult() == InstallSnapshotResult.ALREADY_INSTALLED) {
        break;
      } else if (reply.getResult() != InstallSnapshotResult.SUCCESS) {
        refused(reply.getTerm());
      }
    }
    follower.setSnapshotIndex(snapshot.getIndex());
    follower.setAttemptedToInstallSnapshot();
  }

  private void refused(long followerTerm) throws IOException {
    // Not through onFollowerTerm, which takes the lock that Ratis holds while it waits for this
    // thread.
    if (isRunning() && getServer().getInfo().getCurrentTerm() == term) {
      getLeaderState().onFollowerTerm(getFollower(), followerTerm);
    }
    throw new IOException("the follower refused, in term " + followerTerm);
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }
}
