package winnow.node;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import winnow.base.host.Disk;
import winnow.base.host.DiskRoom;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Machine;
import winnow.base.host.Network;
import winnow.base.host.Patience;
import winnow.base.host.Settings;
import winnow.base.net.Handlers;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.Replica;
import winnow.door.session.Sessions;
import winnow.door.statement.Statements;
import winnow.node.rehearsal.MemoryLedger;
import winnow.node.rehearsal.MemoryNetwork;
import winnow.node.rehearsal.ScratchDisk;
import winnow.query.engine.LocalQueryEngine;
import winnow.query.engine.QueryEngine;
import winnow.verdict.round.Lag;

/** Two members, so that rows, keys and scans travel as they do between nodes. */
final class ScratchCluster implements AutoCloseable {
  private static final int MEMBERS = 2;
  private static final long MEMBER_BYTES = 32 << 20;

  /** It freezes early. */
  private static final Settings SMALL_WAYS =
      new Settings(Map.of("extent.rows", "8000", "order.paceMillis", "2"));

  private static final Settings LARGE_WAYS =
      new Settings(
          Map.of(
              "extent.rows", "8000",
              "judge.directNodes", "1",
              "read.directNodes", "1",
              "order.paceMillis", "2"));

  /** A small host, with the real one's clocks and the machine's threads. */
  private record SmallHost(
      Machine machine, Disk disk, DiskRoom room, Network network, MeterRegistry meters)
      implements Host {
    SmallHost(Machine machine, Disk disk, Network network, MeterRegistry meters) {
      this(machine, disk, DiskRoom.of(disk, machine.settings()), network, meters);
    }

    @Override
    public Loop loop(String name) {
      return machine.loop(Rehearsal.NAME);
    }

    @Override
    public long nowMillis() {
      return machine.nowMillis();
    }

    @Override
    public long wallMillis() {
      return machine.wallMillis();
    }

    @Override
    public RandomGenerator random() {
      return machine.random();
    }

    @Override
    public Settings settings() {
      return machine.settings();
    }

    @Override
    public long memoryBytes() {
      return MEMBER_BYTES;
    }

    @Override
    public int cores() {
      return 1;
    }
  }

  private final Machine machine;
  private final Replica replica;
  private final Loop wire;
  private final List<ScratchDisk> disks = new ArrayList<>();

  /**
   * @param large whether it takes the ways of a large cluster
   */
  ScratchCluster(Host real, boolean large, Consumer<Throwable> onBrokenInvariant) {
    Settings settings = large ? LARGE_WAYS : SMALL_WAYS;
    machine =
        new Machine(
            real.disk(), real.network(), settings, new SimpleMeterRegistry(), onBrokenInvariant);
    wire = machine.loop(Rehearsal.NAME);
    replica = new Replica(wire);
  }

  /** Starts the members, and returns the sessions of one. */
  Sessions start() {
    LedgerState state = LedgerState.EMPTY.at(0);
    for (int id = 1; id <= MEMBERS; id++) {
      Member.Place place = new Member.Place("", "member-" + id, "", "");
      MemberCommand entry =
          id == 1 ? new MemberCommand.Found(1, 1, 0, id, place) : new MemberCommand.Join(id, place);
      state = entry.apply(state);
    }
    replica.install(state);
    List<Handlers> members = Stream.generate(Handlers::new).limit(MEMBERS).toList();
    Patience patience = new Patience(machine::nowMillis);
    wire.every(Patience.TICK_MILLIS, patience::tick);
    List<Sessions> doors = new ArrayList<>();
    for (int id = 1; id <= MEMBERS; id++) {
      disks.add(new ScratchDisk(machine.disk(), Rehearsal.NAME + "/" + id));
      Network network = new MemoryNetwork(id, members, wire, patience);
      Ledger ledger = new MemoryLedger(id, wire, replica);
      Host small = new SmallHost(machine, disks.getLast(), network, new SimpleMeterRegistry());
      DataPath data = DataPath.start(small, ledger);
      Host host = data.host();
      QueryEngine engine =
          LocalQueryEngine.start(host, ledger, data.store(), data.lookup(), List.of());
      doors.add(
          Sessions.start(
              host, ledger, new Lag(host, ledger), data.ingest(), engine, Statements::prepare));
    }
    return doors.getLast();
  }

  @Override
  public void close() {
    machine.close();
    // A task that lost its files would log a failing disk.
    machine.awaitClosed();
    disks.forEach(ScratchDisk::close);
  }
}
