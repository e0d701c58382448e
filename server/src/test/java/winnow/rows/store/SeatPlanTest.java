package winnow.rows.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Seats;
import winnow.cluster.raft.Clusters;

class SeatPlanTest {
  @ParameterizedTest
  @CsvSource({"20,5,0", "20,10,0", "25,5,5", "20,7,3", "40,10,10", "60,15,5", "30,2,0"})
  void everyGroupGetsItsShareOfEachAddedZone(int a, int b, int c) {
    String zones = "";
    Seats seats = Seats.NONE;
    for (String added : List.of("a".repeat(a), "b".repeat(b), "c".repeat(c))) {
      zones += added;
      seats = next(zones, seats);
    }

    String all = zones;
    for (char zone : "abc".toCharArray()) {
      IntSummaryStatistics shares =
          seats.groups().stream()
              .mapToInt(g -> (int) g.stream().filter(id -> all.charAt(id - 1) == zone).count())
              .summaryStatistics();
      assertThat(shares.getMax() - shares.getMin()).as("zone %s in %s", zone, seats).isLessThan(2);
    }
    assertThat(next(zones, seats)).isEqualTo(seats);
  }

  private static Seats next(String zones, Seats seats) {
    LedgerState state = Clusters.inZones(zones);
    Cluster seated = state.cluster().with(seats);
    return SeatPlan.next(state.with(seated), Set.of());
  }
}
