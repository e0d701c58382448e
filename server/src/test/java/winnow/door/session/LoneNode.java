package winnow.door.session;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import winnow.base.host.Host;
import winnow.base.host.LocalDisk;
import winnow.base.host.Machine;
import winnow.base.host.Settings;
import winnow.base.net.NettyNetwork;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.Field;
import winnow.base.row.Joining;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueWriter;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Order;
import winnow.cluster.ledger.Replica;
import winnow.cluster.ledger.RunningReads;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.ClosedPeriod;
import winnow.cluster.ledger.catalog.TableLifetime;
import winnow.door.definition.Subscription;
import winnow.door.pgwire.PgServer;
import winnow.door.session.socket.Door;
import winnow.door.statement.Statements;
import winnow.query.coordination.QueryContext;
import winnow.query.engine.QueryEngine;
import winnow.query.exec.Workspace;
import winnow.query.exec.memory.Reservation;
import winnow.query.rewrite.KeptWinners;
import winnow.query.rewrite.TypedCalls;
import winnow.query.schedule.Priority;
import winnow.rows.ingest.Ingest;
import winnow.rows.ingest.LargeWrite;
import winnow.rows.ingest.RowWrite;
import winnow.rows.store.LogBlock;
import winnow.verdict.round.Lag;

/**
 * A real front door with nothing behind it but a list, so that tests see each write as it was made.
 * Its queries are {@code TABLE name}, {@code SELECT watermark()} and {@code SELECT forever()}.
 */
public final class LoneNode implements Ledger, Ingest, QueryEngine, AutoCloseable {
  public record Write(Table table, Batch rows) {}

  private record Plan(String sql, List<Field> fields, long catalogVersion, Set<Long> tables)
      implements QueryEngine.Prepared {
    @Override
    public List<Type> parameters() {
      return List.of();
    }

    @Override
    public KeptWinners keptWinners() {
      return new KeptWinners(tables, false, false);
    }

    @Override
    public Set<String> relations() {
      return sql.startsWith("TABLE ") ? Set.of(sql.substring("TABLE ".length())) : Set.of();
    }

    @Override
    public boolean needsWatermark() {
      return true;
    }
  }

  public final List<Write> writes = new CopyOnWriteArrayList<>();
  public final AtomicInteger reads = new AtomicInteger();
  public final Sessions sessions;

  /** Makes linearizable reads fail. */
  public volatile boolean cutOff;

  public volatile int leader = 1;

  /** Runs as each linearizable read begins. */
  public volatile Runnable beforeRead = () -> {};

  /** The number of writes after which all fail. */
  public volatile int writesAllowed = Integer.MAX_VALUE;

  /** Writes are acknowledged when this is. */
  public volatile CompletableFuture<?> answers = CompletableFuture.completedFuture(null);

  /** Sees each write first, on its sender's thread. */
  public volatile Consumer<RowWrite> beforeWrite = _ -> {};

  /** The same for a large write, which is then made as one with a part for each portion. */
  public volatile Consumer<LargeWrite> beforeLargeWrite = _ -> {};

  /** Whether large writes get nowhere until they are called back. */
  public volatile boolean awaitsRecall;

  /** What a proposal is answered with once it has been applied, instead of its index. */
  public volatile CompletableFuture<Long> proposalsEnd;

  private final NettyNetwork network =
      new NettyNetwork("127.0.0.1:0", null, new SimpleMeterRegistry());
  private final Machine machine;
  private final Replica replica;
  private final Door door;
  private boolean judging = true;
  private volatile LedgerState lagging;

  public LoneNode(Path folder, Map<String, String> settings, SslContext tls) {
    machine =
        new Machine(
            new LocalDisk(folder),
            network,
            new Settings(settings),
            new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
            Throwable::printStackTrace);
    replica = new Replica(machine.loop("ledger"));
    sessions =
        Sessions.start(machine, this, new Lag(machine, this), this, this, Statements::prepare);
    door = PgServer.start(machine, sessions, anyLoopbackPort(), tls);
  }

  public static InetSocketAddress anyLoopbackPort() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  public Host host() {
    return machine;
  }

  public int port() {
    return door.port();
  }

  public Connection connect(String options) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port() + "/winnow?user=winnow&" + options);
  }

  /** Lets CREATE SUBSCRIPTION succeed, with no look at a broker. */
  public void admitSubscriptions() {
    network.identify(1, self(), _ -> Optional.empty());
    network.serve(
        Subscription.Admit.class,
        Runnable::run,
        (_, admit) -> CompletableFuture.completedFuture(admit.subscription()));
  }

  /** Every written row as its values' texts, joined by bars. */
  public List<String> rows() {
    List<String> rows = new ArrayList<>();
    for (Write write : writes) {
      List<Type> types = write.table().types();
      for (int row = 0; row < write.rows().rows(); row++) {
        StringJoiner line = new StringJoiner("|");
        for (int position = 0; position < types.size(); position++) {
          Column column = write.rows().column(position);
          ValueWriter writer = ValueWriter.text(types.get(position), ZoneOffset.UTC);
          line.add(column.isNull(row) ? "NULL" : writer.string(column, row));
        }
        rows.add(line.toString());
      }
    }
    return rows;
  }

  @Override
  public synchronized CompletableFuture<Long> write(RowWrite write) {
    beforeWrite.accept(write);
    LedgerState next = state().at(state().index() + 1);
    try {
      if (writes.size() >= writesAllowed) {
        throw new WinnowException(SqlState.UNAVAILABLE, "no majority");
      }
      write.permit().check().accept(next.catalog());
      next = write.changes() == null ? next : write.changes().change(next);
    } catch (WinnowException refused) {
      return CompletableFuture.failedFuture(refused);
    }
    replica.install(next);
    long end = next.order().numbered();
    for (RowWrite.Part part : write.parts()) {
      List<Batch> blocks = part.blocks().stream().map(b -> new LogBlock(b, 0).decode()).toList();
      Batch rows = part.loose() == null ? Joining.join(blocks) : part.loose();
      if (next.catalog().table(part.table().id()) != null) {
        writes.add(new Write(part.table(), rows));
      }
      end += rows.rows();
    }
    advance(end, judging ? end : state().watermark());
    return answers.thenCombine(CompletableFuture.completedFuture(end), (_, seq) -> seq);
  }

  @Override
  public CompletableFuture<Long> write(LargeWrite write) {
    List<RowWrite.Part> parts =
        write.portions().stream()
            .map(
                portion ->
                    new RowWrite.Part(
                        portion.table(), null, portion.blocks().get().join(), portion.minima()))
            .toList();
    beforeLargeWrite.accept(write);
    return awaitsRecall
        ? write.recall().thenCompose(CompletableFuture::failedFuture)
        : write(new RowWrite(write.feed(), parts, true, write.changes(), write.permit()));
  }

  /** Closes a table's first column as if all rows so far were its own. It has no extents here. */
  public synchronized void closeBefore(String table, long bound) {
    Catalog catalog = state().catalog();
    var closing = new ClosedPeriod.Closing(bound, state().order().numbered());
    TableLifetime closed = TableLifetime.ENDLESS.with(new ClosedPeriod(0, List.of(closing)));
    long id = catalog.tables().get(table).id();
    replica.install(
        state().at(state().index() + 1).with(catalog.with(catalog.objects().with(id, closed))));
  }

  /** Shows this earlier state until the next linearizable read. */
  public void lagUntilRead(LedgerState earlier) {
    lagging = earlier;
  }

  @Override
  public LedgerState state() {
    LedgerState earlier = lagging;
    return earlier == null ? replica.state() : earlier;
  }

  /** Stops the watermark, or lets it catch up. */
  public synchronized void judge(boolean on) {
    judging = on;
    long numbered = state().order().numbered();
    advance(numbered, on ? numbered : state().watermark());
  }

  private void advance(long numbered, long watermark) {
    Order order = new Order(numbered, watermark, 0, 0, List.of(), state().order().doubted());
    LedgerState next = state().at(state().index() + 1).with(order);
    if (next.timeline().lacksRise(order)) {
      // As a leader does, or the timeline's clock would stand still.
      long millis = next.timeline().clockMillis();
      List<Stamp> stamps = new ArrayList<>(next.timeline().recent());
      stamps.add(new Stamp(millis, millis, numbered, numbered, watermark, false));
      next = next.with(next.timeline().with(stamps));
    }
    replica.install(next);
  }

  @Override
  public QueryEngine.Prepared prepare(
      Catalog catalog, String sql, List<Type> parameters, Set<Integer> keys) {
    if (sql.startsWith("SELECT")) {
      return new Plan(
          sql, List.of(new Field("value", Type.INT8, true)), catalog.version(), Set.of());
    }
    Table table = catalog.tables().get(sql.replace("TABLE ", ""));
    if (table == null) {
      throw new WinnowException(SqlState.UNDEFINED_TABLE, "no such table");
    }
    return new Plan(sql, table.fields(), catalog.version(), Set.of(table.id()));
  }

  @Override
  public boolean readsColumn(Catalog catalog, String sql, long table, int column) {
    return false;
  }

  @Override
  public Multiset<TypedCalls.Call> typedCalls(Catalog catalog, String sql) {
    return ImmutableMultiset.of();
  }

  @Override
  public QueryEngine.Prepared forOutsider(Catalog catalog, QueryEngine.Prepared query) {
    return query;
  }

  @Override
  public Batches execute(QueryEngine.Prepared query, Batch arguments, QueryContext context) {
    String sql = ((Plan) query).sql();
    if (sql.equals("SELECT forever()")) {
      return () -> WinnowException.await(new CompletableFuture<Batch>());
    }
    if (sql.startsWith("SELECT")) {
      return Batches.of(List.of(Batch.of(LongColumn.of(context.watermark()))));
    }
    return Batches.of(
        writes.stream()
            .filter(w -> sql.equals("TABLE " + w.table().name()))
            .map(Write::rows)
            .toList());
  }

  @Override
  public RunningReads runningReads() {
    return new RunningReads();
  }

  @Override
  public Reservation reserve() {
    return new Workspace(host()).scratch().reserve();
  }

  @Override
  public int self() {
    return 1;
  }

  @Override
  public int leader() {
    return leader;
  }

  @Override
  public Replica replica() {
    return replica;
  }

  @Override
  public CompletableFuture<LedgerState> read() {
    reads.incrementAndGet();
    beforeRead.run();
    if (cutOff) {
      return CompletableFuture.failedFuture(
          new WinnowException(SqlState.UNAVAILABLE, "no majority"));
    }
    lagging = null;
    return CompletableFuture.completedFuture(state());
  }

  @Override
  public synchronized CompletableFuture<Long> propose(Command command) {
    LedgerState before = state().at(state().index() + 1);
    try {
      replica.install(command.apply(before));
      return proposalsEnd != null
          ? proposalsEnd
          : CompletableFuture.completedFuture(before.index());
    } catch (WinnowException rejection) {
      replica.install(before);
      return CompletableFuture.failedFuture(rejection);
    }
  }

  @Override
  public void close() {
    door.close();
    machine.close();
    network.close();
  }

  @Override
  public void runAsReader(Priority priority, Runnable step) {
    Thread.startVirtualThread(step);
  }
}
