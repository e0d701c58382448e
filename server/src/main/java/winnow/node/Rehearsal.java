package winnow.node;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Machine;
import winnow.base.host.Settings;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Order;
import winnow.cluster.overlay.Routes;
import winnow.cluster.raft.log.RaftFolder;
import winnow.door.session.Session;
import winnow.door.session.role.Login;
import winnow.node.rehearsal.Drill;
import winnow.node.rehearsal.ScratchDisk;
import winnow.query.exec.Execution;
import winnow.query.exec.Workspace;
import winnow.query.plan.Bindings;
import winnow.query.read.ReportDrill;

/**
 * Warms a node up while no rows flow. In a large cluster the first rows wait for the slowest of
 * hundreds of nodes to load, link and compile the data path. Nothing depends on it: it ends as soon
 * as a load begins, and a failure is only logged.
 */
public final class Rehearsal {
  /** Of its folder and all its threads. */
  static final String NAME = "rehearsal";

  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
  private static final long LEAST_HEAP_BYTES = 80 << 20;
  private static final long WATCH_MILLIS = 200;

  /** A node that restarts into a running cluster has its ledger by then. */
  private static final long LEDGER_MILLIS = 2000;

  private static final Login LOGIN = new Login("winnow", null);
  private static final Duration QUIET = Duration.ofSeconds(1);

  private static final boolean OPTIMISES =
      !System.getProperty("java.vm.info").contains("emulated-client");

  /** The quick compiler is done long before the optimising one, which small nodes do not run. */
  private static final Duration BUDGET = Duration.ofSeconds(OPTIMISES ? 40 : 4);

  /** Bounds the scratch folder, at about 100 MB. */
  private static final long MAX_KEYS = 1_000_000;

  /** A few rows are someone trying the cluster out, and not yet its load. */
  private static final long TRIAL_ROWS = 100;

  /** No more rows are numbered while a key index is rebuilt, but the cores are not idle then. */
  private static final long STANDSTILL_MILLIS = 2000;

  /**
   * With these, a node of a small cluster rehearses too: its heaviest feed is as late as its code
   * is cold.
   */
  private static final int SPARE_CORES = 8;

  private final Host host;
  private final Path folder;
  private final CompletableFuture<String> ended = new CompletableFuture<>();
  private final AtomicBoolean begun = new AtomicBoolean();
  private volatile boolean running;
  private volatile boolean hasLedger;
  private long looksWithRowsWaiting;

  Rehearsal(Host host, Path nodeFolder) {
    this.host = host;
    this.folder = nodeFolder.resolve(NAME);
  }

  /** Deletes what an earlier start has left, and begins the {@link LoadDrills} on spare cores. */
  public static Rehearsal prepare(Host host, Path nodeFolder) {
    Rehearsal rehearsal = new Rehearsal(host, nodeFolder);
    rehearsal.clear();
    delete(nodeFolder.resolve(LoadDrills.FOLDER));
    if (host.memoryBytes() >= LEAST_HEAP_BYTES && rehearsal.hasCoresToSpare()) {
      var _ = new LoadDrills(host.disk(), rehearsal.ended::isDone).start(nodeFolder);
    }
    if (host.memoryBytes() >= LEAST_HEAP_BYTES && !host.disk().exists(RaftFolder.ROOT)) {
      rehearsal.awaitVoters(host.loop(NAME), 0);
    }
    return rehearsal;
  }

  /**
   * After a large cluster has stopped, its voters take many seconds to agree. The other nodes are
   * idle meanwhile, and the load comes back the moment that they serve.
   */
  private void awaitVoters(Loop loop, long waitedMillis) {
    if (hasLedger) {
      return;
    } else if (waitedMillis >= LEDGER_MILLIS) {
      begin(true, true);
      return;
    }
    long countedMillis = host.patience().isLargeCluster() ? WATCH_MILLIS : 0;
    loop.after(WATCH_MILLIS, () -> awaitVoters(loop, waitedMillis + countedMillis));
  }

  private void begin(boolean atOnce, boolean large) {
    if (!begun.getAndSet(true)) {
      running = true;
      Thread.ofPlatform().name(NAME).daemon().start(() -> rehearseAndClear(atOnce, large));
    }
  }

  /**
   * Rehearses once, if the node has many cores, or its cluster is or becomes large before a load
   * begins.
   */
  public void whenDue(Ledger ledger) {
    hasLedger = true;
    Gauge.builder("winnow.rehearsing", () -> running ? 1 : 0).register(host.meters());
    if (host.memoryBytes() >= LEAST_HEAP_BYTES) {
      if (hasCoresToSpare()) {
        Thread.ofPlatform().name(NAME).daemon().start(this::drillReports);
      }
      watch(host.loop(NAME), ledger, new Routes(host, ledger), ledger.state().order().numbered());
    }
  }

  private void watch(Loop loop, Ledger ledger, Routes routes, long numbered) {
    Order order = ledger.state().order();
    looksWithRowsWaiting = order.uncovered().isEmpty() ? 0 : looksWithRowsWaiting + 1;
    if (order.numbered() - numbered > TRIAL_ROWS) {
      ended.complete("rows have come");
    } else if (looksWithRowsWaiting > 0) {
      if (begun.get() && looksWithRowsWaiting * WATCH_MILLIS > STANDSTILL_MILLIS) {
        ended.complete("rows waited for their verdicts");
      }
    } else if (!routes.isDirect() || hasCoresToSpare()) {
      begin(numbered == 0, !routes.isDirect());
    }
    if (!ended.isDone()) {
      loop.after(WATCH_MILLIS, () -> watch(loop, ledger, routes, numbered));
    }
  }

  private boolean hasCoresToSpare() {
    return OPTIMISES && host.cores() >= SPARE_CORES;
  }

  private void rehearseAndClear(boolean atOnce, boolean large) {
    try {
      // A node that has restarted into a busy cluster finds that out first.
      Thread.sleep(atOnce ? Duration.ZERO : QUIET);
      if (!ended.isDone()) {
        long keys = rehearse(BUDGET, large);
        LOG.info("Rehearsed with {} rows, until {}", keys, ended.join());
      }
    } catch (RuntimeException | InterruptedException failure) {
      ended.complete(failure.toString());
      LOG.info("The rehearsal ended early: {}", ended.join());
    } finally {
      clear();
      running = false;
    }
  }

  /**
   * This takes about a second of one spare core, so it goes on when a load begins. It counts its
   * groups.
   */
  long drillReports() {
    ReportDrill reports = new ReportDrill();
    long groups = 0;
    try (ScratchDisk disk = new ScratchDisk(host.disk(), NAME);
        Machine apart =
            new Machine(
                disk, host.network(), Settings.DEFAULTS, new SimpleMeterRegistry(), _ -> {})) {
      Workspace workspace = new Workspace(apart);
      for (int step = 0; step < ReportDrill.STEPS; step++) {
        try (Execution execution = workspace.open(Bindings.NONE)) {
          groups += reports.step(execution);
        }
      }
    }
    return groups;
  }

  /** Goes on until the whole process has used so much processor time, and returns its rows. */
  long rehearse(Duration budget, boolean large) {
    Duration until = processorTime().plus(budget);
    try (ScratchCluster cluster =
            new ScratchCluster(host, large, bug -> ended.complete(bug.toString()));
        Session session = cluster.start().open(LOGIN, Map.of(), _ -> {})) {
      var _ = ended.thenRun(session::cancel);
      Drill drill = new Drill(session);
      while (!ended.isDone()) {
        drill.step();
        if (!large) {
          drill.smallStatements();
        }
        if (drill.keys() >= MAX_KEYS || processorTime().compareTo(until) >= 0) {
          ended.complete("its budget was spent");
        }
      }
      return drill.keys();
    }
  }

  private static Duration processorTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  void clear() {
    delete(folder);
  }

  static void delete(Path folder) {
    try {
      if (Files.exists(folder)) {
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException failure) {
      LOG.warn("Could not delete {}: {}", folder, failure.toString());
    }
  }
}
