package winnow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.pcollections.TreePMap;
import winnow.base.host.LocalDisk;
import winnow.base.host.Loop;
import winnow.base.host.Machine;
import winnow.base.host.Settings;
import winnow.base.net.NettyNetwork;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Order;
import winnow.cluster.ledger.Replica;
import winnow.cluster.ledger.Round;
import winnow.door.session.role.Login;
import winnow.node.rehearsal.Drill;
import winnow.node.rehearsal.MemoryLedger;

/** A node only logs a rehearsal's failure, so it is here that one shows. */
@Timeout(120)
class RehearsalTest {
  private final List<Throwable> broken = new CopyOnWriteArrayList<>();
  @TempDir Path folder;
  private Machine host;

  @BeforeEach
  void makeHostWithoutNetwork() {
    host =
        new Machine(
            new LocalDisk(folder), null, Settings.DEFAULTS, new SimpleMeterRegistry(), broken::add);
  }

  @Test
  void theDrillGoesThroughJudgingAndFreezing() {
    try (ScratchCluster cluster = new ScratchCluster(host, true, broken::add)) {
      var sessions = cluster.start();
      Drill drill = new Drill(sessions.open(new Login("winnow", null), Map.of(), _ -> {}));
      while (sessions.ledger().state().extents().holderSets().isEmpty()) {
        drill.step();
      }

      assertThat(drill.run("SELECT count(*) FROM t")).isEqualTo("" + drill.keys());
      assertThat(drill.run("SELECT count(*) > 0 FROM excluded.t")).isEqualTo("t");
    }
    assertThat(broken).isEmpty();
  }

  @Test
  void aSmallClustersDrillMakesARoundForEachStatement() {
    try (ScratchCluster cluster = new ScratchCluster(host, false, broken::add)) {
      var sessions = cluster.start();
      Drill drill = new Drill(sessions.open(new Login("winnow", null), Map.of(), _ -> {}));
      drill.smallStatements();

      assertThat(drill.run("SELECT count(*) FROM t")).isEqualTo("" + drill.keys());
      assertThat(sessions.ledger().state().order().nextRound()).isGreaterThanOrEqualTo(40);
    }
    assertThat(broken).isEmpty();
  }

  @Test
  void theDrillReadsEachOfItsProjections() {
    try (ScratchCluster cluster = new ScratchCluster(host, true, broken::add)) {
      Drill drill = new Drill(cluster.start().open(new Login("winnow", null), Map.of(), _ -> {}));
      for (String report : Drill.REPORTS.subList(1, Drill.REPORTS.size())) {
        do {
          drill.step();
        } while (!drill.run("EXPLAIN ANALYZE " + report).contains("kept groups on node"));
      }
    }
    assertThat(broken).isEmpty();
  }

  @Test
  void theDrillOfReportsGoesThroughBothScans() {
    assertThat(new Rehearsal(host, folder).drillReports()).isPositive();
  }

  @Test
  void theDrillsOfALoadFreezeRowsAndFindResends() {
    LoadDrills drills = new LoadDrills(host.disk(), () -> false);

    assertThat(drills.drillRows()).isPositive();
    assertThat(drills.drillKeys()).isPositive();
  }

  @Test
  void theyEndWhenRowsComeAndLeaveNoFile() {
    AtomicInteger looks = new AtomicInteger();

    new LoadDrills(host.disk(), () -> looks.incrementAndGet() > 4).start(folder).join();

    assertThat(looks).hasValue(6);
    assertThat(folder).isEmptyDirectory();
    assertThat(hasOpenFiles()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRehearsalLeavesNoThreadAndNoFile(boolean large) throws Exception {
    Rehearsal rehearsal = new Rehearsal(host, folder);

    assertThat(rehearsal.rehearse(Duration.ofSeconds(1), large)).isPositive();
    while (Thread.getAllStackTraces().keySet().stream()
        .anyMatch(thread -> thread.getName().startsWith(Rehearsal.NAME))) {
      Thread.sleep(10);
    }
    rehearsal.clear();
    assertThat(folder).isEmptyDirectory();
    assertThat(hasOpenFiles()).isFalse();
  }

  @Test
  void aTaskThatRunsWhenTheRehearsalEndsStillHasItsFiles() {
    Thread closer = Thread.currentThread();
    CompletableFuture<Void> running = new CompletableFuture<>();
    CompletableFuture<Void> closing = new CompletableFuture<>();
    CompletableFuture<Boolean> hadFiles = new CompletableFuture<>();
    try (ScratchCluster cluster = new ScratchCluster(host, true, broken::add)) {
      var sessions = cluster.start();
      new Drill(sessions.open(new Login("winnow", null), Map.of(), _ -> {})).step();
      ((MemoryLedger) sessions.ledger())
          .loop()
          .execute(
              () -> {
                running.complete(null);
                closing.join();
                // The closer waits for this task or, if it has closed all, for its outcome.
                while (closer.getState() != Thread.State.WAITING) {
                  Thread.onSpinWait();
                }
                hadFiles.complete(hasOpenFiles());
              });
      running.join();
      closing.complete(null);
    }
    assertThat(hadFiles.join()).isTrue();
  }

  @Test
  void aLargeClustersNodeRehearsesWhileItWaitsForTheVoters() throws InterruptedException {
    try (NettyNetwork network = new NettyNetwork("127.0.0.1:0", null, new SimpleMeterRegistry());
        Machine node =
            new Machine(
                new LocalDisk(folder),
                network,
                Settings.DEFAULTS,
                new SimpleMeterRegistry(),
                broken::add)) {
      network.patience().setLargeCluster(true);
      Rehearsal rehearsal = Rehearsal.prepare(node, folder);
      while (!Files.exists(folder.resolve(Rehearsal.NAME))) {
        Thread.sleep(10);
      }

      Loop loop = node.loop("ledger");
      MemoryLedger ledger = new MemoryLedger(1, loop, new Replica(loop));
      rehearsal.whenDue(ledger);
      number(ledger, 1000);
      while (node.meters().get("winnow.rehearsing").gauge().value() > 0) {
        Thread.sleep(10);
      }
      assertThat(broken).isEmpty();
    }
  }

  @Test
  void noneBeginsWhileRowsAwaitTheirVerdicts() throws InterruptedException {
    Settings large = new Settings(Map.of("judge.directNodes", "-1"));
    try (Machine node =
        new Machine(new LocalDisk(folder), null, large, new SimpleMeterRegistry(), broken::add)) {
      Loop loop = node.loop("ledger");
      MemoryLedger ledger = new MemoryLedger(1, loop, new Replica(loop));
      number(ledger, 10);
      new Rehearsal(node, folder).whenDue(ledger);
      Gauge rehearsing = node.meters().get("winnow.rehearsing").gauge();
      double atFirst = rehearsing.value();
      number(ledger, 1000);
      while (rehearsing.value() > 0) {
        Thread.sleep(10);
      }

      assertThat(atFirst).as("rehearsing").isZero();
    }
  }

  private static void number(MemoryLedger ledger, long rows) {
    LedgerState state = LedgerState.EMPTY.at(rows);
    Round round = new Round(0, 0, rows, List.of(), state.keyMap());
    LedgerState next = state.with(new Order(rows, 0, 0, 1, List.of(round), TreePMap.empty()));
    CompletableFuture.runAsync(() -> ledger.replica().install(next), ledger.loop()).join();
  }

  private boolean hasOpenFiles() {
    return Arrays.stream(Path.of("/proc/self/fd").toFile().listFiles())
        .anyMatch(descriptor -> target(descriptor.toPath()).startsWith(folder));
  }

  private static Path target(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor);
    } catch (IOException closedSince) {
      return descriptor;
    }
  }
}
