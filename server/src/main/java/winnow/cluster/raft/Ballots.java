package winnow.cluster.raft;

import java.io.IOException;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;

/** Every request for a vote passes here, to or from this voter, and is held to its floor. */
record Ballots(RaftFolder folder, Supplier<Floor> floor) {
  static LogEnd logEnd(RequestVoteRequestProto request) {
    TermIndexProto last = request.getCandidateLastEntry();
    return new LogEnd(last.getTerm(), last.getIndex());
  }

  void beforeAsking(RequestVoteRequestProto request) throws IOException {
    screen(request);
    makeVoteDurable(request);
  }

  void screen(RequestVoteRequestProto request) throws IOException {
    if (!floor.get().permits(logEnd(request))) {
      throw new IOException("the candidate's log is below this voter's floor");
    }
  }

  /** Ratis records a vote by renaming a file, which only a sync of the folder makes durable. */
  void makeVoteDurable(RequestVoteRequestProto request) {
    if (!request.getPreVote()) {
      folder.syncLogFolder();
    }
  }
}
