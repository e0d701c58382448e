package winnow.cluster.raft;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.jspecify.annotations.Nullable;
import winnow.cluster.raft.log.Peers;

/**
 * Casts the vote of the lost one of two voters, while they are adding a third. A candidate then
 * needs the votes of both that are left. They are a majority of the new voters, and one of them is
 * in every majority of the old, so no other leader can be elected or commit beside it.
 */
final class StandIn {
  private final int voter;
  private @Nullable RequestVoteRequestProto asked;
  private CompletableFuture<byte[]> answer = new CompletableFuture<>();

  /**
   * @param voter the one that is neither lost nor the candidate
   */
  StandIn(int voter) {
    this.voter = voter;
  }

  /** Asks once for both votes, since a voter may refuse a repeat. */
  synchronized CompletableFuture<byte[]> ask(
      RequestVoteRequestProto request,
      Function<RequestVoteRequestProto, CompletableFuture<byte[]>> send) {
    if (request.getPreVote()
        || asked == null
        || asked.getPreVote()
        || asked.getCandidateTerm() != request.getCandidateTerm()) {
      asked = request;
      answer = send.apply(request);
    }
    return answer;
  }

  RequestVoteRequestProto readdress(RequestVoteRequestProto request) {
    return request.toBuilder()
        .setServerRequest(
            request.getServerRequest().toBuilder().setReplyId(Peers.id(voter).toByteString()))
        .build();
  }
}
