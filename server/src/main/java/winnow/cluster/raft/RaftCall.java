package winnow.cluster.raft;

import winnow.base.host.Request;

/** One of Ratis's calls between voters. The request and its answer are Ratis's protobufs. */
record RaftCall(Tenancy.Caller caller, Kind kind, byte[] request) implements Request<byte[]> {
  enum Kind {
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
