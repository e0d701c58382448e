package winnow.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.Archive;
import winnow.cluster.ledger.ArchiveCommand;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Extents;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.rows.repair.Redundancy;
import winnow.rows.repair.VolumePlan;
import winnow.rows.store.Draft;
import winnow.rows.store.ExtentFiles;
import winnow.rows.store.FileId;
import winnow.sim.SimNode;

/** Segments that have left the ledger's state, on the real store and repair. */
class ArchiveTest {
  private static final int VOLUME = 4;

  /** A byte of a segment's first column. */
  private static final int FIRST_BLOCK = 20;

  private static final Map<String, String> SETTINGS =
      Map.of(
          "extent.rows", "30",
          "store.volumeSegments", "" + VOLUME,
          "repair.downMillis", "5000",
          "balance.leastRows", "1",
          "scrub.pauseMillis", "1000");

  @Test
  void theStateKeepsFewSegmentsAndSurvivesItsStoredForm() {
    Rig rig = filled(1, 3);
    Extents extents = rig.state().extents();
    long table = rig.table.id();
    assertThat(extents.frozenOf(table)).hasSizeLessThan(3 * VOLUME);
    assertThat(extents.sumsOf(table).segments())
        .isGreaterThan(10 * VOLUME)
        .isEqualTo(rig.holdings().stream().filter(Holding::isSegment).count());
    Extents read =
        Codec.decode(LedgerState.class, Codec.encode(LedgerState.class, rig.state())).extents();
    assertThat(read.archives()).isEqualTo(extents.archives());
    assertThat(read.sets()).isEqualTo(extents.sets());
  }

  @Test
  void aListThatDiffersFromTheLedgersOrHasTooFewKeepersIsRejected() {
    LedgerState state = filled(2, 3).state();
    long table = state.extents().frozen().firstKey();
    VolumePlan plan = VolumePlan.next(state.extents(), table, 1);
    var sound = (ArchiveCommand.AddVolume) plan.command(plan.holders());
    var other =
        new ArchiveCommand.AddVolume(
            table, sound.number(), sound.ids(), sound.placementGroups(), 7, sound.keepers());

    assertThatThrownBy(() -> other.apply(state)).hasMessageContaining("differs");
    assertThatThrownBy(() -> plan.command(plan.holders().subList(0, 1)).apply(state))
        .hasMessageContaining("too few");
    assertThatThrownBy(() -> sound.apply(sound.apply(state))).hasMessageContaining("came first");
  }

  @Test
  void damagedAndLostSegmentsAndVolumesAreFetchedAgain() {
    Rig rig = filled(3, 3);
    Stream.concat(Rig.files(rig.node(0)).stream(), volumeFiles(rig.node(0)).stream())
        .forEach(rig.node(0).disk()::flipBit);
    Stream.concat(Rig.files(rig.node(1)).stream(), volumeFiles(rig.node(1)).stream())
        .forEach(rig.node(1).disk()::lose);
    rig.world.runFor(40_000);
    settle(rig);
    for (String name : volumeFiles(rig.node(2))) {
      assertThat(rig.node(0).host().disk().readAll(name))
          .isEqualTo(rig.node(2).host().disk().readAll(name));
    }
  }

  @Test
  void aFileOfAnotherBuildIsNeverReadInPlaceOfTheListedOne() {
    Rig rig = filled(4, 3);
    Holding segment = archived(rig).getFirst();
    Holding another = archived(rig).getLast();
    SimNode node = rig.node(1);
    Disk disk = node.host().disk();
    FileId impostor = FileId.segment(segment.table(), segment.extent(), another.checksum());
    disk.replace(impostor.path(), disk.readAll(FileId.of(another).path()));
    node.kill();
    node.disk().lose(FileId.of(segment).path());
    node.start();
    LedgerState state = rig.state();
    for (int waited = 0; Rig.files(node).contains(impostor.path()); waited++) {
      assertThat(waited).isLessThan(5_000);
      assertThatThrownBy(() -> rig.store(node).open(state, segment.table(), segment.extent()))
          .hasMessageContaining("lacks");
      rig.world.runFor(1);
    }
    settle(rig);
  }

  @Test
  void aFileOfAnotherBuildThatComesAfterTheCheckIsNotReadEither() {
    Rig rig = filled(4, 3);
    Holding segment = archived(rig).getFirst();
    Holding another = archived(rig).getLast();
    SimNode node = rig.node(1);
    ExtentFiles extentFiles = rig.store(node).extentFiles();
    byte[] bytes = node.host().disk().readAll(FileId.of(another).path());
    try (Draft draft = extentFiles.draft(DiskClaim.UNLIMITED)) {
      draft.write(0, bytes, 0, bytes.length);
      extentFiles.install(
          draft, FileId.segment(segment.table(), segment.extent(), another.checksum()));
    }
    extentFiles.delete(FileId.of(segment));
    LedgerState state = rig.state();
    assertThatThrownBy(() -> rig.store(node).open(state, segment.table(), segment.extent()).close())
        .hasMessageContaining("lacks");
    rig.world.runFor(10_000);
    settle(rig);
  }

  @Test
  void aSegmentWithoutASoundCopyDoesNotKeepTheRestOfItsPlacementGroupShortOfCopies() {
    Rig rig = filled(3, 3);
    String hopeless = FileId.of(archived(rig).getFirst()).path();
    byte[] sound = rig.node(0).host().disk().readAll(hopeless);
    rig.world.nodes().forEach(node -> node.disk().flipBit(hopeless));
    SimNode newcomer = rig.world.addNodes(1).getFirst();
    rig.node(2).kill();
    rig.world.await(
        rig.node(0)
            .ledger()
            .propose(new MemberCommand.SetPhase(rig.node(2).id(), Member.Phase.RETIRED)));
    rig.world.runFor(60_000);
    List<Holding> waiting =
        archived(rig).stream().filter(one -> !one.holders().contains(newcomer.id())).toList();
    assertThat(waiting).as("other lots are repaired").hasSizeLessThan(archived(rig).size());
    assertThat(waiting).as("segments that are short of a copy").hasSizeLessThan(2);
    assertThat(Rig.files(newcomer))
        .as("a holder has at least what can still be read")
        .containsAll(archived(rig).stream().map(one -> FileId.of(one).path()).toList());

    rig.node(0).host().disk().replace(hopeless, sound);
    rig.node(0).kill();
    rig.node(0).start();
    rig.world.runFor(60_000);
    assertThat(newcomer.host().disk().readAll(hopeless))
        .as("it still asks for the segment that it lacks")
        .isEqualTo(sound);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aPlacementGroupIsRepairedAndKeepsWhatIsLeftOfASegmentThatSomeHoldersLack(int keeper) {
    Rig rig = filled(3, 3);
    String hopeless = FileId.of(archived(rig).getFirst()).path();
    rig.node(keeper).disk().flipBit(hopeless);
    rig.world.nodes().stream()
        .filter(node -> node != rig.node(keeper))
        .forEach(node -> node.host().disk().delete(hopeless));
    SimNode newcomer = rig.world.addNodes(1).getFirst();
    rig.node(2).kill();
    rig.world.await(
        rig.node(0)
            .ledger()
            .propose(new MemberCommand.SetPhase(rig.node(2).id(), Member.Phase.RETIRED)));

    rig.world.runFor(60_000);

    assertThat(archived(rig)).allMatch(one -> one.holders().contains(newcomer.id()));
    assertThat(Rig.files(newcomer).contains(hopeless)).isEqualTo(keeper != 2);
  }

  @ParameterizedTest
  @CsvSource({"0,empty", "1,empty", "0,zeros", "1,zeros", "0,worse", "1,worse"})
  void aPlacementGroupsNewHolderTakesTheCopyOfWhichMostCanBeRead(int keeper, String other) {
    Rig rig = filled(3, 3);
    String hopeless = FileId.of(archived(rig).getFirst()).path();
    byte[] best = rig.node(0).host().disk().readAll(hopeless);
    best[FIRST_BLOCK] ^= 1;
    byte[] poor =
        other.equals("worse") ? best.clone() : new byte[other.equals("zeros") ? best.length : 0];
    if (other.equals("worse")) {
      Arrays.fill(poor, FIRST_BLOCK, best.length / 2, (byte) 0);
    }
    rig.node(keeper).host().disk().replace(hopeless, best);
    rig.node(1 - keeper).host().disk().replace(hopeless, poor);
    SimNode newcomer = rig.world.addNodes(1).getFirst();
    rig.node(2).kill();
    rig.world.await(
        rig.node(0)
            .ledger()
            .propose(new MemberCommand.SetPhase(rig.node(2).id(), Member.Phase.RETIRED)));

    rig.world.runFor(60_000);

    assertThat(newcomer.host().disk().readAll(hopeless)).isEqualTo(best);
  }

  @Test
  void nobodyHoldsAPlacementGroupWithoutASegmentThatAHolderWhichIsDownMayHave() {
    Rig rig = filled(3, 3);
    String kept = FileId.of(archived(rig).getFirst()).path();
    rig.node(0).host().disk().delete(kept);
    rig.node(1).host().disk().delete(kept);
    List<SimNode> newcomers = rig.world.addNodes(2);
    rig.node(2).kill();

    rig.world.runFor(120_000);

    assertThat(archived(rig).getFirst().holders())
        .doesNotContainAnyElementsOf(newcomers.stream().map(SimNode::id).toList());
  }

  @Test
  void aSectorThatCannotBeReadDoesNotKeepAPlacementGroupShortOfCopies() {
    Rig rig = filled(3, 3);
    String hopeless = FileId.of(archived(rig).getFirst()).path();
    // Longer than a sector, as a segment of ordinary size is.
    byte[] padded = Arrays.copyOf(rig.node(0).host().disk().readAll(hopeless), 20_000);
    for (SimNode node : rig.world.nodes()) {
      node.host().disk().replace(hopeless, padded);
      node.disk().spoil(hopeless, 19_000);
    }
    SimNode newcomer = rig.world.addNodes(1).getFirst();
    rig.node(2).kill();
    rig.world.await(
        rig.node(0)
            .ledger()
            .propose(new MemberCommand.SetPhase(rig.node(2).id(), Member.Phase.RETIRED)));

    rig.world.runFor(60_000);

    assertThat(archived(rig)).allMatch(one -> one.holders().contains(newcomer.id()));
    assertThat(newcomer.host().disk().readAll(hopeless)).isEqualTo(padded);
  }

  @Test
  void placementGroupsFollowReplacedNodesAndSpreadOverNewGroups() {
    Rig rig = filled(5, 9);
    rig.world.addNodes(16);
    rig.world.runFor(1_000);
    rig.reseat();
    rig.world.runFor(60_000);
    rig.node(2).wipe();
    rig.node(2).start();
    rig.world.runFor(1_000);
    rig.reseat();
    rig.world.runFor(40_000);
    settle(rig);
    List<List<Integer>> groups = rig.state().cluster().seats().groups();
    assertThat(archived(rig).stream().map(Holding::holders).distinct())
        .hasSizeGreaterThan(2)
        .isSubsetOf(groups);
  }

  @Test
  void aNodeThatIsSlowlyTakingPlacementGroupsStillMakesUpMissingCopiesAtOnce() {
    Rig rig =
        new Rig(
            8,
            3,
            Map.of(
                "extent.rows",
                "30",
                "store.volumeSegments",
                "2",
                "balance.leastRows",
                "1",
                "balance.bytesPerSecond",
                "1"));
    for (int statement = 0; statement < 400; statement++) {
      rig.world.await(rig.write(rig.node(0), 30));
    }
    settle(rig);
    SimNode taker = rig.world.addNodes(1).getFirst();
    rig.world.runFor(10_000);
    assertThat(Rig.files(taker)).as("its slow fetches are under way").isNotEmpty();

    rig.node(2).kill();
    rig.world.await(
        rig.node(0)
            .ledger()
            .propose(new MemberCommand.SetPhase(rig.node(2).id(), Member.Phase.RETIRED)));
    rig.world.runFor(20_000);
    assertThat(Redundancy.of(rig.state()).missingCopies())
        .as("only those of the lots under way")
        .isLessThan(100);
  }

  @Test
  void aDroppedTableLeavesNoFileAlsoOnANodeThatWasDown() {
    Rig rig = filled(6, 3);
    rig.node(2).kill();
    rig.world.await(rig.node(0).ledger().propose(new CatalogCommand.DropTable(rig.table.id())));
    rig.node(2).start();
    rig.world.runFor(5_000);
    assertThat(rig.state().extents().holderSets()).isEmpty();
    rig.world
        .nodes()
        .forEach(
            node ->
                assertThat(node.disk().names()).noneMatch(name -> name.matches(".*[.](seg|vol)")));
  }

  /** It wakes to a state that no longer shows its extent, and must not send those rows again. */
  @Test
  void aWriterThatSleptWhileItsExtentWasArchivedLearnsThatItsRowsWereNumbered() {
    Rig rig =
        new Rig(
            7,
            5,
            Map.of(
                "extent.rows", "30", "store.volumeSegments", "1", "ingest.timeoutMillis", "60000"));
    SimNode sleeper =
        rig.world.nodes().stream()
            .filter(node -> node != rig.world.consensus().leader())
            .toList()
            .getLast();
    rig.world.await(rig.write(sleeper, 1));
    long numbered = rig.state().order().numbered();
    long extent = rig.state().extents().unfrozen().lastKey();
    CompletableFuture<Long> ack = rig.write(sleeper, 1);
    rig.world.runUntil(() -> rig.world.consensus().state().order().numbered() > numbered, 1_000);
    rig.world.wires().isolate(sleeper);
    for (int statement = 0; statement < 80; statement++) {
      rig.world.await(rig.write(rig.node(0), 30));
    }
    rig.world.runUntil(() -> rig.state().extents().mayHaveArchived(rig.table.id(), extent), 10_000);
    assertThat(ack).isNotDone();
    rig.world.wires().heal();
    rig.world.await(ack);
    rig.settleAndCheck();
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noRowIsLostOrDoubledUnderRandomFaults(long seed) {
    Rig rig = RepairTest.runRandomFaults(seed, SETTINGS);
    assertThat(archived(rig)).isNotEmpty();
  }

  private static List<Holding> archived(Rig rig) {
    Extents extents = rig.state().extents();
    return rig.holdings().stream()
        .filter(one -> extents.mayHaveArchived(one.table(), one.extent()))
        .toList();
  }

  private static List<String> volumeFiles(SimNode node) {
    return node.disk().names().stream().filter(name -> name.startsWith("volumes/")).toList();
  }

  /** A list is written before the entry that names it. */
  private static boolean isAddingVolume(Rig rig) {
    long table = rig.table.id();
    String next =
        "volumes/%d-%d-".formatted(table, rig.state().extents().archiveOf(table).nextNumber());
    return rig.world.nodes().stream()
        .flatMap(node -> volumeFiles(node).stream())
        .anyMatch(name -> name.startsWith(next));
  }

  /** Each volume is on the holders of its placement group, and nowhere else. */
  private static void settle(Rig rig) {
    rig.settleAndCheck();
    for (int tries = 0; tries < 10 && isAddingVolume(rig); tries++) {
      rig.settleAndCheck();
    }
    Archive archive = rig.state().extents().archiveOf(rig.table.id());
    for (SimNode node : rig.world.nodes()) {
      long kept =
          archive.volumes().stream()
              .filter(
                  volume ->
                      archive
                          .placementGroups()
                          .get(volume.placementGroup())
                          .holders()
                          .contains(node.id()))
              .count();
      assertThat(volumeFiles(node)).hasSize((int) kept);
    }
  }

  private static Rig filled(long seed, int nodes) {
    Rig rig = new Rig(seed, nodes, SETTINGS);
    for (int statement = 0; statement < 80; statement++) {
      rig.world.await(rig.write(rig.node(statement % 2), 30));
    }
    settle(rig);
    return rig;
  }
}
