package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import winnow.TestPorts;
import winnow.base.host.Disk;
import winnow.base.host.DiskCalls;
import winnow.base.host.Host;
import winnow.base.host.LocalDisk;
import winnow.base.host.Machine;
import winnow.base.host.Message;
import winnow.base.host.Network;
import winnow.base.host.Patience;
import winnow.base.host.Request;
import winnow.base.net.NettyNetwork;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Member;
import winnow.cluster.raft.log.NodePaths;
import winnow.cluster.raft.log.RaftFolder;
import winnow.cluster.raft.membership.NodeIdentity;
import winnow.cluster.raft.membership.Occupant;
import winnow.cluster.raft.membership.VoterRecord;
import winnow.cluster.raft.restart.Absentees;
import winnow.cluster.raft.restart.LogClaim;
import winnow.cluster.raft.restart.NoteFile;
import winnow.cluster.raft.restart.RestartNote;
import winnow.node.Activation;

/** One node of a {@link TestCluster}: a real ledger, disk and socket, in the test's process. */
public final class TestNode {
  record Stall() implements Request<Boolean> {}

  public final Path folder;
  final DiskCalls diskCalls = new DiskCalls();
  private final TestCluster cluster;
  private final AtomicLong skippedMillis = new AtomicLong();
  private final AtomicLong pausedMillis = new AtomicLong();
  private int boots;
  private String zone;
  private String link = TestPorts.freeAddress();
  private String advertised;
  private NettyNetwork network;
  private CutNetwork cuts;
  private Machine machine;
  private Thread starter;
  private volatile VoterRecord openRecord;
  private volatile boolean hitGate;
  private volatile boolean holdsClock;
  private volatile Runnable beforeMark = () -> {};
  private volatile Duration termDelay = Duration.ZERO;
  private volatile CompletableFuture<Void> gate = CompletableFuture.completedFuture(null);
  private volatile CompletableFuture<RaftLedger> ledger;

  TestNode(TestCluster cluster, Path folder, String zone) {
    this.cluster = cluster;
    this.folder = folder;
    this.zone = zone;
  }

  /**
   * Holds up every sync of the Raft log until the result is completed, and fails it if that fails.
   */
  public CompletableFuture<Void> stallDisk() {
    gate = new CompletableFuture<>();
    return gate;
  }

  /** Makes it take this much longer to record each term, also after a restart. */
  void delayTerms(long millis) {
    termDelay = Duration.ofMillis(millis);
  }

  /** Runs this before each write of the commit mark, also after a restart. */
  public void beforeMarks(Runnable action) {
    beforeMark = action;
  }

  private void beforeRename(String name) {
    if (name.endsWith("/term")) {
      Uninterruptibles.sleepUninterruptibly(termDelay);
    }
  }

  private void passGate() {
    try {
      gate.join();
    } catch (CompletionException failed) {
      hitGate = true;
      throw new UncheckedIOException((IOException) failed.getCause());
    }
  }

  boolean hasHitGate() {
    return hitGate;
  }

  public String link() {
    return link;
  }

  public void setCutOff(boolean cutOff) {
    cuts.setCutOff(cutOff);
  }

  /** See {@link CutNetwork#setDetours}. */
  void setDetours(Map<String, String> detours) {
    cuts.setDetours(detours);
  }

  /** As it does once its survey has ended, though its log may still be behind. */
  boolean runsRaft() {
    return TestCluster.retry(() -> network.call(link, new Ballots.AskRun(), 5000)) != 0;
  }

  void move() {
    link = TestPorts.freeAddress();
  }

  /** For its next start. */
  void setZone(String zone) {
    this.zone = zone;
  }

  /** From its next start it gives this address for its own. */
  void advertise(String address) {
    advertised = address;
  }

  /** Returns at once, as the node may need others to start too. */
  void start(List<String> seeds, RaftLedger.Founding founding) {
    if (!cluster.keepsVoterRecords) {
      var _ = voterRecord().toFile().delete();
    }
    SimpleMeterRegistry meters = new SimpleMeterRegistry();
    network = new NettyNetwork(link, null, meters);
    cuts = new CutNetwork(network, cluster);
    Machine host =
        new Machine(
            new GatedDisk(
                new LocalDisk(folder),
                this::passGate,
                this::beforeRename,
                () -> beforeMark.run(),
                diskCalls),
            cuts,
            cluster.settings,
            meters,
            cluster.broken::add);
    machine = host;
    Member.Place place = place(Objects.requireNonNullElse(advertised, link), zone);
    VoterRecord record = new VoterRecord(voterRecord());
    openRecord = record;
    CompletableFuture<RaftLedger> started = new CompletableFuture<>();
    ledger = started;
    starter =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try {
                    RaftLedger running =
                        RaftLedger.start(
                            withOwnClock(host),
                            new NodePaths(folder, null, memory()),
                            record,
                            place,
                            seeds,
                            founding);
                    if (cluster.keepsVoterRecords && !cluster.recordsNothingApplied) {
                      record.follow(host, running);
                    }
                    Activation.start(host, running, () -> true);
                    started.complete(running);
                  } catch (RuntimeException failure) {
                    started.completeExceptionally(failure);
                  }
                });
  }

  /** Moves its monotonic clock ahead, and so leaves the other nodes' behind. */
  void skip(long millis) {
    skippedMillis.addAndGet(millis);
  }

  /** The same, on a machine that has run all the while. */
  void skipAsIfPaused(long millis) {
    pausedMillis.addAndGet(millis);
  }

  /** Keeps its monotonic clock at its start, so that no wait of its own ends. */
  void holdClock(boolean held) {
    holdsClock = held;
  }

  private Host withOwnClock(Host host) {
    return Reflection.newProxy(
        Host.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "nowMillis" -> nowMillis(host);
              case "kernelMillis" -> host.kernelMillis() + pausedMillis.get();
              default -> method.invoke(host, arguments);
            });
  }

  private long nowMillis(Host host) {
    return holdsClock ? 0 : host.nowMillis() + skippedMillis.get() + pausedMillis.get();
  }

  void start() {
    start(List.of(), null);
  }

  /** Stands for its machine's memory. */
  Path memory() {
    return folder.resolveSibling(folder.getFileName() + ".memory-" + boots);
  }

  /** Stops it as a power cut does, which takes its restart note. */
  public void powerOff() {
    stop();
    boots++;
  }

  /** Of a stopped node's folder, and its machine's memory. */
  public Runnable snapshotMachine() {
    Path disk = backUp();
    int boot = boots;
    byte[] noted = assertDoesNotThrow(this::readNote);
    return () -> {
      restore(disk);
      boots = boot;
      assertDoesNotThrow(() -> writeNote(noted));
    };
  }

  /** Of a stopped node, with its memory and the address that it gives. */
  TestNode cloneMachine() throws IOException {
    TestNode clone = new TestNode(cluster, backUp(), zone);
    clone.advertise(link);
    clone.writeNote(readNote());
    cluster.nodes.add(clone);
    return clone;
  }

  /** Those that its restart note names, also while it runs. None while that is being written. */
  public List<Integer> witnesses() {
    try (DataInputStream in = new DataInputStream(Files.newInputStream(note()))) {
      in.skipNBytes(Long.BYTES);
      return RestartNote.FORMAT.open(in.readNBytes(in.readInt())).witnesses().members();
    } catch (IOException | WinnowException _) {
      return List.of();
    }
  }

  private byte[] readNote() throws IOException {
    try (NoteFile file = openNote()) {
      byte[] noted = file.read();
      assertThat(noted).as("its restart note").isNotEmpty();
      return noted;
    }
  }

  private void writeNote(byte[] noted) throws IOException {
    try (NoteFile file = openNote()) {
      file.write(noted);
    }
  }

  private NoteFile openNote() throws IOException {
    long identity = NodeIdentity.load(new LocalDisk(folder)).identity();
    return NoteFile.open(new NodePaths(folder, null, memory()), identity);
  }

  /** What this very process tells a survey. */
  LogClaim claim() {
    return TestCluster.retry(() -> network.call(link, new LogClaim.Ask(), 5000));
  }

  public Path note() {
    try (Stream<Path> files = Files.walk(memory())) {
      return files.filter(Files::isRegularFile).findFirst().orElseThrow();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  VoterRecord record() {
    return openRecord;
  }

  Path voterRecord() {
    return folder.resolveSibling(folder.getFileName() + ".voters");
  }

  public static Member.Place place(String link, String zone) {
    return new Member.Place("sql", link, "http", zone);
  }

  public boolean serves() {
    CompletableFuture<RaftLedger> now = ledger;
    return now != null && now.isDone() && !now.isCompletedExceptionally();
  }

  public RaftLedger ledger() {
    return WinnowException.await(ledger.copy().orTimeout(60, TimeUnit.SECONDS));
  }

  /** As an operator would, through this node. With no names it only asks. */
  public Absentees giveUp(String... names) {
    return TestCluster.retry(() -> network.call(link, new Absentees.GiveUp(List.of(names)), 5000));
  }

  /** Passes every cut. */
  public <R> R call(TestNode to, Request<R> request) {
    return network.call(to.member(), request, 5000).join();
  }

  /** Its id, also while it waits to start. */
  private int member() {
    return RaftLedger.memberOn(new LocalDisk(folder));
  }

  <R, Q extends Request<R>> void serve(Class<Q> type, Network.Handler<Q, R> handler) {
    network.serve(type, Runnable::run, handler);
  }

  void send(TestNode to, Message message) {
    network.send(to.id(), message);
  }

  /** The names of those whom this node waits for. */
  public List<String> awaited() {
    return giveUp().absent().stream().map(Absentees.Absentee::name).toList();
  }

  /** Whether a call to the other's member id comes to its address. */
  boolean reaches(TestNode other) {
    return network
        .call(other.id(), new Occupant.Ask(), 5000)
        .handle((there, _) -> there != null && there.link().equals(other.link))
        .join();
  }

  public boolean leads() {
    return ledger().leads();
  }

  public boolean isCurrent() {
    return machine.meters().get("winnow.ledger.current").gauge().value() == 1;
  }

  boolean hasWholeLog() {
    return isCurrent() && files("raft.incomplete").isEmpty() && !files("raft-meta.conf").isEmpty();
  }

  public int knownMembers() {
    return NodeIdentity.load(new LocalDisk(folder)).cluster().members().size();
  }

  /** Keeps the thread that carries this node's consensus busy, and returns once it is free. */
  public void stallLinks(TestNode caller, long millis) {
    network.serve(
        Stall.class,
        Runnable::run,
        (_, _) -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(millis));
          return CompletableFuture.completedFuture(true);
        });
    caller.network.call(id(), new Stall(), 4 * millis).join();
  }

  public long sentBytes(String kind) {
    return (long)
        machine.meters().get("winnow.link.sent.bytes").tag("kind", kind).counter().count();
  }

  public Patience patience() {
    return machine.patience();
  }

  public int id() {
    return NodeIdentity.load(new LocalDisk(folder)).member();
  }

  /** The network goes first, so that the others see a crash. */
  public void stop() {
    if (ledger == null) {
      return;
    }
    CompletableFuture<RaftLedger> stopping = ledger;
    ledger = null;
    gate.complete(null);
    cuts.unplug();
    starter.interrupt();
    stopping.thenAccept(RaftLedger::close).exceptionally(_ -> null).join();
    machine.close();
    network.close();
  }

  /** A task that was running at the stop may still write. One that a test has hung is left. */
  void awaitLastTasks() {
    if (machine != null) {
      Uninterruptibles.joinUninterruptibly(
          Thread.ofPlatform().daemon().start(machine::awaitClosed), Duration.ofSeconds(2));
    }
  }

  /** Stops it without the papers that {@link #stop} writes, well before its next routine save. */
  void crashSoon() {
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
    Disk disk = new LocalDisk(folder);
    NodeIdentity papers = NodeIdentity.load(disk);
    stop();
    papers.saveWithSpare(disk);
  }

  public Path backUp() {
    Path copy = folder.resolveSibling(folder.getFileName() + "-copy-" + UUID.randomUUID());
    copy(folder, copy);
    return copy;
  }

  public void restore(Path copy) {
    wipe();
    copy(copy, folder);
  }

  void wipe() {
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** The ledger's files whose names start so, oldest first. */
  List<Path> files(String prefix) {
    Disk disk = new LocalDisk(folder);
    return Stream.of("ledger", RaftFolder.LOG, RaftFolder.SNAPSHOTS)
        .flatMap(
            parent ->
                disk.list(parent).stream()
                    .filter(name -> name.startsWith(prefix))
                    .map(folder.resolve(parent)::resolve))
        .sorted(Comparator.comparingLong(path -> path.toFile().lastModified()))
        .toList();
  }

  /** A running node may rename a file in the meantime. */
  private static void copy(Path from, Path to) {
    try {
      Files.copy(from, to);
      for (String name : Objects.requireNonNullElse(from.toFile().list(), new String[0])) {
        copy(from.resolve(name), to.resolve(name));
      }
    } catch (NoSuchFileException gone) {
      // Ratis writes each change of voters under one temporary name, which may be back already.
      if (!from.toString().endsWith(".tmp")) {
        assertThat(from).doesNotExist();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
