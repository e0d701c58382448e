package winnow.query.projection.learn;

import java.util.List;
import java.util.Map;
import winnow.base.host.Message;
import winnow.base.host.Request;
import winnow.query.projection.KeptAggregate;

/** What nodes tell and ask the ledger's leader, which learns for the cluster. */
public final class LearningMessages {
  private LearningMessages() {}

  /** An aggregate that a query asked for, with its constants. */
  public record Asked(KeptAggregate aggregate, String zone, String role) {}

  public record Counted(Asked asked, int times) {}

  /**
   * Some of what a node was asked since its last tally. One that is lost only delays learning.
   *
   * @param uses how many aggregates each projection answered, by its id
   */
  public record Tally(List<Counted> asked, Map<Long, Long> uses) implements Message {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  public record CountUses() implements Request<Uses> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /** By the ids of projections, since the leader began to lead. */
  public record Uses(Map<Long, Long> counts) {}
}
