package winnow.cluster.raft.membership;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Member;
import winnow.cluster.raft.log.Incarnations;

/**
 * Which process is a member, if its folder has been started at more than one address.
 *
 * <p>A node knows each member at one address, and takes Raft's calls from no other. A voter gets
 * that place with each node whose answer its survey counts, so no majority is left to an earlier
 * process. One that is refused is no longer current, and must survey in its turn.
 *
 * <p>One address may lead to either process, so votes and reads also go by {@link Incarnations}.
 *
 * <p>No process is given the place of one that answers. That only decides which of the two ends.
 */
public final class AddressClaim {
  /**
   * Where a call comes from.
   *
   * @param index of an entry as of which the ledger shows the caller there, or else -1
   */
  public record Caller(String link, long index) {}

  private static final long PROBE_MILLIS = 1000;

  private AddressClaim() {}

  /** From now on this node knows the member at that address, unless it still runs at its last. */
  public static CompletableFuture<?> moveIn(Host host, Roster roster, int member, String link) {
    Optional<String> last = roster.addressOf(member);
    return requireVacant(host, roster.cluster().member(member), last.orElse(link), link)
        .thenRun(
            () -> {
              if (!roster.move(member, last, link)) {
                throw new WinnowException(SqlState.UNAVAILABLE, "that member has just moved");
              }
            });
  }

  /**
   * Fails if the member answers at its last address, unless that is another name for the new. The
   * result is false if nobody answers there.
   */
  public static CompletableFuture<Boolean> requireVacant(
      Host host, @Nullable Member member, String last, String link) {
    if (member == null || last.equals(link)) {
      return CompletableFuture.completedFuture(true);
    }
    return ask(host, last)
        .handle(
            (there, _) -> {
              if (there != null
                  && there.identity() == member.identity()
                  && !there.link().equals(link)) {
                throw taken(member.id(), there.link());
              }
              return there != null;
            });
  }

  /**
   * Fails if the address that this process gives for its own leads to another that runs the same
   * folder. The two would take the vote from each other for ever.
   */
  public static CompletableFuture<?> requireOwnAddress(Host host, Roster roster) {
    String link = roster.caller().link();
    return host.network()
        .call(roster.self(), new Occupant.Ask(), host.patience().millis(PROBE_MILLIS))
        .thenCombine(
            ask(host, link),
            (here, there) ->
                here.identity() == there.identity() && here.process() != there.process())
        .exceptionally(_ -> false)
        .thenAccept(
            taken -> {
              if (taken) {
                throw taken(roster.self(), link);
              }
            });
  }

  /** What some voter knows of the members. Each call may ask another. */
  public static CompletableFuture<Occupant> askAVoter(Host host, Roster roster) {
    List<Integer> voters = roster.cluster().voters();
    int voter = voters.get(host.random().nextInt(voters.size()));
    return ask(host, roster.addressOf(voter).orElseThrow());
  }

  private static CompletableFuture<Occupant> ask(Host host, String link) {
    return host.network().call(link, new Occupant.Ask(), host.patience().millis(PROBE_MILLIS));
  }

  public static WinnowException taken(int member, String link) {
    return new WinnowException(
        SqlState.WRONG_STATE,
        "member "
            + member
            + " already runs at "
            + link
            + " (its link address), from a copy of this folder",
        "To move it here, stop that process first. To add a node, start with an empty folder.");
  }

  public static boolean isTaken(Throwable failure) {
    return WinnowException.of(failure).state().equals(SqlState.WRONG_STATE);
  }
}
