package winnow.cluster.raft.membership;

import static java.util.stream.Collectors.joining;

import java.util.stream.Stream;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;

/**
 * The last link addresses from which each member has moved, so that a node which joins later has
 * them among its {@link KnownSeeds}. A catalog property keeps them. It is named by the member's
 * identity, and so means nothing to a cluster that is restored from this one's backup.
 */
public final class FormerAddresses {
  private static final int MOST_PER_MEMBER = 16;

  private FormerAddresses() {}

  /** To be proposed by the member itself, before it moves. */
  public static Command leaving(LedgerState state, Member member) {
    return new CatalogCommand.SetProperty(
        property(member),
        Stream.concat(Stream.of(member.place().link()), of(state, member))
            .distinct()
            .limit(MOST_PER_MEMBER)
            .collect(joining("\n")));
  }

  /** The state must be from a read. In an older one, a newer voter may have such an address. */
  public static void tell(Roster roster, LedgerState current) {
    for (Member member : current.cluster().members().values()) {
      of(current, member).forEach(roster::noteKnown);
    }
  }

  private static Stream<String> of(LedgerState state, Member member) {
    return state.catalog().properties().getOrDefault(property(member), "").lines();
  }

  private static String property(Member member) {
    return "former-addresses/" + member.identity();
  }
}
