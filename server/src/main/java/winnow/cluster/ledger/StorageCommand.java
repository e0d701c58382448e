package winnow.cluster.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.TableOption;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Conflicts;

/** Changes to the cluster's {@link Storage}. Each names the one that it means. */
public sealed interface StorageCommand extends Command {
  /**
   * Replaces the storage, or with null ends it. The usual reason for a new one is that the old is
   * gone, so rows wait for its own checkpoint.
   *
   * @param takeOver whether expire_after_backup is to wait for the bucket, in place of a folder
   */
  record SetStorage(long replaced, @Nullable Storage next, boolean takeOver)
      implements StorageCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      long present = Storage.idIn(state);
      if (present == (next == null ? 0 : next.id())) {
        return state;
      }
      if (present != replaced) {
        throw changedMeanwhile();
      }
      Storage old = state.storage();
      if (old != null) {
        keepColdRowsInReach(state, old);
      }
      LedgerState changed =
          state.withStorage(
              next == null
                  ? null
                  : BucketLosses.recalling(
                      state.catalog(), old == null ? next : next.succeeding(old)));
      if (takeOver) {
        changed = AwaitedFolder.await(AwaitedFolder.BUCKET).apply(changed);
      }
      return next == null ? changed : distrusting(changed);
    }

    /** An empty prefix gets each cold segment read back. Another's list would be taken on trust. */
    private void keepColdRowsInReach(LedgerState state, Storage old) {
      Storage source = old.coldSource();
      if (next != null
          && (next.continues(source) || (next.last().number() == 0 && !next.isAt(source)))) {
        return;
      }
      old.cold()
          .forEach(
              (id, seq) -> {
                if (seq > state.catalog().floorOf(id).freed()) {
                  throw new WinnowException(
                      SqlState.WRONG_STATE,
                      "table \"%s\" has rows that are only in %s"
                          .formatted(CatalogCommand.find(state, id).name(), source.address().url()),
                      next == null
                          ? "Drop the table, or expire its rows below %s, first.".formatted(seq)
                          : "Give that prefix with its checkpoints, or a new prefix to copy the rows to.");
                }
              });
    }
  }

  /**
   * Lets the holders cut a table's segments that end at or below a number down to stubs. A recorded
   * checkpoint has them all, and each has just been read back from this storage.
   */
  record MakeCold(long storage, long table, long seq) implements StorageCommand {
    /** The logs that may yet become such segments. */
    public List<Extent> awaited(LedgerState state) {
      return state.extents().unfrozen().values().stream()
          .filter(
              log ->
                  log.table() == table && log.rows() > 0 && log.seqs().rowsBelow(seq) == log.rows())
          .toList();
    }

    @Override
    public LedgerState apply(LedgerState state) {
      Storage old = state.storage();
      if (old == null || old.id() != storage) {
        throw changedMeanwhile();
      }
      if (seq <= Storage.coldIn(state, table)) {
        return state;
      }
      HolderRules.require(
          CatalogCommand.find(state, table).option(TableOption.KEEP_LOCAL) != null,
          "the table has no keep_local");
      HolderRules.require(
          old.former() == null && seq <= old.last().watermark() && awaited(state).isEmpty(),
          "no checkpoint has those rows as segments");
      HolderRules.require(!old.hasLoss(), "the bucket has lost an object");
      return state.withStorage(old.withCold(old.cold().plus(table, seq)));
    }
  }

  /** Records a checkpoint, unless a later one has been. */
  record NoteCheckpoint(long storage, Storage.Saved saved) implements StorageCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Storage old = state.storage();
      if (old == null || old.id() != storage) {
        throw changedMeanwhile();
      }
      return saved.number() > old.last().number()
          ? state.withStorage(old.with(saved)).with(BucketLosses.ended(state.catalog(), old))
          : state;
    }
  }

  /**
   * Records why the checkpoint after this one is late, unless it has come. After a loss, earlier
   * checkpoints no longer let rows expire.
   */
  record NoteTrouble(long storage, long lastNumber, Storage.Trouble trouble)
      implements StorageCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Storage old = state.storage();
      if (old == null
          || old.id() != storage
          || old.last().number() != lastNumber
          || !old.takes(trouble)) {
        return state;
      }
      LedgerState noted = state.withStorage(old.with(trouble));
      return trouble.isLoss()
          ? distrusting(noted.with(BucketLosses.noted(state.catalog(), old, trouble)))
          : noted;
    }
  }

  /**
   * Has a folder take over as the {@link AwaitedFolder}, from the bucket or from another. It may
   * lack what that had.
   */
  record TakeOver(String folder) implements StorageCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return LifetimeCommand.withoutBackups(AwaitedFolder.await(folder).apply(state));
    }
  }

  /** The state in which no checkpoint so far lets rows expire. */
  private static LedgerState distrusting(LedgerState state) {
    LedgerState marked = state.with(BucketLosses.distrustedAt(state.catalog(), state.index()));
    return AwaitedFolder.BUCKET.equals(AwaitedFolder.in(state.catalog()))
        ? LifetimeCommand.withoutBackups(marked)
        : marked;
  }

  private static WinnowException changedMeanwhile() {
    return new WinnowException(
        Conflicts.CONFLICT, "another connection changed the storage", "Try again.");
  }
}
