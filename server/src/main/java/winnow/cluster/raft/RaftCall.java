package winnow.cluster.raft;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Request;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.membership.AddressClaim;

/**
 * One of Ratis's calls between voters. The request and its answer are Ratis's protobufs.
 *
 * @param from the caller's incarnation
 * @param to the latest that the caller knows of the member that it calls
 * @param news all incarnations that the caller knows, unless it has told that member before
 */
public record RaftCall(
    AddressClaim.Caller caller,
    Incarnation from,
    Incarnation to,
    Map<Integer, Incarnation> news,
    Kind kind,
    byte[] request,
    Standstills.@Nullable Reading uptime)
    implements Request<RaftCall.Reply> {
  /**
   * @param incarnations all that a voter knows, in answer to a candidate or to a caller that takes
   *     it for an earlier process
   */
  record Reply(
      byte[] answer,
      Map<Integer, Incarnation> incarnations,
      Standstills.@Nullable Reading uptime) {}

  public enum Kind {
    APPEND,
    VOTE,
    SNAPSHOT,
    TAKE_OVER
  }

  @Override
  public Lane lane() {
    return kind == Kind.SNAPSHOT ? Lane.BULK : Lane.CONTROL;
  }
}
