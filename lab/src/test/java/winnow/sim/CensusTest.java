package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.ledger.TimelineCommand;
import winnow.node.Census;

/** What an operator is told may be destroyed, may be. */
class CensusTest {
  private static final int ROWS = 3000;

  /** Small segments, most of them archived, and a repair that takes some seconds. */
  private static final Map<String, String> SETTINGS =
      Map.of("extent.rows", "100", "store.volumeSegments", "4", "repair.bytesPerSecond", "4000");

  static LongStream seeds() {
    return LongStream.range(0, 8);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whileNodesFetchWhatTheirOlderDisksLack(long seed) {
    KeyedTable t = new KeyedTable(seed, 5, SETTINGS);
    List<SimDisk> old = t.world.nodes().stream().map(node -> node.disk().copy()).toList();
    fill(t);
    for (int position :
        List.of((int) seed % 5, (int) (seed + 1 + seed / 4) % 5).subList(0, 1 + (int) seed % 2)) {
      t.node(position).restore(old.get(position));
      t.node(position).start();
    }
    destroyAllowedAtSomeMoment(t);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whileAReplacedNodesCopiesAreMadeAgain(long seed) {
    KeyedTable t = new KeyedTable(seed, 5, SETTINGS);
    fill(t);
    t.node((int) seed % 5).wipe();
    t.node((int) seed % 5).start();
    destroyAllowedAtSomeMoment(t);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whileTheClusterGrows(long seed) {
    KeyedTable t = new KeyedTable(seed, 1 + (int) seed % 3, SETTINGS);
    fill(t);
    t.world.addNodes(5 - t.world.nodes().size());
    destroyAllowedAtSomeMoment(t);
  }

  @Test
  void aVoteThatWasNeverGivenIsNotCounted() {
    KeyedTable t = new KeyedTable(1, 5, SETTINGS);
    fill(t);
    for (int voters = 1; voters <= 5; voters++) {
      t.world
          .consensus()
          .commit(new MemberCommand.SetVoters(IntStream.rangeClosed(1, voters).boxed().toList()));
      t.world.runFor(1_000);
      assertThat(census(t).mayLose()).as("with %d voters", voters).isEqualTo((voters - 1) / 2);
      assertThat(census(t).isSettled()).isEqualTo(voters == 5);
    }
  }

  @Test
  void aNewVoterCountsOnlyOnceItHasTheOldStamps() {
    KeyedTable t = new KeyedTable(1, 1, SETTINGS);
    letAllVote(t);
    List<Stamp> stamps =
        LongStream.range(0, 3000)
            .mapToObj(i -> new Stamp(i * 300, i * 300, i, i + 1, i, false))
            .toList();
    t.world.consensus().commit(new TimelineCommand.Import(stamps));
    t.world.runFor(3_000);
    assertThat(t.state().timeline().pages()).isPositive();
    t.world.addNodes(2);
    t.world.runFor(3_000);
    letAllVote(t);

    t.world.runUntil(() -> census(t).mayLose() == 1, 10_000);

    t.world.nodes().forEach(node -> assertThat(node.disk().names()).contains("timeline/stamps"));
  }

  @Test
  void aNodeThatLacksOnlyArchivedSegmentsIsNeitherWritableNorACopy() {
    KeyedTable t = new KeyedTable(1, 5, SETTINGS);
    fill(t);
    SimNode node = t.node(0);
    node.kill();
    List<String> lost =
        node.disk().names().stream()
            .filter(name -> name.startsWith("segments/"))
            .filter(
                name ->
                    t.state()
                        .extents()
                        .mayHaveArchived(t.table.id(), Long.parseLong(name.split("-", -1)[1])))
            .toList();
    assertThat(lost).isNotEmpty();
    lost.forEach(node.disk()::lose);
    node.start();

    boolean wasUnwritable = false;
    while (!node.disk().names().containsAll(lost)) {
      Census census = census(t);
      assertThat(census.mayLose()).isLessThan(2);
      assertThat(census.missingCopies()).isPositive();
      wasUnwritable |= !t.state().cluster().member(node.id()).writable();
      t.world.runFor(100);
    }
    assertThat(wasUnwritable).isTrue();
    awaitWhole(t);
  }

  @Test
  void aKeyShardThatIsBeingRebuiltIsAMissingCopy() {
    KeyedTable t = new KeyedTable(1, 3, SETTINGS);
    fill(t);
    SimNode node = t.node(2);
    node.disk().names().stream()
        .filter(name -> name.endsWith(".manifest"))
        .forEach(node.disk()::flipBit);
    node.kill();
    node.start();
    node.disk().setFull(true);
    t.world.runFor(2_000);

    assertThat(census(t).missingCopies()).isPositive();
    assertThat(census(t).isSettled()).isFalse();
    node.disk().setFull(false);
    awaitWhole(t);
  }

  /** Until all is whole, whoever has a file must outnumber those who may go. Then some do go. */
  private static void destroyAllowedAtSomeMoment(KeyedTable t) {
    letAllVote(t);
    long moment =
        t.world.nowMillis() + t.world.random().nextInt(1 << t.world.random().nextInt(8, 16));
    Census census;
    do {
      t.world.runFor(t.world.random().nextInt(200));
      census = census(t);
      int fewest = fewestCopies(t);
      assertThat(census.mayLose()).isLessThan(fewest);
      assertThat(census.isSettled() || census.missingCopies() == 0)
          .as("whole, with %d copies", fewest)
          .isIn(false, fewest >= 3);
    } while (t.world.nowMillis() < moment);

    List<SimNode> victims = new ArrayList<>(t.world.nodes());
    Collections.shuffle(victims, t.world.random());
    victims.subList(0, census.mayLose()).forEach(SimNode::wipe);
    t.world.nodes().forEach(SimNode::start);
    letAllVote(t);
    awaitWhole(t);
    assertThat(t.winners()).hasSize(ROWS);
  }

  private static int fewestCopies(KeyedTable t) {
    Map<String, Long> copies =
        t.world.nodes().stream()
            .flatMap(node -> node.disk().names().stream())
            .filter(name -> name.matches("(segments|volumes)/.*[.](seg|vol)"))
            .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
    return Math.toIntExact(Collections.min(copies.values()));
  }

  private static void fill(KeyedTable t) {
    letAllVote(t);
    for (long key = 0; key < ROWS; key += 100) {
      t.write(key, key + 100, 1);
    }
    t.world.runFor(10_000);
    awaitWhole(t);
  }

  private static void awaitWhole(KeyedTable t) {
    for (int seconds = 0; !census(t).isSettled() || census(t).missingCopies() > 0; seconds++) {
      assertThat(seconds).as("seconds without being whole").isLessThan(180);
      t.world.runFor(1_000);
    }
    assertThat(census(t).mayLose()).isEqualTo(t.state().cluster().tolerance());
  }

  /** The simulator's consensus keeps no record of its voters. */
  private static void letAllVote(KeyedTable t) {
    t.world
        .consensus()
        .commit(new MemberCommand.SetVoters(t.world.nodes().stream().map(SimNode::id).toList()));
  }

  private static Census census(KeyedTable t) {
    return t.world.await(Census.take(t.node(0).host(), t.state()));
  }
}
