package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.ledger.Timeline;
import winnow.cluster.ledger.TimelineCommand;
import winnow.cluster.time.StampKeeper;
import winnow.cluster.time.StampPage;
import winnow.cluster.time.Stamps;
import winnow.door.backup.SavedStamps;

class OldTimesTest {
  private final KeyedTable t = new KeyedTable(1, 1, Map.of("expiry.timesMillis", "0"));

  @Test
  void theTimesOfRowsThatAreGoneLeaveTheDisk() {
    fillAPage();
    long before = bytesOfTimes(t.node(0));
    t.world.runFor(60_000);
    assertThat(bytesOfTimes(t.node(0))).isPositive().isEqualTo(before);
    assertThatThrownBy(() -> t.world.consensus().commit(new TimelineCommand.Forget(1, 1)))
        .hasMessageContaining("needed");

    dropTable();

    assertThat(bytesOfTimes(t.node(0))).isZero();
  }

  @Test
  void eachTimeAndNumberKeepsItsAnswerOrIsRefused() {
    fillAPage();
    Timeline whole = t.state().timeline();
    Stamp old = reader().page(whole, 0).get(500);
    Stamp late = whole.recent().getFirst();
    long atLate = reader().watermarkAt(whole, late.lastMillis());

    dropTable();

    Timeline left = t.state().timeline();
    assertThat(reader().watermarkAt(left, late.lastMillis())).isEqualTo(atLate);
    assertThat(reader().outsideTransactions(left, 0)).isZero();
    assertThat(reader().outsideTransactions(left, left.firstSeq())).isEqualTo(left.firstSeq());
    assertThat(reader().watermarkReachedBy(left, old.lastMillis())).isZero();
    assertThatThrownBy(() -> reader().watermarkAt(left, old.lastMillis()))
        .hasMessageContaining("no watermark is known");
    assertThatThrownBy(() -> reader().outsideTransactions(left, old.firstSeq()))
        .hasMessageContaining("are gone");
    assertThat(t.world.await(SavedStamps.of(t.node(0).host(), t.state(), 0, 1)).stamps())
        .containsExactly(Stamp.LOST_PAGE);
  }

  @Test
  void newVotersFetchOnlyThePagesThatAreLeft() {
    fillAPage();
    dropTable();
    long now = t.state().timeline().clockMillis();
    LongStream.rangeClosed(1, StampPage.MOST_STAMPS + 1)
        .forEach(i -> t.world.consensus().commit(new TimelineCommand.Tick(now + i)));
    t.world.runUntil(() -> t.state().timeline().pages() > 1, 10_000);
    t.world.addNodes(2);
    t.world.runFor(3_000);
    letAllVote();
    t.world.runFor(10_000);

    t.world.await(StampKeeper.spare(t.node(1).host(), t.state(), t.node(0).id()));
    t.node(0).kill();
    assertThat(t.world.await(StampKeeper.fetch(t.node(1).host(), t.state().cluster(), 1)).number())
        .isOne();
  }

  private void fillAPage() {
    letAllVote();
    for (int key = 0; t.state().timeline().pages() == 0; key += 2) {
      assertThat(key).isLessThan(20_000);
      t.write(key, key + 2, 1);
      t.world.runFor(Timeline.GRAIN_MILLIS);
    }
  }

  private void dropTable() {
    t.world.consensus().commit(new CatalogCommand.DropTable(t.table.id()));
    t.world.runFor(60_000);
  }

  private void letAllVote() {
    List<Integer> all = t.world.nodes().stream().map(SimNode::id).toList();
    t.world.consensus().commit(new MemberCommand.SetVoters(all));
  }

  private Stamps reader() {
    SimNode node = t.node(0);
    return new Stamps(
        node.ledger(),
        page -> t.world.await(StampKeeper.fetch(node.host(), t.state().cluster(), page)));
  }

  private static long bytesOfTimes(SimNode node) {
    return node.disk().names().stream()
        .filter(name -> name.startsWith("timeline/"))
        .mapToLong(name -> node.host().disk().readAll(name).length)
        .sum();
  }
}
