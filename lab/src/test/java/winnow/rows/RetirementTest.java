package winnow.rows;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import winnow.base.host.DiskFile;
import winnow.base.host.Host;
import winnow.base.host.Network;
import winnow.base.host.Request;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Archive;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.OtherCopies;
import winnow.cluster.ledger.SegmentList;
import winnow.cluster.ledger.Volume;
import winnow.cluster.ledger.Volumes;
import winnow.cluster.ledger.Vouch;
import winnow.rows.store.FileId;
import winnow.sim.SimDisk;
import winnow.sim.SimNetwork;
import winnow.sim.SimNode;

/** A member is retired without a drain only once others have shown that they have its rows. */
class RetirementTest {
  enum Form {
    LOG,
    SEGMENT,
    ARCHIVED
  }

  private Rig rig;
  private SimNode older;
  private SimNode other;
  private SimNode leaver;
  private SimDisk oldDisk;
  private boolean acceptsDamage;

  @ParameterizedTest
  @EnumSource
  void aHolderWithAnOlderDiskIsNoCopyUntilItHasFetchedTheRows(Form form) {
    fill(form);
    comeBackOlderAndAlone();
    assertRefused(retire());
    assertRefused(replace());

    other.start();
    rig.world.runFor(20_000);
    other.kill();

    assertRetires(replace());
    rig.check();
  }

  @ParameterizedTest
  @EnumSource
  void oneHolderThatHasJustRestartedIsEnough(Form form) {
    fill(form);
    List.of(older, other, leaver).forEach(SimNode::kill);
    older.start();
    rig.world.runUntil(() -> rig.state().cluster().isUp(older.id()), 5_000);
    rig.world.runFor(2_000);

    assertRetires(replace());
  }

  @ParameterizedTest
  @EnumSource
  void droppingTheTableGivesUpRowsThatAreLost(Form form) {
    fill(form);
    comeBackOlderAndAlone();
    rig.world.consensus().commit(new CatalogCommand.DropTable(rig.table.id()));

    assertRetires(retire());
  }

  @ParameterizedTest
  @EnumSource(names = {"SEGMENT", "ARCHIVED"})
  void onlyAnOperatorSettlesForADamagedCopy(Form form) {
    String path = fill(form);
    leaver.kill();
    List.of(older, other).forEach(node -> node.disk().flipBit(path));
    rig.world.runFor(60_000);

    assertRefused(replace());
    assertRefused(retire());
    acceptsDamage = true;
    assertRetires(retire());
  }

  @ParameterizedTest
  @EnumSource(names = {"SEGMENT", "ARCHIVED"})
  void aFileThatIsGoneIsNoDamagedCopy(Form form) {
    String path = fill(form);
    leaver.kill();
    List.of(older, other).forEach(node -> node.host().disk().delete(path));
    rig.world.runFor(20_000);
    acceptsDamage = true;

    assertRefused(retire());
  }

  @ParameterizedTest
  @EnumSource
  void aHolderWhoseDiskHasDiedUnnoticedIsNoCopy(Form form) {
    fill(form);
    List.of(other, leaver).forEach(SimNode::kill);
    rig.world.runFor(20_000);
    older.disk().setFailingSyncs(true);

    acceptsDamage = true;
    assertRefused(retire());
    acceptsDamage = false;
    assertRefused(replace());

    older.disk().setFailingSyncs(false);
    rig.world.runFor(2_000);
    assertRetires(replace());
  }

  @ParameterizedTest
  @EnumSource
  void aFileThatHasJustGoneIsNoCopy(Form form) {
    String path = fill(form);
    leaver.kill();
    List.of(older, other).forEach(node -> node.host().disk().delete(path));
    acceptsDamage = true;

    assertRefused(retire());
  }

  @ParameterizedTest
  @EnumSource
  void aHolderWhoseDiskIsFullIsACopy(Form form) {
    fill(form);
    List.of(other, leaver).forEach(SimNode::kill);
    older.disk().setFull(true);
    rig.world.runFor(2_000);

    assertRetires(replace());
  }

  @ParameterizedTest
  @EnumSource
  void rowsCountAsLostOnlyWhileEveryHolderIsUpAndNoneHasThem(Form form) {
    String path = fill(form);
    SimDisk sound = leaver.disk().copy();
    List.of(older, other, leaver).forEach(SimNode::kill);
    List.of(older, other, leaver).forEach(node -> node.disk().lose(path));
    List.of(older, other).forEach(SimNode::start);
    rig.world.runFor(40_000);
    assertThat(rig.repair(older).lostTables()).isEmpty();

    leaver.start();
    rig.world.runFor(60_000);
    assertThat(rig.repair(older).lostTables()).containsExactly(rig.table.id());

    leaver.kill();
    leaver.restore(sound);
    leaver.start();
    rig.settleAndCheck();
    assertThat(rig.repair(older).lostTables()).isEmpty();
  }

  @Test
  void aPlacementGroupWhoseVolumeHasJustGoneIsNoCopy() {
    fill(Form.ARCHIVED);
    leaver.kill();
    List.of(older, other).forEach(node -> node.host().disk().delete(firstVolume(node)));
    acceptsDamage = true;

    assertRefused(retire());
  }

  @Test
  void rowsCountAsLostIfNoHolderHasTheirVolume() {
    fill(Form.ARCHIVED);
    String path = firstVolume(older);
    rig.world.nodes().forEach(SimNode::kill);
    List.of(older, other, leaver).forEach(node -> node.disk().lose(path));
    rig.world.nodes().forEach(SimNode::start);
    rig.world.runFor(120_000);

    assertThat(rig.repair(older).lostTables()).containsExactly(rig.table.id());
  }

  @Test
  void rowsDoNotCountAsLostWhileAHolderOfTheirVolumeIsDown() {
    fill(Form.ARCHIVED);
    String path = firstVolume(older);
    rig.world.nodes().forEach(SimNode::kill);
    List.of(older, other).forEach(node -> node.disk().lose(path));
    rig.world.nodes().stream().filter(node -> !node.equals(leaver)).forEach(SimNode::start);
    rig.world.runFor(50_000);

    assertThat(rig.repair(older).lostTables()).isEmpty();
  }

  private static String firstVolume(SimNode node) {
    return "volumes/" + Collections.min(node.host().disk().list("volumes"));
  }

  @ParameterizedTest
  @CsvSource({"LOG,true", "LOG,false", "SEGMENT,true", "SEGMENT,false", "ARCHIVED,true"})
  void aCopyWhoseDamageIsUnnoticedIsNoCopy(Form form, boolean replaces) {
    String path = fill(form);
    leaver.kill();
    List.of(older, other).forEach(node -> damage(node, path));

    assertRefused(replaces ? replace() : retire());

    leaver.start();
    rig.settleAndCheck();
    leaver.kill();
    assertRetires(replaces ? replace() : retire());
  }

  @ParameterizedTest
  @EnumSource
  void aCopyThatIsSoundOnlyInThePageCacheIsNoCopyUntilItIsMended(Form form) {
    String rows = fill(form);
    String path = form == Form.ARCHIVED ? firstVolume(older) : rows;
    leaver.kill();
    List.of(older, other).forEach(node -> node.disk().decay(path, 40));

    assertRefused(retire());

    rig.world.runFor(60_000);
    assertRetires(retire());
    assertStoredAsCached(older);
  }

  @ParameterizedTest
  @EnumSource
  void theScrubberMendsDamageBeneathThePageCache(Form form) {
    String path = fill(form);
    older.disk().decay(path, 40);

    rig.world.runFor(20_000);

    assertStoredAsCached(older);
  }

  private static void assertStoredAsCached(SimNode node) {
    for (String path : node.disk().names()) {
      try (DiskFile stored = node.host().disk().openUncached(path)) {
        assertThat(stored.readAll()).isEqualTo(node.host().disk().readAll(path));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"SEGMENT,true", "SEGMENT,false", "ARCHIVED,true", "ARCHIVED,false"})
  void oneSoundCopyIsEnoughWhicheverIsReadFirst(Form form, boolean first) {
    String path = fill(form);
    leaver.kill();
    damage(first ? older : other, path);

    assertRetires(replace());
  }

  @ParameterizedTest
  @EnumSource
  void aTableThatIsDroppedDuringTheCheckNeedsNoCopy(Form form) {
    fill(form);
    leaver.kill();
    LedgerState asked = rig.world.await(older.ledger().read());
    rig.world.await(older.ledger().propose(new CatalogCommand.DropTable(rig.table.id())));
    rig.world.runUntil(() -> Rig.files(older).isEmpty() && Rig.files(other).isEmpty(), 600_000);

    MemberCommand entry = check(older.host(), asked, retire());

    assertThat(entry.apply(rig.state()).cluster().isRetired(leaver.id())).isTrue();
  }

  /** As with wide rows on a slow disk, or with a check by each seed of a joining node. */
  @Test
  void aHolderMayTakeSecondsForEachSegmentOfAPlacementGroup() {
    fill(Form.ARCHIVED);
    leaver.kill();
    LedgerState state = rig.world.await(older.ledger().read());

    MemberCommand entry = check(withSlowHolders(), state, replace());

    assertThat(entry.apply(rig.state()).cluster().isRetired(leaver.id())).isTrue();
  }

  @Test
  void aPlacementGroupIsReadWithoutTheVolumesFarFromIt() {
    Holding placementGroup = firstOfManyPlacementGroups();
    List<Volume> volumes = rig.state().extents().archiveOf(placementGroup.table()).volumes();
    String far = "volumes/%d-%d-".formatted(placementGroup.table(), volumes.getLast().number());
    rig.world.nodes().forEach(SimNode::kill);
    for (SimNode node : rig.world.nodes()) {
      node.disk().names().stream().filter(name -> name.startsWith(far)).forEach(node.disk()::lose);
    }
    rig.world.nodes().forEach(SimNode::start);
    rig.world.runFor(5_000);

    assertThat(olderVouchesFor(placementGroup)).isTrue();
  }

  @Test
  void eachSegmentOfEachOfManyPlacementGroupsIsRead() {
    long table = firstOfManyPlacementGroups().table();
    Archive archive = rig.state().extents().archiveOf(table);
    Volumes volumes = new Volumes(older.host(), older.ledger());
    for (Volume volume : archive.volumes()) {
      SegmentList list = rig.world.await(volumes.read(volume));
      int last = list.size() - 1;
      Holding placementGroup =
          Holding.of(table, archive.placementGroups().get(list.placementGroup(last)));
      assertThat(olderVouchesFor(placementGroup)).isTrue();
      damage(older, FileId.segment(table, list.id(last), list.checksum(last)).path());

      assertThat(olderVouchesFor(placementGroup)).isFalse();
      rig.world.runFor(5_000);
    }
  }

  /** A file that has gone puts all the table's placement groups in doubt, as a start does. */
  @Test
  void aHolderInDoubtFetchesNoVolumeToShowItsPlacementGroups() {
    Holding first = firstOfManyPlacementGroups();
    List<Holding> others =
        rig.state().extents().archiveOf(first.table()).placementGroups().values().stream()
            .map(placementGroup -> Holding.of(first.table(), placementGroup))
            .filter(placementGroup -> !placementGroup.equals(first))
            .toList();
    Holding oldest = Collections.min(rig.holdings(), Comparator.comparingLong(Holding::extent));
    older.kill();
    older.start();
    rig.world.runFor(2_500);
    older.host().disk().delete(FileId.of(oldest).path());
    SimNetwork network = older.host().network();
    long messages = network.messages();
    OtherCopies.Ask ask = new OtherCopies.Ask(others, 0, false);

    var shown = rig.world.await(network.call(older.id(), ask, OtherCopies.TIMEOUT_MILLIS));

    assertThat(shown.positions()).hasSameSizeAs(others);
    assertThat(network.messages() - messages).isLessThan(others.size());
  }

  /** There are more volumes than a holder fetches at once. */
  private Holding firstOfManyPlacementGroups() {
    fill(Form.ARCHIVED);
    for (int statement = 0; statement < 32; statement++) {
      rig.world.await(rig.write(older, 30));
    }
    rig.settleAndCheck();
    Archive archive = rig.state().extents().archiveOf(rig.table.id());
    assertThat(archive.volumes()).hasSizeGreaterThan(16);
    return Holding.of(
        rig.table.id(),
        archive.placementGroups().get(archive.volumes().getFirst().placementGroup()));
  }

  private boolean olderVouchesFor(Holding placementGroup) {
    Vouch vouch = new Vouch(placementGroup, rig.state().index());
    return rig.world.await(vouch.ask(older.host(), rig.state(), older.id(), Vouch.TIMEOUT_MILLIS));
  }

  /** As when all nodes restart, and the check begins as soon as the first holder serves. */
  @Test
  void aHolderThatWasStillStartingTakesItsShareOfTheReading() {
    fill(Form.SEGMENT);
    leaver.kill();
    LedgerState state = rig.world.await(older.ledger().read());
    long startedMillis = rig.world.nowMillis() + 2_000;
    Multiset<Integer> reads = HashMultiset.create();
    Map<Integer, CompletableFuture<?>> lastTurns = new HashMap<>();
    Host host =
        withCalls(
            (holder, request, _) -> {
              if (holder == other.id() && rig.world.nowMillis() < startedMillis) {
                return stillStarting();
              }
              reads.add(holder, request instanceof Vouch ? 1 : 0);
              return lastTurns.compute(
                  holder,
                  (_, last) -> last == null ? after(1_000) : last.thenCompose(_ -> after(1_000)));
            });

    MemberCommand entry = check(host, state, replace());

    assertThat(entry.apply(rig.state()).cluster().isRetired(leaver.id())).isTrue();
    assertThat(reads).hasSameSizeAs(rig.holdings());
    assertThat(reads.count(other.id())).isGreaterThanOrEqualTo(reads.size() / 3);
  }

  @Test
  void aHolderThatWasStillStartingNeedNotWaitForAnothersSlowInventory() {
    fill(Form.SEGMENT);
    leaver.kill();
    LedgerState state = rig.world.await(older.ledger().read());
    long beganMillis = rig.world.nowMillis();
    Host host =
        withCalls(
            (holder, _, timeoutMillis) ->
                holder == older.id()
                    ? after(timeoutMillis).thenCompose(_ -> failedFuture(new TimeoutException()))
                    : rig.world.nowMillis() < beganMillis + 2_000
                        ? stillStarting()
                        : completedFuture(true));

    check(host, state, replace());

    assertThat(rig.world.nowMillis() - beganMillis).isLessThan(OtherCopies.TIMEOUT_MILLIS);
  }

  private static CompletableFuture<?> stillStarting() {
    return failedFuture(new WinnowException(SqlState.UNAVAILABLE, "the node is still starting"));
  }

  /** Where processors are short, a holder's repair thread waits about a second for each turn. */
  @Test
  void aJoinWaitsBehindABusyHoldersOtherWorkOnlyAFewTimes() {
    fill(Form.SEGMENT);
    leaver.kill();
    LedgerState state = rig.world.await(older.ledger().read());
    long beganMillis = rig.world.nowMillis();

    check(withCalls((_, _, _) -> after(1_000)), state, replace());

    assertThat(rig.world.nowMillis() - beganMillis).isLessThan(4_000);
  }

  private CompletableFuture<?> after(long millis) {
    CompletableFuture<Boolean> passed = new CompletableFuture<>();
    rig.world.after(millis, () -> passed.complete(true));
    return passed;
  }

  /** A host whose calls time out unless they allow 8 s for each segment that is read. */
  private Host withSlowHolders() {
    return withCalls(
        (_, request, timeoutMillis) ->
            request instanceof Vouch vouch && timeoutMillis < 8_000L * vouch.holding().rows() / 30
                ? failedFuture(new TimeoutException())
                : completedFuture(true));
  }

  /** A call is sent once its future is complete, or else fails with it. */
  private interface Gate {
    CompletableFuture<?> pass(int holder, Request<?> request, long timeoutMillis);
  }

  private Host withCalls(Gate gate) {
    Host host = older.host();
    Network gated =
        Reflection.newProxy(
            Network.class,
            (_, _, arguments) -> {
              int holder = (int) arguments[0];
              Request<?> request = (Request<?>) arguments[1];
              long timeoutMillis = (long) arguments[2];
              return gate.pass(holder, request, timeoutMillis)
                  .thenCompose(_ -> host.network().call(holder, request, timeoutMillis));
            });
    return Reflection.newProxy(
        Host.class,
        (_, method, arguments) ->
            method.getName().equals("network") ? gated : method.invoke(host, arguments));
  }

  /** At the same place on each node, so that no copy can mend another. */
  private static void damage(SimNode node, String path) {
    byte[] bytes = node.host().disk().readAll(path);
    int last = bytes.length - 1;
    while (bytes[last] == 0) {
      last--;
    }
    int at = path.endsWith(".seg") ? last / 2 : last;
    try (DiskFile file = node.host().disk().open(path)) {
      file.write(at, new byte[] {(byte) (bytes[at] ^ 0x55)}, 0, 1);
    }
  }

  /** Returns the path of the oldest extent. */
  private String fill(Form form) {
    String volume = form == Form.ARCHIVED ? "2" : "1024";
    rig =
        new Rig(
            1,
            6,
            Map.of(
                "extent.rows", "30", "store.volumeSegments", volume, "scrub.pauseMillis", "1000"));
    older = rig.node(3);
    other = rig.node(4);
    leaver = rig.node(5);
    oldDisk = older.disk().copy();
    for (int statement = 0; statement < (form == Form.LOG ? 1 : 12); statement++) {
      rig.world.await(rig.write(older, form == Form.LOG ? 5 : 30));
    }
    rig.settleAndCheck();
    Holding oldest =
        rig.holdings().stream().min(Comparator.comparingLong(Holding::extent)).orElseThrow();
    assertThat(oldest.holders()).containsExactlyInAnyOrder(older.id(), other.id(), leaver.id());
    assertThat(oldest.isSegment()).isEqualTo(form != Form.LOG);
    assertThat(rig.state().extents().mayHaveArchived(oldest.table(), oldest.extent()))
        .isEqualTo(form == Form.ARCHIVED);
    return FileId.of(oldest).path();
  }

  private void comeBackOlderAndAlone() {
    List.of(older, other, leaver).forEach(SimNode::kill);
    older.restore(oldDisk);
    older.start();
    rig.world.runFor(5_000);
  }

  private MemberCommand retire() {
    return new MemberCommand.SetPhase(leaver.id(), Member.Phase.RETIRED);
  }

  private MemberCommand replace() {
    return new MemberCommand.Join(99, rig.state().cluster().member(leaver.id()).place());
  }

  private void assertRefused(MemberCommand change) {
    assertThatThrownBy(() -> entryFor(change))
        .hasMessageContainingAll("would retire", "table \"t\"");
  }

  private void assertRetires(MemberCommand change) {
    assertThat(entryFor(change).apply(rig.state()).cluster().isRetired(leaver.id())).isTrue();
  }

  private MemberCommand entryFor(MemberCommand change) {
    LedgerState state = rig.world.await(older.ledger().read());
    return check(older.host(), state, change);
  }

  private MemberCommand check(Host host, LedgerState state, MemberCommand change) {
    Executor later = task -> rig.world.after(OtherCopies.ASKING_PAUSE_MILLIS, task);
    return rig.world.await(OtherCopies.secure(host, later, state, change, acceptsDamage));
  }
}
