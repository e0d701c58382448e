package winnow.verdict.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.sim.SimNode;

class RebuildTest {
  @ParameterizedTest
  @CsvSource({"600,30", "3000,2"})
  void aRangeIsRebuiltInSecondsHoweverManyExtentsOverlap(int extents, int rounds) {
    Court court = new Court(16, 1, "index.memoryBytes=8000000");
    long table = court.createTable("t");
    for (int round = 0; round < rounds; round++) {
      List<List<String>> slices = new ArrayList<>();
      for (int extent = 0; extent < extents; extent++) {
        slices.add(List.of("new-" + round + "-" + extent, "again-" + (round + extent)));
      }
      court.number(table, slices);
      court.settle();
    }
    SimNode node = court.world.nodes().getFirst();
    node.kill();
    Court.indexFiles(node).forEach(node.disk()::lose);
    node.start();

    court.number(table, List.of(List.of("again-0", "again-" + (extents - 1), "new-1-7", "last")));
    court.world.runUntil(() -> court.state().order().uncovered().isEmpty(), 5_000);
    court.verify();
    assertThat(court.losers()).isEqualTo((long) extents * rounds - (extents + rounds - 1) + 3);
  }

  @Test
  void aLostIndexIsRebuiltWithoutReadingEveryKeyForEachRange() {
    Court court = new Court(16, 10);
    long table = court.createTable("t");
    court.stream(table, 1000, 200);
    court.verify();
    for (SimNode node : court.world.nodes()) {
      node.kill();
      Court.indexFiles(node).forEach(node.disk()::lose);
    }
    long before = court.keysRead();
    court.world.nodes().forEach(SimNode::start);

    court.number(table, List.of(List.of("last")));
    court.verify();

    long reads = (court.keysRead() - before) / court.state().watermark();
    int copies = court.state().cluster().copies();
    assertThat(reads).as("reads of each key").isLessThanOrEqualTo(copies);
  }
}
