package winnow.base.host;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Links to the other nodes, named by member id. Messages usually arrive once and in order, but may
 * be lost, late or repeated. A node may send to itself. Senders bound what they have in flight.
 *
 * <p>Futures complete on any thread: hop to a loop with {@code whenCompleteAsync(..., loop)}. They
 * fail with the handler's WinnowException, or with UNAVAILABLE on a timeout or a broken link.
 */
public interface Network {
  /** The id of a node that has not joined yet. */
  int NOBODY = 0;

  int MAX_MESSAGE_BYTES = 128 << 20;

  /** Takes one kind of message. */
  interface Listener<M> {
    void receive(int from, M message);
  }

  /** Answers one kind of request. What it throws goes to the caller. */
  interface Handler<Q, R> {
    CompletableFuture<R> answer(int from, Q request);
  }

  /** Finds a member's address. */
  interface Directory {
    Optional<String> addressOf(int node);

    /** Whether the ledger has marked it down, so far as this node knows. Safe from any thread. */
    default boolean isDown(int node) {
      return false;
    }

    /** Whether it is up, and marked as one that has yet to catch up. Safe from any thread. */
    default boolean isJustBack(int node) {
      return false;
    }
  }

  void send(int node, Message message);

  <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMillis);

  /** Calls several nodes with one request of about this size. The answers are in their order. */
  default <R> List<CompletableFuture<R>> callAll(
      List<Integer> nodes, Request<R> request, long sizeBytes, long timeoutMillis) {
    return nodes.stream().map(node -> call(node, request, timeoutMillis)).toList();
  }

  /** Calls whichever node is at HOST:PORT, for joining and for finding the ledger. */
  <R> CompletableFuture<R> call(String address, Request<R> request, long timeoutMillis);

  <M extends Message> void listen(Class<M> type, Executor on, Listener<M> listener);

  <R, Q extends Request<R>> void serve(Class<Q> type, Executor on, Handler<Q, R> handler);

  /**
   * A hint for choosing among copies: true from a broken link or a timeout until the node is next
   * heard from. Suspects are probed, so the hint clears by itself.
   */
  boolean suspects(int node);

  /**
   * Says that a node is late with an answer that others have given. A large cluster's network then
   * looks whether its whole zone is silent, and if so {@link #suspects} all of that.
   */
  default void doubt(int node) {}

  /** Whether that look is under way, and the zone has not answered its first knocks. */
  default boolean mayBeCutOff(int node) {
    return false;
  }

  /** Whether a suspect's whole zone is silent. Unlike one late answer, no overload explains it. */
  default boolean isCutOff(int node) {
    return false;
  }

  /**
   * Whether a suspect has hung up or refused a link, as one whose process has ended does. A node
   * that is merely slow does neither.
   */
  boolean isBroken(int node);

  /** What these links, and whoever uses them, make of silence. */
  Patience patience();

  /**
   * Tells the network who this node is. From then on it drops what is meant for another member or
   * another cluster, such as the node that had this address before.
   */
  void identify(long clusterId, int self, Directory directory);
}
