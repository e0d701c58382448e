package winnow.rows.store;

import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.overlay.Seating;
import winnow.cluster.overlay.ZoneRule;

/** Whether the members that are left can store new rows. */
public final class WriteCapacity {
  private WriteCapacity() {}

  /** The members on which a writer may put a new extent. */
  public static List<Integer> holders(Cluster cluster) {
    Seating seating = Seating.of(cluster);
    return cluster.active().stream()
        .filter(member -> member.takesCopies() && !seating.isSpared(member.id()))
        .map(Member::id)
        .toList();
  }

  /** Whether every key range has a copy with room for more keys. */
  public static boolean keysHaveRoom(LedgerState state) {
    Cluster cluster = state.cluster();
    return state.keyMap().ranges().stream()
        .map(KeyMap.Range::copies)
        .allMatch(nodes -> nodes.stream().anyMatch(id -> cluster.hasRoomFor(id, Member.Lack.KEYS)));
  }

  /** Why a writer that reaches these members refuses rows; empty if it takes them. */
  public static Optional<String> refusal(LedgerState state, IntPredicate reached) {
    Cluster cluster = state.cluster();
    List<Integer> holders = holders(cluster).stream().filter(reached::test).toList();
    Optional<String> cause;
    if (holders.size() <= cluster.tolerance()) {
      cause =
          Optional.of(
              "too few nodes can store rows (%d of the %d needed)"
                  .formatted(holders.size(), cluster.tolerance() + 1));
    } else if (!ZoneRule.of(cluster).allowsCopies(holders)) {
      cause = Optional.of("all nodes that can store rows are in one zone");
    } else {
      cause =
          keysHaveRoom(state)
              ? Optional.empty()
              : Optional.of("no copy of a key range has room for more keys");
    }
    return cause.map(text -> "writes are refused: " + text);
  }
}
