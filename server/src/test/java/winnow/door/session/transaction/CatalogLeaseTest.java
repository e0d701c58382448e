package winnow.door.session.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.door.session.Jdbc.firstColumn;
import static winnow.door.session.Jdbc.run;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.ledger.Timeline;
import winnow.door.session.LoneNode;

class CatalogLeaseTest {
  private static final int STATEMENTS = 200;

  private LoneNode node;
  private Connection db;

  @BeforeEach
  void start(@TempDir Path folder) throws SQLException {
    node = new LoneNode(folder, Map.of(), null);
    db = node.connect("preferQueryMode=simple");
    run(db, "CREATE TABLE t (k int PRIMARY KEY)");
    node.reads.set(0);
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  @Test
  void writesShareOneReadOfTheLedgerForEachLease() throws SQLException {
    long startMillis = node.host().nowMillis();
    for (int i = 0; i < STATEMENTS; i++) {
      run(db, "INSERT INTO t VALUES (1)");
    }
    long leases = (node.host().nowMillis() - startMillis) / CatalogLease.SHORT_MILLIS;
    assertThat(node.reads.longValue()).isBetween(1L, 1 + leases);
  }

  @Test
  void noLeaseOutlivesTheAcknowledgementOfAChange() throws SQLException {
    for (int i = 0; i < 10; i++) {
      run(db, "INSERT INTO t VALUES (1)", "ALTER TABLE t ADD COLUMN c" + i + " int");
      assertThat(node.sessions.lease().holds()).isFalse();
    }
  }

  @Test
  void norThatOfAChangeWhichWasFoundDoneAlready() throws SQLException {
    for (int i = 0; i < 10; i++) {
      run(db, "INSERT INTO t VALUES (1)", "DROP TABLE IF EXISTS gone");
      assertThat(node.sessions.lease().holds()).isFalse();
    }
  }

  /** A fence drops the reports that are on their way, so a script of them would stop far feeds. */
  @Test
  void onlyAChangeThatTakesSomethingAwaySetsAFence() throws SQLException {
    long fence = node.state().barriers().fence();
    run(
        db,
        "CREATE TABLE u (k int PRIMARY KEY)",
        "CREATE TABLE IF NOT EXISTS u (k int PRIMARY KEY)");
    run(db, "ALTER TABLE u ADD COLUMN v int");
    assertThat(node.state().barriers().fence()).isEqualTo(fence);

    for (String change :
        List.of("ALTER TABLE u RENAME v TO w", "DROP TABLE u", "DROP TABLE IF EXISTS u")) {
      run(db, change);
      assertThat(node.state().barriers().fence()).as(change).isGreaterThan(fence);
      fence = node.state().barriers().fence();
    }
  }

  @Test
  void aFenceLeavesOtherNodesWritersARoundTripOf100Millis() throws SQLException {
    node.propose(new MemberCommand.Found(1, 1, 1, 1, new Member.Place("a", "a", "a", ""))).join();
    node.propose(new MemberCommand.Join(2, new Member.Place("b", "b", "b", ""))).join();
    long startMillis = node.host().nowMillis();

    run(db, "DROP TABLE t");

    assertThat(node.host().nowMillis() - startMillis).isGreaterThan(150);
  }

  @Test
  void fromLevel4AChangeOutlastsTheLongLeaseOfAMemberThatDoesNotAnswer() throws SQLException {
    node.propose(new MemberCommand.Found(1, 1, 1, 1, new Member.Place("a", "a", "a", ""))).join();
    node.propose(new MemberCommand.Join(2, new Member.Place("b", "b", "b", ""))).join();
    long startMillis = node.host().nowMillis();

    run(db, "CREATE TABLE u (k int PRIMARY KEY)");

    assertThat(node.host().nowMillis() - startMillis).isGreaterThan(CatalogLease.MILLIS);
  }

  @Test
  void fromLevel4WritesShareOneReadForEachLongLease() throws SQLException {
    node.propose(new MemberCommand.Found(1, 1, 1, 1, new Member.Place("a", "a", "a", ""))).join();
    long startMillis = node.host().nowMillis();
    for (int i = 0; i < 20; i++) {
      run(db, "INSERT INTO t VALUES (1)");
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2 * CatalogLease.SHORT_MILLIS));
    }
    long leases = (node.host().nowMillis() - startMillis) / CatalogLease.MILLIS;
    assertThat(node.reads.longValue()).isBetween(1L, 1 + leases);
  }

  @Test
  void aStampStandsForAReadOnlyWhileItIsAboutNow() {
    node.host().patience().setLargeCluster(true);
    CatalogLease lease = new CatalogLease(node.host(), node);
    Map<Long, Boolean> holds = Map.of(-300L, false, 0L, true, 60_000L, false);
    holds.forEach(
        (aheadMillis, expected) -> {
          long millis = node.host().wallMillis() + aheadMillis;
          Timeline stamped =
              new Timeline(0, List.of(new Stamp(millis, millis, 0, 0, 0, false)), 0, 0);
          node.replica().install(node.state().at(node.state().index() + 1).with(stamped));
          assertThat(lease.holds()).as("%d ms ahead", aheadMillis).isEqualTo(expected);
        });
  }

  @Test
  void everyQueryReadsTheLedgerItself() throws SQLException {
    for (int i = 0; i < STATEMENTS; i++) {
      firstColumn(db, "SELECT watermark()");
    }
    assertThat(node.reads.get()).isGreaterThanOrEqualTo(STATEMENTS);
  }
}
