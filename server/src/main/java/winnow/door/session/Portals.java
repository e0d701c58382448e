package winnow.door.session;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import winnow.base.host.MemoryPool;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.session.transaction.TransactionOwner;

/** A session's open portals and cursors, which share their names. The empty name is replaced. */
public final class Portals implements TransactionOwner.Cursors {
  private static final int MAX_OPEN = 1000;

  private final Map<String, Entry> open = new HashMap<>();
  private long nextSerial;

  /** How long a portal stays open. */
  public enum Life {
    TRANSACTION,
    /** WITH HOLD, in a transaction that has not committed yet. */
    TO_HOLD,
    HELD
  }

  private record Entry(Portal portal, Life life, MemoryPool.Claim memory, long serial) {}

  Portals() {}

  /** Keeps a portal and takes over the claim for its arguments. */
  public void add(String name, Portal portal, MemoryPool.Claim memory) {
    add(name, portal, Life.TRANSACTION, memory);
  }

  public void add(String name, Portal portal, Life life, MemoryPool.Claim memory) {
    if (name.isEmpty()) {
      close(name);
    } else if (open.containsKey(name)) {
      memory.close();
      throw new WinnowException(new SqlState("42P03"), "cursor \"" + name + "\" already exists");
    } else if (open.size() >= MAX_OPEN) {
      memory.close();
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED, "a connection may have at most " + MAX_OPEN + " open cursors");
    }
    open.put(name, new Entry(portal, life, memory, nextSerial++));
  }

  public Portal get(String name) {
    Entry entry = open.get(name);
    if (entry == null) {
      throw new WinnowException(new SqlState("34000"), "cursor \"" + name + "\" does not exist");
    }
    return entry.portal();
  }

  /** Closes a portal if it exists. */
  public void close(String name) {
    Entry entry = open.remove(name);
    if (entry != null) {
      release(entry);
    }
  }

  /** See {@link Portal#dropIfHalfRead}. */
  public void dropHalfRead(WinnowException reason) {
    open.values().forEach(entry -> entry.portal().dropIfHalfRead(reason));
  }

  public void closeAll() {
    closeIf(entry -> true);
  }

  /** After a failure: a portal that was being read has lost rows, so it must not go on. */
  void closeInterrupted() {
    closeIf(entry -> entry.portal().wasReadInThisStep());
  }

  /** A mark for {@link #closeSince}. */
  @Override
  public long mark() {
    return nextSerial;
  }

  @Override
  public void closeSince(long mark) {
    closeIf(entry -> entry.serial() >= mark);
  }

  @Override
  public void endTransaction(boolean committed) {
    if (!open.isEmpty()) {
      closeIf(entry -> committed ? entry.life() == Life.TRANSACTION : entry.life() != Life.HELD);
      open.replaceAll((name, e) -> new Entry(e.portal(), Life.HELD, e.memory(), e.serial()));
    }
  }

  private void closeIf(Predicate<Entry> test) {
    for (var entries = open.values().iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      if (test.test(entry)) {
        entries.remove();
        release(entry);
      }
    }
  }

  private static void release(Entry entry) {
    entry.memory().close();
    entry.portal().close();
  }
}
