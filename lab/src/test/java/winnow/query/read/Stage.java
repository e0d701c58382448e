package winnow.query.read;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Host;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.SeqMap;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.OrderCommand;
import winnow.cluster.ledger.Round;
import winnow.query.exec.Workspace;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.schedule.ReaderCores;
import winnow.rows.segment.Rows;
import winnow.rows.store.Copy;
import winnow.rows.store.Store;
import winnow.sim.SimNode;
import winnow.sim.World;

/**
 * A simulated cluster with the real ledger state and the real read path. Its one table holds each
 * row's id, and the test decides which rows lose and which copies are bad.
 */
final class Stage {
  private record Holding(int node, long extent) {}

  private record Opened(Rows rows, SeqMap seqs, RoaringBitmap losers) implements Copy {
    @Override
    public void close() {}
  }

  final World world;
  final List<SimNode> nodes;
  final Table table;
  final Set<Integer> reportedDamage = new HashSet<>();
  final AtomicLong rowsRead = new AtomicLong();

  private final Random random;
  private final StagedKeyShards keyShards = new StagedKeyShards();
  private final Map<Integer, ReadService> reads = new HashMap<>();
  private final Map<Long, Extent> frozen = new HashMap<>();
  private final Map<Holding, Integer> damagedFrom = new HashMap<>();
  private final Set<Holding> missing = new HashSet<>();
  private final List<Long> idsBySeq = new ArrayList<>();
  private final RoaringBitmap losingSeqs = new RoaringBitmap();

  Stage(long seed, int size) {
    this(seed, size, Map.of());
  }

  /** Some nodes, by id, run something else in place of the read path. */
  Stage(long seed, int size, Map<Integer, Consumer<Host>> standIns) {
    this(seed, size, standIns, UnaryOperator.identity());
  }

  /** The read path sees each host through a wrapper. */
  Stage(long seed, int size, Map<Integer, Consumer<Host>> standIns, UnaryOperator<Host> wrapper) {
    random = new Random(seed);
    world =
        new World(
            seed,
            new Settings(
                Map.of("read.threads", "3", "read.directNodes", "4", "read.smallRows", "500")),
            (host, ledger) -> {
              int self = ledger.self();
              if (standIns.containsKey(self)) {
                standIns.get(self).accept(host);
              } else {
                reads.put(
                    self,
                    ReadService.start(
                        wrapper.apply(host),
                        ledger,
                        storeOf(self),
                        keyShards,
                        new Workspace(host),
                        new ReaderCores(host, ledger)));
              }
            });
    nodes = world.addNodes(size);
    List<Field> fields = List.of(new Field("id", Type.INT8, true));
    world.consensus().commit(new CatalogCommand.CreateTable("t", fields, List.of(0)));
    table = state().catalog().tables().get("t");
    world.runFor(100);
  }

  LedgerState state() {
    return world.consensus().state();
  }

  ReadPlan plan(long watermark, Plan.Scan scan) {
    return ReadPlan.of(readsOf(nodes.getFirst()).volumes(), state(), 0, watermark, scan)
        .resultNow();
  }

  ReadService readsOf(SimNode node) {
    return reads.get(node.id());
  }

  long open() {
    List<Integer> ids = new ArrayList<>(nodes.stream().map(SimNode::id).toList());
    Collections.shuffle(ids, random);
    return open(List.copyOf(ids.subList(0, state().cluster().copies())));
  }

  long open(List<Integer> holders) {
    return world
        .consensus()
        .commit(new ExtentCommand.Open(table.id(), holders.getFirst(), holders));
  }

  /** Numbers more rows of an extent, without covering them. */
  void number(long extent, int rows) {
    int before = state().extents().unfrozen().get(extent).rows();
    world
        .consensus()
        .commit(
            new OrderCommand.Advance(
                List.of(), List.of(new OrderCommand.Length(extent, before + rows))));
    IntStream.range(before, before + rows).forEach(offset -> idsBySeq.add(idOf(extent, offset)));
  }

  /** Covers all rounds, with about one row in fifty losing. */
  void cover() {
    for (Round round : state().order().uncovered()) {
      RoaringBitmap losers = new RoaringBitmap();
      IntStream.range(0, round.rows()).filter(_ -> random.nextInt(50) == 0).forEach(losers::add);
      losingSeqs.or(RoaringBitmap.addOffset(losers, round.firstSeq()));
      OrderCommand.Coverage coverage = new OrderCommand.Coverage(round.number(), losers);
      world.consensus().commit(new OrderCommand.Advance(List.of(coverage), List.of()));
    }
  }

  /** Has about one covered winner in ten superseded, by itself or by a later row. */
  void supersede() {
    long end = state().watermark();
    for (Extent extent : Iterables.concat(frozen.values(), state().extents().unfrozen().values())) {
      for (int offset = 0; offset < extent.seqs().rowsBelow(end); offset++) {
        long seq = extent.seqs().seqAt(offset);
        if (!losingSeqs.contains((int) seq) && random.nextInt(10) == 0) {
          keyShards.log.add(
              new StagedKeyShards.Superseded(random.nextLong(seq, end), seq, extent.id(), offset));
        }
      }
    }
  }

  void freeze(long id) {
    Extent extent = state().extents().unfrozen().get(id);
    frozen.put(id, extent);
    world.consensus().commit(new ExtentCommand.Close(id));
    long losers = ExtentCommand.Freeze.checksumOf(extent.losers());
    world
        .consensus()
        .commit(new ExtentCommand.Freeze(id, extent.holders(), extent.rows(), losers, 1));
  }

  void damage(int node, long extent, int fromOffset) {
    damagedFrom.put(new Holding(node, extent), fromOffset);
  }

  void lose(int node, long extent) {
    missing.add(new Holding(node, extent));
  }

  Plan.Scan scan(Plan.Mode mode) {
    return new Plan.Scan(table, mode, List.of(0), Expr.Literal.TRUE);
  }

  CompletableFuture<long[]> read(SimNode coordinator, Plan.Mode mode, long watermark) {
    return readsOf(coordinator).readAll(state(), watermark, scan(mode)).thenApply(Stage::sortedIds);
  }

  long[] expected(Plan.Mode mode, long watermark) {
    RoaringBitmap superseded = new RoaringBitmap();
    keyShards.log.stream()
        .filter(row -> row.cause() < watermark)
        .forEach(row -> superseded.add((int) row.seq()));
    return IntStream.range(0, (int) watermark)
        .filter(
            seq ->
                switch (mode) {
                  case RAW, KEYS -> true;
                  case EXCLUDED -> losingSeqs.contains(seq);
                  case WINNERS, UNCANCELLED -> !losingSeqs.contains(seq);
                  case LATEST -> !losingSeqs.contains(seq) && !superseded.contains(seq);
                })
        .mapToLong(idsBySeq::get)
        .sorted()
        .toArray();
  }

  static long[] sortedIds(List<Batch> batches) {
    return batches.stream()
        .flatMapToLong(
            batch -> Arrays.stream(((LongColumn) batch.column(0)).values(), 0, batch.rows()))
        .sorted()
        .toArray();
  }

  /** Scattered, so that no codec shrinks a page to nothing. */
  private static long idOf(long extent, int offset) {
    return ((extent << 32) + offset) * 0x9E3779B97F4A7C15L;
  }

  private Store storeOf(int node) {
    return new Store() {
      @Override
      public Copy open(LedgerState state, long tableId, long id) {
        Extent extent =
            state.extents().frozenOf(tableId).containsKey(id)
                ? frozen.get(id)
                : state.extents().unfrozen().get(id);
        if (extent == null
            || !extent.holders().contains(node)
            || missing.contains(new Holding(node, id))) {
          throw new WinnowException(SqlState.UNAVAILABLE, "no copy here");
        }
        int sound = damagedFrom.getOrDefault(new Holding(node, id), Integer.MAX_VALUE);
        return new Opened(
            new Ids(id, extent.rows() + 5, sound, rowsRead), extent.seqs(), extent.losers());
      }

      @Override
      public void reportDamage(long tableId, long extent) {
        reportedDamage.add(node);
      }
    };
  }

  private record Ids(long extent, int rows, int soundRows, AtomicLong rowsRead) implements Rows {
    @Override
    public int columnCount() {
      return 1;
    }

    @Override
    public Batch read(int[] columns, int from, int to) {
      return fetch(columns, IntStream.range(from, to).toArray(), to - from);
    }

    @Override
    public Batch fetch(int[] columns, int[] offsets, int count) {
      if (offsets[count - 1] >= soundRows) {
        throw new WinnowException(SqlState.DATA_CORRUPTED, "a block fails its checksum");
      }
      rowsRead.addAndGet(count);
      Column ids =
          LongColumn.of(
              Arrays.stream(offsets, 0, count).mapToLong(at -> idOf(extent, at)).toArray());
      return new Batch(count, Collections.nCopies(columns.length, ids));
    }
  }
}
