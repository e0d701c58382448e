package winnow.query.projection.learn;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.LocalDisk;
import winnow.base.host.Machine;
import winnow.base.host.Settings;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.raft.Clusters;
import winnow.query.plan.Plan;
import winnow.query.projection.Projections;
import winnow.query.projection.learn.LearningBudget.Cost;

class LearningBudgetTest {
  private static final Cluster SIXTY = Clusters.inZones("abc".repeat(20)).cluster();
  private static final Cluster THREE = Clusters.inZones("abc").cluster();

  @Test
  void moreSlicesAreAReliefOnlyWhereDisksAreShortAndThereAreNodesToSpare(@TempDir Path dir) {
    Settings settings = new Settings(Map.of("exec.keepFreeDiskBytes", "0"));
    try (Machine host =
        new Machine(new LocalDisk(dir), null, settings, new SimpleMeterRegistry(), _ -> {})) {
      DiskWatch disk = new DiskWatch(host, new Projections(null));
      LearningBudget budget = new LearningBudget(host, disk);
      long spare = disk.spareBytes();
      assertThat(isRelief(budget, spare, SIXTY)).isTrue();
      assertThat(isRelief(budget, spare / 20, SIXTY)).isFalse();
      assertThat(isRelief(budget, spare, THREE)).isFalse();

      assertThat(budget.slicesFor(Plan.Mode.WINNERS, 18L << 30, 0, SIXTY)).isEqualTo(16);
      assertThat(budget.slicesFor(Plan.Mode.WINNERS, 18L << 30, 0, THREE)).isEqualTo(1);
    }
  }

  /** Its cores are far beyond the budget, as they seem during a load. */
  private static boolean isRelief(LearningBudget budget, long bytes, Cluster cluster) {
    Cost former = new Cost(1, 1, "role", 2, bytes, 1e6);
    return budget.isRelief(
        new Cost(0, 1, "role", 16, bytes, 1e6), former, List.of(former), cluster);
  }
}
