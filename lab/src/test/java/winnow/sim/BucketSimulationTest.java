package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Settings;
import winnow.base.row.Type;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Storage;
import winnow.door.bucket.Checkpointer;
import winnow.lab.Simulate;

/** Checkpoints are whole and right, whatever the nodes and the store do. */
class BucketSimulationTest {
  /** Three nodes that write, and back up to a store that others may share. */
  private static final class Site {
    final Map<SimHost, Services> services = new HashMap<>();
    final World world;
    final BackupClients backups;
    final Clients clients;

    Site(long seed, SimStore store) {
      this(seed, store, "300");
    }

    Site(long seed, SimStore store, String checkpointMillis) {
      Map<String, Integer> outcomes = new TreeMap<>();
      var settings =
          new Settings(Map.of("storage.checkpointMillis", checkpointMillis, "extent.rows", "200"));
      world = new World(seed, settings, this::start);
      backups = new BackupClients(world, outcomes);
      world.addNodes(3);
      clients = new Clients(new Requests(world, services, outcomes), Type.INT8);
      backups.setStorage(store);
      world.runFor(100);
    }

    void start(SimHost host, Ledger ledger) {
      services.put(host, Services.start(host, ledger));
      backups.startOn(host, ledger, services.get(host));
    }

    void write(int node) {
      var _ = clients.write(world.nodes().get(node));
      world.runFor(50);
    }

    Storage storage() {
      return Storage.in(world.consensus().state());
    }

    void review() {
      SimNode node = world.nodes().getFirst();
      world.await(backups.scanAll(node, services.get(node.host())));
      backups.review();
    }
  }

  @Test
  void everyRecordedCheckpointRestoresRightOrIsRefused() {
    Map<String, Long> totals = new ConcurrentSkipListMap<>();
    int threads = Runtime.getRuntime().availableProcessors();
    assertThat(Simulate.run(Simulation.FIRST_BACKING_UP_SEED, 24, 0, threads, totals)).isEmpty();
    for (SimStore.Fault fault : SimStore.Fault.values()) {
      assertThat(totals.get("store " + fault)).isGreaterThan(20);
    }
    for (String kind : List.of("segments", "stubs", "tails", "pages")) {
      assertThat(totals.get("saved " + kind)).isGreaterThan(20);
    }
    assertThat(totals.get("checkpoints restored")).isGreaterThan(100);
    assertThat(totals.get("checkpoints failed")).isGreaterThan(20);
  }

  @Test
  void coldRowsGiveTheSameAnswersOrARefusal() {
    Map<String, Long> totals = new ConcurrentSkipListMap<>();
    int threads = Runtime.getRuntime().availableProcessors();
    assertThat(Simulate.run(Simulation.FIRST_COOLING_SEED, 4, 0, threads, totals)).isEmpty();
    assertThat(totals.get("cold entries")).isGreaterThan(20);
    assertThat(totals.get("cold stubs")).isGreaterThan(1000);
  }

  @Test
  void anObjectThatHasGoneBadIsReplacedBeforeItsRowsGoCold() {
    SimStore store = new SimStore(new SplittableRandom(1), new TreeMap<>());
    Site site = new Site(1, store, "3600000");
    store.setDown(true);
    IntStream.range(0, 200).forEach(step -> site.write(step % 3));
    site.world.runFor(5_000);
    ColdTables cold = new ColdTables(site.world, site.backups, new TreeMap<>());
    store.setDown(false);
    // The checkpoint's own read-back is over by then.
    site.world.runUntil(() -> !store.names("checkpoints/").isEmpty(), 20_000);
    List<String> segments = store.names("segments/");
    assertThat(segments).hasSizeGreaterThan(3);
    segments.forEach(store::decay);
    site.world.runUntil(() -> !site.storage().cold().isEmpty() && cold.uncut().isEmpty(), 20_000);
    site.review();
  }

  /** Equal seeds make equal clusters, until one of them gets another leadership. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void ofTwoCopiesOfAClusterOneKeepsTheChainAndTheOtherRaisesAnAlarm(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SimStore shared = new SimStore(random.split(), new TreeMap<>());
    shared.setDown(true);
    List<Site> sites = List.of(new Site(seed, shared), new Site(seed, shared));
    sites.forEach(site -> new ColdTables(site.world, site.backups, new TreeMap<>()));
    Consensus cloned = sites.getLast().world.consensus();
    cloned.goBackTo(cloned.position());
    shared.setDown(false);
    shared.setFaultOdds(8);
    for (int step = 0; step < 600; step++) {
      shared.setFaultOdds(step < 300 ? 8 : 0);
      sites.get(random.nextInt(2)).write(random.nextInt(3));
    }
    sites.forEach(site -> site.world.runFor(10_000));

    assertThat(sites).filteredOn(site -> site.backups.behind().isEmpty()).hasSize(1);
    for (Site site : sites) {
      var alarm =
          Checkpointer.alarm(site.world.nodes().getFirst().host(), site.world.consensus().state());
      assertThat(alarm.filter(text -> text.contains("a copy of this cluster")).isPresent())
          .isEqualTo(!site.backups.behind().isEmpty())
          .isEqualTo(site.storage().cold().isEmpty());
      site.review();
    }
  }

  @Test
  void aStoreThatFailsOneRequestInTenEndsFewTries() {
    SimStore store = new SimStore(new SplittableRandom(1), new TreeMap<>());
    Site site = new Site(1, store);
    IntStream.range(0, 400).forEach(step -> site.write(step % 3));
    site.world.runUntil(() -> site.backups.behind().isEmpty(), 5_000);
    long before = site.storage().last().number();
    store.setFailureOdds(10);

    IntStream.range(0, 400).forEach(step -> site.write(step % 3));

    assertThat(site.storage().last().number() - before).isGreaterThan(15);
    site.review();
  }

  @Test
  void tenMinutesWithoutTheStoreDelayNoRowAndEndInAnAlarmThatClears() {
    SimStore store = new SimStore(new SplittableRandom(1), new TreeMap<>());
    Site site = new Site(1, store);
    site.write(0);
    site.world.runUntil(() -> site.backups.behind().isEmpty(), 5_000);
    store.setDown(true);
    for (int second = 0; second < 600; second++) {
      var written = site.clients.write(site.world.nodes().get(second % 3));
      site.world.runFor(1000);
      assertThat(written).isCompleted();
      assertThat(site.world.consensus().state().watermark()).isGreaterThanOrEqualTo(written.join());
    }
    assertThat(Objects.requireNonNull(site.storage().trouble()).lasting()).isTrue();
    store.setDown(false);
    site.world.runUntil(() -> site.backups.behind().isEmpty(), 10_000);
    assertThat(site.storage().trouble()).isNull();
    site.review();
  }
}
