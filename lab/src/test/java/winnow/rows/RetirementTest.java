package winnow.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import winnow.base.host.DiskFile;
import winnow.base.host.Host;
import winnow.base.host.Network;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.OtherCopies;
import winnow.cluster.ledger.Vouch;
import winnow.rows.store.FileId;
import winnow.sim.SimDisk;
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
  void aLotWhoseVolumeHasJustGoneIsNoCopy() {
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

    MemberCommand entry = rig.world.await(OtherCopies.secure(older.host(), asked, retire(), false));

    assertThat(entry.apply(rig.state()).cluster().isRetired(leaver.id())).isTrue();
  }

  /** As with wide rows on a slow disk, or with a check by each seed of a joining node. */
  @Test
  void aHolderMayTakeSecondsForEachSegmentOfALot() {
    fill(Form.ARCHIVED);
    leaver.kill();
    LedgerState state = rig.world.await(older.ledger().read());

    MemberCommand entry =
        rig.world.await(OtherCopies.secure(withSlowHolders(), state, replace(), false));

    assertThat(entry.apply(rig.state()).cluster().isRetired(leaver.id())).isTrue();
  }

  /** A host whose calls time out unless they allow 8 s for each segment that is read. */
  private Host withSlowHolders() {
    Host host = older.host();
    Network slow =
        Reflection.newProxy(
            Network.class,
            (_, method, arguments) ->
                arguments[1] instanceof Vouch vouch
                        && (long) arguments[2] < 8_000L * vouch.holding().rows() / 30
                    ? CompletableFuture.failedFuture(new TimeoutException())
                    : method.invoke(host.network(), arguments));
    return Reflection.newProxy(
        Host.class,
        (_, method, arguments) ->
            method.getName().equals("network") ? slow : method.invoke(host, arguments));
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
    return rig.world.await(OtherCopies.secure(older.host(), state, change, acceptsDamage));
  }
}
