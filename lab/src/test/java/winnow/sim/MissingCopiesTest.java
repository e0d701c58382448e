package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.Volumes;
import winnow.node.Census;

/** Copies count as missing until their files are back, and for only some seconds more. */
class MissingCopiesTest {
  private static final long LATE_MILLIS = 6_000;

  private KeyedTable t;
  private long rows;

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void afterARestartWhileVolumesKeepComing(long seed) {
    SimNode node = holderOfOnlyOldSegments(seed);
    List<String> lost =
        node.disk().names().stream().filter(name -> name.startsWith("volumes/")).toList();
    assertThat(lost).isNotEmpty();
    node.kill();
    lost.forEach(node.disk()::lose);
    node.start();

    awaitNoneMissing(node, lost);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void aSegmentThatNoHolderHasStaysMissingWhileItIsArchived(long seed) {
    String lost = segmentsOf(holderOfOnlyOldSegments(seed)).getLast();
    assertThat(isArchived(lost)).isFalse();
    for (SimNode node : t.world.nodes()) {
      node.kill();
      node.disk().lose(lost);
    }
    t.world.nodes().forEach(SimNode::start);
    t.world.runFor(5_000);

    for (int i = 0; i < 50; i++) {
      writeSegment();
      assertThat(census().missingCopies()).isGreaterThanOrEqualTo(3);
    }

    assertThat(isArchived(lost)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void whilePlacementGroupsMoveToTheNodeForBalance(long seed) {
    start(seed, 3, Map.of("balance.leastRows", "100", "balance.bytesPerSecond", "10"));
    fill();
    SimNode node = t.world.addNodes(1).getFirst();
    for (int seconds = 0; segmentsOf(node).isEmpty(); seconds++) {
      assertThat(seconds).as("seconds until a lot has moved").isLessThan(600);
      t.world.runFor(1_000);
    }
    t.world.runFor(5_000);
    List<String> lost = segmentsOf(node).subList(0, 1);
    lost.forEach(node.disk()::lose);
    for (int tenths = 0; census().missingCopies() == 0; tenths++) {
      assertThat(tenths).as("tenths of a second until the loss is noticed").isLessThan(100);
      t.world.runFor(100);
    }

    awaitNoneMissing(node, lost);
  }

  /** Three nodes have a copy to spare, but take rows only while two of them are writable. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void aNodeMayFailOnceAllIsSettled(long seed) {
    start(seed, 3, Map.of("repair.bytesPerSecond", "300"));
    SimDisk older = t.node(2).disk().copy();
    fill();
    t.node(2).restore(older);
    t.node(2).start();
    for (int seconds = 0; !census().isSettled(); seconds++) {
      assertThat(seconds).as("seconds without being settled").isLessThan(300);
      t.world.runFor(1_000);
    }

    t.node(1).kill();
    long killedMillis = t.world.nowMillis();
    writeSegment();

    assertThat(t.world.nowMillis() - killedMillis).isLessThan(5_000);
    assertThat(t.winners()).hasSize((int) rows);
  }

  private void start(long seed, int nodes, Map<String, String> more) {
    Map<String, String> settings = new HashMap<>(more);
    settings.putAll(Map.of("extent.rows", "100", "store.volumeSegments", "2"));
    t = new KeyedTable(seed, nodes, settings);
    t.world.consensus().commit(new MemberCommand.SetVoters(List.of(1, 2, 3)));
  }

  /** The last node stands in for the second, and gets no segments once that is back. */
  private SimNode holderOfOnlyOldSegments(long seed) {
    start(seed, 4, Map.of());
    t.node(1).kill();
    fill();
    t.node(1).start();
    t.world.runFor(5_000);
    assertThat(census().missingCopies()).isZero();
    return t.node(3);
  }

  private void fill() {
    for (int i = 0; i < 30; i++) {
      writeSegment();
    }
    t.world.runFor(5_000);
  }

  /** At this pace there is a new volume whenever a node looks. */
  private void writeSegment() {
    t.write(rows, rows + 100, 1);
    rows += 100;
    t.world.runFor(200);
  }

  private void awaitNoneMissing(SimNode node, List<String> lost) {
    long startMillis = t.world.nowMillis();
    long lackedMillis = startMillis;
    while (census().missingCopies() > 0) {
      if (!node.disk().names().containsAll(lost)) {
        lackedMillis = t.world.nowMillis();
      }
      assertThat(lackedMillis - startMillis).as("time to fetch the files").isLessThan(30_000);
      assertThat(t.world.nowMillis() - lackedMillis)
          .as("time since the files came back")
          .isLessThan(LATE_MILLIS);
      writeSegment();
    }
    assertThat(node.disk().names()).containsAll(lost);
  }

  /** The files that the node has and the ledger lists there, oldest first. */
  private List<String> segmentsOf(SimNode node) {
    Volumes volumes = new Volumes(t.node(0).host(), t.node(0).ledger());
    List<String> files =
        node.disk().names().stream().filter(name -> name.matches("segments/.*[.]seg")).toList();
    List<Long> extents = files.stream().map(MissingCopiesTest::extentOf).toList();
    Map<Long, List<Integer>> holders =
        t.world.await(volumes.holders(t.state(), t.table.id(), extents));
    return files.stream()
        .filter(file -> holders.getOrDefault(extentOf(file), List.of()).contains(node.id()))
        .sorted(Comparator.comparingLong(MissingCopiesTest::extentOf))
        .toList();
  }

  private boolean isArchived(String segment) {
    return t.state().extents().mayHaveArchived(t.table.id(), extentOf(segment));
  }

  private static long extentOf(String segment) {
    return Long.parseLong(segment.split("-", -1)[1]);
  }

  private Census census() {
    return t.world.await(Census.take(t.node(0).host(), t.state()));
  }
}
