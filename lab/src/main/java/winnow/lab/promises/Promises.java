package winnow.lab.promises;

import com.google.common.collect.Iterators;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.faults.Episode;
import winnow.lab.faults.Episode.Aim;
import winnow.lab.faults.Fault;
import winnow.lab.faults.Nemesis;
import winnow.lab.faults.Rig;
import winnow.lab.faults.Upgrade;
import winnow.lab.promises.Findings.Promise;

/** {@code winnow promises}. */
@Command(
    name = "promises",
    sortOptions = false,
    description =
        "Records real clients while nodes fail, and checks the record against every promise.",
    footer = {
      "",
      "Examples:",
      "  winnow promises --nodes 7 --seconds 1800",
      "  winnow promises --faults kill,pause --aim leader --victims one",
      "  winnow promises --url postgresql://winnow@a:5433,b:5433,c:5433/winnow"
    })
public final class Promises implements Callable<Integer> {
  private static final int FINAL_TIMEOUT_SECONDS = 120;
  private static final int SETTLE_MILLIS = 6000;
  private static final int TENANTS = 2;
  private static final int USUAL_ZONES = 3;

  /** How many nodes a fault strikes. */
  enum Victims {
    ONE,
    MINORITY
  }

  @Option(names = "--url", description = "A running cluster. The check then causes no faults.")
  @Nullable String url;

  @Option(
      names = "--healthy",
      description = "With --url: no node will fail, so delays and errors are judged too.")
  boolean healthy;

  @Option(names = "--nodes", description = "Nodes to start.")
  int nodes = 5;

  @Option(
      names = "--seconds",
      description = "How long to go on. 0 applies each fault once, in order.")
  int seconds;

  @Option(
      names = "--faults",
      split = ",",
      description = "Any of ${COMPLETION-CANDIDATES}.",
      showDefaultValue = Visibility.NEVER)
  List<Fault> faults = List.of(Fault.values());

  @Option(names = "--aim", split = ",", description = "Where and when faults strike.")
  List<Aim> aims = List.of(Aim.values());

  @Option(names = "--victims", split = ",", description = "How many nodes a fault strikes.")
  List<Victims> victims = List.of(Victims.values());

  @Option(names = "--hold", description = "Seconds that a fault lasts, at least.")
  int holdSeconds = 5;

  @Option(names = "--rate", description = "Rows a second, roughly.")
  long rate = 20_000;

  @Option(names = "--ids", description = "The key's second column: ${COMPLETION-CANDIDATES}.")
  Ids ids = Ids.NUMBER;

  @Option(names = "--rising", description = "New ids rise within each venue, and none races ahead.")
  boolean rising;

  @Option(
      names = "--catalog",
      description = "Also changes tables and roles, while they are written to.")
  boolean catalog;

  @Option(
      names = "--transactions",
      description = "Also sends transactions over several tables, and reads them as they commit.")
  boolean transactions;

  @Option(
      names = "--amendments",
      description = "Also amends and cancels trades, and reads their latest rows.")
  boolean amends;

  @Option(names = "--moments", description = "Also reads with winnow.fresh, and as of times.")
  boolean moments;

  @Option(
      names = "--views",
      description =
          "Also makes and reads materialized views, with --amendments of latest rows too.")
  boolean views;

  @Option(
      names = "--expiry",
      description = "Also expires rows and closes days, while their keys are resent.")
  boolean expiry;

  @Option(
      names = "--files",
      description = "Also runs load, export and backup, and at last verify and restore.")
  boolean files;

  @Option(names = "--kafka", description = "Also writes through a new topic on these brokers.")
  @Nullable String brokers;

  @Option(
      names = "--upgrade",
      description =
          "Goes to a later build, back and forward, with a fault after each restart, and finalizes.")
  boolean upgrade;

  @Option(
      names = "--zones",
      description =
          "Zones to spread the nodes over; 0 is 3 if a fault needs them. --upgrade restarts one at a time.")
  int zones;

  @Option(names = "--seed", description = "Decides the faults and the rows, but not the timing.")
  long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Option(names = "--memory", description = "Each node's memory.")
  String memory = "1g";

  @Option(names = "--set", description = "A setting for the nodes, as name=value.")
  List<String> settings = new ArrayList<>();

  @Option(
      names = "--dir",
      description = "Where to make the run's folder. It stays after a failure.")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--port", description = "The first node's SQL port; 0 finds a free one.")
  int port;

  @Option(names = "--keep", description = "Keeps the folder, with the history, after a pass too.")
  boolean keep;

  private History history = new History(ids);
  private @Nullable FileCommands commands;
  private @Nullable KafkaFeed kafka;
  private @Nullable Transfers transfers;
  private @Nullable ViewReads viewReads;
  private @Nullable ExpiringTable expiring;
  private @Nullable ClosingTable closing;
  private @Nullable Amendments amendments;
  private @Nullable Truth truth;
  private final Findings findings = new Findings();
  private final String table = "promises_" + ThreadLocalRandom.current().nextInt(1_000_000_000);

  @Override
  public Integer call() throws IOException, SQLException {
    history = new History(ids);
    Path dir = Files.createTempDirectory(Files.createDirectories(parent), "winnow-promises-");
    log("Seed " + seed + ", in " + dir);
    SplittableRandom random = new SplittableRandom(seed);
    if (url == null) {
      underOwnFaults(dir, random);
    } else {
      underOutsideFaults(Endpoints.parse(url), dir, random);
    }
    if (commands != null && truth != null) {
      commands.checkRestore(truth, port == 0 ? ProcessCluster.freePort(1) : port, findings);
    }
    System.out.print(findings);
    if (findings.broken().isEmpty() && !keep) {
      Folders.delete(dir);
    } else {
      history.save(dir.resolve("history.txt"));
      System.out.println("The history and the nodes' logs are in " + dir);
    }
    return findings.broken().isEmpty() ? 0 : 1;
  }

  private void log(String message) {
    System.out.println(
        LocalTime.now(ZoneId.systemDefault()).toString().substring(0, 12)
            + " "
            + history.when(System.nanoTime())
            + "  "
            + message);
  }

  private Clients startClients(
      Endpoints endpoints, int liveNodes, Path dir, SplittableRandom random) throws SQLException {
    try (Client client = new Client(endpoints, 0, FINAL_TIMEOUT_SECONDS)) {
      client.execute(Write.createTable(table, ids));
      kafka = brokers == null ? null : new KafkaFeed(history, client, table, brokers);
    }
    Clients clients =
        new Clients(history, endpoints, liveNodes, table, new Keys(rising), rate, random.split());
    // Drawn apart, so that a seed gives the same faults with these clients as without them.
    SplittableRandom more = new SplittableRandom(~seed);
    AtomicInteger tenants = new AtomicInteger();
    for (int i = 0; catalog && i < TENANTS; i++) {
      clients.add(
          "tenant",
          more.split(),
          100,
          (_, own) ->
              new Tenant(history, endpoints, table + "_" + tenants.incrementAndGet(), own).live());
    }
    if (files) {
      commands = new FileCommands(history, endpoints, table, dir);
      clients.add("file commands", more.split(), 4000, commands::takeTurn);
    }
    KafkaFeed topic = kafka;
    if (topic != null) {
      clients.add(
          "Kafka",
          more.split(),
          100,
          (writer, own) ->
              topic.send(writer.draw(own, Write.Form.KAFKA, 1 + own.nextInt(KafkaFeed.MAX_ROWS))));
    }
    if (transactions) {
      transfers = new Transfers(history, endpoints, table);
      transfers.start(clients, more.split());
    }
    if (expiry) {
      expiring = new ExpiringTable(history, endpoints, table, findings);
      expiring.start(clients, new SplittableRandom(seed + 1));
      closing = new ClosingTable(history, endpoints, table, findings);
      closing.start(clients, new SplittableRandom(seed - 1));
    }
    if (moments) {
      clients.addMoments(more.split());
    }
    if (amends) {
      amendments = new Amendments(history, endpoints, table);
      amendments.start(clients, more.split());
    }
    if (views) {
      viewReads = new ViewReads(endpoints, table);
      clients.addViewReads(viewReads, more.split());
      if (amendments != null) {
        amendments.addViews(viewReads);
      }
    }
    return clients;
  }

  private void underOutsideFaults(Endpoints endpoints, Path dir, SplittableRandom random)
      throws SQLException {
    try (Clients _ = startClients(endpoints, endpoints.size(), dir, random)) {
      log("Recording into " + table);
      Pause.millis(1000L * (seconds == 0 ? 60 : seconds));
    }
    judge(endpoints, false);
  }

  private void underOwnFaults(Path dir, SplittableRandom random) throws IOException, SQLException {
    List<String> all = Tuning.draw(random.split(), rate, settings);
    log("Settings " + String.join(" ", all));
    if (zones == 0 && !upgrade && faults.stream().anyMatch(Fault::strikesZone)) {
      zones = USUAL_ZONES;
    }
    String[] options = zones == 0 ? new String[0] : new String[] {"--zones=" + zones};
    try (Rig rig =
        new Rig(
            dir, nodes, port == 0 ? ProcessCluster.freePort(nodes) : port, memory, all, options)) {
      try (Clients clients = startClients(rig.endpoints(), nodes, dir, random)) {
        torment(
            rig,
            new Nemesis(rig, random.split(), holdSeconds * 1000L, clients::servedSince, this::log),
            random);
      }
      judge(rig.endpoints(), true);
    }
  }

  private void torment(Rig rig, Nemesis nemesis, SplittableRandom random) {
    Queue<Fault> due = new ArrayDeque<>(seconds == 0 && !upgrade ? faults : List.of());
    long began = System.nanoTime();
    try {
      Pause.millis(SETTLE_MILLIS);
      if (upgrade) {
        upgrade(rig, nemesis, random);
      }
      while (seconds == 0
          ? !due.isEmpty()
          : System.nanoTime() - history.start < seconds * 1_000_000_000L) {
        if (due.isEmpty()) {
          List<Fault> shuffled = new ArrayList<>(faults);
          Collections.shuffle(shuffled, random);
          due.addAll(shuffled);
        }
        Fault fault = due.remove();
        began = System.nanoTime();
        strike(nemesis, fault, random);
        // Some pauses are long enough to hold the cluster to its five seconds.
        Pause.millis(random.nextInt(4) == 0 ? SETTLE_MILLIS : 1000);
      }
      nemesis.requireNoneStopped(List.of());
    } catch (IOException | SQLException | RuntimeException failure) {
      log("Stopping: " + failure);
      boolean stopped = failure instanceof Nemesis.NodeStopped;
      findings.broke(
          stopped ? Promise.NO_NODE_STOPS : Promise.THE_CLUSTER_RECOVERS, failure.toString());
      history.episodes.add(Episode.neverHealed(began));
    }
  }

  private void strike(Nemesis nemesis, Fault fault, SplittableRandom random)
      throws IOException, SQLException {
    if (nemesis.isPossible(fault)) {
      Aim aim = aims.get(random.nextInt(aims.size()));
      history.episodes.add(
          nemesis.strike(
              fault, aim, victims.get(random.nextInt(victims.size())) == Victims.MINORITY));
    } else {
      log(fault + " is left out, since this cluster has no room for it");
    }
  }

  private void upgrade(Rig rig, Nemesis nemesis, SplittableRandom random)
      throws IOException, SQLException {
    List<Fault> shuffled = new ArrayList<>(faults.stream().filter(Upgrade::allows).toList());
    Collections.shuffle(shuffled, random);
    Iterator<Fault> due = Iterators.cycle(shuffled);
    Upgrade.Blow blow =
        () -> {
          if (due.hasNext()) {
            strike(nemesis, due.next(), random);
          }
        };
    new Upgrade(rig, zones, random.split(), blow, history.episodes::add, this::log).run();
  }

  private void judge(Endpoints endpoints, boolean own) {
    long end = System.nanoTime();
    Service service = new Service(history);
    System.out.print(
        service.figures(history.attempts.stream().mapToLong(History.Call::sent).max().orElse(end)));
    try (Client client = new Client(endpoints, 0, FINAL_TIMEOUT_SECONDS)) {
      if (kafka != null) {
        try (KafkaFeed topic = kafka) {
          topic.drain(client);
        }
      }
      // A connection reads its own writes, so this watermark is past all that were acknowledged.
      long watermark =
          client.retrying(
              connection -> {
                Write last = history.newWrite(Write.Form.COPY, new int[1]);
                new Writer(history, table, new Keys(rising), false)
                    .send(connection, client.node(), last);
                return new Reader(history, table, connection, client.node()).watermark();
              });
      Stored stored = new Stored(history.writes, findings);
      stored.load(client, table, watermark);
      Safety safety = new Safety(history, stored.truth(), findings);
      safety.check(watermark, own);
      service.check(safety::lastSeq, own || healthy, findings);
      new Moments(history).check(safety::lastSeq, own, findings);
      if (closing != null) {
        log(closing.finish(client));
      }
      if (expiring != null) {
        log(expiring.finish(client));
      }
      if (transfers != null) {
        transfers.finish(client, findings);
      }
      if (amendments != null) {
        amendments.finish(client, findings);
      }
      log("Checked %,d stored rows".formatted(stored.truth().size()));
      if (viewReads != null) {
        log(viewReads.toString());
      }
      truth = stored.truth();
      if (commands != null) {
        commands.finish(findings);
      }
    } catch (SQLException failure) {
      findings.broke(Promise.THE_TABLE_CAN_BE_READ, Clients.error(failure));
    }
  }
}
