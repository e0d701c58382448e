package winnow.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.DictColumn;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Archive;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.Round;
import winnow.cluster.ledger.Seats;
import winnow.cluster.ledger.SegmentList;
import winnow.cluster.ledger.Volume;
import winnow.cluster.ledger.Volumes;
import winnow.rows.freeze.Freezer;
import winnow.rows.ingest.Ingest;
import winnow.rows.ingest.Writer;
import winnow.rows.repair.Redundancy;
import winnow.rows.repair.Repair;
import winnow.rows.store.Copy;
import winnow.rows.store.FileId;
import winnow.rows.store.LocalStore;
import winnow.rows.store.SeatPlan;
import winnow.sim.SimHost;
import winnow.sim.SimNode;
import winnow.sim.World;
import winnow.verdict.round.Report;
import winnow.verdict.round.Reports;
import winnow.verdict.round.Sequencer;

/**
 * A simulated cluster with the real writer, store, freezer and repair. In place of the key shards,
 * every seventh sequence number loses, which makes each exclusion set easy to check.
 */
final class Rig {
  private static final int LOSER_EVERY = 7;
  private static final int FEEDS = 3;

  private record Services(LocalStore store, Ingest ingest, Repair repair) {}

  /** Its rows have the ids from {@code firstId} on. */
  record Write(
      SimNode node,
      SimHost process,
      int feed,
      long firstId,
      int rows,
      CompletableFuture<Long> ack) {
    boolean acknowledged() {
      return ack.isDone() && !ack.isCompletedExceptionally();
    }
  }

  final World world;
  final List<Write> writes = new ArrayList<>();
  Table table;
  private final Map<SimHost, Services> services = new HashMap<>();
  private long nextId;

  Rig(long seed, int nodes, Map<String, String> settings) {
    world = new World(seed, new Settings(settings), this::startServices);
    Ledger ledger = world.addNodes(nodes).getFirst().ledger();
    List<Field> fields =
        List.of(new Field("id", Type.INT8, true), new Field("note", Type.TEXT, false));
    long id = world.await(ledger.propose(new CatalogCommand.CreateTable("t", fields, List.of(0))));
    table = ledger.state().catalog().table(id);
    world.runFor(100);
  }

  /** Forms the holder groups, which on a whole node the key shards' placer does. */
  void reseat() {
    LedgerState state = world.consensus().state();
    Seats next = SeatPlan.next(state, Set.of());
    world.consensus().commit(new MemberCommand.Reseat(state.cluster().seats(), next));
    world.runFor(500);
  }

  SimNode node(int position) {
    return world.nodes().get(position);
  }

  LocalStore store(SimNode node) {
    return services.get(node.host()).store;
  }

  Repair repair(SimNode node) {
    return services.get(node.host()).repair;
  }

  /** The newest state that any running node has. */
  LedgerState state() {
    LedgerState newest = LedgerState.EMPTY;
    for (SimNode node : world.nodes()) {
      if (node.isRunning() && node.ledger().state().index() > newest.index()) {
        newest = node.ledger().state();
      }
    }
    return newest;
  }

  List<Holding> holdings() {
    List<Holding> holdings = extentsOf(state());
    holdings.removeIf(holding -> holding.rows() == 0);
    return holdings;
  }

  /** Placement groups are taken apart into their segments. */
  private List<Holding> extentsOf(LedgerState state) {
    List<Holding> holdings = new ArrayList<>();
    Holding.forEach(state, holdings::add);
    holdings.removeIf(holding -> holding.form() == Holding.Form.PLACEMENT_GROUP);
    for (Archive archive : state.extents().archives().values()) {
      for (Volume volume : archive.volumes()) {
        SimNode node =
            world.nodes().stream().filter(SimNode::isResponsive).findFirst().orElseThrow();
        SegmentList list = world.await(new Volumes(node.host(), node.ledger()).read(volume));
        for (int i = 0; i < list.size(); i++) {
          holdings.add(Holding.of(volume.table(), list.segment(i, archive)));
        }
      }
    }
    return holdings;
  }

  CompletableFuture<Long> write(SimNode node, int rows) {
    ColumnBuilder ids = new ColumnBuilder(Type.Form.LONG, rows);
    ColumnBuilder notes = new ColumnBuilder(Type.Form.BYTES, rows);
    for (long id = nextId; id < nextId + rows; id++) {
      ids.addLong(id);
      notes.addString("note " + id % 100);
    }
    var columns = new ArrayList<>(List.of(ids.build(), notes.build()));
    while (columns.size() < table.fields().size()) {
      columns.add(columns.getFirst());
    }
    int feed = writes.size() % FEEDS;
    var ack = services.get(node.host()).ingest.write(feed, table, new Batch(rows, columns));
    writes.add(new Write(node, node.host(), feed, nextId, rows, ack));
    nextId += rows;
    return ack;
  }

  /** Writes through every running node at random, without waiting for the answers. */
  void stream(long millis) {
    for (long end = world.nowMillis() + millis; world.nowMillis() < end; ) {
      SimNode node = node(world.random().nextInt(world.nodes().size()));
      if (node.isResponsive() && services.containsKey(node.host())) {
        write(node, world.random().nextInt(100) == 0 ? 1100 : 1 + world.random().nextInt(8));
      }
      world.runFor(world.random().nextInt(12));
    }
  }

  /** Waits until nothing is left to freeze, repair or delete, then checks every copy. */
  void settleAndCheck() {
    for (int quiet = 0, waited = 0; quiet < 3; waited++) {
      assertThat(waited).as("seconds without settling: %s", unsettled()).isLessThan(120);
      world.runFor(1_000);
      quiet = unsettled().isEmpty() ? quiet + 1 : 0;
    }
    check();
  }

  /** Every running holder has its copy, and every acknowledged row is there once, in order. */
  void check() {
    Map<Long, Long> seqById = new HashMap<>();
    for (Holding holding : holdings()) {
      Map<Long, Long> agreed = null;
      for (SimNode node : world.nodes()) {
        if (node.isRunning() && holding.holders().contains(node.id())) {
          Map<Long, Long> found = read(node, holding);
          assertThat(agreed == null || agreed.equals(found)).as("copies agree").isTrue();
          agreed = found;
        }
      }
      assertThat(agreed).as("a copy of %s", holding).isNotNull();
      agreed.forEach((id, seq) -> assertThat(seqById.put(id, seq)).as("stored twice").isNull());
    }
    assertThat(seqById).hasSize((int) state().order().numbered());
    Map<List<Object>, Long> lastSeqByFeed = new HashMap<>();
    for (Write write : writes) {
      Long first = seqById.get(write.firstId);
      for (int i = 1; i < write.rows; i++) {
        assertThat(seqById.get(write.firstId + i)).isEqualTo(first == null ? null : first + i);
      }
      if (write.acknowledged()) {
        assertThat(first).as("an acknowledged row").isNotNull();
        assertThat(write.ack.join()).isGreaterThanOrEqualTo(first + write.rows);
        List<Object> feed = List.of(write.process, write.feed);
        assertThat(first).isGreaterThan(lastSeqByFeed.getOrDefault(feed, -1L));
        lastSeqByFeed.put(feed, first);
      } else if (write.ack.isDone()) {
        SqlState refusal = WinnowException.of(write.ack.exceptionNow()).state();
        assertThat(first == null || refusal.equals(SqlState.OUTCOME_UNKNOWN)).isTrue();
      } else {
        assertThat(write.process == write.node.host() && write.node.isRunning())
            .as("a write is left unanswered")
            .isFalse();
      }
    }
  }

  private String unsettled() {
    LedgerState state = state();
    Redundancy redundancy = Redundancy.of(state);
    if (redundancy.underReplicated() + redundancy.repairing() > 0) {
      return redundancy.toString();
    }
    if (state.watermark() < state.order().numbered()) {
      return "uncovered rounds";
    }
    List<Holding> holdings = extentsOf(state);
    for (SimNode node : world.nodes().stream().filter(SimNode::isRunning).toList()) {
      List<String> expected =
          holdings.stream()
              .filter(holding -> holding.holders().contains(node.id()) && holding.rows() > 0)
              .map(holding -> FileId.of(holding).path())
              .sorted()
              .toList();
      if (services.get(node.host()).repair.lacking() > 0 || !expected.equals(files(node))) {
        return node + " has " + files(node) + " in place of " + expected;
      }
      if (!state.cluster().member(node.id()).writable()) {
        return node + " is not writable";
      }
    }
    return holdings.stream().anyMatch(holding -> holding.form() == Holding.Form.CLOSED_LOG)
        ? "unfrozen extents"
        : "";
  }

  static List<String> files(SimNode node) {
    return node.disk().names().stream().filter(name -> name.matches("(logs|segments)/.*")).toList();
  }

  private Map<Long, Long> read(SimNode node, Holding holding) {
    LedgerState state = state();
    world.runUntil(() -> node.ledger().state().index() >= state.index(), 10_000);
    try (Copy copy = store(node).open(state, holding.table(), holding.extent())) {
      Batch batch = copy.rows().read(new int[] {0, 1}, 0, holding.rows());
      BytesColumn notes = DictColumn.plain(batch.column(1));
      Map<Long, Long> seqById = new HashMap<>();
      RoaringBitmap losers = new RoaringBitmap();
      for (int row = 0; row < batch.rows(); row++) {
        long id = ((LongColumn) batch.column(0)).values()[row];
        long seq = copy.seqs().seqAt(row);
        assertThat(notes.string(row)).isEqualTo("note " + id % 100);
        assertThat(seqById.put(id, seq)).as("stored twice").isNull();
        if (seq % LOSER_EVERY == 0 && seq < state.watermark()) {
          losers.add(row);
        }
      }
      assertThat(copy.losers().toArray()).as("the exclusion set").isEqualTo(losers.toArray());
      return seqById;
    }
  }

  private void startServices(SimHost host, Ledger ledger) {
    Reports reports = Sequencer.start(host, ledger);
    LocalStore store = LocalStore.start(host, ledger);
    Freezer.start(host, ledger, store);
    Ingest ingest = Writer.start(host, ledger, reports);
    services.put(host, new Services(store, ingest, Repair.start(host, ledger, store)));
    judge(host, ledger, reports);
  }

  /** Stands in for the key shards. */
  static void judge(SimHost host, Ledger ledger, Reports reports) {
    long[] nextRound = {0};
    ledger.subscribe(
        host.loop("verdicts"),
        state -> {
          for (Round round : state.order().uncovered()) {
            if (round.number() >= nextRound[0]) {
              nextRound[0] = round.number() + 1;
              reports.submit(verdict(ledger.self(), round));
            }
          }
        });
  }

  private static Report verdict(int node, Round round) {
    RoaringBitmap losers = new RoaringBitmap();
    for (int row = 0; row < round.rows(); row++) {
      if ((round.firstSeq() + row) % LOSER_EVERY == 0) {
        losers.add(row);
      }
    }
    KeyMap.Range all = round.keyMap().ranges().getFirst();
    return new Report.Verdict(node, round.number(), all.from(), all.to(), round.rows(), losers);
  }
}
