package winnow.cluster.ledger;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Catalog;

/**
 * Taking and releasing advisory locks. One that is held is the catalog property {@code lock/KEY},
 * holding {@code NODE/TOKEN}. All that its holder commits has that as a premise, so safety does not
 * rest on whether a node that is marked down has stopped.
 *
 * <p>While its holder waits for another lock, {@code lock-wait/KEY} holds that one's key. No entry
 * closes a circle of these.
 */
public sealed interface LockCommand extends Command {
  String PREFIX = "lock/";
  String WAIT_PREFIX = "lock-wait/";
  SqlState HELD = new SqlState("55P03");
  SqlState DEADLOCK = new SqlState("40P01");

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

    /** The key of the lock that its holder is known to wait for. */
    public @Nullable String awaited(Catalog catalog) {
      return awaitedBy(catalog, key);
    }

    private String text() {
      return node + "/" + token;
    }
  }

  /**
   * Takes a lock that is free, or whose holder's node is down, once all rows committed under it are
   * numbered.
   */
  record Take(Hold hold) implements LockCommand {
    public static boolean isPossible(LedgerState state, String key) {
      String text = state.catalog().properties().get(PREFIX + key);
      return (text == null || !state.cluster().isUp(Hold.parse(key, text).node))
          && !Backlog.keepsLock(state, key);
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
      return fenced(state, over).with(withHolder(state.catalog(), hold.key, hold.text()));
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
      return fenced(state, unsettled).with(withHolder(state.catalog(), hold.key, null));
    }
  }

  /** One session, which has these locks, waits for another. Is rejected if that is a deadlock. */
  record Wait(List<Hold> holds, String key) implements LockCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Catalog catalog = state.catalog();
      Premise.require(holds.stream().map(Hold::premise).toList(), catalog);
      Set<String> own = holds.stream().map(Hold::key).collect(Collectors.toSet());
      for (String next = key; next != null; next = awaitedBy(catalog, next)) {
        if (own.contains(next)) {
          throw new WinnowException(
              DEADLOCK,
              "deadlock detected: the holder of advisory lock %s is waiting for lock %s, which this connection has"
                  .formatted(key, next),
              "Release this connection's locks, and try again.");
        }
      }
      for (Hold hold : holds) {
        catalog = catalog.withProperty(WAIT_PREFIX + hold.key, key);
      }
      return state.with(catalog);
    }
  }

  /** The holder of these locks waits no more. Those that it has lost are left alone. */
  record EndWait(List<Hold> holds) implements LockCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Catalog catalog = state.catalog();
      for (Hold hold : holds) {
        if (hold.premise().holds(catalog)) {
          catalog = catalog.withProperty(WAIT_PREFIX + hold.key, null);
        }
      }
      return state.with(catalog);
    }
  }

  /** Whether a catalog property is about locks. */
  static boolean owns(String property) {
    return property.startsWith(PREFIX) || property.startsWith(WAIT_PREFIX);
  }

  private static @Nullable String awaitedBy(Catalog catalog, String key) {
    return catalog.properties().get(WAIT_PREFIX + key);
  }

  private static Catalog withHolder(Catalog catalog, String key, @Nullable String holder) {
    return catalog.withProperty(WAIT_PREFIX + key, null).withProperty(PREFIX + key, holder);
  }

  private static SortedMap<String, String> held(Catalog catalog) {
    return catalog.properties(PREFIX);
  }

  /**
   * A fence has every writer report again, so it is set only where old rows may be on their way.
   */
  private static LedgerState fenced(LedgerState state, boolean needed) {
    return needed ? new OrderCommand.Fence(state.index()).apply(state) : state;
  }
}
