package winnow.cluster.overlay;

import com.dynatrace.hash4j.hashing.Hashing;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.base.host.Network;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Seats;

/**
 * Where each member stands in the overlay. The <em>workers</em> fill a square grid, and each links
 * only to its own row and column. From {@link #SPARING_MEMBERS} on, the voters, the founder and one
 * relay for each row are <em>spared</em>: they hold no new rows or keys and pass none on, so that
 * the ledger does not share the data's fate. Nobody is spared where F is so high that too few
 * workers would be left. A spared member is a guest of one row, and in no column.
 *
 * <p>It follows from the members alone, so all nodes agree on it. Seats do not depend on who is up.
 */
public final class Seating {
  /** Below this, sparing would idle more than a fifth of the nodes. */
  public static final int SPARING_MEMBERS = 100;

  /** Sparing leaves workers for this many groups of F + 1, so F of them may well be down. */
  private static final int LEAST_GROUPS = 4;

  private static final LoadingCache<Cluster, Seating> KNOWN =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().maximumSize(8).build(Seating::new);

  private record Seat(int row, int column) {}

  private static final Seat NOWHERE = new Seat(-1, -1);

  private final Cluster cluster;
  private final Map<Integer, Seat> seats = new HashMap<>();

  /** Column after column. */
  private final int[] workers;

  private final int rows;
  private final List<List<Integer>> guestsByRow = new ArrayList<>();
  private final int[] relayByRow;

  private Seating(Cluster cluster) {
    this.cluster = cluster;
    List<Member> members = cluster.unretired();
    List<Integer> spared = spared(cluster, members);
    workers =
        seat(
            members.stream().map(Member::id).filter(id -> !spared.contains(id)).toList(),
            spared.size() + 1);
    rows = rows(cluster, members.size());
    for (int cell = 0; cell < workers.length; cell++) {
      seats.put(workers[cell], new Seat(cell % rows, cell / rows));
    }
    relayByRow = new int[rows()];
    IntStream.range(0, rows()).forEach(_ -> guestsByRow.add(new ArrayList<>()));
    for (int i = 0; i < spared.size(); i++) {
      int row = i % rows;
      seats.put(spared.get(i), new Seat(row, -1));
      guestsByRow.get(row).add(spared.get(i));
    }
    for (int row = 0; row < rows(); row++) {
      relayByRow[row] = relayAmong(relaysInTurn(row));
    }
  }

  public static Seating of(Cluster cluster) {
    return KNOWN.get(cluster);
  }

  /** About √N, such that a column has room for whole groups of holders. */
  private static int rows(Cluster cluster, int members) {
    int copies = Math.max(1, cluster.copies());
    return copies * (int) Math.max(1, Math.round(Math.sqrt(members) / copies));
  }

  /** The relays, which are the oldest members without a vote, then the voters and the founder. */
  private static List<Integer> spared(Cluster cluster, List<Member> members) {
    if (members.size() < SPARING_MEMBERS || !canSpare(cluster, members.size())) {
      return List.of();
    }
    int founder = cluster.members().firstKey();
    return Stream.concat(
            members.stream()
                .filter(m -> !m.voter() && m.id() != founder)
                .limit(rows(cluster, members.size())),
            members.stream().filter(m -> m.voter() || m.id() == founder))
        .map(Member::id)
        .toList();
  }

  /** Counts one voter more than is wanted, so that replacing a voter does not change the answer. */
  private static boolean canSpare(Cluster cluster, int members) {
    int voters = Math.max(cluster.voters().size(), cluster.leastVoters() + 1);
    int workers = cluster.active().size() - voters - rows(cluster, members) - 1;
    return workers >= LEAST_GROUPS * cluster.copies();
  }

  /**
   * A member sits with its group of holders, or by its id while there are none. The others fill the
   * gaps, so that few ever move.
   */
  private int[] seat(List<Integer> ids, int firstId) {
    int[] cells = new int[ids.size()];
    Deque<Integer> standing = new ArrayDeque<>();
    List<List<Integer>> groups = cluster.seats().groups();
    int copies = cluster.copies();
    for (int id : ids) {
      int group = cluster.seats().groupOf(id);
      int cell =
          groups.isEmpty()
              ? id - firstId
              : group == Seats.NO_GROUP ? -1 : group * copies + groups.get(group).indexOf(id);
      if (cell >= 0 && cell < cells.length && cells[cell] == Network.NOBODY) {
        cells[cell] = id;
      } else {
        standing.add(id);
      }
    }
    for (int cell = 0; cell < cells.length; cell++) {
      cells[cell] = cells[cell] == Network.NOBODY ? standing.remove() : cells[cell];
    }
    return cells;
  }

  private int relayAmong(Stream<Integer> members) {
    return members
        .filter(this::mayRelay)
        .min(Comparator.comparing(cluster::lags))
        .orElse(Network.NOBODY);
  }

  /** A row's relay, and the one that it would have without that one's zone. */
  List<Integer> relayAndHeirOf(int row) {
    if (row < 0) {
      return List.of();
    }
    int relay = relayByRow[row];
    int heir = relayAmong(relaysInTurn(row).filter(node -> !shareZone(node, relay)));
    return Stream.of(relay, heir).filter(node -> node != Network.NOBODY).toList();
  }

  public boolean shareZone(int one, int other) {
    Member first = cluster.member(one);
    Member second = cluster.member(other);
    return first != null && second != null && first.place().zone().equals(second.place().zone());
  }

  /**
   * A row's guests, and then its workers from beyond the diagonal. If the relays were of one
   * column, some key ranges would have all their copies on these busy nodes.
   */
  private Stream<Integer> relaysInTurn(int row) {
    return Stream.concat(
        guestsByRow.get(row).stream(),
        present(IntStream.range(0, columns()).map(step -> at(row, (row + 1 + step) % columns()))));
  }

  private boolean mayRelay(int node) {
    Member member = cluster.member(node);
    return member != null && member.up() && !member.voter() && !isFrontDoor(node);
  }

  /**
   * The founder's address is the one that every client has been given, so it gets more than its
   * share of feeds. Where nodes are spared, it neither votes nor relays.
   */
  public boolean isFrontDoor(int node) {
    return isSpared(node) && node == cluster.members().firstKey();
  }

  public Cluster cluster() {
    return cluster;
  }

  /** How many members are not retired. */
  public int size() {
    return seats.size();
  }

  public int rows() {
    return rows;
  }

  public int columns() {
    return Math.ceilDiv(workers.length, rows);
  }

  /** Whether the member is a voter or a relay that should be given no rows and no key ranges. */
  public boolean isSpared(int node) {
    return rowOf(node) >= 0 && columnOf(node) < 0;
  }

  /**
   * The order in which all nodes choose a member to keep what has this hash. Workers come before
   * the spared. Passing a member over moves only what it kept.
   */
  public Comparator<Integer> keepersFirst(long hash) {
    return Comparator.comparing(this::isSpared)
        .thenComparingLong(node -> Hashing.komihash5_0().hashLongLongToLong(hash, node));
  }

  /** Negative for a node that is no member. */
  public int rowOf(int node) {
    return seats.getOrDefault(node, NOWHERE).row;
  }

  /** Negative for a node that is spared, or no member. */
  public int columnOf(int node) {
    return seats.getOrDefault(node, NOWHERE).column;
  }

  /** The worker there, or {@code Network.NOBODY}. */
  public int at(int row, int column) {
    int cell = column * rows + row;
    return row < 0 || row >= rows || column < 0 || cell >= workers.length
        ? Network.NOBODY
        : workers[cell];
  }

  /** How many workers a column has. Only the last may be short. */
  public int height(int column) {
    return column < 0 ? 0 : Math.clamp(workers.length - (long) column * rows, 0, rows);
  }

  /** A row's guests, and then its workers. */
  public List<Integer> row(int row) {
    return row < 0
        ? List.of()
        : Stream.concat(
                guestsByRow.get(row).stream(),
                present(IntStream.range(0, columns()).map(column -> at(row, column))))
            .toList();
  }

  public List<Integer> column(int column) {
    return present(IntStream.range(0, rows()).map(row -> at(row, column))).toList();
  }

  private static Stream<Integer> present(IntStream nodes) {
    return nodes.filter(node -> node != Network.NOBODY).boxed();
  }

  /** Whether the two share a row or a column, and so keep links to each other. */
  public boolean areNeighbours(int one, int other) {
    return (rowOf(one) >= 0 && rowOf(one) == rowOf(other))
        || (columnOf(one) >= 0 && columnOf(one) == columnOf(other));
  }

  /**
   * The member that stands between this one and the leader: one of its row that is up and has no
   * vote, and if possible does not lag. A voter, and a node with no such member, is its own.
   */
  public int relayOf(int node) {
    Member member = cluster.member(node);
    return member == null || member.voter() ? node : relayOfRowOf(node);
  }

  /** The same, except that a voter has its row's too. */
  public int relayOfRowOf(int node) {
    int row = rowOf(node);
    return row < 0 || relayByRow[row] == Network.NOBODY ? node : relayByRow[row];
  }
}
