package winnow.query.projection;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;
import winnow.cluster.overlay.Seating;

/**
 * The keepers of a table's projections that have one number of slices. The slices choose in turn,
 * each among the nodes that have the fewest so far, and there by a hash. So disks fill evenly, a
 * node that fails moves only its own slices, and one that joins moves a few.
 *
 * @param usual for each slice, those that would keep it if all were up
 * @param present those that should keep it now, in the order in which they are asked
 */
record SliceDeal(List<List<Integer>> usual, List<List<Integer>> present) {
  static final int COPIES = 3;

  /** The unsliced projections' keepers come last, since all their work falls on the one. */
  static SliceDeal of(Cluster cluster, long table, int slices) {
    List<Member> all = List.copyOf(cluster.active());
    Dealer dealer = new Dealer(Seating.of(cluster), table);
    if (slices > 1) {
      dealer.deal(all, 0);
    }
    List<List<Member>> usual = new ArrayList<>();
    for (int slice = 0; slice < slices; slice++) {
      usual.add(dealer.deal(all, slices - 1 + slice));
    }
    List<Member> up = all.stream().filter(Member::up).toList();
    List<List<Member>> present = new ArrayList<>();
    for (int slice = 0; slice < slices; slice++) {
      List<Member> left = usual.get(slice).stream().filter(Member::up).toList();
      present.add(dealer.filled(left, up, slices - 1 + slice));
    }
    return new SliceDeal(ids(usual), ids(present));
  }

  private static List<List<Integer>> ids(List<List<Member>> slices) {
    return slices.stream().map(keepers -> keepers.stream().map(Member::id).toList()).toList();
  }

  private static final class Dealer {
    private final Seating seating;
    private final long table;
    private final Multiset<Integer> kept = HashMultiset.create();
    private final Multiset<Integer> led = HashMultiset.create();

    Dealer(Seating seating, long table) {
      this.seating = seating;
      this.table = table;
    }

    /** The first keeper does most of the work, so that part goes round too. */
    List<Member> deal(List<Member> members, int place) {
      List<Member> keepers = filled(List.of(), members, place);
      keepers.sort(
          Comparator.comparing((Member member) -> seating.isSpared(member.id()))
              .thenComparingInt(member -> led.count(member.id())));
      // Keeping the unsliced ones only decides among the nodes with equally many slices.
      keepers.forEach(member -> kept.add(member.id(), place == 0 ? 1 : 2));
      keepers.stream().limit(1).forEach(member -> led.add(member.id()));
      return keepers;
    }

    /** No zone gets a second keeper before each has one. */
    List<Member> filled(List<Member> chosen, List<Member> members, int place) {
      List<Member> keepers = new ArrayList<>(chosen);
      long hash = Hashing.komihash5_0().hashLongLongToLong(table, place);
      Comparator<Member> bestFirst =
          Comparator.comparing((Member member) -> seating.isSpared(member.id()))
              .thenComparingInt(member -> inZoneOf(member, keepers))
              .thenComparingInt(member -> kept.count(member.id()))
              .thenComparing(Member::id, seating.keepersFirst(hash));
      while (keepers.size() < Math.min(COPIES, members.size())) {
        keepers.add(
            members.stream().filter(one -> !keepers.contains(one)).min(bestFirst).orElseThrow());
      }
      return keepers;
    }

    private static int inZoneOf(Member member, List<Member> keepers) {
      int count = 0;
      for (Member keeper : keepers) {
        count += keeper.place().zone().equals(member.place().zone()) ? 1 : 0;
      }
      return count;
    }
  }
}
