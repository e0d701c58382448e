package winnow.cluster.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.TestCluster.retry;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.OrderCommand;
import winnow.cluster.ledger.OtherCopies;
import winnow.cluster.ledger.Vouch;
import winnow.cluster.raft.membership.Hello;

/** The founder holds rows, and comes back empty with every other node as a seed. */
class ManySeedsTest {
  @TempDir Path folder;
  private final AtomicInteger reads = new AtomicInteger();

  @Test
  void theRowsOfAReplacedMemberAreReadOnce() {
    try (TestCluster cluster = new TestCluster(folder, 5)) {
      replaceFounder(cluster);

      assertThat(reads).hasValue(1);
    }
  }

  @Test
  void seedsCheckByThemselvesIfTheOldestMemberDoesNotAnswer() {
    try (TestCluster cluster = new TestCluster(folder, 5)) {
      cluster.nodes.stream()
          .filter(node -> node.id() == 2)
          .forEach(oldest -> cluster.silentAddresses.add(oldest.link()));
      // Only calls between members are lost.
      cluster.muteAll(Hello.class);
      replaceFounder(cluster);

      assertThat(reads).hasPositiveValue();
    }
  }

  private void replaceFounder(TestCluster cluster) {
    TestNode founder = cluster.node(0);
    List<Field> fields = List.of(new Field("k", Type.INT8, true));
    long table = commit(founder, new CatalogCommand.CreateTable("t", fields, List.of(0)));
    long extent = commit(founder, new ExtentCommand.Open(table, 1, List.of(1, 2, 3, 4, 5)));
    commit(
        founder, new OrderCommand.Advance(List.of(), List.of(new OrderCommand.Length(extent, 1))));
    for (TestNode holder : cluster.others(founder)) {
      holder.serve(
          OtherCopies.Ask.class, (_, _) -> completedFuture(new OtherCopies.Shown(List.of(0))));
      holder.serve(Vouch.class, (_, _) -> readSlowly());
    }

    founder.stop();
    founder.wipe();
    founder.start(cluster.links(), null);

    assertThat(retry(founder.ledger()::read).cluster().isRetired(1)).isTrue();
  }

  private CompletableFuture<Boolean> readSlowly() {
    reads.incrementAndGet();
    return new CompletableFuture<Boolean>().completeOnTimeout(true, 2, TimeUnit.SECONDS);
  }

  private static long commit(TestNode node, Command command) {
    return retry(() -> node.ledger().propose(command));
  }
}
