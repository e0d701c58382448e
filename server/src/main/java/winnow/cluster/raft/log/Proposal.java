package winnow.cluster.raft.log;

import winnow.base.wire.Codec;
import winnow.base.wire.Holds;
import winnow.cluster.ledger.Command;

/** What the leader puts in an entry. */
public sealed interface Proposal {
  /** Opens a leadership, so that every node can compare its history with the new leader's. */
  record Begin() implements Proposal {}

  /** A leader's own command, which is never sent twice. */
  record Decree(Command command) implements Proposal {}

  /**
   * A command from {@code Ledger.propose}, which may be sent any number of times.
   *
   * @param session random, for each process
   * @param oldestPending the proposer no longer waits for any number below this
   */
  record Submission(
      long session, long number, long oldestPending, @Holds(Command.class) byte[] command)
      implements Proposal {}

  /** The alarm: this member has applied an entry that the leader lacks. */
  record Dispute(int witness) implements Proposal {}

  default byte[] encode() {
    return Codec.encode(Proposal.class, this);
  }
}
