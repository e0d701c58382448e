package winnow.verdict.round;

import java.util.List;
import winnow.base.host.Message;

/** Reports on their way to the leader. */
sealed interface Bundle extends Message {
  /** For a relay, which gathers those of its group. */
  record ToRelay(List<Report> reports) implements Bundle {}

  record ToLeader(List<Report> reports) implements Bundle {}
}
