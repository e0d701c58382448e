package winnow.rows.ingest;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Callbacks;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.LedgerState;

/**
 * This node's admitted writes to one table. They go to the current extent, while the previous one
 * may still be draining. A feed never has unnumbered rows in both, which keeps its writes in order
 * whichever of the two is numbered first or fails.
 */
final class TableWriter {
  private static final long RETRY_MILLIS = 50;
  private static final long PROMPT_COST = 1 << 20;
  private static final double OPEN_AHEAD_AT = 0.5;
  private static final int SMALL_CLUSTER = 8;

  private final WriterContext context;
  private final long table;
  private final Deque<WriteStatement> gathered = new ArrayDeque<>();
  private final Deque<StatementPiece> unsent = new ArrayDeque<>();
  private @Nullable OpenExtent previous;
  private @Nullable OpenExtent current;
  private @Nullable OpenExtent next;
  private boolean opening;
  private boolean lingering;
  private long gatheredCost;
  private long sentMillis;
  private long progressMillis;
  private long openNotBeforeMillis;
  private int unanswered;
  private String obstacle = "";

  TableWriter(WriterContext context, long table) {
    this.context = context;
    this.table = table;
    this.openNotBeforeMillis = now();
  }

  boolean isBusy() {
    return unanswered > 0;
  }

  /** Whether it has nothing left to look after. */
  boolean isDone() {
    return !isBusy() && !opening && extents().isEmpty();
  }

  /** Whether this open extent of the table is, or may turn out to be, in use here. */
  boolean claims(long extent) {
    return opening || extents().stream().anyMatch(open -> open.id() == extent);
  }

  void add(WriteStatement statement) {
    if (unanswered++ == 0) {
      progressMillis = now();
    }
    gathered.add(statement);
    gatheredCost += statement.cost();
  }

  void follow(LedgerState state) {
    if (state.index() >= table && state.catalog().table(table) == null) {
      var dropped = new WinnowException(SqlState.UNDEFINED_TABLE, "the table has been dropped");
      giveUp(dropped, dropped);
      return;
    }
    for (OpenExtent extent : extents()) {
      extent.follow(state, this::acknowledged);
      if (extent.hasEnded()) {
        extent.withdraw().reversed().forEach(piece -> unsent.addFirst(piece.copy()));
      }
    }
  }

  /** Looks for holders that lag, and for writes that have waited too long. */
  void check() {
    extents().forEach(OpenExtent::check);
    if (isBusy() && now() - progressMillis > context.limits().timeoutMillis()) {
      String cause = obstacle.isEmpty() ? "the ledger is not numbering rows" : obstacle;
      giveUp(
          new WinnowException(
              SqlState.OUTCOME_UNKNOWN,
              "the rows may or may not have been stored: " + cause,
              "Send them again. Repeated keys are excluded."),
          new WinnowException(
              SqlState.UNAVAILABLE, "the cluster cannot take rows: " + cause, "Try again."));
    }
  }

  /** Gives up an extent that is less safe than a new one would be. */
  void improve() {
    if (current != null && context.holders().couldImprove(current.holders())) {
      current.close();
    }
  }

  /** Does whatever can be done now. */
  void pump() {
    chooseExtent();
    if (current != null && !current.isClosing()) {
      seal(current);
      if (!unsent.isEmpty()) {
        current.send(unsent, previous == null ? Set.of() : previous.feeds());
      }
      if (!unsent.isEmpty() && isSpent(current) && canLeave(current)) {
        pump();
        return;
      }
    }
    boolean soonNeeded =
        current == null || current.isClosing() || current.fullness() >= OPEN_AHEAD_AT;
    if (isBusy() && soonNeeded && next == null) {
      open();
    }
  }

  private void chooseExtent() {
    if (previous != null && previous.isIdle()) {
      previous.close();
      previous = null;
    }
    if (current != null && isSpent(current) && canLeave(current)) {
      if (current.isIdle()) {
        current.close();
      } else {
        previous = current;
      }
      current = null;
    }
    if (next != null && (next.isClosing() || !isFit(next, current))) {
      next.close();
      next = null;
    }
    if (current == null) {
      current = next;
      next = null;
    }
  }

  private boolean canLeave(OpenExtent extent) {
    return extent.isIdle() || previous == null;
  }

  private List<OpenExtent> extents() {
    List<OpenExtent> extents = new ArrayList<>(3);
    for (OpenExtent extent : Arrays.asList(previous, current, next)) {
      if (extent != null) {
        extents.add(extent);
      }
    }
    return extents;
  }

  private boolean isSpent(OpenExtent extent) {
    return extent.isClosing()
        || extent.fullness() >= 1
        || (!unsent.isEmpty() && !extent.takes(unsent.getFirst()))
        || (isBusy() && !context.holders().suffices(extent.holders()));
  }

  /** An extent that was opened ahead is checked only when its turn is near. */
  private boolean isFit(OpenExtent ahead, @Nullable OpenExtent before) {
    return (before != null && !before.isClosing()) || ahead.hasGoodHolders();
  }

  /** Small statements wait a moment for company, but only while earlier ones are under way. */
  private void seal(OpenExtent extent) {
    if (gathered.isEmpty()) {
      return;
    }
    long wait = sentMillis + lingerMillis() - now();
    if (wait > 0 && !extent.isIdle() && gatheredCost < PROMPT_COST) {
      if (!lingering) {
        lingering = true;
        context.loop().after(wait, this::endLinger);
      }
      return;
    }
    while (!gathered.isEmpty()) {
      unsent.add(StatementPiece.take(gathered, context.limits().rows()));
    }
    gatheredCost = 0;
    sentMillis = now();
  }

  private void endLinger() {
    lingering = false;
    pump();
  }

  /** Rounds are longer in a large cluster, so frequent appends would gain nothing there. */
  private long lingerMillis() {
    double size = context.holders().activeMembers();
    return (long) (context.limits().lingerMillis() * Math.sqrt(Math.max(1, size / SMALL_CLUSTER)));
  }

  private void open() {
    if (opening || now() < openNotBeforeMillis) {
      return;
    }
    List<Integer> holders = context.holders().choose(context.limits().rows());
    if (holders.isEmpty()) {
      obstacle = "too few nodes can store them";
      return;
    }
    opening = true;
    long doubts = context.holders().doubts(holders);
    openNotBeforeMillis = now() + (doubts > 0 ? RETRY_MILLIS : 0);
    Callbacks.on(
        context.loop(),
        context.ledger().propose(new ExtentCommand.Open(table, context.ledger().self(), holders)),
        id -> {
          opening = false;
          obstacle = "";
          next = new OpenExtent(context, table, id, holders, doubts, this::pump);
          pump();
        },
        failure -> {
          opening = false;
          obstacle = failure.getMessage();
          openNotBeforeMillis = now() + RETRY_MILLIS;
          if (failure.state().equals(SqlState.UNDEFINED_TABLE)) {
            giveUp(failure, failure);
          }
        });
  }

  private void acknowledged(WriteStatement statement) {
    unanswered--;
    progressMillis = now();
    context.admission().release(statement, true);
  }

  private void giveUp(WinnowException ifSent, WinnowException ifNotSent) {
    List<WriteStatement> sent = new ArrayList<>();
    for (OpenExtent extent : extents()) {
      extent.withdraw().forEach(piece -> sent.addAll(piece.statements()));
      extent.close();
    }
    previous = null;
    current = null;
    next = null;
    List<WriteStatement> kept = new ArrayList<>();
    unsent.forEach(piece -> kept.addAll(piece.statements()));
    kept.addAll(gathered);
    unsent.clear();
    gathered.clear();
    gatheredCost = 0;
    unanswered = 0;
    sent.forEach(statement -> fail(statement, ifSent));
    kept.forEach(statement -> fail(statement, ifNotSent));
    for (WriteStatement waiting : context.admission().withdraw(table)) {
      waiting.acknowledgement().completeExceptionally(ifNotSent);
    }
  }

  private void fail(WriteStatement statement, WinnowException failure) {
    context.admission().release(statement, false);
    statement.acknowledgement().completeExceptionally(failure);
  }

  private long now() {
    return context.host().nowMillis();
  }
}
