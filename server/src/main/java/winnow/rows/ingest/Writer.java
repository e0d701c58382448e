package winnow.rows.ingest;

import io.micrometer.core.instrument.Counter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Callbacks;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.Batch;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.verdict.round.Replays;
import winnow.verdict.round.Reports;

/** A node's writer: admits statements, and hands them to one {@link TableWriter} a table. */
public final class Writer implements Ingest {
  private static final long CHECK_MILLIS = 50;
  private static final long STALL_MILLIS = 200;
  private static final long SWEEP_MILLIS = 1_000;

  private final WriterContext context;
  private final long maxWaitingCost;
  private final Counter rowsOffered;
  private final Replays replays;
  private final TreeMap<Long, TableWriter> tables = new TreeMap<>();
  private final Set<Long> sweeping = new HashSet<>();
  private boolean excusedLastCheck;
  private boolean checking;
  private boolean pumping;

  private Writer(WriterContext context) {
    this.context = context;
    // Callers bound what they have in flight well below this, which only guards the heap.
    this.maxWaitingCost = Math.max(2 * MAX_WRITE_BYTES, context.host().memoryBytes() / 2);
    this.replays = new Replays(context.host(), context.ledger(), context.loop());
    this.rowsOffered = context.host().meters().counter("winnow.ingest.rows");
  }

  public static Ingest start(Host host, Ledger ledger, Reports reports) {
    Loop loop = host.loop("ingest");
    // Half the share, since the network holds copies of what is in flight.
    Admission admission = new Admission(host.memoryBytes() / 20);
    Limits limits = Limits.of(host.settings());
    Writer writer =
        new Writer(
            new WriterContext(
                host,
                loop,
                ledger,
                reports,
                limits,
                admission,
                new HolderChoice(host, ledger, limits.slowMillis()),
                Waits.of(host.meters())));
    ledger.subscribe(loop, writer::follow);
    loop.every(SWEEP_MILLIS, writer::sweep);
    return writer;
  }

  @Override
  public CompletableFuture<Long> write(long feed, Table table, Batch rows) {
    if (rows.rows() == 0) {
      return CompletableFuture.completedFuture(0L);
    }
    if (rows.sizeBytes() > MAX_WRITE_BYTES) {
      return CompletableFuture.failedFuture(
          new WinnowException(
              SqlState.LIMIT_EXCEEDED, "a write may hold " + MAX_WRITE_BYTES + " bytes at most"));
    }
    table.requireStored(rows);
    return submit(WriteStatement.of(feed, table, rows, context.host().nowMillis()));
  }

  @Override
  public CompletableFuture<Long> write(long feed, Table table, List<byte[]> blocks) {
    return blocks.isEmpty()
        ? CompletableFuture.completedFuture(0L)
        : submit(WriteStatement.of(feed, table, blocks, context.host().nowMillis()));
  }

  private CompletableFuture<Long> submit(WriteStatement statement) {
    rowsOffered.increment(statement.rows());
    context.loop().execute(() -> offer(statement));
    long feed = statement.feed();
    int rows = statement.rows();
    return statement.acknowledgement().thenCompose(endSeq -> replays.hold(feed, rows, endSeq));
  }

  private void offer(WriteStatement statement) {
    if (context.admission().waitingCost() > maxWaitingCost) {
      statement
          .acknowledgement()
          .completeExceptionally(
              new WinnowException(
                  SqlState.UNAVAILABLE, "too many rows are waiting on this node", "Try again."));
      return;
    }
    context.admission().offer(statement);
    // Behind the statements that have already arrived, so that they travel together.
    if (!pumping) {
      pumping = true;
      context.loop().execute(this::pump);
    }
  }

  private void follow(LedgerState state) {
    tables.values().forEach(table -> table.follow(state));
    pump();
  }

  private void pump() {
    pumping = false;
    long now = context.host().nowMillis();
    Admission admission = context.admission();
    for (WriteStatement next = admission.poll(now); next != null; next = admission.poll(now)) {
      tables.computeIfAbsent(next.table(), id -> new TableWriter(context, id)).add(next);
    }
    boolean busy = false;
    for (TableWriter table : tables.values()) {
      table.pump();
      busy |= table.isBusy();
    }
    if (busy && !checking) {
      checking = true;
      context.loop().after(CHECK_MILLIS, () -> check(now));
    }
  }

  private void check(long scheduledMillis) {
    checking = false;
    // After a pause of this node's own, answers are waiting to be read, and nobody else is to
    // blame.
    if (context.host().nowMillis() - scheduledMillis < CHECK_MILLIS + STALL_MILLIS
        || excusedLastCheck) {
      excusedLastCheck = false;
      tables.values().forEach(TableWriter::check);
    } else {
      excusedLastCheck = true;
    }
    pump();
  }

  /** Closes the open extents that nobody will write: this node's strays, and a silent writer's. */
  private void sweep() {
    Ledger ledger = context.ledger();
    LedgerState state = ledger.state();
    for (Extent extent : state.extents().unfrozen().values()) {
      TableWriter table = tables.get(extent.table());
      boolean abandoned =
          extent.writer() == ledger.self()
              ? table == null || !table.claims(extent.id())
              : ledger.leads() && !state.cluster().isUp(extent.writer());
      if (abandoned && !extent.closed() && sweeping.add(extent.id())) {
        Runnable forget = () -> sweeping.remove(extent.id());
        Callbacks.on(
            context.loop(),
            ledger.propose(new ExtentCommand.Close(extent.id())),
            _ -> forget.run(),
            _ -> forget.run());
      }
    }
    tables.values().forEach(TableWriter::improve);
    pump();
    tables.values().removeIf(TableWriter::isDone);
  }
}
