package winnow.cluster.ledger;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import winnow.base.host.Loop;

/**
 * A node's access to the ledger. Safe from any thread; futures complete on any thread. Without a
 * majority they fail with UNAVAILABLE within seconds.
 */
public interface Ledger {
  /** This node's member id. */
  int self();

  /** The member believed to lead, or {@code Network.NOBODY}. Two may believe it of themselves. */
  int leader();

  /** This node's copy of the state. */
  Replica replica();

  /** A linearizable read: a state with every entry that was committed before this call. */
  CompletableFuture<LedgerState> read();

  /**
   * Commits a command, retrying across leader changes.
   *
   * @return the entry's index, once this node has applied it. Fails with the command's own error if
   *     it was rejected. After UNAVAILABLE it may still be committed.
   */
  CompletableFuture<Long> propose(Command command);

  /**
   * Tells the leader that a client's rate depends on the next commits. For a moment it then sends
   * each entry to all voters at once, and the quickest decide. That takes more processor time.
   */
  default void expedite() {}

  /** The newest state this node has applied. It never goes back while the process lives. */
  default LedgerState state() {
    return replica().state();
  }

  /** The bookmark of an entry that this node has applied. */
  default Bookmark bookmark(long index) {
    return new Bookmark(0, index);
  }

  /**
   * Whether this node has applied that very entry. A node's services start only after a
   * linearizable read, so a bookmark from an earlier process that fails this is of a lost history.
   */
  default boolean includes(Bookmark bookmark) {
    return bookmark.index() <= state().index();
  }

  /** False on a voter that has restarted and has yet to show that its log is current. */
  default boolean isCurrent() {
    return true;
  }

  /**
   * Once no property whose name has this prefix is a secret any more, this node drops the logs and
   * snapshots in which one was. Call it once. A ledger without files has nothing to do.
   */
  default void expunge(String prefix, Predicate<String> isSecret) {}

  default boolean leads() {
    return leader() == self();
  }

  /** See {@link Replica#subscribe}. */
  default void subscribe(Loop loop, Consumer<LedgerState> subscriber) {
    replica().subscribe(loop, subscriber);
  }

  /** See {@link Replica#await}. */
  default CompletableFuture<LedgerState> await(Predicate<LedgerState> test, long timeoutMillis) {
    return replica().await(test, timeoutMillis);
  }
}
