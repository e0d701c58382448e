package winnow.rows.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;

class AbsencesTest {
  private static Member member(int id, Member.Phase phase, boolean up) {
    return new Member(id, id, new Member.Place("", "", "", ""), phase, up, true, false);
  }

  @Test
  void aNewcomerThatFailedToStartMakesNoOutageOfOneLostNode() {
    Cluster cluster = Cluster.UNFOUNDED.with(member(5, Member.Phase.JOINING, false));
    for (int id = 1; id <= 4; id++) {
      cluster = cluster.with(member(id, Member.Phase.ACTIVE, id != 4));
    }
    Absences absences = new Absences();

    absences.observe(cluster, 0);
    absences.observe(cluster, 60_000);

    assertThat(absences.longerThan(60_000)).containsExactly(4);
  }
}
