package winnow.cluster.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/**
 * Hands other voters' calls to Ratis. One thread takes each to its end before the next, so a vote
 * is never weighed against a log that is still being appended to.
 */
final class RaftCalls {
  private final RaftServer.Division division;
  private final RaftServerProtocol ratis;
  private final Ballots ballots;
  private final VoteRequests votes;
  private final LogMachine machine;
  private final LoggedVoters logged;
  private long recordedChange = -1;

  RaftCalls(
      RaftServer.Division division, Ballots ballots, VoteRequests votes, LoggedVoters logged) {
    this.division = division;
    this.ratis = (RaftServerProtocol) division;
    this.ballots = ballots;
    this.votes = votes;
    this.logged = logged;
    machine = logged.machine();
  }

  byte[] answer(RaftCall.Kind kind, byte[] request) throws IOException {
    MessageLite reply =
        switch (kind) {
          case APPEND -> append(AppendEntriesRequestProto.parseFrom(request));
          case VOTE -> votes.vote(RequestVoteRequestProto.parseFrom(request));
          case SNAPSHOT -> install(InstallSnapshotRequestProto.parseFrom(request));
          case TAKE_OVER -> stand(StartLeaderElectionRequestProto.parseFrom(request));
        };
    ballots.makeDurable(division.getInfo().getCurrentTerm());
    return reply.toByteArray();
  }

  /** Ratis begins the next term only if the log ends in this one, and is long enough. */
  private MessageLite stand(StartLeaderElectionRequestProto request) throws IOException {
    long term = division.getInfo().getCurrentTerm();
    TermIndex needed = TermIndex.valueOf(request.getLeaderLastEntry());
    return needed.getTerm() == term && has(needed) && division.getInfo().isFollower()
        ? ballots.whileRecording(term + 1, () -> ratis.startLeaderElection(request))
        : ratis.startLeaderElection(request);
  }

  /** Lets a voter stand that is being added, though no leader has called it since its start. */
  void wake(RaftPeerId formerLeader) throws IOException {
    votes.wake(formerLeader);
  }

  private AppendEntriesReplyProto append(AppendEntriesRequestProto sent) throws IOException {
    AppendEntriesRequestProto request = withoutKnownEntries(sent);
    boolean configures =
        request.getEntriesList().stream().anyMatch(LogEntryProto::hasConfigurationEntry);
    boolean cuts =
        request.getEntriesCount() > 0
            && request.getEntries(0).getIndex() < division.getRaftLog().getNextIndex();
    try {
      AppendEntriesReplyProto reply =
          awaitDurable(configures ? offerTwice(request) : offer(request));
      if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
        recordChange(sent);
      }
      return reply;
    } finally {
      if (configures || cuts) {
        logged.check();
      }
    }
  }

  /** After a restart, even a heartbeat may be the first to acknowledge a change. */
  private void recordChange(AppendEntriesRequestProto request) throws IOException {
    RaftConfiguration now = division.getRaftConf();
    long change = now.getPreviousPeers().isEmpty() ? recordedChange : now.getLogEntryIndex();
    for (LogEntryProto entry : request.getEntriesList()) {
      if (entry.getConfigurationEntry().getOldPeersCount() > 0) {
        change = entry.getIndex();
      }
    }
    LogEntryProto settled = change == recordedChange ? null : logged.lastBefore(change);
    if (settled != null) {
      machine.changesFrom(settled.getIndex());
    }
    recordedChange = change;
  }

  /** Ratis forgets every configuration from the first entry that it is sent, even by a repeat. */
  private AppendEntriesRequestProto withoutKnownEntries(AppendEntriesRequestProto request) {
    List<LogEntryProto> entries = request.getEntriesList();
    int known = 0;
    while (known < entries.size() && has(TermIndex.valueOf(entries.get(known)))) {
      known++;
    }
    return known == 0
        ? request
        : request.toBuilder()
            .setPreviousLog(TermIndex.valueOf(entries.get(known - 1)).toProto())
            .clearEntries()
            .addAllEntries(entries.subList(known, entries.size()))
            .build();
  }

  private boolean has(TermIndex entry) {
    return division.getRaftLog().contains(entry);
  }

  /**
   * Ratis takes up an append's configurations first. If it then cuts its log, it forgets all from
   * the cut on, the new ones too. The repeat finds nothing to cut or write, and brings them back.
   * No election can begin in between, and neither offer commits, or the repeat would be refused.
   */
  private CompletableFuture<AppendEntriesReplyProto> offerTwice(AppendEntriesRequestProto sent)
      throws IOException {
    AppendEntriesRequestProto request = sent.toBuilder().setLeaderCommit(-1).build();
    synchronized (division) {
      // In another role Ratis would wait for a thread that needs this lock.
      if (!division.getInfo().isFollower()) {
        throw new IOException("this voter follows only after a heartbeat");
      }
      return offer(request).thenCombine(offer(request), (first, _) -> first);
    }
  }

  private CompletableFuture<AppendEntriesReplyProto> offer(AppendEntriesRequestProto request)
      throws IOException {
    return ((RaftServerAsynchronousProtocol) division).appendEntriesAsync(request);
  }

  private AppendEntriesReplyProto awaitDurable(CompletableFuture<AppendEntriesReplyProto> reply)
      throws IOException {
    try {
      AppendEntriesReplyProto result = Waiting.await(reply, this::requireWorking);
      machine.syncIfTruncated();
      return result;
    } catch (IOException | UncheckedIOException failure) {
      machine.fail(failure);
      throw failure;
    }
  }

  /** After some failures of its log, Ratis never answers at all. */
  private void requireWorking() throws IOException {
    if (machine.failure() != null || !division.getInfo().isAlive()) {
      throw new IOException("the log has failed", machine.failure());
    }
  }

  private InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
      throws IOException {
    // Ratis would take it, and then expect the entry after it instead of the one after its log.
    if (has(TermIndex.valueOf(request.getSnapshotChunk().getTermIndex()))) {
      return InstallSnapshotReplyProto.newBuilder()
          .setResult(InstallSnapshotResult.ALREADY_INSTALLED)
          .build();
    }
    try {
      InstallSnapshotReplyProto reply = ratis.installSnapshot(withFittingVoters(request));
      if (request.getSnapshotChunk().getDone()) {
        ballots.folder().syncSnapshotFolder();
        machine.snapshots().refresh();
        logged.check();
        // Ratis keeps a log that goes on past the snapshot, even one that contradicts it.
        if (reply.getResult() == InstallSnapshotResult.SUCCESS
            && division.getRaftLog().getLastEntryTermIndex() != null) {
          machine.fail(new IOException("its log has outlasted a snapshot that replaces it"));
        }
      }
      return reply;
    } catch (IOException | UncheckedIOException failure) {
      // Ratis may be left paused, between its old log and the snapshot.
      machine.fail(failure);
      throw failure;
    }
  }

  /** Ratis adopts the voters that come with any part of a snapshot, even one that it refuses. */
  private InstallSnapshotRequestProto withFittingVoters(InstallSnapshotRequestProto request) {
    TermIndex end = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
    boolean replacesLog =
        request.getSnapshotChunk().getDone()
            && request.getLeaderTerm() >= division.getInfo().getCurrentTerm()
            && end.getIndex() > division.getRaftLog().getLastCommittedIndex();
    return replacesLog
        ? request
        : request.toBuilder().clearLastRaftConfigurationLogEntryProto().build();
  }
}
