package winnow.sim;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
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
import winnow.cluster.ledger.LifetimeCommand;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.query.exec.Typing;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.projection.GroupServer;
import winnow.query.projection.KeptAggregate;
import winnow.query.projection.KeptLayout;
import winnow.query.projection.Projections;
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
  private static final int GIVING_UP_ODDS = 8;
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final List<String> ZONES = List.of("UTC", "America/New_York", "Asia/Kathmandu");
  private static final List<String> HELD =
      List.of("winnow.query.groups.open", "winnow.query.groups.bytes");
  private static final Expr HOUR = new Expr.Ref(4, Type.TIMESTAMPTZ);
  private static final Expr AMOUNT = new Expr.Ref(5, Type.INT4);

  /**
   * Of each hour, or of all rows: how many there are, and the sum and the least of a value.
   *
   * @param divides whether the value is a quotient, which fails on an amount of 0
   */
  private record Shape(Plan.Mode mode, boolean byHour, boolean divides, int slices) {}

  private record Totals(long rows, long sum, long least) {
    Totals plus(Totals other) {
      return new Totals(rows + other.rows, sum + other.sum, Math.min(least, other.least));
    }
  }

  /** The groups that a reader wants: as a keeper is told, and as they are picked from a scan. */
  private record Wanted(Expr onKeys, String zone, LongPredicate includes) {
    static final Wanted ALL = new Wanted(Expr.Literal.TRUE, "UTC", _ -> true);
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
  private final int hours;
  private final boolean expires;
  private long nextId = 1;
  private boolean areDropped;

  ProjectingClients(Requests requests) {
    this.world = requests.world();
    this.requests = requests;
    this.random = world.random().split();
    hours = random.nextBoolean() ? 7 : 3000;
    expires = random.nextInt(4) > 0;
    List<Field> fields =
        List.of(
            new Field("id", Type.INT8, true),
            new Field("version", Type.INT8, true),
            new Field("cancelled", Type.BOOL, true),
            new Field("hour", Type.TIMESTAMPTZ, true),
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
            shape.byHour ? List.of(HOUR) : List.of(),
            List.of(
                Typing.aggregate("count"),
                Typing.aggregate("sum", value),
                Typing.aggregate("min", value)));
    return new Projections.Entry(id, new KeptLayout(id, aggregate, "UTC"), shape.slices);
  }

  /** Starts a process's keeper. */
  void keepOn(Host host, Ledger ledger, Services services) {
    Map<Long, List<Projections.Entry>> all = Map.of(table.id(), projections);
    ((CompositeMeterRegistry) host.meters()).add(new SimpleMeterRegistry());
    GroupServer.start(
        host,
        ledger,
        services.reads(),
        services.workspace(),
        () -> ledger.state().index() >= table.id() && !areDropped ? all : Map.of(),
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
            column(count, () -> random.nextInt(hours) * HOUR_MICROS),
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
    Wanted wanted = SHAPES.get(id).byHour && random.nextBoolean() ? someDays() : Wanted.ALL;
    var _ = read(node, id, rank, back, wanted, random.nextInt(GIVING_UP_ODDS) == 0);
  }

  /** The hours before or from some date, which depends on the reader's zone. */
  private Wanted someDays() {
    String zone = ZONES.get(random.nextInt(ZONES.size()));
    long day = random.nextInt(hours / 24 + 1);
    boolean isBefore = random.nextBoolean();
    Expr date = Typing.cast(new Expr.Ref(0, Type.TIMESTAMPTZ), Type.DATE);
    return new Wanted(
        Typing.call(isBefore ? "<" : ">=", List.of(date, Expr.Literal.of(day, Type.DATE))),
        zone,
        micros -> {
          Instant time = Instant.ofEpochMilli(micros / 1000);
          return time.atZone(ZoneId.of(zone)).toLocalDate().toEpochDay() < day == isBefore;
        });
  }

  private CompletableFuture<?> read(
      SimNode node, int id, int rank, long back, Wanted wanted, boolean givesUp) {
    Host host = node.host();
    Services data = requests.on(node);
    Shape shape = SHAPES.get(id);
    Plan.Scan scan = new Plan.Scan(table, shape.mode, List.of(3, 4), Expr.Literal.TRUE);
    return node.ledger()
        .read()
        .thenCompose(
            state -> {
              long watermark = Math.max(0, state.watermark() - back);
              KeeperReader reader =
                  new KeeperReader(
                      host,
                      state,
                      watermark,
                      projections.get(id),
                      rank,
                      wanted.onKeys,
                      wanted.zone);
              CompletableFuture<List<Batch>> kept = reader.read();
              if (givesUp) {
                host.loop("reader").after(random.nextInt(1 << random.nextInt(7)), reader::close);
              }
              CompletableFuture<List<Batch>> rows = data.reads().readAll(state, watermark, scan);
              return requests.observe(
                  "projection of " + shape.mode,
                  node,
                  kept.thenCombine(rows, List::of),
                  both -> check(shape, wanted, watermark, both.getFirst(), both.getLast()));
            });
  }

  private static void check(
      Shape shape, Wanted wanted, long watermark, List<Batch> groups, List<Batch> rows) {
    Map<Long, Totals> expected = new TreeMap<>();
    forEachRow(
        rows,
        row -> {
          if (!wanted.includes.test(row[0])) {
            return;
          }
          Invariant.PROJECTION_EQUALS_SCAN.check(
              !shape.divides || row[1] != 0, () -> shape + " hid an error at " + watermark);
          long value = shape.divides ? DIVIDEND / row[1] : row[1];
          expected.merge(shape.byHour ? row[0] : 0, new Totals(1, value, value), Totals::plus);
        });
    Map<Long, Totals> kept = new HashMap<>();
    // A stored row of the latest has its hour, its least, and then its count and sum.
    forEachRow(
        groups,
        row -> {
          long[] rest = Arrays.copyOfRange(row, shape.byHour ? 2 : 1, row.length);
          Totals totals =
              shape.mode == Plan.Mode.LATEST
                  ? new Totals(rest[1], rest[2], rest[0])
                  : new Totals(rest[0], rest[1], rest[2]);
          if (shape.byHour || totals.rows != 0) {
            kept.merge(shape.byHour ? row[1] : 0, totals, Totals::plus);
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
    List<String> files = filesOf(node);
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
        CompletableFuture<?> answer =
            read(world.nodes().getFirst(), id, rank, 0, Wanted.ALL, false);
        world.runUntil(answer::isDone, 2 * KeeperReader.CALL_MILLIS);
        if (answer.isCompletedExceptionally()) {
          return "keeper " + rank + " of " + SHAPES.get(id) + ": " + answer.exceptionNow();
        }
      }
    }
    return "";
  }

  /** Has all keepers give the projections up. A run that a read still holds then stays behind. */
  void drop() {
    areDropped = true;
  }

  /** Says what some keeper still holds, or nothing. */
  String leftOver() {
    for (SimNode node : world.nodes()) {
      for (String meter : HELD) {
        double value = node.host().meters().get(meter).gauge().value();
        if (value != 0) {
          return node + " has " + value + " of " + meter;
        }
      }
      List<String> files = filesOf(node);
      long bytes = requests.on(node).workspace().workingBytes();
      if (!files.isEmpty() || bytes > 0) {
        return node + " has " + bytes + " bytes reserved, and the files " + files;
      }
    }
    return "";
  }

  private static List<String> filesOf(SimNode node) {
    return node.disk().names().stream().filter(name -> name.startsWith("groups/")).toList();
  }
}
