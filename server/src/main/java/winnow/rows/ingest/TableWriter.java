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
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.verdict.round.credit.Pace;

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
  private static final long LONGEST_GAP_MILLIS = 400;
  static final String TOO_FEW = "too few nodes can store them";
  static final String NOT_NUMBERING = "the ledger is not numbering rows";

  private final WriterContext context;
  private final long table;
  private final boolean marker;
  private final IdleClosing idle;
  private final Deque<WritePart> gathered = new ArrayDeque<>();
  private final Deque<StatementPiece> unsent = new ArrayDeque<>();

  /** Extents whose failed writes may still be numbered, which no later write may overtake. */
  private final List<OpenExtent> abandoned = new ArrayList<>();

  private @Nullable OpenExtent previous;
  private @Nullable OpenExtent current;
  private @Nullable OpenExtent next;
  private boolean opening;
  private boolean lingering;
  private boolean mayHaveRefused;
  private long gatheredCost;
  private long sentMillis;
  private long progressMillis;

  /** The earliest arrival at this node of the writes since the table was last idle. */
  private long firstArrivalMillis;

  private long openNotBeforeMillis;
  private String obstacle = "";

  /**
   * @param marker see {@link WritePart#isMarker}
   */
  TableWriter(WriterContext context, long table, boolean marker) {
    this.context = context;
    this.table = table;
    this.marker = marker;
    this.idle = new IdleClosing(context.limits().idleMillis(), context.limits().ageMillis());
    this.openNotBeforeMillis = now();
  }

  boolean isBusy() {
    return !gathered.isEmpty()
        || !unsent.isEmpty()
        || (current != null && !current.isIdle())
        || (previous != null && !previous.isIdle());
  }

  /** Whether it has nothing left to look after. */
  boolean isDone() {
    return !isBusy() && !opening && extents().isEmpty() && abandoned.isEmpty() && idle.isFresh();
  }

  /** Whether this open extent of the table is, or may turn out to be, in use here. */
  boolean claims(long extent) {
    return opening || extents().stream().anyMatch(open -> open.id() == extent);
  }

  void add(WritePart part) {
    if (!isBusy()) {
      // An idle table follows no states, so that an entry costs nothing for it.
      follow(context.admitted().state());
      progressMillis = now();
      firstArrivalMillis = now();
    }
    firstArrivalMillis = Math.min(firstArrivalMillis, part.write().arrivalMillis());
    gathered.add(part);
    gatheredCost += part.cost();
  }

  /** Notes the parts that a state has numbered, and takes back those that it never will. */
  void follow(LedgerState state) {
    if (!abandoned.isEmpty()) {
      abandoned.forEach(extent -> extent.follow(state));
      abandoned.removeIf(OpenExtent::hasEnded);
    }
    for (OpenExtent extent : extents()) {
      if (extent.follow(state)) {
        progressMillis = now();
      }
      if (extent.hasEnded()) {
        extent.withdraw().reversed().forEach(piece -> unsent.addFirst(piece.copy()));
        mayHaveRefused = true;
      }
    }
  }

  /** Fails everything if the table is gone. */
  void checkTable(LedgerState state) {
    if (state.index() >= table && state.catalog().table(table) == null) {
      giveUp(
          new WinnowException(
              SqlState.OUTCOME_UNKNOWN, "the table has been dropped, with or without these rows"),
          Conflicts.droppedMeanwhile());
    }
  }

  /** An extent that has refused rows is closed, since nothing behind them can be numbered. */
  void closeBeforeRefused() {
    extents().stream().filter(OpenExtent::hasRefused).forEach(OpenExtent::close);
    mayHaveRefused = true;
  }

  void forgetReports() {
    extents().forEach(OpenExtent::forgetReport);
  }

  /** Looks for holders that lag, and for writes that have waited too long. */
  void check() {
    extents().forEach(OpenExtent::check);
    if (extents().stream().anyMatch(OpenExtent::awaitsAtomicWrite)) {
      progressMillis = Math.max(progressMillis, context.admitted().wholeNumberedMillis());
    }
    boolean durable = extents().stream().anyMatch(OpenExtent::awaitsNumbers);
    if (isBusy()
        && (context.deadlines().hasLackedLeader(firstArrivalMillis)
            || context.deadlines().hasPassed(progressMillis, durable, !obstacle.equals(TOO_FEW)))) {
      String cause = obstacle.isEmpty() ? NOT_NUMBERING : obstacle;
      giveUp(PendingWrite.unknown(cause), unavailable(cause));
    }
  }

  static WinnowException unavailable(String cause) {
    return new WinnowException(
        SqlState.UNAVAILABLE, "the cluster cannot take rows: " + cause, "Try again.");
  }

  /** Gives up an extent that is less safe than a new one would be, or that is better frozen. */
  void improve() {
    int rows = current == null || current.isClosing() ? 0 : current.durableRows();
    boolean rested = !isBusy() && idle.closes(rows, now() - progressMillis);
    if (current != null && (rested || context.holders().couldImprove(current.holders()))) {
      current.close();
    }
  }

  /** Does whatever can be done now. */
  void pump() {
    if (mayHaveRefused) {
      dropRefused();
    }
    chooseExtent();
    if (previous != null) {
      previous.report();
    }
    if (current != null && !current.isClosing()) {
      current.report();
      seal(current);
      if (!unsent.isEmpty() && abandoned.isEmpty()) {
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
        || (isBusy() && !context.holders().suffices(extent.holders(), marker));
  }

  /** An extent that was opened ahead is checked only when its turn is near. */
  private boolean isFit(OpenExtent ahead, @Nullable OpenExtent before) {
    return (before != null && !before.isClosing()) || ahead.hasGoodHolders();
  }

  /**
   * Small statements gather while several earlier ones are being synced, and then share an append.
   * So appends grow with the load, and none waits on an idle node.
   */
  private void seal(OpenExtent extent) {
    if (gathered.isEmpty()
        || (gatheredCost < PROMPT_COST && (extent.isAppendingSeveral() || lingers(extent)))) {
      return;
    }
    while (!gathered.isEmpty()) {
      unsent.add(StatementPiece.take(gathered, context.limits().rows()));
    }
    gatheredCost = 0;
    sentMillis = now();
  }

  /**
   * Rounds are long in a large cluster, so frequent appends would gain nothing there. If it says
   * so, it sees to another look.
   */
  private boolean lingers(OpenExtent extent) {
    if (extent.isIdle() || !Pace.isLarge(context.admitted().state().cluster())) {
      return false;
    }
    long wait = sentMillis + gapMillis(extent) - now();
    if (wait > 0 && !lingering) {
      lingering = true;
      context.loop().after(wait, this::endLinger);
    }
    return wait > 0;
  }

  /** Rounds that are late show that cores are short, and each append costs five nodes' time. */
  private long gapMillis(OpenExtent extent) {
    double stretch = Math.sqrt((double) context.holders().activeMembers() / SMALL_CLUSTER);
    Pace pace = Pace.of(context.admitted().state().cluster(), context.host().settings());
    long lateMillis = extent.numberingMillis() - pace.mostMillis();
    return Math.max(
        (long) (context.limits().lingerMillis() * stretch),
        Math.min(LONGEST_GAP_MILLIS, lateMillis / 2));
  }

  private void endLinger() {
    lingering = false;
    pump();
  }

  private void open() {
    if (opening || now() < openNotBeforeMillis) {
      return;
    }
    List<Integer> holders = chooseHolders();
    if (holders.isEmpty()) {
      obstacle = TOO_FEW;
      return;
    }
    opening = true;
    obstacle = obstacle.equals(TOO_FEW) ? "" : obstacle;
    long doubts = context.holders().doubts(holders);
    openNotBeforeMillis = now() + (doubts > 0 ? RETRY_MILLIS : 0);
    Callbacks.on(
        context.loop(),
        context.ledger().propose(new ExtentCommand.Open(table, context.ledger().self(), holders)),
        id -> {
          opening = false;
          obstacle = "";
          next = new OpenExtent(context, table, id, holders, doubts, marker, this::pump);
          pump();
        },
        failure -> {
          opening = false;
          obstacle = failure.getMessage();
          openNotBeforeMillis = now() + RETRY_MILLIS;
        });
  }

  private List<Integer> chooseHolders() {
    int rows = context.limits().rows();
    if (marker) {
      return context.holders().chooseForMarker(rows);
    }
    return extents().stream().anyMatch(OpenExtent::fillsFast)
        ? context.holders().chooseForFastFeed(rows)
        : context.holders().choose(rows);
  }

  /** Fails the refused parts that are in no extent, and makes new pieces of their neighbours. */
  private void dropRefused() {
    mayHaveRefused = false;
    for (int left = unsent.size(); left > 0; left--) {
      StatementPiece piece = unsent.removeFirst();
      if (!piece.hasRefused()) {
        unsent.add(piece);
        continue;
      }
      Deque<WritePart> rest = new ArrayDeque<>(piece.parts());
      rest.removeIf(this::failIfRefused);
      while (!rest.isEmpty()) {
        unsent.add(StatementPiece.take(rest, context.limits().rows()));
      }
    }
    gathered.removeIf(this::failIfRefused);
    gatheredCost = gathered.stream().mapToLong(WritePart::cost).sum();
  }

  private boolean failIfRefused(WritePart part) {
    WinnowException refusal = part.write().refusal();
    if (refusal != null) {
      context.admitted().failed(part, refusal);
    }
    return refusal != null;
  }

  private void giveUp(WinnowException ifSent, WinnowException ifNotSent) {
    List<WritePart> sent = new ArrayList<>();
    for (OpenExtent extent : extents()) {
      if (extent.isIdle()) {
        extent.close();
      } else {
        extent.abandon().forEach(piece -> sent.addAll(piece.parts()));
        abandoned.add(extent);
      }
    }
    previous = null;
    current = null;
    next = null;
    List<WritePart> kept = new ArrayList<>();
    unsent.forEach(piece -> kept.addAll(piece.parts()));
    kept.addAll(gathered);
    unsent.clear();
    gathered.clear();
    gatheredCost = 0;
    for (WritePart part : sent) {
      context.admitted().failed(part, part.write().mayBeNumbered() ? ifSent : ifNotSent);
    }
    kept.forEach(part -> context.admitted().failed(part, ifNotSent));
    context.admission().withdraw(table).forEach(waiting -> waiting.fail(ifNotSent));
  }

  private long now() {
    return context.host().nowMillis();
  }
}
