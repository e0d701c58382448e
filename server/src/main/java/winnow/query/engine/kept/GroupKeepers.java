package winnow.query.engine.kept;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import winnow.base.row.SqlState;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.View;
import winnow.cluster.overlay.Seating;

/**
 * Which nodes keep a slice of a table's projections, and under what name. A hash picks them, so one
 * that fails or joins moves only its own. A table's projections share their keepers, and so their
 * steps.
 */
public final class GroupKeepers {
  private static final int COPIES = 3;

  private GroupKeepers() {}

  /** Those that should keep it now, in the order in which they are asked. */
  public static List<Integer> of(Cluster cluster, long table, int slice) {
    return among(cluster, Member::up, table, slice);
  }

  /** Those that would keep it if all were up. */
  public static List<Integer> usual(Cluster cluster, long table, int slice) {
    return among(cluster, _ -> true, table, slice);
  }

  /** No zone gets a second keeper before each has one. */
  private static List<Integer> among(
      Cluster cluster, Predicate<Member> eligible, long table, int slice) {
    Seating seating = Seating.of(cluster);
    long hash = Hashing.komihash5_0().hashLongLongToLong(table, slice);
    List<Member> line = new ArrayList<>(cluster.active().stream().filter(eligible).toList());
    line.sort(Comparator.comparing(Member::id, seating.keepersFirst(hash)));
    Map<String, Integer> inZone = new HashMap<>();
    Map<Member, Integer> turn = new HashMap<>();
    line.forEach(member -> turn.put(member, inZone.merge(member.place().zone(), 1, Integer::sum)));
    line.sort(
        Comparator.comparing((Member member) -> seating.isSpared(member.id()))
            .thenComparing(member -> turn.getOrDefault(member, 0)));
    return line.stream().limit(COPIES).map(Member::id).toList();
  }

  /** What a slice is kept under. */
  public static String nameOf(KeptLayout layout, int slice, int slices, LedgerState state) {
    String name = layout.name() + "_" + slice + "of" + slices;
    return layout.subtracts() ? name + "_" + state.barriers().outvotedAt() : name;
  }

  /** This node's copies of the views that cannot be planned, given the reasons by their ids. */
  public static Stream<GroupMessages.ViewCopy> unplanned(
      Ledger ledger, Map<Long, SqlState> failures) {
    LedgerState state = ledger.state();
    return failures.keySet().stream()
        .flatMap(id -> Stream.ofNullable(state.catalog().views().get(id)))
        .filter(view -> of(state, view).contains(ledger.self()))
        .map(
            view ->
                new GroupMessages.ViewCopy(
                    view.id(),
                    ledger.self(),
                    0,
                    0,
                    0,
                    Objects.requireNonNull(failures.get(view.id())).code(),
                    0,
                    0));
  }

  /** Those of a view's first slice, even if the view cannot be planned. */
  public static List<Integer> of(LedgerState state, View view) {
    long table =
        view.sources().stream()
            .map(state.catalog()::table)
            .filter(source -> source != null)
            .mapToLong(source -> source.id())
            .findFirst()
            .orElse(view.id());
    return of(state.cluster(), table, 0);
  }
}
