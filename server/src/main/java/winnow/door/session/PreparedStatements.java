package winnow.door.session;

import java.util.HashMap;
import java.util.Map;
import winnow.base.host.MemoryPool;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.session.backend.Backend;

/** A session's prepared statements by name. The empty name is replaced. */
public final class PreparedStatements {
  private static final int MAX_COUNT = 10_000;

  private final Map<String, Entry> named = new HashMap<>();

  /**
   * A statement as its client made it.
   *
   * @param oids PostgreSQL's numbers for the parameters' types
   * @param shown as {@link Backend#shown}
   */
  public record Entry(Prepared prepared, int[] oids, byte[] shown, MemoryPool.Claim memory) {}

  PreparedStatements() {}

  /** Keeps a statement, and takes over its claim. */
  public void add(String name, Entry entry) {
    if (name.isEmpty()) {
      remove(name);
    } else if (named.containsKey(name)) {
      entry.memory().close();
      throw new WinnowException(
          new SqlState("42P05"), "prepared statement \"" + name + "\" already exists");
    } else if (named.size() >= MAX_COUNT) {
      entry.memory().close();
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED,
          "a connection may have at most " + MAX_COUNT + " prepared statements");
    }
    named.put(name, entry);
  }

  public int size() {
    return named.size();
  }

  public Entry get(String name) {
    Entry entry = named.get(name);
    if (entry == null) {
      throw new WinnowException(
          new SqlState("26000"), "prepared statement \"" + name + "\" does not exist");
    }
    return entry;
  }

  /** Forgets a statement, and leaves its claim to the caller. */
  public Entry take(String name) {
    Entry entry = get(name);
    named.remove(name);
    return entry;
  }

  /** Forgets a statement if it exists. */
  public void remove(String name) {
    Entry entry = named.remove(name);
    if (entry != null) {
      entry.memory().close();
    }
  }

  public void clear() {
    named.values().forEach(entry -> entry.memory().close());
    named.clear();
  }
}
