package winnow.sim;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Settings;
import winnow.base.row.Type;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.query.plan.Plan;
import winnow.rows.repair.Redundancy;
import winnow.verdict.shard.RangePlacement;

/** One seed's run: clients and faults for a while, then calm, in which the cluster must recover. */
public final class Simulation {
  /** From this seed on, nearly all segments leave the ledger's state. */
  static final long FIRST_ARCHIVING_SEED = 1_000_000;

  /** From this seed on, one more table expires, and at last every copy of the index is lost. */
  static final long FIRST_EXPIRING_SEED = 2_000_000;

  /** From this seed on, yet another table closes its days and expires them. */
  static final long FIRST_CLOSING_SEED = 2_500_000;

  /**
   * In each of the first two millions of seeds, from this one on, one more table has versions, and
   * at last every copy of the index is lost.
   */
  static final long FIRST_AMENDING_SEED = 500_000;

  /** In each million of seeds, from this one to the half, a table has sinks. */
  static final long FIRST_SINKING_SEED = 250_000;

  /** From this seed on, a table with projections takes the place of those two. */
  static final long FIRST_PROJECTING_SEED = 3_000_000;

  /**
   * From this seed on, the tables that expire and close are back, and all go to a faulty bucket.
   */
  static final long FIRST_BACKING_UP_SEED = 4_000_000;

  /**
   * From this seed on, all those tables' rows go cold, and the cluster moves from store to store.
   */
  static final long FIRST_COOLING_SEED = 4_500_000;

  private static final long STORM_MILLIS = 6_000;

  /** Long enough for recent runs to become files, and for many checkpoints. */
  private static final long LONG_STORM_MILLIS = 15_000;

  private static final long LAST_FAULT_ENDS_MILLIS = 6_000;
  private static final long RECOVERY_MILLIS = 120_000;

  private final Map<SimHost, Services> services = new HashMap<>();
  private final Map<String, Integer> outcomes = new TreeMap<>();
  private final SplittableRandom random;
  private final World world;
  private final Requests requests;
  private final List<Clients> tables;
  private final @Nullable ExpiringClients expiring;
  private final @Nullable ClosingClients closing;
  private final @Nullable AmendingClients amending;
  private @Nullable ProjectingClients projecting;
  private final @Nullable BackupClients backups;
  private final @Nullable ColdTables cold;
  private @Nullable SinkClients sinks;
  private boolean storming = true;

  public Simulation(long seed) {
    this(seed, 0);
  }

  /** With 0 nodes the seed chooses a small cluster. */
  public Simulation(long seed, int nodes) {
    random = new SplittableRandom(seed);
    world = new World(random.nextLong(), settings(seed), this::startServices);
    backups = seed >= FIRST_BACKING_UP_SEED ? new BackupClients(world, outcomes) : null;
    requests = new Requests(world, services, outcomes);
    world.consensus().markReturns();
    world.addNodes(nodes > 0 ? nodes : oneOf(1, 2, 3, 3, 3, 4, 5, 5, 5, 7));
    world.consensus().observe((_, state) -> checkNoAlarm(state));
    tables = List.of(new Clients(requests, Type.TEXT), new Clients(requests, Type.INT8));
    amending =
        seed < FIRST_EXPIRING_SEED && seed % FIRST_ARCHIVING_SEED >= FIRST_AMENDING_SEED
            ? new AmendingClients(requests)
            : null;
    boolean projects = seed >= FIRST_PROJECTING_SEED && backups == null;
    expiring = seed >= FIRST_EXPIRING_SEED && !projects ? new ExpiringClients(requests) : null;
    closing = seed >= FIRST_CLOSING_SEED && !projects ? new ClosingClients(requests) : null;
    cold =
        backups != null && seed >= FIRST_COOLING_SEED
            ? new ColdTables(world, backups, outcomes)
            : null;
    if (projects) {
      projecting = new ProjectingClients(requests);
      for (SimNode node : world.nodes()) {
        projecting.keepOn(node.host(), node.ledger(), requests.on(node));
      }
    }
    if (seed % FIRST_ARCHIVING_SEED / FIRST_SINKING_SEED == 1) {
      sinks = new SinkClients(requests, anyTable());
      for (SimNode node : world.nodes()) {
        sinks.startOn(node.host(), node.ledger(), requests.on(node));
      }
    }
  }

  private void startServices(SimHost host, Ledger ledger) {
    Services started = Services.start(host, ledger);
    services.put(host, started);
    if (backups != null) {
      backups.startOn(host, ledger, started);
    }
    if (projecting != null) {
      projecting.keepOn(host, ledger, started);
    }
    if (sinks != null) {
      sinks.startOn(host, ledger, started);
    }
  }

  /** Throws AssertionError if an invariant breaks. Otherwise counts what happened. */
  public Map<String, Integer> run() {
    try {
      storm();
      review();
    } finally {
      if (sinks != null) {
        sinks.close();
      }
    }
    outcomes.put("events", (int) world.events());
    return outcomes;
  }

  private void storm() {
    Nemesis nemesis = new Nemesis(world, outcomes);
    repeat(oneOf(20, 60), node -> anyTable().write(node));
    repeat(500, node -> anyTable().writeEagerly(node));
    repeat(200, node -> anyTable().read(node));
    repeat(oneOf(300, 1_000, 2_000), _ -> nemesis.strike());
    if (expiring != null) {
      repeat(60, expiring::write);
      repeat(200, expiring::read);
    }
    if (closing != null) {
      repeat(40, closing::write);
      repeat(100, closing::read);
    }
    if (amending != null) {
      repeat(60, amending::write);
      repeat(100, amending::read);
    }
    if (projecting != null) {
      repeat(60, projecting::write);
      repeat(oneOf(30, 100, 4_000), projecting::read);
      repeat(oneOf(1_000, 10_000), projecting::harmKeeper);
    }
    if (backups != null) {
      backups.begin(oneOf(0, 3_000), oneOf(0, 10, 40));
      repeat(oneOf(2_000, 20_000), _ -> backups.harmStore());
    }
    if (backups != null && cold != null) {
      repeat(1_000, cold::check);
      repeat(oneOf(10_000, 100_000), _ -> backups.move(oneOf(0, 10, 40)));
    }
    SinkClients sinking = sinks;
    if (sinking != null) {
      sinking.begin(oneOf(0, 20, 60), oneOf(0, 15, 60));
      repeat(oneOf(2_000, 10_000), _ -> sinking.meddle());
    }
    boolean isLong = projecting != null || backups != null || sinking != null;
    world.runFor(isLong ? LONG_STORM_MILLIS : STORM_MILLIS);
    storming = false;
    if (sinking != null) {
      sinking.relent();
    }
    world.runFor(LAST_FAULT_ENDS_MILLIS);
    nemesis.relent();
    if (backups != null && cold != null) {
      backups.mend();
    }
  }

  private void review() {
    recover();
    tables.forEach(Clients::review);
    if (sinks != null) {
      await(sinks::behind, Invariant.SINKS_RECOVER);
      sinks.review();
    }
    if (backups != null) {
      reviewBackups(backups);
    }
    if (expiring != null) {
      resendAfterLosingTheIndex(expiring);
    }
    if (closing != null) {
      closeAndExpireAll(closing);
    }
    if (backups != null) {
      reviewBackups(backups);
    }
    if (amending != null) {
      reviewLatest(amending);
      loseTheIndex();
      reviewLatest(amending);
    }
    if (projecting != null) {
      await(projecting::unanswered, Invariant.KEEPERS_RECOVER);
      projecting.drop();
      await(projecting::leftOver, Invariant.NOTHING_OUTLIVES_ITS_READ);
    }
  }

  private void reviewBackups(BackupClients clients) {
    clients.relent();
    await(clients::behind, Invariant.BACKUP_RECOVERS);
    if (cold != null) {
      await(cold::uncut, Invariant.BACKUP_RECOVERS);
      world.nodes().forEach(cold::check);
    }
    SimNode node = world.nodes().getFirst();
    succeed("a read of all tables", clients.scanAll(node, requests.on(node)));
    clients.review();
  }

  private void closeAndExpireAll(ClosingClients clients) {
    SimNode node = world.nodes().getFirst();
    succeed("a resend of all open keys", clients.resendOpen(node));
    succeed("the last closing", clients.closeAll(node));
    awaitRecovery();
    succeed("a read of the last rows", clients.scan(node));
    clients.review();
    succeed("the last expiry", clients.expireAll(node));
    await(
        () -> {
          clients.takeAwaitedNumber(node);
          return clients.leftOver();
        },
        Invariant.SPENT_KEYS_GO);
    awaitRecovery();
  }

  private void recover() {
    awaitRecovery();
    for (SimNode node : world.nodes()) {
      succeed("a write through " + node, anyTable().write(node));
    }
    awaitRecovery();
    for (Clients table : tables) {
      SimNode node = world.nodes().get(random.nextInt(world.nodes().size()));
      succeed("a raw read", table.scan(node, Plan.Mode.RAW, true));
      succeed("a read of winners", table.scan(node, Plan.Mode.WINNERS, true));
      succeed("a look-up", table.lookUp(node, true));
    }
  }

  private void reviewLatest(AmendingClients clients) {
    for (SimNode node : world.nodes()) {
      succeed("a read of the latest rows", clients.scan(node));
      succeed("a look-up of the latest rows", clients.lookUp(node));
    }
    succeed("a raw read of versions", clients.review(world.nodes().getFirst()));
  }

  private void loseTheIndex() {
    for (SimNode node : world.nodes()) {
      node.kill();
      node.disk().names().stream()
          .filter(name -> name.startsWith("keys/"))
          .forEach(node.disk()::lose);
    }
    world.nodes().forEach(SimNode::start);
    world.runFor(LAST_FAULT_ENDS_MILLIS);
    awaitRecovery();
  }

  private void resendAfterLosingTheIndex(ExpiringClients clients) {
    loseTheIndex();
    SimNode node = world.nodes().getFirst();
    succeed("a resend of all keys", clients.resendAll(node));
    awaitRecovery();
    succeed("a read above the floor", clients.scan(node, Plan.Mode.WINNERS, 0));
    succeed("a read of all keys", clients.scan(node, Plan.Mode.KEYS, 0));
    clients.review();
  }

  private void awaitRecovery() {
    await(this::shortfall, Invariant.CLUSTER_RECOVERS);
  }

  private void await(Supplier<String> lacking, Invariant invariant) {
    long deadline = world.nowMillis() + RECOVERY_MILLIS;
    while (!lacking.get().isEmpty()) {
      invariant.check(world.nowMillis() < deadline, lacking);
      world.runFor(100);
    }
  }

  private String shortfall() {
    LedgerState state = world.consensus().state();
    Redundancy copies = Redundancy.of(state);
    if (state.watermark() != state.order().numbered()) {
      return "the watermark is stuck at " + state.order().uncovered().stream().limit(1).toList();
    } else if (copies.underReplicated() + copies.repairing() > 0) {
      return "rows lack copies: " + copies;
    } else if (!RangePlacement.isSettled(state)) {
      return "key shards are out of place: " + state.keyMap();
    } else if (state.cluster().active().stream().anyMatch(member -> !member.takesCopies())) {
      return "a node takes no copies: " + state.cluster().active();
    }
    return state.extents().unfrozen().values().stream()
        .filter(Extent::closed)
        .map(extent -> "never frozen: " + extent)
        .findFirst()
        .orElseGet(() -> expiring == null ? "" : expiring.unfreed());
  }

  private void succeed(String what, CompletableFuture<?> request) {
    world.runUntil(request::isDone, RECOVERY_MILLIS);
    Invariant.CLUSTER_RECOVERS.check(
        !request.isCompletedExceptionally(), () -> what + " failed: " + request.exceptionNow());
    world.runFor(1);
  }

  private void repeat(int longestGapMillis, Consumer<SimNode> action) {
    world.after(
        random.nextInt(longestGapMillis),
        () -> {
          if (storming) {
            SimNode node = world.nodes().get(random.nextInt(world.nodes().size()));
            if (node.isResponsive()) {
              action.accept(node);
            }
            repeat(longestGapMillis, action);
          }
        });
  }

  private Settings settings(long seed) {
    Map<String, Integer> values =
        Map.of(
            "extent.rows", oneOf(40, 200, 5_000),
            "index.fingerprintBits", oneOf(8, 12, 64),
            "index.memoryBytes", oneOf(64 << 10, 1 << 20),
            "index.checkpointMillis", oneOf(200, 5_000),
            "judge.replaceAfterMillis", oneOf(500, 30_000),
            "judge.directNodes", oneOf(2, 32),
            "order.windowRows", oneOf(20, 200_000),
            "repair.downMillis", oneOf(500, 60_000),
            "balance.leastRows", oneOf(1, 8 << 20),
            "scrub.pauseMillis", oneOf(1_000, 20_000));
    Map<String, String> texts = new TreeMap<>();
    values.forEach((name, value) -> texts.put(name, value.toString()));
    if (seed >= FIRST_ARCHIVING_SEED) {
      texts.put("store.volumeSegments", "2");
    }
    if (seed >= FIRST_EXPIRING_SEED) {
      texts.put("expiry.graceMillis", String.valueOf(oneOf(0, 1_500)));
      texts.put("store.volumeSegments", String.valueOf(oneOf(2, 1_024)));
    }
    if (seed >= FIRST_PROJECTING_SEED) {
      texts.put("projection.runRows", String.valueOf(oneOf(400, 4_000, 4 << 20)));
    }
    if (seed >= FIRST_BACKING_UP_SEED) {
      texts.put("storage.checkpointMillis", String.valueOf(oneOf(200, 2_000)));
    }
    if (seed >= FIRST_COOLING_SEED) {
      texts.put("storage.cacheBytes", String.valueOf(oneOf(0, 20_000, 1 << 30)));
    }
    return new Settings(texts);
  }

  private static void checkNoAlarm(LedgerState state) {
    Invariant.NO_ALARM.check(state.order().doubted().isEmpty(), state.order().doubted()::toString);
  }

  private Clients anyTable() {
    return tables.get(random.nextInt(tables.size()));
  }

  private int oneOf(int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
