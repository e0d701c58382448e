package winnow.rows.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.EntrySize;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.OrderCommand.AtomicWrite;
import winnow.cluster.ledger.Remainder;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.rows.ingest.LargeWrite.Portion;
import winnow.verdict.round.Report;

/**
 * A {@link LargeWrite} until it is answered. Once it is made, only the writer's loop uses it.
 *
 * <ol>
 *   <li>All its rows become durable in {@link PrivateExtent}s.
 *   <li>It reports one {@link AtomicWrite} that names them all. The entry that takes the atomic
 *       write commits it. If any of the extents closes first, the atomic write is void for good. So
 *       closing one aborts the commit, and the order of the two entries decides.
 *   <li>The leader numbers the atomic write's {@link Remainder}. The writer only waits for that.
 * </ol>
 */
final class LargeCommit implements PrivateExtent.Owner {
  /** Of a divisible piece, so few that they need no credit. */
  private static final int FIRST_ROWS = 32;

  /** It fails once it has had to send all its rows again this often. */
  private static final int MOST_RESENDS = 4;

  private final WriterContext context;
  private final LargeWrite write;
  private final Runnable onChange;
  private final PrivateExtents extents;
  private final List<Long> tables;
  private final Map<Long, KeyMinima> minima = new TreeMap<>();
  private final long rows;
  private final CompletableFuture<Long> commit = new CompletableFuture<>();
  private final CompletableFuture<Long> acknowledgement = new CompletableFuture<>();
  private final List<PrivateExtent> unnumbered = new ArrayList<>();
  private LedgerState state = LedgerState.EMPTY;
  private @Nullable AtomicWrite reported;
  private @Nullable Remainder left;
  private @Nullable WinnowException refusal;
  private String obstacle = "";
  private long progressMillis;
  private long endSeq;

  LargeCommit(WriterContext context, LargeWrite write, Runnable onChange) {
    this.context = context;
    this.write = write;
    this.onChange = onChange;
    List<Portion> portions = write.portions();
    tables = portions.stream().map(portion -> portion.table().id()).distinct().toList();
    portions.forEach(one -> minima.merge(one.table().id(), one.minima(), KeyMinima::with));
    rows = portions.stream().mapToLong(Portion::rows).sum();
    EntrySize.requireAtomicWriteFits(tables.size(), write.changes());
    extents = new PrivateExtents(context, this, portions);
  }

  long rows() {
    return rows;
  }

  /** At most so many rows are numbered by the entry that commits it. */
  int firstRows() {
    LargeWrite.Piece first = write.pieces().getFirst();
    return first.divisible() ? FIRST_ROWS : first.portions().stream().mapToInt(Portion::rows).sum();
  }

  /** Gives the end of the rows that the entry which commits it has numbered. */
  CompletableFuture<Long> commit() {
    return commit;
  }

  CompletableFuture<Long> acknowledgement() {
    return acknowledgement;
  }

  boolean claims(Extent extent) {
    return extents.all().stream().anyMatch(own -> own.claims(extent));
  }

  void begin() {
    progressMillis = now();
    follow(context.ledger().state());
  }

  /** Opens extents, or reports the atomic write if all rows are durable. */
  void pump() {
    if (acknowledgement.isDone() || reported != null) {
      return;
    }
    if (refusal != null) {
      fail(refusal);
    } else if (!extents.open()) {
      obstacle = TableWriter.TOO_FEW;
    } else if (extents.lostRows() > MOST_RESENDS * rows) {
      fail(TableWriter.unavailable("their holders keep failing"));
    } else if (extents.areDurable()) {
      // Holders that have gone down since the last check do not count.
      checkExtents();
      if (extents.areDurable()) {
        report(atomicWrite());
      }
    }
  }

  /** Begins to send one more portion, and says whether there was one. */
  boolean sendNext() {
    return extents.sendNext();
  }

  private AtomicWrite atomicWrite() {
    long feed = write.feed() * 0x9E3779B97F4A7C15L + context.ledger().self();
    Remainder all = new Remainder(feed, tables, write.locks(), extents.locate(write.pieces()));
    Remainder.Piece first = all.first(FIRST_ROWS);
    Remainder rest = all.after(first);
    return new AtomicWrite(first.lengths(), write.changes(), rest.isEmpty() ? null : rest);
  }

  private void report(AtomicWrite atomicWrite) {
    if (EntrySize.of(atomicWrite) > EntrySize.ATOMIC_WRITES_BYTES) {
      fail(
          new WinnowException(
              SqlState.LIMIT_EXCEEDED, "the transaction has too many parts", "Commit more often."));
    } else {
      reported = atomicWrite;
      context.reports().submit(new Report.Whole(atomicWrite, state.index()));
    }
  }

  /** Is called for each state that this node has, in order. */
  void follow(LedgerState next) {
    LedgerState before = state;
    if (acknowledgement.isDone() || next.index() < before.index()) {
      return;
    }
    state = next;
    if (reported != null && !commit.isDone() && reported.isSettled(next)) {
      settle(reported, before);
    }
    if (acknowledgement.isDone()) {
      return;
    }
    if (reported != null && commit.isDone()) {
      awaitNumbers(reported.id());
    } else if (refusal == null) {
      vet(before);
    }
  }

  /** Its first extent has rows if and only if the atomic write was taken. */
  private void settle(AtomicWrite atomicWrite, LedgerState before) {
    Holding first = Holding.find(state, tables.getFirst(), atomicWrite.id());
    if (first != null && first.rows() > 0) {
      progressMillis = now();
      unnumbered.addAll(extents.all());
      commit.complete(state.order().numbered());
    } else if (first == null && context.ledger().replica().hasSkippedSince(before)) {
      fail(PendingWrite.unknown("this node has missed the ledger's answer"));
    } else {
      reported = null;
    }
  }

  private void vet(LedgerState before) {
    boolean changed = state.catalog() != before.catalog();
    try {
      if (changed || write.changes() != null) {
        write.permit().require(state, tables, write.changes());
        requireOpen();
      }
      if (reported != null && (changed || state.barriers().fence() != before.barriers().fence())) {
        report(reported);
      }
    } catch (WinnowException refused) {
      refuse(refused);
    }
  }

  /** Rows that are numbered after the transaction's own changes have to obey those too. */
  private void requireOpen() {
    boolean inParts = write.pieces().size() > 1 || write.pieces().getFirst().divisible();
    CatalogCommit changes = write.changes();
    Catalog catalog = (inParts && changes != null ? changes.change(state) : state).catalog();
    minima.forEach((table, least) -> least.requireOpen(catalog, table));
  }

  private void awaitNumbers(long id) {
    Remainder now = state.order().backlog().get(id);
    if (now != null && now == left) {
      return;
    }
    left = now;
    progressMillis = now();
    unnumbered.removeIf(this::noteIfNumbered);
    if (now == null) {
      acknowledgement.complete(endSeq);
    }
  }

  private boolean noteIfNumbered(PrivateExtent own) {
    Extent extent = state.extents().unfrozen().get(own.id());
    int length = own.durableRows();
    if (extent != null && extent.rows() < length) {
      return false;
    }
    long end = extent == null ? state.order().numbered() : extent.seqs().seqAt(length - 1) + 1;
    endSeq = Math.max(endSeq, end);
    var source = FeedMeters.Source.of(own.table(), write.permit().role());
    context.feeds().numbered(source, own.id(), 0, length, end);
    return true;
  }

  /** Looks for holders that lag or are lost, and gives up if nothing has moved for too long. */
  void check() {
    if (acknowledgement.isDone()) {
      return;
    }
    if (commit.isDone()) {
      if (context.deadlines().hasStalled(progressMillis)) {
        fail(
            new WinnowException(
                SqlState.OUTCOME_UNKNOWN,
                "the rows are committed, but the ledger has not numbered them all yet",
                "All will show once the cluster recovers. It is safe to send them again."));
      }
      return;
    }
    checkExtents();
    if (reported == null && obstacle.isEmpty() && !extents.areUnderWay()) {
      // It only waits for other large writes, which have deadlines of their own.
      progressMillis = now();
    }
    boolean placeable = !obstacle.equals(TableWriter.TOO_FEW);
    if (context.deadlines().hasPassed(progressMillis, reported != null, placeable)) {
      String cause = obstacle.isEmpty() ? TableWriter.NOT_NUMBERING : obstacle;
      fail(reported == null ? TableWriter.unavailable(cause) : PendingWrite.unknown(cause));
    }
  }

  private void checkExtents() {
    extents.all().forEach(extent -> extent.check(state));
  }

  @Override
  public void opened() {
    onChange.run();
  }

  @Override
  public void progressed() {
    progressMillis = now();
    obstacle = "";
    onChange.run();
  }

  @Override
  public void hindered(String cause) {
    obstacle = cause;
    onChange.run();
  }

  /** It fails with this cause as soon as it is certain that it is not committed. */
  @Override
  public void refuse(WinnowException cause) {
    if (refusal == null && !commit.isDone()) {
      refusal = cause;
      if (reported == null) {
        fail(cause);
      } else {
        extents.all().getFirst().close();
      }
    }
  }

  /** The writer's sweep closes the extents that nobody claims any more. */
  private void fail(WinnowException failure) {
    if (reported != null && !commit.isDone()) {
      extents.all().getFirst().close();
    }
    extents.all().forEach(PrivateExtent::stop);
    commit.completeExceptionally(failure);
    acknowledgement.completeExceptionally(failure);
  }

  private long now() {
    return context.host().nowMillis();
  }
}
