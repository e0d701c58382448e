package winnow.cluster.raft;

import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;

/**
 * A voter that is told to stand skips the pre-vote, and Ratis skips it in every further round too.
 * One that cannot win would so raise its term for ever, ahead of any candidate that needs its vote.
 */
final class ForcedElection {
  private ForcedElection() {}

  /** Call it once a round has begun. Any further round then needs a pre-vote. */
  static void limitToThisRound(RaftServer.Division division) {
    try {
      Object role = field(division, "role").get(division);
      Object election = ((AtomicReference<?>) field(role, "leaderElection").get(role)).get();
      if (election != null) {
        field(election, "skipPreVote").setBoolean(election, false);
      }
    } catch (ReflectiveOperationException changed) {
      throw new IllegalStateException("this Ratis forces an election in another way", changed);
    }
  }

  private static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
