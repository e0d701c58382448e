package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.KnownBug;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.MemberCommand;

class OldTimesTest {
  private final KeyedTable t = new KeyedTable(1, 1, Map.of());

  @Test
  void theTimesOfRowsThatAreGoneLeaveTheDisk() {
    t.world.consensus().commit(new MemberCommand.SetVoters(List.of(t.node(0).id())));
    for (int key = 0; t.state().timeline().pages() == 0; key += 2) {
      assertThat(key).isLessThan(20_000);
      t.write(key, key + 2, 1);
    }
    long before = bytesOfTimes();
    assertThat(before).isPositive();

    t.state()
        .catalog()
        .tables()
        .values()
        .forEach(table -> t.world.consensus().commit(new CatalogCommand.DropTable(table.id())));
    t.world.runFor(60_000);

    long after = bytesOfTimes();
    KnownBug.shows(
        "bytes of times", () -> assertThat(after).as("bytes of times").isLessThan(before));
  }

  private long bytesOfTimes() {
    return t.node(0).disk().names().stream()
        .filter(name -> name.startsWith("timeline/"))
        .mapToLong(name -> t.node(0).host().disk().readAll(name).length)
        .sum();
  }
}
