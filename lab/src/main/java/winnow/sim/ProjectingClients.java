package winnow.sim;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LifetimeCommand;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.query.exec.Typing;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.projection.GroupKeepers;
import winnow.query.projection.GroupMessages;
import winnow.query.projection.GroupServer;
import winnow.query.projection.KeptAggregate;
import winnow.query.projection.KeptLayout;
import winnow.query.projection.Projections;
import winnow.query.projection.WantedGroups;
import winnow.query.read.Fragment;
import winnow.rows.ingest.RowWrite;

/**
 * Feeds that amend and expire a table, and readers who ask any keeper of its projections and
 * compare the answer with a scan. Keepers also lose their processes and files, on any machine.
 */
final class ProjectingClients {
  private static final int MAX_ROWS = 30;
  private static final int EXPIRY_ODDS = 40;
  private static final int ZERO_ODDS = 1500;
  private static final int DIVIDEND = 1000;
  private static final long CALL_MILLIS = 15_000;
  private static final Expr PLACEMENT_GROUP = new Expr.Ref(4, Type.INT8);
  private static final Expr AMOUNT = new Expr.Ref(5, Type.INT4);

  /**
   * Of each placement group, or of all rows: how many there are, and the sum and the least of a
   * value.
   *
   * @param divides whether the value is a quotient, which fails on an amount of 0
   */
  private record Shape(Plan.Mode mode, boolean byPlacementGroup, boolean divides, int slices) {}

  private record Totals(long rows, long sum, long least) {
    Totals plus(Totals other) {
      return new Totals(rows + other.rows, sum + other.sum, Math.min(least, other.least));
    }
  }

  private static final List<Shape> SHAPES =
      List.of(
          new Shape(Plan.Mode.WINNERS, true, false, 2),
          new Shape(Plan.Mode.WINNERS, false, false, 1),
          new Shape(Plan.Mode.LATEST, true, false, 1),
          new Shape(Plan.Mode.WINNERS, true, true, 1),
          new Shape(Plan.Mode.LATEST, true, true, 2));

  private final World world;
  private final Requests requests;
  private final SplittableRandom random;
  private final Table table;
  private final List<Projections.Entry> projections;
  private final int placementGroups;
  private final boolean expires;
  private long nextId = 1;

  ProjectingClients(Requests requests) {
    this.world = requests.world();
    this.requests = requests;
    this.random = world.random().split();
    placementGroups = random.nextBoolean() ? 7 : 3000;
    expires = random.nextInt(4) > 0;
    List<Field> fields =
        List.of(
            new Field("id", Type.INT8, true),
            new Field("version", Type.INT8, true),
            new Field("cancelled", Type.BOOL, true),
            new Field("lot", Type.INT8, true),
            new Field("amount", Type.INT4, true));
    Map<String, String> options =
        Map.of(TableOption.VERSION_COLUMN.sqlName(), "1", TableOption.CANCEL_COLUMN.sqlName(), "2");
    long id =
        world
            .consensus()
            .commit(new CatalogCommand.CreateTable("projected", fields, List.of(0, 1), options));
    table = Objects.requireNonNull(world.consensus().state().catalog().table(id));
    projections = IntStream.range(0, SHAPES.size()).mapToObj(this::projection).toList();
  }

  private Projections.Entry projection(int id) {
    Shape shape = SHAPES.get(id);
    Expr value =
        shape.divides
            ? Typing.call("/", List.of(Expr.Literal.of(DIVIDEND, Type.INT4), AMOUNT))
            : AMOUNT;
    KeptAggregate aggregate =
        new KeptAggregate(
            table.id(),
            shape.mode,
            List.of(),
            shape.byPlacementGroup ? List.of(PLACEMENT_GROUP) : List.of(),
            List.of(
                Typing.aggregate("count"),
                Typing.aggregate("sum", value),
                Typing.aggregate("min", value)));
    return new Projections.Entry(id, new KeptLayout(id, aggregate, "UTC"), shape.slices);
  }

  /** Starts a process's keeper. */
  void keepOn(Host host, Ledger ledger, Services services) {
    Map<Long, List<Projections.Entry>> all = Map.of(table.id(), projections);
    GroupServer.start(
        host,
        ledger,
        services.reads(),
        services.workspace(),
        () -> ledger.state().index() >= table.id() ? all : Map.of(),
        Stream::empty);
  }

  /** Now and then its transaction raises the floor too. */
  void write(SimNode node) {
    int count = 1 + random.nextInt(MAX_ROWS);
    Batch rows =
        Batch.of(
            column(count, () -> random.nextBoolean() ? nextId++ : knownId()),
            column(count, () -> random.nextInt(5)),
            column(count, () -> random.nextInt(8) == 0 ? 1 : 0),
            column(count, () -> random.nextInt(placementGroups)),
            column(count, () -> random.nextInt(ZERO_ODDS) == 0 ? 0 : random.nextInt(1, 20)));
    RowWrite write =
        new RowWrite(
            0, List.of(RowWrite.Part.of(table, rows)), true, expiry(node), RowWrite.Permit.ALWAYS);
    Services data = requests.on(node);
    var _ =
        requests.observe(
            "projected write",
            node,
            node.ledger()
                .await(state -> state.index() >= table.id(), 1_000)
                .thenCompose(_ -> data.ingest().write(write)),
            _ -> {});
  }

  private static LongColumn column(int rows, LongSupplier values) {
    return LongColumn.of(LongStream.generate(values).limit(rows).toArray());
  }

  private long knownId() {
    return nextId - random.nextLong(random.nextBoolean() ? Math.min(nextId, 20) : nextId);
  }

  private @Nullable CatalogCommit expiry(SimNode node) {
    if (!expires || random.nextInt(EXPIRY_ODDS) > 0) {
      return null;
    }
    long seq = random.nextLong(node.ledger().state().watermark() + 1);
    var expire = new LifetimeCommand.Expire(table.id(), seq, ExpiryBound.NONE.expired());
    return new CatalogCommit(List.of(new CatalogCommit.Step(expire, null)), List.of());
  }

  /** Mostly the first keeper is asked, at the newest watermark. */
  void read(SimNode node) {
    int id = random.nextInt(SHAPES.size());
    int rank = random.nextInt(12) == 0 ? random.nextInt(3) : 0;
    long back = random.nextInt(3) == 0 ? random.nextInt(500) : 0;
    var _ = read(node, id, rank, back);
  }

  private CompletableFuture<?> read(SimNode node, int id, int rank, long back) {
    Host host = node.host();
    Services data = requests.on(node);
    Shape shape = SHAPES.get(id);
    Plan.Scan scan = new Plan.Scan(table, shape.mode, List.of(3, 4), Expr.Literal.TRUE);
    return node.ledger()
        .read()
        .thenCompose(
            state -> {
              long watermark = Math.max(0, state.watermark() - back);
              CompletableFuture<List<Batch>> kept =
                  ask(host, state, watermark, projections.get(id), rank, 0, new ArrayList<>());
              CompletableFuture<List<Batch>> rows = data.reads().readAll(state, watermark, scan);
              return requests.observe(
                  "projection of " + shape.mode,
                  node,
                  kept.thenCombine(rows, List::of),
                  both -> check(shape, watermark, both.getFirst(), both.getLast()));
            });
  }

  /** Adds the groups of each slice from this one on. */
  static CompletableFuture<List<Batch>> ask(
      Host host,
      LedgerState state,
      long watermark,
      Projections.Entry projection,
      int rank,
      int slice,
      List<Batch> groups) {
    if (slice == projection.slices()) {
      return CompletableFuture.completedFuture(groups);
    }
    KeptLayout layout = projection.layout();
    List<Integer> keepers =
        GroupKeepers.of(state.cluster(), layout.shown().table(), slice, projection.slices());
    int keeper = keepers.isEmpty() ? 1 : keepers.get(rank % keepers.size());
    GroupMessages.Open open =
        new GroupMessages.Open(
            GroupKeepers.nameOf(layout, slice, projection.slices(), state),
            WantedGroups.ALL.inSlice(slice, projection.slices()),
            Expr.Literal.TRUE,
            Fragment.of(
                new Plan.Input(0, layout.types()),
                new Bindings(Bindings.NONE.arguments(), watermark, "UTC", 0, 0, Map.of())),
            16 << 10,
            0);
    return host.network()
        .call(keeper, open, CALL_MILLIS)
        .thenCompose(
            opened -> {
              groups.addAll(opened.rows());
              return fetch(host, keeper, opened, 0, groups);
            })
        .thenCompose(_ -> ask(host, state, watermark, projection, rank, slice + 1, groups));
  }

  private static CompletableFuture<Boolean> fetch(
      Host host, int keeper, GroupMessages.Opened read, int page, List<Batch> groups) {
    long[] ends = read.pageEnds();
    if (page == ends.length) {
      host.network().send(keeper, new GroupMessages.Close(read.read()));
      return CompletableFuture.completedFuture(true);
    }
    return host.network()
        .call(
            keeper,
            new GroupMessages.Fetch(read.read(), page == 0 ? 0 : ends[page - 1], ends[page]),
            CALL_MILLIS)
        .thenCompose(
            fetched -> {
              groups.addAll(fetched.rows());
              return fetch(host, keeper, read, page + 1, groups);
            });
  }

  private static void check(Shape shape, long watermark, List<Batch> groups, List<Batch> rows) {
    Map<Long, Totals> expected = new TreeMap<>();
    forEachRow(
        rows,
        row -> {
          Invariant.PROJECTION_EQUALS_SCAN.check(
              !shape.divides || row[1] != 0, () -> shape + " hid an error at " + watermark);
          long value = shape.divides ? DIVIDEND / row[1] : row[1];
          expected.merge(
              shape.byPlacementGroup ? row[0] : 0, new Totals(1, value, value), Totals::plus);
        });
    Map<Long, Totals> kept = new HashMap<>();
    // A stored row of the latest has its placement group, its least, and then its count and sum.
    forEachRow(
        groups,
        row -> {
          long[] rest = Arrays.copyOfRange(row, shape.byPlacementGroup ? 2 : 1, row.length);
          Totals totals =
              shape.mode == Plan.Mode.LATEST
                  ? new Totals(rest[1], rest[2], rest[0])
                  : new Totals(rest[0], rest[1], rest[2]);
          if (shape.byPlacementGroup || totals.rows != 0) {
            kept.merge(shape.byPlacementGroup ? row[1] : 0, totals, Totals::plus);
          }
        });
    Invariant.PROJECTION_EQUALS_SCAN.check(
        kept.equals(expected),
        () -> shape + " at " + watermark + ": " + kept + ", not " + expected);
  }

  private static void forEachRow(List<Batch> batches, Consumer<long[]> action) {
    for (Batch batch : batches) {
      List<long[]> columns = batch.columns().stream().map(Vectors::longs).toList();
      IntStream.range(0, batch.rows())
          .forEach(row -> action.accept(columns.stream().mapToLong(each -> each[row]).toArray()));
    }
  }

  /** Runs can be computed again, so any number of nodes may lose them. */
  void harmKeeper(SimNode node) {
    List<String> files =
        node.disk().names().stream().filter(name -> name.startsWith("groups/")).toList();
    if (files.isEmpty()) {
      return;
    }
    requests.outcomes().merge("keepers harmed", 1, Integer::sum);
    String file = files.get(random.nextInt(files.size()));
    switch (random.nextInt(4)) {
      case 0 -> node.disk().flipBit(file);
      case 1 -> node.pause(random.nextInt(3_000));
      default -> {
        node.kill();
        files.stream().filter(_ -> random.nextInt(3) == 0).forEach(node.disk()::lose);
        world.after(random.nextInt(1_000), node::start);
      }
    }
  }

  /** Says which keeper does not answer for a projection that no row makes fail, or nothing. */
  String unanswered() {
    for (int id = 0; id < SHAPES.size(); id++) {
      for (int rank = 0; rank < 3 && !SHAPES.get(id).divides; rank++) {
        CompletableFuture<?> answer = read(world.nodes().getFirst(), id, rank, 0);
        world.runUntil(answer::isDone, 2 * CALL_MILLIS);
        if (answer.isCompletedExceptionally()) {
          return "keeper " + rank + " of " + SHAPES.get(id) + ": " + answer.exceptionNow();
        }
      }
    }
    return "";
  }
}
