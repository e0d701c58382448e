package winnow.cluster.ledger;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import winnow.base.host.Host;
import winnow.base.host.Network;
import winnow.base.host.Request;

/**
 * The way from this node to each other. In a large cluster the members stand in a square grid, and
 * the way goes along this node's row and then along the destination's column. So a node needs links
 * to only about 2√N others, which {@link LinkKeeper} keeps open. Safe from any thread.
 */
public final class Routes {
  /** A middle hop gives up first, so that its caller does not blame it for another's silence. */
  private static final long HOP_MILLIS = 1000;

  /** The members that are not retired, by ascending id, read as rows of {@code side}. */
  private record Grid(Cluster cluster, int[] nodes, int side) {
    static Grid of(Cluster cluster) {
      int[] nodes =
          cluster.members().values().stream()
              .filter(member -> member.phase() != Member.Phase.RETIRED)
              .mapToInt(Member::id)
              .toArray();
      return new Grid(cluster, nodes, (int) Math.ceil(Math.sqrt(nodes.length)));
    }

    int cellOf(int node) {
      return Arrays.binarySearch(nodes, node);
    }
  }

  private final Host host;
  private final Ledger ledger;
  private final int directNodes;
  private volatile Grid grid = Grid.of(Cluster.UNFOUNDED);

  public Routes(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    this.directNodes = host.settings().getInt("judge.directNodes", 32);
  }

  /** Whether the cluster is so small that every node links to every other. */
  public boolean isDirect() {
    return grid().nodes.length <= directNodes;
  }

  /** A hint, from the ledger and this node's own links. */
  public static boolean seemsUp(Cluster cluster, Network network, int node) {
    return cluster.isUp(node) && !network.suspects(node);
  }

  /** The same hint, except that this node always seems up to itself. */
  public boolean seemsUp(int node) {
    return node == ledger.self() || seemsUp(ledger.state().cluster(), host.network(), node);
  }

  /** Negative for a node that is not in the grid. */
  public int columnOf(int node) {
    Grid now = grid();
    int cell = now.cellOf(node);
    return cell < 0 ? -1 : cell % now.side;
  }

  /**
   * The node of the destination's column in this node's row, or the next below that seems up. That
   * may be this node, or the destination.
   */
  public int cornerTo(int destination) {
    Grid now = grid();
    int from = now.cellOf(ledger.self());
    int to = now.cellOf(destination);
    for (int down = 0; from >= 0 && to >= 0 && down < now.side; down++) {
      int cell = (from / now.side + down) % now.side * now.side + to % now.side;
      if (cell < now.nodes.length && seemsUp(now.nodes[cell])) {
        return now.nodes[cell];
      }
    }
    return destination;
  }

  /** Whether a message gets there in one hop. */
  public boolean isNeighbour(int node) {
    if (isDirect()) {
      return true;
    }
    int corner = cornerTo(node);
    return corner == node || corner == ledger.self();
  }

  /**
   * Sends a small request over links that are open already, since a handshake costs far more than a
   * hop.
   *
   * @param onward has its receiver call {@code node} with the request and this timeout
   */
  public <R> CompletableFuture<R> call(
      int node, Request<R> request, Request<R> onward, long timeoutMillis) {
    return isNeighbour(node)
        ? host.network().call(node, request, timeoutMillis)
        : host.network().call(cornerTo(node), onward, timeoutMillis + HOP_MILLIS);
  }

  /** The others that seem up and to which a first or a second hop may lead. */
  List<Integer> neighbours() {
    Grid now = grid();
    int column = columnOf(ledger.self());
    return IntStream.range(0, now.nodes.length)
        .filter(cell -> cell < now.side || cell % now.side == column)
        .map(cell -> cell % now.side == column ? now.nodes[cell] : cornerTo(now.nodes[cell]))
        .filter(node -> node != ledger.self() && seemsUp(node))
        .boxed()
        .toList();
  }

  private Grid grid() {
    Cluster cluster = ledger.state().cluster();
    Grid known = grid;
    if (known.cluster != cluster) {
      known = Grid.of(cluster);
      grid = known;
    }
    return known;
  }
}
