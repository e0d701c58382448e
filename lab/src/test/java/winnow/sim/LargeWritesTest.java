package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.LedgerState;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.rows.ingest.RowSource;
import winnow.rows.ingest.RowWrite;
import winnow.rows.store.LogBlock;

/** Whole writes whose rows the writer fetches in portions. No two rows have the same id. */
class LargeWritesTest {
  private static final int PORTION_ROWS = 5;
  private static final RowWrite.Permit UNLESS_REVOKED =
      new RowWrite.Permit(
          "",
          null,
          catalog -> {
            if (catalog.properties().containsKey("revoked")) {
              throw new WinnowException(SqlState.INSUFFICIENT_PRIVILEGE, "revoked");
            }
          });

  /** It has the ids {@code [from, to)}, and may set the property that is named by the first. */
  private record Sent(
      SimHost process, long from, long to, boolean changes, CompletableFuture<Long> ack) {
    SqlState refusal() {
      return ack.isCompletedExceptionally() ? WinnowException.of(ack.exceptionNow()).state() : null;
    }
  }

  private final class Source implements RowSource {
    private final long from = nextId;
    private final int portions;
    private final long readMillis;
    int unreadable = -1;

    Source(int portions, long readMillis) {
      this.portions = portions;
      this.readMillis = readMillis;
      nextId += rows();
    }

    @Override
    public int rows() {
      return portions * PORTION_ROWS;
    }

    /** As if its rows were wide: seven portions fill an extent. */
    @Override
    public long bytes() {
      return portions * (40L << 20);
    }

    @Override
    public int portions() {
      return portions;
    }

    @Override
    public CompletableFuture<List<byte[]>> read(int portion) {
      mostReading = Math.max(mostReading, ++reading);
      CompletableFuture<List<byte[]>> blocks = new CompletableFuture<>();
      world.after(
          readMillis,
          () -> {
            reading--;
            if (portion == unreadable) {
              blocks.completeExceptionally(new WinnowException(SqlState.DATA_CORRUPTED, "spool"));
            } else {
              blocks.complete(
                  LogBlock.encode(ids(from + (long) portion * PORTION_ROWS, PORTION_ROWS)));
            }
          });
      return blocks;
    }
  }

  private final Map<SimHost, Services> services = new HashMap<>();
  private final List<Table> tables = new ArrayList<>();
  private final List<Sent> sent = new ArrayList<>();
  private final TreeSet<Long> entryEnds = new TreeSet<>();
  private World world;
  private long nextId;
  private int reading;
  private int mostReading;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void oneEntryNumbersAllPortionsOrNoneThroughFailoversCrashesAndCuts(int seed) {
    start(seed, 5);
    world.wires().setMischief(0.01);
    for (int i = 0; i < 300; i++) {
      SimNode node = world.nodes().get(world.random().nextInt(3));
      if (node.isResponsive() && services.containsKey(node.host())) {
        anyWrite(node);
      }
      if (i % 30 == 15) {
        harm(world.nodes().get(world.random().nextInt(5)));
      }
      world.runFor(world.random().nextInt(100));
    }
    world.wires().setMischief(0);
    world.runFor(30_000);

    assertThat(sent.stream().filter(write -> write.ack.isDone() && write.refusal() == null))
        .hasSizeGreaterThan(sent.size() / 2);
    requireEachWholeOrAbsent();
  }

  @Test
  void oneWhoseRightIsRevokedHalfwayStoresNothing() {
    SimNode node = start(1, 3);
    Sent large = write(node, true, new Source(1, 10), new Source(20, 10));
    world.runFor(150);
    world.consensus().commit(new CatalogCommand.SetProperty("revoked", ""));
    world.runFor(1_000);

    assertThat(large.refusal()).isEqualTo(SqlState.INSUFFICIENT_PRIVILEGE);
    requireEachWholeOrAbsent();
  }

  @Test
  void oneThatCannotBeReadToItsEndStoresNothingAndHoldsUpNoOther() {
    SimNode node = start(1, 3);
    Source first = new Source(2, 10);
    Source damaged = new Source(5, 10);
    damaged.unreadable = 4;
    Sent large = write(node, true, first, damaged);
    Sent behind = write(node, false, new Source(2, 10), new Source(2, 10));
    world.await(behind.ack);

    assertThat(large.refusal()).isEqualTo(SqlState.DATA_CORRUPTED);
    requireEachWholeOrAbsent();
  }

  @Test
  void oneThatOutlastsTheTimeoutIsReadAPortionAtATimeAndFailsNoWriteBehindIt() {
    SimNode node = start(1, 3);
    Sent large = write(node, false, new Source(1, 500), new Source(40, 500));
    world.runFor(2_000);
    Sent behind = plain(node, 0);
    world.runFor(25_000);

    assertThat(List.of(large.ack, behind.ack)).allSatisfy(ack -> assertThat(ack).isCompleted());
    assertThat(mostReading).isOne();
    requireEachWholeOrAbsent();
  }

  @Test
  void otherRowsForTheTableThatIsBeingFilledDoNotWait() {
    SimNode node = start(1, 3);
    Sent large = write(node, false, new Source(40, 100));
    world.runFor(500);

    world.await(plain(node, 0).ack);

    assertThat(large.ack).isNotDone();
  }

  @Test
  void oneThatFillsAnExtentBeginsANewOne() {
    SimNode node = start(1, 3);
    world.await(plain(node, 0).ack);
    List<Integer> lengths = new ArrayList<>();
    world
        .consensus()
        .observe(
            (_, state) ->
                state.extents().unfrozen().values().forEach(extent -> lengths.add(extent.rows())));

    world.await(write(node, false, new Source(7, 10)).ack);

    assertThat(lengths).contains(7 * PORTION_ROWS);
  }

  private void requireEachWholeOrAbsent() {
    Map<Long, Long> seqById = seqById();
    Map<String, String> properties = world.consensus().state().catalog().properties();
    assertThat(seqById).hasSize((int) world.consensus().state().order().numbered());
    for (Sent write : sent) {
      List<Long> seqs =
          LongStream.range(write.from, write.to)
              .mapToObj(seqById::get)
              .filter(Objects::nonNull)
              .toList();
      if (!write.ack.isDone()) {
        assertThat(write.process.isAlive()).as("an unanswered write").isFalse();
      } else if (!SqlState.OUTCOME_UNKNOWN.equals(write.refusal())) {
        assertThat(seqs.isEmpty()).as("refused").isEqualTo(write.refusal() != null);
      }
      assertThat(properties.containsKey("made by " + write.from))
          .isEqualTo(write.changes && !seqs.isEmpty());
      if (!seqs.isEmpty()) {
        assertThat(seqs).hasSize((int) (write.to - write.from));
        assertThat(seqs.stream().map(entryEnds::higher).distinct()).as("its entries").hasSize(1);
      }
    }
  }

  private Map<Long, Long> seqById() {
    SimNode node = world.nodes().getFirst();
    LedgerState state = world.consensus().state();
    world.runUntil(() -> node.ledger().state().watermark() >= state.order().numbered(), 10_000);
    LedgerState seen = node.ledger().state();
    Map<Long, Long> seqById = new HashMap<>();
    for (Table table : tables) {
      var scan = new Plan.Scan(table, Plan.Mode.RAW, List.of(0, Plan.Scan.SEQ), Expr.Literal.TRUE);
      for (Batch batch :
          world.await(services.get(node.host()).reads().readAll(seen, seen.watermark(), scan))) {
        long[] ids = ((LongColumn) batch.column(0)).values();
        long[] seqs = ((LongColumn) batch.column(1)).values();
        for (int row = 0; row < batch.rows(); row++) {
          assertThat(seqById.put(ids[row], seqs[row])).as("stored twice").isNull();
        }
      }
    }
    return seqById;
  }

  private SimNode start(long seed, int nodes) {
    world =
        new World(
            seed,
            new Settings(Map.of("extent.rows", "150")),
            (host, ledger) -> services.put(host, Services.start(host, ledger)));
    world.addNodes(nodes);
    world.consensus().observe((_, state) -> entryEnds.add(state.order().numbered()));
    List<Field> fields = List.of(new Field("id", Type.INT8, true));
    for (String name : List.of("a", "b", "c")) {
      long id = world.consensus().commit(new CatalogCommand.CreateTable(name, fields, List.of(0)));
      tables.add(world.consensus().state().catalog().table(id));
    }
    world.runFor(1_000);
    return world.nodes().getFirst();
  }

  private void harm(SimNode node) {
    switch (node.isResponsive() ? world.random().nextInt(3) : -1) {
      case 0 -> node.pause(700);
      case 1 -> {
        node.crash();
        world.after(400, node::start);
      }
      case 2 -> {
        world.wires().isolate(node);
        world.after(500, world.wires()::heal);
      }
      default -> {}
    }
  }

  private void anyWrite(SimNode node) {
    int table = world.random().nextInt(3);
    long from = nextId;
    boolean changes = world.random().nextInt(4) == 0;
    switch (world.random().nextInt(3)) {
      case 0 -> plain(node, table);
      case 1 -> send(node, from, true, changes, List.of(few(table), few((table + 1) % 3)));
      default -> {
        Source[] sources = new Source[1 + table];
        for (int i = 0; i < sources.length; i++) {
          sources[i] = new Source(1 + world.random().nextInt(8), world.random().nextInt(10));
          sources[i].unreadable = world.random().nextInt(80);
        }
        write(node, changes, sources);
      }
    }
  }

  private Sent plain(SimNode node, int table) {
    return send(node, nextId, false, false, List.of(few(table)));
  }

  /** The sources fill the tables in their order. */
  private Sent write(SimNode node, boolean changes, Source... sources) {
    List<RowWrite.Part> parts = new ArrayList<>();
    for (Source source : sources) {
      parts.add(RowWrite.Part.of(tables.get(parts.size()), source));
    }
    return send(node, sources[0].from, true, changes, parts);
  }

  private Sent send(
      SimNode node, long from, boolean whole, boolean changes, List<RowWrite.Part> parts) {
    var step = new CatalogCommit.Step(new CatalogCommand.SetProperty("made by " + from, ""), null);
    CatalogCommit commit = changes ? new CatalogCommit(List.of(step), List.of()) : null;
    RowWrite write = new RowWrite(from, parts, whole, commit, UNLESS_REVOKED);
    var ack = services.get(node.host()).ingest().write(write);
    sent.add(new Sent(node.host(), from, nextId, changes, ack));
    return sent.getLast();
  }

  private RowWrite.Part few(int table) {
    nextId += 3;
    return RowWrite.Part.of(tables.get(table), ids(nextId - 3, 3));
  }

  private static Batch ids(long from, int count) {
    return Batch.of(LongColumn.of(LongStream.range(from, from + count).toArray()));
  }
}
