package winnow.cluster.ledger;

import java.util.List;
import java.util.SortedMap;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * Taking and releasing advisory locks. One that is held is the catalog property {@code lock/KEY},
 * holding {@code NODE/TOKEN}. All that its holder commits has that as a premise, so safety does not
 * rest on whether a node that is marked down has stopped.
 */
public sealed interface LockCommand extends Command {
  String PREFIX = "lock/";
  SqlState HELD = new SqlState("55P03");

  /** Every node holds them all in memory. */
  int MAX_LOCKS = 50_000;

  /**
   * One taking of a lock.
   *
   * @param token tells it from the node's others
   */
  record Hold(String key, int node, long token) {
    public static List<Hold> all(Catalog catalog) {
      return held(catalog).entrySet().stream()
          .map(lock -> parse(lock.getKey().substring(PREFIX.length()), lock.getValue()))
          .toList();
    }

    private static Hold parse(String key, String text) {
      int slash = text.indexOf('/');
      return new Hold(
          key,
          Integer.parseInt(text.substring(0, slash)),
          Long.parseLong(text.substring(slash + 1)));
    }

    /** That it has been neither released nor taken over. */
    public Premise premise() {
      return Premise.property("the holder of advisory lock " + key, PREFIX + key, text());
    }

    private String text() {
      return node + "/" + token;
    }
  }

  /** Takes a lock that is free, or whose holder's node is down. */
  record Take(Hold hold) implements LockCommand {
    public static boolean isPossible(LedgerState state, String key) {
      String text = state.catalog().properties().get(PREFIX + key);
      return text == null || !state.cluster().isUp(Hold.parse(key, text).node);
    }

    @Override
    public LedgerState apply(LedgerState state) {
      boolean over = state.catalog().properties().containsKey(PREFIX + hold.key);
      if (!isPossible(state, hold.key)) {
        throw new WinnowException(HELD, "advisory lock " + hold.key + " is held");
      } else if (!over && held(state.catalog()).size() >= MAX_LOCKS) {
        throw new WinnowException(
            SqlState.LIMIT_EXCEEDED, "a cluster may hold at most " + MAX_LOCKS + " advisory locks");
      }
      return fenced(state, over).with(state.catalog().withProperty(PREFIX + hold.key, hold.text()));
    }
  }

  /**
   * Is rejected if the lock has been lost.
   *
   * @param unsettled whether rows that were written under it may still await their numbers
   */
  record Release(Hold hold, boolean unsettled) implements LockCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Premise.require(List.of(hold.premise()), state.catalog());
      return fenced(state, unsettled).with(state.catalog().withProperty(PREFIX + hold.key, null));
    }
  }

  private static SortedMap<String, String> held(Catalog catalog) {
    return Relations.properties(catalog, PREFIX);
  }

  /**
   * A fence has every writer report again, so it is set only where old rows may be on their way.
   */
  private static LedgerState fenced(LedgerState state, boolean needed) {
    return needed ? new OrderCommand.Fence(state.index()).apply(state) : state;
  }
}
