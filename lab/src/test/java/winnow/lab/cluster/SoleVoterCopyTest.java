package winnow.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.StatedLimit;
import winnow.node.NodeConfig;
import winnow.tools.cli.Main;

/** A sole voter needs nobody's answer, and neither does a copy of its folder. */
@Timeout(240)
class SoleVoterCopyTest {
  private ProcessCluster original;
  private ProcessCluster copy;

  @BeforeEach
  void copyDuringAPause(@TempDir Path dir) throws Exception {
    original = ProcessCluster.start(dir.resolve("original"), 1);
    Path other = Files.createDirectory(dir.resolve("copy"));
    copy = new ProcessCluster(other, 1, ProcessCluster.freePort(1), Map.of());
    try (Client client = new Client(original.endpoints(), 0, 30)) {
      client.execute("CREATE TABLE t (id bigint PRIMARY KEY, sent_to text)");
    }
    original.pauseWholly(0);
    Folders.copy(original.folder(0), copy.folder(0));
  }

  @AfterEach
  void stopBoth() {
    Stream.of(original, copy).filter(Objects::nonNull).forEach(ProcessCluster::close);
  }

  @Test
  void theCopyWaitsWhileTheOriginalIsPausedAndEndsWhenThatGoesOn() throws Exception {
    FutureTask<?> starting = startUntilItWaits(copy);
    original.resume(0);

    assertThatThrownBy(starting::get).hasMessageContaining("already runs at");
    assertThat(winnerAfterInsert(original, "original")).containsExactly("original");
  }

  @Test
  void theOriginalDoesNotStartAgainOnTheMachineOfItsCopy() throws Exception {
    original.kill(0);
    copy.up("768m", List.of());
    winnerAfterInsert(copy, "copy");

    assertThatThrownBy(() -> original.start(0)).hasMessageContaining("its copy " + copy.folder(0));
    copy.kill(0);
    assertThatThrownBy(() -> original.start(0)).hasMessageContaining("its copy " + copy.folder(0));

    copy.start(0);
    assertThat(winnerAfterInsert(copy, "again")).containsExactly("copy");
  }

  @Test
  void aCopyDoesNotStartIfTheOriginalHasGoneOn() throws Exception {
    lengthenAndKillTheOriginal();

    assertThatThrownBy(() -> copy.up("768m", List.of()))
        .hasMessageContaining("its copy " + original.folder(0));
    original.start(0);
    assertThat(winnerAfterInsert(original, "original")).containsExactly("original");
  }

  @Test
  void theMarkLastsThoughBothFoldersAreMovedOn() throws Exception {
    original.kill(0);
    copy.up("768m", List.of());
    copy.kill(0);
    Files.move(copy.folder(0), copy.dir().resolve("elsewhere"));
    assertThatThrownBy(() -> original.start(0)).hasMessageContaining("its copy " + copy.folder(0));

    Path moved = Files.move(original.dir(), original.dir().resolveSibling("third"));
    try (var third = new ProcessCluster(moved, 1, ProcessCluster.freePort(1), Map.of())) {
      assertThatThrownBy(() -> third.up("768m", List.of()))
          .hasMessageContaining("its copy " + copy.folder(0));
    }
  }

  @Test
  void aCopyFindsTheOriginalThoughTheEarlierReleaseNotedNoPath() throws Exception {
    original.kill(0);
    forgetPaths();
    winnerAfterInsert(copy.up("768m", List.of()), "copy");
    copy.kill(0);
    Files.move(copy.folder(0), copy.dir().resolve("elsewhere"));

    assertThatThrownBy(() -> original.start(0)).hasMessageContaining("its copy " + copy.folder(0));
  }

  @Test
  void suchACopyDoesNotStartIfTheOriginalHasGoneOn() throws Exception {
    lengthenAndKillTheOriginal();
    forgetPaths();

    assertThatThrownBy(() -> copy.up("768m", List.of()))
        .hasMessageContaining("its copy " + original.folder(0));
  }

  @Test
  void anOriginalThatCouldNotBeMarkedFindsItsCopyOnTheSameMachine() throws Exception {
    original.kill(0);
    Path away = Files.move(original.dir(), original.dir().resolveSibling("away"));
    winnerAfterInsert(copy.up("768m", List.of()), "copy");
    Files.move(away, original.dir());

    assertThatThrownBy(() -> original.start(0)).hasMessageContaining("its copy " + copy.folder(0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"db2", "/mnt/new disk"})
  void theFirstCopyInReachTakesAnOperatorsMarkForItsOwn(String words) throws Exception {
    original.kill(0);
    Path third = Files.createDirectory(original.dir().resolveSibling("third"));
    try (var second = new ProcessCluster(third, 1, ProcessCluster.freePort(1), Map.of())) {
      Folders.copy(original.folder(0), second.folder(0));
      assertThat(Main.commandLine().execute("mark-moved", "" + original.folder(0), "--to", words))
          .isZero();

      assertThat(winnerAfterInsert(copy.up("768m", List.of()), "copy")).containsExactly("copy");
      copy.kill(0);
      Files.move(copy.folder(0), copy.dir().resolve("elsewhere"));

      assertThatThrownBy(() -> second.up("768m", List.of()))
          .hasMessageContaining("its copy " + copy.folder(0));
      assertThatThrownBy(() -> original.start(0))
          .hasMessageContaining("its copy " + copy.folder(0));
    }
  }

  /** As 0.7.0 leaves its folders. */
  private void forgetPaths() throws IOException {
    Files.delete(original.folder(0).resolve("ledger/home"));
    Files.delete(copy.folder(0).resolve("ledger/home"));
  }

  /** Neither's path exists while the other runs, as on two machines. */
  private List<String> winnerOnACopyOutOfReach() throws Exception {
    Path away = Files.move(original.dir(), original.dir().resolveSibling("away"));
    List<String> winner = winnerAfterInsert(copy.up("768m", List.of()), "copy");
    copy.kill(0);
    Files.move(copy.folder(0), copy.dir().resolve("elsewhere"));
    Files.move(away, original.dir());
    return winner;
  }

  @Test
  void aKeyHasOneWinnerThoughTheOriginalStartsAgainAfterACopyOutOfReach() throws Exception {
    original.kill(0);
    Set<String> winners = new HashSet<>(winnerOnACopyOutOfReach());

    StatedLimit.shows(
        "the winners of one key",
        () -> {
          original.start(0);
          winners.addAll(winnerAfterInsert(original, "original"));
          assertThat(winners).as("the winners of one key").hasSize(1);
        });
  }

  @Test
  void aPlannedMoveMarksTheFolderThatItsCopyCannotReach() throws Exception {
    String[] mark = {"mark-moved", original.folder(0).toString(), "--to", "db2"};
    assertThat(Main.commandLine().execute(mark)).isNotZero();
    original.kill(0);
    assertThat(Main.commandLine().execute(mark)).isZero();

    assertThat(winnerOnACopyOutOfReach()).containsExactly("copy");
    assertThatThrownBy(() -> original.start(0)).hasMessageContaining("its copy db2");
  }

  @Test
  void theCurrentFolderStartsAfterAnOlderOneHasOnlyWaited() throws Exception {
    original.kill(0);
    try (var _ =
            new ServerSocket(
                originalPort() + NodeConfig.LINK_PORT_OFFSET,
                50,
                InetAddress.getLoopbackAddress());
        var older = new ProcessCluster(copy.dir(), 1, ProcessCluster.freePort(1), Map.of())) {
      assertThat(startUntilItWaits(older).isDone()).isFalse();
    }

    original.start(0);
    assertThat(winnerAfterInsert(original, "original")).containsExactly("original");
  }

  @Test
  void aKeyKeepsItsWinnerAfterTheCopyServedAtTheSameAddress() throws Exception {
    lengthenAndKillTheOriginal();
    Path aside = Files.move(original.folder(0), original.dir().resolve("aside"));
    try (var inItsPlace = new ProcessCluster(copy.dir(), 1, originalPort(), Map.of())) {
      winnerAfterInsert(inItsPlace.up("768m", List.of()), "copy");
    }
    Files.move(aside, original.folder(0));

    assertThatThrownBy(() -> original.start(0)).hasMessageContaining("its copy " + copy.folder(0));

    Files.move(original.folder(0), aside);
    Folders.copy(copy.folder(0), original.folder(0));
    original.start(0);
    assertThat(winnerAfterInsert(original, "original")).containsExactly("copy");
  }

  @Test
  void aCopyFromJustBeforeTheLastRowDoesNotStart() throws Exception {
    original.resume(0);
    winnerAfterInsert(original, "original");
    original.kill(0);

    try (var inItsPlace = new ProcessCluster(copy.dir(), 1, originalPort(), Map.of())) {
      assertThatThrownBy(() -> inItsPlace.up("768m", List.of()))
          .hasMessageContaining("its copy " + original.folder(0));
    }
  }

  private int originalPort() {
    return HostAndPort.fromString(original.endpoints().hosts().getFirst()).getPort();
  }

  private void lengthenAndKillTheOriginal() throws Exception {
    original.resume(0);
    try (Client client = new Client(original.endpoints(), 0, 30)) {
      for (int table = 0; table < 100; table++) {
        client.execute("CREATE TABLE more_" + table + " (id int PRIMARY KEY)");
      }
    }
    original.restart(0, 0);
    original.kill(0);
  }

  private static FutureTask<?> startUntilItWaits(ProcessCluster cluster) throws Exception {
    FutureTask<?> starting = new FutureTask<>(() -> cluster.up("768m", List.of()));
    Thread.ofPlatform().daemon().start(starting);
    Path log = cluster.dir().resolve("node-0.log");
    while (!starting.isDone()
        && !(Files.exists(log) && Files.readString(log).contains("Waiting for the end of"))) {
      Thread.sleep(50);
    }

    return starting;
  }

  private static List<String> winnerAfterInsert(ProcessCluster cluster, String name)
      throws SQLException {
    try (Client client = new Client(cluster.endpoints(), 0, 30)) {
      client.execute("INSERT INTO t VALUES (1, '" + name + "')");
      return client.rows("SELECT sent_to FROM t");
    }
  }
}
