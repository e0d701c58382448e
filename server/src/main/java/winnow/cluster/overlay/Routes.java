package winnow.cluster.overlay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.base.host.Host;
import winnow.base.host.Network;
import winnow.base.host.Setting;
import winnow.base.host.Settings;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Member;

/**
 * The ways from this node to the others. In a small cluster every node links to every other. In a
 * large one a way goes along a row and a column of the {@link Seating}, and turns at a
 * <em>corner</em>. So a node needs links to only about 2√N others. Safe from any thread.
 */
public final class Routes {
  /** A cluster with more members than this is large. */
  public static final int SMALL_MEMBERS = 32;

  private final Host host;
  private final Ledger ledger;
  private final int directMembers;
  private volatile Seating seating = Seating.of(Cluster.UNFOUNDED);

  public Routes(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    this.directMembers = directMembers(host.settings());
  }

  /** The most members that do without the overlay. */
  public static int directMembers(Settings settings) {
    return settings.getInt(Setting.JUDGE_DIRECT_NODES, SMALL_MEMBERS);
  }

  /** Whether the cluster is so small that every node links to every other. */
  public boolean isDirect() {
    return seating().size() <= directMembers;
  }

  /** Whether more members are down than chance would explain, as when a zone is lost. */
  public static boolean hasOutage(Cluster cluster) {
    return cluster.missing().size() > cluster.tolerance();
  }

  /** A hint, from the ledger and this node's own links. */
  public static boolean seemsUp(Cluster cluster, Network network, int node) {
    return cluster.isUp(node) && !network.suspects(node);
  }

  /** The same hint, except that this node always seems up to itself. */
  public boolean seemsUp(int node) {
    return node == ledger.self() || seemsUp(ledger.state().cluster(), host.network(), node);
  }

  /**
   * For asking the likeliest node first: 0 if it seems prompt, 1 if it lags, 2 if it seems down.
   */
  public static int delayRank(Cluster cluster, Network network, int node) {
    return !seemsUp(cluster, network, node) ? 2 : cluster.lags(node) ? 1 : 0;
  }

  public int delayRank(int node) {
    return delayRank(ledger.state().cluster(), host.network(), node);
  }

  /** Whether a node seems up, and does not lag. */
  public static boolean seemsPrompt(Cluster cluster, Network network, int node) {
    return delayRank(cluster, network, node) == 0;
  }

  /** The same, except that no way is quicker than staying on this node. */
  public boolean seemsPrompt(int node) {
    return node == ledger.self() || delayRank(node) == 0;
  }

  /** The nodes to which this one may hand a message for that one. None if it goes straight. */
  public List<Integer> hopsTo(int node) {
    return node == ledger.self() || isDirect() || isNeighbour(node)
        ? List.of()
        : waysTo(node, Network.NOBODY);
  }

  /** Negative for a node that is in no column. */
  public int columnOf(int node) {
    return seating().columnOf(node);
  }

  /**
   * Where to hand over what is for a node's whole column: the member of it in this node's row, or
   * the next below that seems prompt. That may be this node, or the destination.
   */
  public int cornerTo(int destination) {
    return cornersTo(destination).findFirst().orElse(destination);
  }

  /** That corner, and then those that could stand in for it. */
  public IntStream cornersTo(int destination) {
    Seating now = seating();
    int row = now.rowOf(ledger.self());
    int column = now.columnOf(destination);
    int height = row < 0 ? 0 : now.height(column);
    return IntStream.range(0, height)
        .map(down -> now.at((row + down) % height, column))
        .filter(this::seemsPrompt);
  }

  /** Whether a message gets there in one hop. */
  public boolean isNeighbour(int node) {
    Seating now = seating();
    return isDirect() || now.rowOf(node) < 0 || now.areNeighbours(ledger.self(), node);
  }

  /**
   * Up to two neighbours that seem prompt, through which a node that is no neighbour can be
   * reached. They are its two corners if those will do, and otherwise one hop further from it, best
   * where that hop leads to a node that seems prompt too.
   */
  List<Integer> waysTo(int destination, int except) {
    Seating now = seating();
    int row = now.rowOf(ledger.self());
    int column = now.columnOf(ledger.self());
    Stream<Integer> corners =
        Stream.of(now.at(now.rowOf(destination), column), now.at(row, now.columnOf(destination)));
    int lines = Math.max(now.rows(), now.columns());
    Stream<Integer> detours =
        Stream.of(true, false)
            .flatMap(
                leadsOn ->
                    IntStream.range(0, lines)
                        .mapToObj(step -> (destination + step) % lines)
                        .flatMap(line -> Stream.of(now.at(line, column), now.at(row, line)))
                        .filter(way -> hasPromptCorner(now, way, destination) == leadsOn));
    return Stream.concat(corners, detours)
        .filter(way -> way != Network.NOBODY && way != except && way != ledger.self())
        .filter(this::seemsPrompt)
        .distinct()
        .limit(2)
        .toList();
  }

  private boolean hasPromptCorner(Seating now, int from, int destination) {
    return seemsPrompt(now.at(now.rowOf(destination), now.columnOf(from)))
        || seemsPrompt(now.at(now.rowOf(from), now.columnOf(destination)));
  }

  /**
   * For each column, the corner that would stand in if the present one were lost with its zone.
   * Where nobody is spared, that one may become the leader just then, so the next is named too.
   */
  List<Integer> standInCorners() {
    Seating now = seating();
    List<Integer> standIns = new ArrayList<>();
    for (int column = 0; column < now.columns(); column++) {
      int present = cornerTo(now.at(0, column));
      cornersTo(now.at(0, column))
          .filter(corner -> !now.shareZone(corner, present))
          .limit(now.size() < Seating.SPARING_MEMBERS ? 2 : 1)
          .filter(corner -> corner != ledger.self() && !now.areNeighbours(ledger.self(), corner))
          .forEach(standIns::add);
    }
    return standIns;
  }

  /** The others that seem up, and to which a first or a second hop may lead. */
  public List<Integer> neighbours() {
    Seating now = seating();
    return Stream.of(
            now.row(now.rowOf(ledger.self())).stream(),
            now.column(now.columnOf(ledger.self())).stream(),
            IntStream.range(0, now.columns()).mapToObj(column -> cornerTo(now.at(0, column))))
        .flatMap(nodes -> nodes)
        .filter(node -> node != ledger.self() && seemsUp(node))
        .distinct()
        .toList();
  }

  /**
   * The members through which a node reaches the ledger while its relay fails, best first. They are
   * of other rows where it has a column, so they have other relays, and no voter is troubled.
   */
  public static List<Integer> standInsForRelay(Seating seating, int node) {
    int column = seating.columnOf(node);
    List<Integer> line =
        new ArrayList<>(column < 0 ? seating.row(seating.rowOf(node)) : seating.column(column));
    Collections.rotate(line, -line.indexOf(node));
    line.removeIf(other -> other == node || !seating.cluster().isUp(other));
    return line;
  }

  public Seating seating() {
    Cluster cluster = ledger.state().cluster();
    Seating known = seating;
    if (known.cluster() != cluster) {
      known = Seating.of(cluster);
      seating = known;
    }
    return known;
  }

  /** The worker that all nodes choose for a hash. */
  public static Optional<Integer> keeperOf(long hash, Cluster cluster, Network network) {
    Seating seating = Seating.of(cluster);
    return cluster.active().stream()
        .map(Member::id)
        .filter(node -> !seating.isSpared(node) && seemsPrompt(cluster, network, node))
        .min(seating.keepersFirst(hash));
  }
}
