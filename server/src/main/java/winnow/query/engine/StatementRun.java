package winnow.query.engine;

import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.RunningReads;
import winnow.query.coordination.EqualQueries;
import winnow.query.coordination.QueryAttempt;
import winnow.query.coordination.QueryContext;
import winnow.query.coordination.QueryServices;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.memory.Ticket;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Datum;
import winnow.query.read.ReadPlan;
import winnow.query.schedule.Priority;
import winnow.query.schedule.QueryTimes;
import winnow.query.schedule.WorkKind;
import winnow.query.sql.Planned;

/**
 * The rows of one statement. They come from an equal query's run, or from its own attempt. An
 * attempt that would have to wait for its turn is dropped, and made again when the turn has come,
 * at the newest watermark if the session allows that. So a statement that waits holds only its plan
 * and its parameters, and then finds in the cache what others have computed meanwhile.
 */
final class StatementRun implements Batches {
  /** A plan is bound, split and compiled, and each of those makes a copy. */
  private static final int RUNNING_PLAN_TIMES = 3;

  private static final long MAX_SHARED_ARGUMENT_BYTES = 4096;

  private final QueryServices shared;
  private final Compiled compiled;
  private final Batch arguments;
  private final Ticket ticket;

  /** Rows that are there before the client has asked for them. */
  private final ArrayDeque<Batch> ahead = new ArrayDeque<>(0);

  private QueryContext context;
  private EqualQueries.@Nullable Run joined;
  private Batches rows = Batches.of(List.of());
  private RunningReads.@Nullable Hold hold;
  private boolean closed;

  StatementRun(QueryServices shared, Compiled compiled, Batch arguments, QueryContext context) {
    this.shared = shared;
    this.compiled = compiled;
    this.arguments = arguments;
    this.context = context;
    WorkKind kind = new WorkKind(Priority.of(context.settings()), compiled.shape());
    this.ticket = shared.workspace().ticket(kind, compiled.mayStartOver());
  }

  @Override
  public @Nullable Batch next() {
    Batch batch = null;
    try {
      batch = closed ? null : ticket.times().during(QueryTimes.Phase.COMPUTING, this::pull);
      return batch;
    } catch (WinnowException failure) {
      if (failure.state().equals(SqlState.CANCELED)) {
        ticket.noteCanceled();
      }
      throw failure;
    } finally {
      if (batch == null) {
        close();
      }
      ticket.pause();
    }
  }

  private @Nullable Batch pull() {
    if (hold == null) {
      hold = shared.running().hold(compiled.tables(), context.watermark());
      return mayShare() ? firstShared() : firstOwn();
    }
    if (!ahead.isEmpty()) {
      return ahead.poll();
    }
    ticket.await();
    return rows.next();
  }

  private @Nullable Batch firstOwn() {
    while (true) {
      long triedMillis = shared.keepers().nowMillis();
      QueryAttempt query = new QueryAttempt(shared, context, arguments, ticket);
      rows = query.yielding(() -> open(query));
      try {
        return rows.next();
      } catch (Ticket.MustWait _) {
        rows = Batches.of(List.of());
      } catch (WinnowException failure) {
        if (!failure.state().equals(SqlState.OUT_OF_MEMORY)
            || !compiled.mayStartOver()
            || !query.regroupsMany()) {
          throw failure;
        }
        context = context.withoutCache();
        continue;
      }
      ticket.awaitRestart(() -> shared.keepers().hasNews(compiled.tables(), triedMillis));
      context = context.movedTo(shared.ledger().state());
    }
  }

  private Batches open(QueryAttempt query) {
    QueryTask.footprint().keep(RUNNING_PLAN_TIMES * compiled.bytes() + arguments.sizeBytes());
    Planned planned = compiled.planned().get();
    query.setViewBounds(planned.viewBounds());
    return switch (planned.explain()) {
      case NONE -> query.result(LocalPlan.of(query, planned.plan()));
      case PLAN -> Explanation.ofPlan(query, planned.plan());
      case ANALYZE -> Explanation.ofRun(query, planned.plan());
    };
  }

  private boolean mayShare() {
    return compiled.mayBeShared()
        && context.usesCache()
        && context.checksPositions()
        && arguments.sizeBytes() <= MAX_SHARED_ARGUMENT_BYTES;
  }

  private @Nullable Batch firstShared() {
    EqualQueries.Key key = key();
    for (boolean waited = false; ; waited = true) {
      EqualQueries.Run run = shared.equalQueries().join(key);
      joined = run;
      if (run.takeLead()) {
        return lead(run, waited);
      }
      EqualQueries.Ending ending = ticket.times().during(QueryTimes.Phase.SHARED, run::await);
      if (ending instanceof EqualQueries.Ending.Answer answer && take(answer)) {
        return ahead.poll();
      }
      leave();
      if (ending instanceof EqualQueries.Ending.NotShared) {
        return firstOwn();
      }
    }
  }

  private EqualQueries.Key key() {
    Instant now = Instant.EPOCH.plus(context.nowMicros(), ChronoUnit.MICROS);
    return new EqualQueries.Key(
        compiled.identity(),
        arguments.columns().stream().map(column -> Datum.of(column, 0)).toList(),
        context.zone(),
        LocalDate.ofInstant(now, context.zone()),
        ticket.kind().priority(),
        context.move() == null ? context.watermark() : EqualQueries.ANY_LATER);
  }

  /** False unless this statement could have read at the answer's watermark alone. */
  private boolean take(EqualQueries.Ending.Answer answer) {
    context = context.movedTo(answer.state(), answer.watermark());
    if (answer.watermark() != context.watermark()) {
      return false;
    }
    for (long table : compiled.tables()) {
      ReadPlan.requireReadable(context.state(), context.watermark(), table);
    }
    ahead.addAll(answer.rows());
    shared.meters().noteShared();
    return true;
  }

  private @Nullable Batch lead(EqualQueries.Run run, boolean waited) {
    EqualQueries.Ending ending = new EqualQueries.Ending.NotShared();
    try {
      // All who waited with it have this watermark or an older one.
      context = waited ? context.movedTo(shared.ledger().state()) : context;
      Batch first = firstOwn();
      if (!run.isAwaited()) {
        ending = new EqualQueries.Ending.Stopped();
        return first;
      }
      if (readAhead(first, run)) {
        ending =
            new EqualQueries.Ending.Answer(
                context.state(), context.watermark(), List.copyOf(ahead));
      }
      return ahead.poll();
    } catch (WinnowException failure) {
      if (failure.state().equals(SqlState.CANCELED)) {
        ending = new EqualQueries.Ending.Stopped();
      }
      throw failure;
    } finally {
      run.end(ending);
    }
  }

  /** Says whether the rows ended before the room for them did. */
  private boolean readAhead(@Nullable Batch first, EqualQueries.Run run) {
    ticket.forbidStartingOver();
    long bytes = 0;
    for (Batch batch = first; batch != null; batch = rows.next()) {
      ahead.add(batch);
      bytes += Vectors.heapBytes(batch);
      // Each asker would need the room that a wide row takes while it is written.
      if (Vectors.isWide(Vectors.widestRow(batch)) || !run.tryHold(bytes)) {
        return false;
      }
    }
    ticket.close();
    return true;
  }

  private void leave() {
    if (joined != null) {
      joined.leave();
      joined = null;
    }
  }

  @Override
  public long heldBytes() {
    return rows.heldBytes() + (joined == null ? 0 : joined.bytesForEachAsker());
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      try (ticket;
          RunningReads.Hold _ = hold;
          Batches _ = rows) {
        ahead.clear();
        leave();
        shared.meters().add(ticket.times());
      }
    }
  }
}
