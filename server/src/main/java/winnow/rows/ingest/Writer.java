package winnow.rows.ingest;

import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.verdict.round.Reports;
import winnow.verdict.round.credit.Accounts;

/** A node's writer: admits statements, and hands them to one {@link TableWriter} a table. */
public final class Writer implements Ingest {
  private static final long CHECK_MILLIS = 50;
  private static final long STALL_MILLIS = 200;
  private static final long SWEEP_MILLIS = 1_000;

  private final WriterContext context;
  private final long maxWaitingBytes;
  private final Counter rowsOffered;
  private final Accounts accounts;
  private final LargeWrites large;
  private final FreezingDebt debt;
  private final TreeMap<Long, TableWriter> tables = new TreeMap<>();

  /** Those with unanswered writes. Only they cost anything for each entry and statement. */
  private final TreeMap<Long, TableWriter> busy = new TreeMap<>();

  private final AbandonedExtents strays;
  private final DownWriters downWriters = new DownWriters();
  private final EagerFeeds eagerFeeds = new EagerFeeds();
  private final AtomicInteger unansweredWholes = new AtomicInteger();

  /** Whether any rows wait for their numbers or verdicts, and so for the ledger's next entry. */
  private volatile boolean attentive;

  private boolean excusedLastCheck;
  private boolean checking;
  private boolean pumping;

  private Writer(WriterContext context) {
    this.context = context;
    this.strays = new AbandonedExtents(context.ledger(), context.loop());
    // Callers bound what they have in flight well below this, which only guards the heap.
    this.maxWaitingBytes = Math.max(2 * MAX_WRITE_BYTES, context.host().memoryBytes() / 2);
    this.accounts = new Accounts(context.host(), context.ledger(), context.loop());
    this.large = new LargeWrites(context, accounts, this::pumpSoon);
    this.debt = new FreezingDebt(context.ledger().self());
    this.rowsOffered = context.host().meters().counter("winnow.ingest.rows");
  }

  public static Ingest start(Host host, Ledger ledger, Reports reports) {
    Loop loop = host.lightLoop("ingest");
    Admission admission = new Admission(HeapShare.WRITES.of(host));
    AdmittedWrites admitted = new AdmittedWrites(admission, ledger.state());
    Limits limits = Limits.of(host.settings(), host.room());
    Writer writer =
        new Writer(
            new WriterContext(
                host,
                loop,
                new Mailbox(loop),
                ledger,
                reports,
                limits,
                new Deadlines(host, ledger, limits.timeoutMillis()),
                admission,
                new SlowStart(host),
                admitted,
                new AtomicWrites(reports, admitted),
                new HolderChoice(host, ledger, limits.slowMillis()),
                Waits.of(host.meters()),
                new FeedMeters(host.meters())));
    ledger.replica().subscribeToAll(writer::postEntry, writer::follow);
    loop.every(SWEEP_MILLIS, writer::sweep);
    return writer;
  }

  @Override
  public CompletableFuture<Long> write(RowWrite write) {
    PendingWrite pending;
    try {
      pending = new PendingWrite(write, context.host().nowMillis());
    } catch (WinnowException tooLarge) {
      return CompletableFuture.failedFuture(tooLarge);
    }
    rowsOffered.increment(pending.rows());
    if (write.whole()) {
      unansweredWholes.incrementAndGet();
      var _ = pending.acknowledgement().whenComplete((_, _) -> unansweredWholes.decrementAndGet());
    }
    long feed = write.feed();
    long arrivalMillis = pending.arrivalMillis();
    int score = eagerFeeds.arrived(feed, arrivalMillis);
    pending.setEager(EagerFeeds.isEager(score));
    post(pending);
    return pending
        .acknowledgement()
        .thenCompose(accounts::whenPrompt)
        .thenApply(
            endSeq -> {
              write.parts().forEach(part -> requireJudged(part.table(), endSeq));
              eagerFeeds.acknowledged(feed, score, arrivalMillis, context.host().nowMillis());
              return endSeq;
            });
  }

  @Override
  public CompletableFuture<Long> write(LargeWrite write) {
    try {
      return large
          .add(write)
          .thenCompose(accounts::whenPrompt)
          .thenApply(
              endSeq -> {
                write.portions().forEach(portion -> requireJudged(portion.table(), endSeq));
                return endSeq;
              });
    } catch (WinnowException tooLarge) {
      return CompletableFuture.failedFuture(tooLarge);
    }
  }

  @Override
  public boolean hasRoomForChangeOfTable() {
    return unansweredWholes.get()
        < 2 * AtomicWrites.mostRepeats(context.ledger().state().cluster());
  }

  /** Rows that were waiting for their verdicts when their table's keys were lost never show. */
  private void requireJudged(Table table, long endSeq) {
    LedgerState state = context.ledger().state();
    if (endSeq > state.order().doubted().getOrDefault(table.id(), Long.MAX_VALUE)
        && state.catalog().objects().lifetimeOf(table.id()).keysLost()) {
      throw new WinnowException(
          SqlState.OUTCOME_UNKNOWN,
          "some keys of table \"%s\" are lost, so its new rows cannot be judged"
              .formatted(table.name()),
          "Send them again once the table has been replaced.");
    }
  }

  private void post(PendingWrite write) {
    Runnable offer = () -> offer(write);
    context
        .mailbox()
        .post(() -> accounts.spend(write.feed(), write.rows(), write.acknowledgement(), offer));
    context.mailbox().wake();
  }

  private void postEntry(Runnable following) {
    context.mailbox().post(following);
    if (attentive) {
      context.mailbox().wake();
    }
  }

  private void offer(PendingWrite write) {
    if (context.admission().waitingBytes() > maxWaitingBytes) {
      write.fail(
          new WinnowException(
              SqlState.UNAVAILABLE, "too many rows are waiting on this node", "Try again."));
      return;
    }
    context.admission().offer(write);
    pumpSoon();
  }

  private void pumpSoon() {
    // Behind the statements that have already arrived, so that they travel together.
    if (!pumping) {
      pumping = true;
      context.loop().execute(this::pump);
    }
  }

  private void follow(LedgerState state) {
    context.admitted().noteRationed(accounts.isClusterShort(state));
    busy.values().forEach(table -> table.follow(state));
    large.follow(state);
    context.feeds().follow(state);
    if (context.admitted().follow(state, context.ledger().replica())) {
      closeBeforeRefused();
      for (TableWriter table : busy.values()) {
        table.checkTable(state);
        table.forgetReports();
      }
      context.atomicWrites().reportAgain();
    }
    accounts.follow(state);
    pump();
  }

  private void pump() {
    pumping = false;
    long now = context.host().nowMillis();
    Admission admission = context.admission();
    weighDebt(now);
    for (PendingWrite next = admission.poll(now); next != null; next = admission.poll(now)) {
      admit(next);
    }
    do {
      busy.values().forEach(TableWriter::pump);
    } while (closeBeforeRefused());
    context.atomicWrites().pump();
    busy.values().removeIf(table -> !table.isBusy());
    large.pump();
    boolean anyWaits = !busy.isEmpty() || large.isBusy() || admission.waitingBytes() > 0;
    boolean wasAttentive = attentive;
    attentive = anyWaits || context.feeds().awaitsVerdicts();
    if (attentive && !wasAttentive) {
      context.mailbox().wake();
    }
    if (anyWaits && !checking) {
      checking = true;
      context.loop().after(CHECK_MILLIS, () -> check(now));
    }
  }

  private void weighDebt(long nowMillis) {
    debt.look(context.ledger().state(), nowMillis);
    boolean flooded = context.admission().isFlooded(nowMillis);
    context.admission().brake(flooded && debt.isOverdue());
    context.host().disk().favourFeeds(!flooded && debt.mayGrow());
  }

  private void admit(PendingWrite write) {
    LedgerState latest = context.ledger().state();
    if (!write.vet(latest)) {
      write.parts().forEach(context.admission()::release);
      write.fail(Objects.requireNonNull(write.refusal()));
      return;
    }
    context.admitted().add(write);
    for (WritePart part : write.parts()) {
      TableWriter table =
          tables.computeIfAbsent(part.table(), id -> new TableWriter(context, id, part.isMarker()));
      table.add(part);
      busy.put(part.table(), table);
    }
    if (write.isWhole()) {
      context.atomicWrites().add(write);
    }
  }

  /** Says whether any write has been refused since the last call. */
  private boolean closeBeforeRefused() {
    boolean any = context.admitted().takeRefusals();
    if (any) {
      busy.values().forEach(TableWriter::closeBeforeRefused);
    }
    return any;
  }

  private void check(long scheduledMillis) {
    context.mailbox().empty();
    checking = false;
    context.deadlines().observe();
    // After a pause of this node's own, answers are waiting to be read, and nobody else is to
    // blame.
    if (context.host().nowMillis() - scheduledMillis < CHECK_MILLIS + STALL_MILLIS
        || excusedLastCheck) {
      excusedLastCheck = false;
      busy.values().forEach(TableWriter::check);
      large.check();
      refuseQueuedWithoutLeader();
    } else {
      excusedLastCheck = true;
    }
    pump();
  }

  private void refuseQueuedWithoutLeader() {
    if (context.deadlines().lacksLeader()) {
      context
          .admission()
          .withdraw(write -> context.deadlines().hasLackedLeader(write.arrivalMillis()))
          .forEach(write -> write.fail(TableWriter.unavailable(TableWriter.NOT_NUMBERING)));
    }
  }

  /** Closes the open extents that nobody will write: this node's strays, and a silent writer's. */
  private void sweep() {
    context.mailbox().empty();
    long now = context.host().nowMillis();
    eagerFeeds.forgetIdle(now);
    context.deadlines().observe();
    if (context.deadlines().lacksLeader()) {
      accounts.stopAwaitingVerdicts();
    }
    Ledger ledger = context.ledger();
    LedgerState state = ledger.state();
    if (ledger.leads()) {
      downWriters.observe(state, now);
    } else {
      downWriters.forget();
    }
    List<Long> toClose = new ArrayList<>();
    for (Extent extent : state.extents().unfrozen().values()) {
      TableWriter table = tables.get(extent.table());
      boolean abandoned =
          extent.writer() == ledger.self()
              ? table == null || !table.claims(extent.id())
              : downWriters.hasAbandoned(extent, now);
      if (abandoned && !extent.closed() && !large.claims(extent)) {
        toClose.add(extent.id());
      }
    }
    strays.close(toClose);
    if (!busy.isEmpty()) {
      // A volume that tells of numbered rows may have arrived since the ledger's last entry.
      follow(context.admitted().state());
    }
    for (TableWriter table : tables.values()) {
      if (!table.isBusy()) {
        table.follow(context.admitted().state());
      }
      table.improve();
      table.pump();
    }
    pump();
    tables.values().removeIf(TableWriter::isDone);
  }
}
