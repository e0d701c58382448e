package winnow.verdict.round;

import java.util.List;
import winnow.base.host.Message;

/** Reports on their way to the leader. */
sealed interface Bundle extends Message {
  /** They are the ledger's own traffic, and follow its tree. */
  @Override
  default boolean goesStraight() {
    return true;
  }

  /** For a node of another row, which hands them to its own relay. */
  record ToStandIn(List<Report> reports) implements Bundle {}

  /** For a relay, which gathers those of its row. */
  record ToRelay(List<Report> reports) implements Bundle {}

  /**
   * From a relay that cannot reach the leader. It goes on to the leader only, so it cannot loop.
   */
  record ToVoter(List<Report> reports) implements Bundle {}

  record ToLeader(List<Report> reports) implements Bundle {}
}
