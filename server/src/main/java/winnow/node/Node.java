package winnow.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.PrintStream;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Disk;
import winnow.base.host.Host;
import winnow.base.host.LocalDisk;
import winnow.base.host.Machine;
import winnow.base.host.RightOfWay;
import winnow.base.net.Addresses;
import winnow.base.net.CertificateWatch;
import winnow.base.net.Credentials;
import winnow.base.net.NettyNetwork;
import winnow.base.net.Secrets;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.StoredSink;
import winnow.cluster.ledger.Volumes;
import winnow.cluster.raft.RaftLedger;
import winnow.cluster.time.Stamps;
import winnow.door.backup.CutPoint;
import winnow.door.bucket.Checkpointer;
import winnow.door.bucket.S3Buckets;
import winnow.door.definition.LifetimeRules;
import winnow.door.http.HttpServer;
import winnow.door.kafka.KafkaOutlet;
import winnow.door.kafka.Subscribers;
import winnow.door.lake.LakeOutlet;
import winnow.door.pgwire.PgServer;
import winnow.door.session.Sessions;
import winnow.door.session.role.Roles;
import winnow.door.session.socket.Door;
import winnow.door.sink.SinkNode;
import winnow.door.sink.SinkWriters;
import winnow.door.statement.Statements;
import winnow.query.engine.LocalQueryEngine;
import winnow.query.sql.catalog.SystemTable;
import winnow.verdict.round.Lag;

/**
 * One node's process. Whatever was acknowledged is on disk, so it may be killed at any time. An
 * {@link OrderlyStop} closes no file, and recovery is exercised at every start.
 */
public final class Node {
  /** In its folder. A running node has it locked. */
  public static final String LOCK_FILE = "lock";

  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final int EXIT_BROKEN = 70;

  /** The doors that clients come in by, and the way to end their service. */
  record Serving(List<Door> doors, List<SystemTable> listings, OrderlyStop stop) {}

  private Node() {}

  /** Serves until the node is retired or must not go on, and returns the exit code. */
  public static int run(NodeConfig config) throws IOException, GeneralSecurityException {
    PrintStream direct = System.err;
    try (PrintStream queued = new PrintStream(new QueuedOutput(direct), true, direct.charset())) {
      System.setErr(queued);
      return runInFolder(config);
    } finally {
      System.setErr(direct);
    }
  }

  private static int runInFolder(NodeConfig config) throws IOException, GeneralSecurityException {
    Disk disk = new LocalDisk(config.folder());
    try (FileChannel lock = FileChannel.open(config.folder().resolve(LOCK_FILE), CREATE, WRITE)) {
      if (lock.tryLock() == null) {
        throw new WinnowException(
            SqlState.WRONG_STATE, "another node is running in " + config.folder());
      }
      LevelFile.follow(disk, Node::leave);
      if (RaftLedger.isBlank(disk)) {
        trySqlPort(config);
      }
      Secrets secrets = config.secrets();
      List<String> names = List.of(config.advertisedHost(), "localhost", "127.0.0.1");
      CertificateWatch certificates = secrets == null ? null : new CertificateWatch(secrets, names);
      Credentials credentials = certificates == null ? null : certificates.credentials();
      PrometheusMeterRegistry meters = MeterHelp.registry();
      NettyNetwork network =
          new NettyNetwork(config.listenAt(NodeConfig.LINK_PORT_OFFSET), credentials, meters);
      Machine host = new Machine(disk, network, config.settings(), meters, Node::halt);
      Rehearsal rehearsal = Rehearsal.prepare(host, config.folder());
      if (certificates != null) {
        certificates.start(host);
      }
      StartReport report = new StartReport(config, host, certificates);
      RaftLedger ledger = report.during(() -> LedgerStart.of(config, host, network));
      LevelFile.leaveFirstLevel();
      RightOfWay.start(
          host,
          () -> (double) host.cores() / ledger.state().cluster().nodesOnMachineOf(ledger.self()));
      rehearsal.whenDue(ledger);
      if (secrets != null) {
        Roles.ensureAdmin(ledger, secrets.firstPassword());
      }
      OrderlyStop stop = serve(config, host, ledger, credentials, report::close).stop();
      Runtime.getRuntime().addShutdownHook(new Thread(() -> onExit(ledger, stop, network), "stop"));
      LOG.info("Node {} serves SQL at {}", ledger.self(), config.place().sql());
      LOG.warn("Stopping: {}", WinnowException.await(ledger.stopped()));
      return 0;
    }
  }

  /** So that a node which could not serve does not join. The other ports open before it does. */
  private static void trySqlPort(NodeConfig config) throws IOException {
    try (Socket unopened = new Socket()) {
      unopened.setReuseAddress(true);
      unopened.bind(Addresses.resolve(config.listen()));
    }
  }

  /** A process that is no longer a member has nothing to hand over. */
  private static void onExit(RaftLedger ledger, OrderlyStop stop, NettyNetwork network) {
    if (!ledger.stopped().isDone()) {
      stop.run();
      network.hangUp();
      System.err.close();
    }
  }

  /** Starts all that stands on the ledger. */
  static Serving serve(
      NodeConfig config,
      Host machine,
      Ledger ledger,
      @Nullable Credentials credentials,
      Runnable beforeDoors) {
    DataPath data = DataPath.start(machine, ledger);
    Host host = data.host();
    Announcer.start(host, ledger);
    Lag lag = new Lag(host, ledger);
    Subscribers subscribers = new Subscribers(host, ledger);
    Health health = new Health(host, ledger, lag, data.repair()::lostTables);
    List<SystemTable> system =
        new ArrayList<>(SysTables.all(ledger, health, new Volumes(host, ledger)));
    system.add(
        new Listing<>("subscriptions", subscribers::statuses)
            .text("name", status -> status.subscription().name())
            .text("topic", status -> status.subscription().topic())
            .text("table_name", status -> status.subscription().table())
            .text("consumer_group", status -> status.subscription().group())
            .text("nodes", Subscribers.Status::nodes)
            .text("this_node", Subscribers.Status::here)
            .flag("enabled", status -> status.subscription().enabled())
            .flag("retrying_rejected", Subscribers.Status::retrying)
            .text("format", status -> status.subscription().format().name())
            .text("map", status -> status.subscription().option("map", "")));
    system.add(StorageTable.of(host));
    system.add(SinkTable.of(host, new Stamps(host, ledger)));
    system.add(Meters.table(host, health));
    system.addAll(DefinitionTables.all());
    system.addAll(ProjectionTables.all(host.network(), ledger));
    system.addAll(CatalogTables.all());
    system.add(new StatActivity());
    LocalQueryEngine engine =
        LocalQueryEngine.start(host, ledger, data.store(), data.lookup(), system);
    Sessions sessions =
        Sessions.start(
            host, ledger, lag, data.ingest(), TimedQueries.of(host, engine), Statements::prepare);
    sessions.backends().serve();
    sessions.lease().serve();
    subscribers.start(sessions);
    SinkNode ofSinks = SinkNode.of(sessions);
    SinkWriters.start(
        ofSinks,
        sink ->
            switch (sink.destination()) {
              case StoredSink.Topic topic ->
                  KafkaOutlet.open(sessions, subscribers.secrets(), sink, topic);
              case StoredSink.Lake lake ->
                  LakeOutlet.open(ofSinks, subscribers.secrets(), sink, lake);
            });
    LifetimeRules rules = LifetimeRules.start(sessions);
    Checkpointer.start(
        host,
        ledger,
        data.store(),
        data.workers(),
        S3Buckets.start(host, ledger, subscribers.secrets()),
        rules::pastKeepLocal,
        () ->
            CompletableFuture.runAsync(
                () -> CutPoint.settleTimes(sessions), Thread::startVirtualThread));
    beforeDoors.run();
    SslContext tls = credentials == null ? null : credentials.forAcceptingClients();
    List<Door> doors =
        List.of(
            HttpServer.start(
                host,
                sessions,
                Addresses.resolve(config.listenAt(NodeConfig.HTTP_PORT_OFFSET)),
                tls),
            PgServer.start(host, sessions, Addresses.resolve(config.listen()), tls));
    Activation.start(host, ledger, data.disk()::works);
    RestartMark mark = RestartMark.start(host, ledger, data.stock());
    return new Serving(
        doors, system, new OrderlyStop(host, ledger, mark, doors, engine::isWorking));
  }

  private static void leave(WinnowException refusal) {
    try {
      System.err.println("winnow: " + refusal.getMessage() + "\n" + refusal.hint());
      System.err.close();
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  private static void halt(Throwable broken) {
    try {
      LOG.error("An invariant is broken, so this node stops rather than answer", broken);
      System.err.close();
    } finally {
      Runtime.getRuntime().halt(EXIT_BROKEN);
    }
  }
}
