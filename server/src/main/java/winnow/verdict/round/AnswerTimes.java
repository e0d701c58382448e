package winnow.verdict.round;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How long some peers take to answer a question that queues with their other work. A question that
 * is still open counts with its age, so a silent peer needs no timeout to show. For one thread.
 */
public final class AnswerTimes {
  /** For the calls. One that times out makes a suspect, which a slow peer should not become. */
  public static final long TIMEOUT_MILLIS = 60_000;

  private static final long LONGEST_GAP_MILLIS = 2000;
  private static final long RECENT_MILLIS = 3000;
  private static final int GAP_PER_ANSWER = 4;
  private static final long ANSWERED = Long.MAX_VALUE;

  private static final class Peer {
    long askedMillis = Long.MIN_VALUE / 2;
    long openSinceMillis = ANSWERED;
    long tookMillis;
  }

  private final LongSupplier clock;
  private final long leastGapMillis;
  private final Map<Integer, Peer> peers = new TreeMap<>();

  /**
   * @param clock should stand while this node does, so that its own pause blames nobody
   * @param leastGapMillis between two questions to one peer
   */
  public AnswerTimes(LongSupplier clock, long leastGapMillis) {
    this.clock = clock;
    this.leastGapMillis = leastGapMillis;
  }

  /**
   * Begins to time a question, unless it is too soon for one. The slower a peer, the more seldom it
   * is asked.
   *
   * @return what to run when the answer comes, or null if no question is to be sent
   */
  public @Nullable Runnable ask(int node) {
    Peer peer = peers.computeIfAbsent(node, _ -> new Peer());
    long now = clock.getAsLong();
    long gapMillis = Math.max(GAP_PER_ANSWER * peer.tookMillis, millis(node) * 2 / 3);
    if (now - peer.askedMillis < Math.clamp(gapMillis, leastGapMillis, LONGEST_GAP_MILLIS)) {
      return null;
    }
    peer.askedMillis = now;
    peer.openSinceMillis = Math.min(peer.openSinceMillis, now);
    return () -> {
      peer.tookMillis = clock.getAsLong() - now;
      if (peer.openSinceMillis <= now) {
        peer.openSinceMillis = peer.askedMillis > now ? peer.askedMillis : ANSWERED;
      }
    };
  }

  /** 0 for a node that has not been asked. */
  public long millis(int node) {
    Peer peer = peers.get(node);
    return peer == null ? 0 : Math.max(peer.tookMillis, clock.getAsLong() - peer.openSinceMillis);
  }

  /** How long its last answer took, however long the next is taking. */
  long lastMillis(int node) {
    Peer peer = peers.get(node);
    return peer == null ? 0 : peer.tookMillis;
  }

  /** The delays of such peers as were lately asked, in rising order. */
  public long[] recentMillis(IntPredicate nodes) {
    long since = clock.getAsLong() - RECENT_MILLIS;
    return peers.entrySet().stream()
        .filter(peer -> peer.getValue().askedMillis >= since && nodes.test(peer.getKey()))
        .mapToLong(peer -> millis(peer.getKey()))
        .sorted()
        .toArray();
  }

  public List<Integer> slowerThan(long millis) {
    return peers.keySet().stream().filter(node -> millis(node) > millis).toList();
  }

  public void forget(IntPredicate nodes) {
    peers.keySet().removeIf(nodes::test);
  }
}
