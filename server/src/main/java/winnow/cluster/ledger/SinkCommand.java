package winnow.cluster.ledger;

import java.util.function.UnaryOperator;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.StoredSink.Failure;
import winnow.cluster.ledger.StoredSink.Gravity;
import winnow.cluster.ledger.StoredSink.Progress;

/** Changes to {@link StoredSink}s. */
public sealed interface SinkCommand extends Command {
  record AddSink(long id, StoredSink.Settings settings, boolean enabled, long start)
      implements SinkCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Restoration.requireNone(state.catalog());
      CatalogCommand.find(state, settings.table());
      if (state.sinks().containsKey(id)) {
        return state;
      }
      for (StoredSink other : state.sinks().values()) {
        if (other.name().equals(settings.name())) {
          throw new WinnowException(
              SqlState.DUPLICATE_OBJECT, "sink \"" + other.name() + "\" already exists");
        }
      }
      StoredSink made =
          new StoredSink(id, settings, enabled, Progress.startingAt(start), 0, null, 0);
      return state
          .with(SinkHistory.withSinkOf(state.catalog(), settings.table()))
          .withSinks(state.sinks().plus(id, made));
    }
  }

  record RemoveSink(long id) implements SinkCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      StoredSink old = state.sinks().get(id);
      return old == null
          ? state
          : state
              .with(SinkHistory.withDropped(state.catalog(), old))
              .withSinks(state.sinks().minus(id));
    }
  }

  /** Either way its failure is forgotten, so that one which has stopped is looked at anew. */
  record SwitchSink(long id, boolean enabled) implements SinkCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return change(
          state,
          id,
          old ->
              new StoredSink(
                  id, old.settings(), enabled, old.progress(), old.turn(), null, old.heldSince()));
    }
  }

  /** Makes a writer the one whose reports count, in place of the one that it has seen. */
  record ClaimSink(long id, long replaced, long writer) implements SinkCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return change(
          state,
          id,
          old -> {
            Progress was = old.progress();
            if (was.writer() == writer) {
              return old;
            }
            requireWriter(old, replaced);
            return old.with(
                new Progress(writer, 0, was.position(), was.pending(), was.targetId()),
                old.failure());
          });
    }
  }

  /** A writer commits to the target only what such an entry has announced as pending. */
  record NoteProgress(long id, Progress progress) implements SinkCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return change(
          state,
          id,
          old -> {
            requireWriter(old, progress.writer());
            if (progress.report() <= old.progress().report()) {
              return old;
            }
            if (!old.enabled() && progress.pending() > progress.position()) {
              throw new WinnowException(SqlState.WRONG_STATE, "the sink has been disabled");
            }
            return old.with(progress, progress.position() > old.position() ? null : old.failure());
          });
    }
  }

  /** Says that the sink has nothing to write, and has reached its target. */
  record NoteRecovery(long id, long writer) implements SinkCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return change(
          state,
          id,
          old ->
              old.progress().writer() == writer && old.stoppedBy(state).isEmpty()
                  ? old.with(old.progress(), null)
                  : old);
    }
  }

  /**
   * It counts only if no other writer has come since. A lasting one passes the sink on.
   *
   * @param writer the last that the node knew of
   */
  record NoteFailure(long id, long writer, int turn, Failure failure) implements SinkCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return change(
          state,
          id,
          old -> {
            Gravity was = old.failure() == null ? Gravity.PASSING : old.failure().gravity();
            if (old.progress().writer() != writer
                || old.turn() != turn
                || !old.enabled()
                || was == Gravity.STOPPING) {
              return old;
            }
            Gravity gravity = failure.gravity() == Gravity.PASSING ? was : failure.gravity();
            return new StoredSink(
                id,
                old.settings(),
                true,
                old.progress(),
                failure.gravity() == Gravity.LASTING ? turn + 1 : turn,
                new Failure(failure.text(), gravity),
                old.heldSince());
          });
    }
  }

  /** See {@link StoredSink#heldSince}. */
  record NoteHold(long id, long since) implements SinkCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return change(
          state,
          id,
          old ->
              new StoredSink(
                  id,
                  old.settings(),
                  old.enabled(),
                  old.progress(),
                  old.turn(),
                  old.failure(),
                  since));
    }
  }

  private static void requireWriter(StoredSink sink, long writer) {
    if (sink.progress().writer() != writer) {
      throw new WinnowException(SqlState.WRONG_STATE, "another writer has taken the sink over");
    }
  }

  private static LedgerState change(LedgerState state, long id, UnaryOperator<StoredSink> change) {
    StoredSink old = state.sinks().get(id);
    if (old == null) {
      throw new WinnowException(SqlState.UNDEFINED_OBJECT, "the sink has been dropped");
    }
    return state.withSinks(state.sinks().plus(id, change.apply(old)));
  }
}
