package winnow.cluster.ledger;

import java.util.List;
import java.util.stream.Stream;
import winnow.base.row.SqlState;
import winnow.base.row.TableOption;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.cluster.ledger.catalog.OldCatalog;
import winnow.cluster.ledger.catalog.TableLifetime;
import winnow.cluster.ledger.catalog.TimeSpan;

/** Changes to a {@link TableLifetime}. */
public sealed interface LifetimeCommand extends CatalogCommand {

  /** Raises the floor to a past watermark. Only a {@link CatalogCommit} gives it its number. */
  record Expire(long table, long seq, ExpiryBound.Expired below) implements LifetimeCommand {
    @Override
    public boolean canForbidWrites() {
      return false;
    }

    @Override
    public LedgerState apply(LedgerState state) {
      TableLifetime old = lifetimeOf(state, table);
      if (seq <= old.floor().seq()) {
        return state;
      }
      HolderRules.require(seq <= state.watermark(), "the floor would pass the watermark");
      if (seq > old.highestFloor(CatalogCommand.find(state, table))) {
        throw new WinnowException(
            SqlState.WRONG_STATE,
            "table \"%s\" has expire_after_backup, and no admin's backup has its rows from %d on"
                .formatted(CatalogCommand.find(state, table).name(), old.backedUp()),
            "Run winnow backup as an admin first, into the usual folder or with --take-over.");
      }
      LedgerState next = with(state, table, old.with(old.floor().raisedTo(seq, below)));
      return next.with(next.catalog().at(state.index()));
    }
  }

  /**
   * Lets the holders cut the segments below a floor down to stubs. From here on, reads that need
   * those rows are refused.
   *
   * @param unfrozen whether some of those rows may still be in logs. Their times are then unknown,
   *     so more reads of the past are refused.
   */
  record Free(long table, long seq, boolean unfrozen) implements LifetimeCommand {
    public static final int UNFROZEN_LEVEL = 4;

    public Free(long table, long seq) {
      this(table, seq, false);
    }

    /** The extents that have to be frozen first. */
    public List<Extent> awaited(LedgerState state) {
      return state.extents().unfrozen().values().stream()
          .filter(log -> log.table() == table && log.seqs().rowsBelow(seq) > 0)
          .toList();
    }

    @Override
    public LedgerState apply(LedgerState state) {
      ExpiryBound floor = lifetimeOf(state, table).floor();
      if (seq <= floor.freed()) {
        return state;
      }
      HolderRules.require(
          floor.steps().stream()
              .anyMatch(step -> step.seq() == seq && step.since() <= state.watermark()),
          "live reads have not had that floor");
      HolderRules.require(
          unfrozen || awaited(state).isEmpty(), "some expired rows are not frozen yet");
      return with(state, table, outcome(state));
    }

    /** What it makes of the table's lifetime. Rows that are not frozen may have any times. */
    public TableLifetime outcome(LedgerState state) {
      TableLifetime old = lifetimeOf(state, table);
      ExpiryBound floor = old.floor();
      Stream<TimeSpan> newer =
          state.extents().frozenOf(table).overlapping(floor.freed(), seq).stream()
              .map(Frozen::times);
      Stream<TimeSpan> archived =
          state.extents().archiveOf(table).search(all -> all.overlaps(floor.freed(), seq)).stream()
              .map(volume -> volume.bounds().times());
      TimeSpan times =
          Stream.concat(Stream.ofNullable(floor.freedTimes()), Stream.concat(newer, archived))
              .map(TimeSpan::withoutGap)
              .reduce(TimeSpan::plus)
              .orElse(null);
      return old.with(floor.freedTo(seq, awaited(state).isEmpty() ? times : TimeSpan.UNKNOWN));
    }
  }

  /** Changes nothing, but its commit moves the watermark on, for {@link ForgottenStubs}. */
  record TakeNumber() implements LifetimeCommand {
    @Override
    public boolean canForbidWrites() {
      return false;
    }

    @Override
    public LedgerState apply(LedgerState state) {
      return state;
    }
  }

  /**
   * Lets the key index go on without a table, some of whose keys no index and no holder has. Its
   * entry is a fence, so the table takes no more rows. Those that still lack their verdicts can get
   * no right ones, so it is then refused at all later watermarks.
   */
  record LoseKeys(long table) implements LifetimeCommand {
    public static final int LEVEL = 4;

    @Override
    public LedgerState apply(LedgerState state) {
      LedgerState next = with(state, table, lifetimeOf(state, table).withKeysLost());
      if (Backlog.hasRowsOf(state, table) || state.extents().endSeqOf(table) > state.watermark()) {
        next = next.with(next.order().doubt(table, state.watermark()));
      }
      return new OrderCommand.Fence(state.index()).apply(next);
    }
  }

  /** Keeps a rule from expiring rows after an admin has changed it. */
  record RequireRetention(long table, String retention) implements LifetimeCommand {
    @Override
    public boolean canForbidWrites() {
      return false;
    }

    @Override
    public LedgerState apply(LedgerState state) {
      if (!retention.equals(CatalogCommand.find(state, table).option(TableOption.RETENTION))) {
        throw Conflicts.conflict("it has another retention");
      }
      return state;
    }
  }

  /** Says that an admin's finished backup has these tables up to a watermark. */
  record NoteBackup(List<Long> tables, long watermark) implements LifetimeCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      HolderRules.require(watermark <= state.watermark(), "no backup can have got that far");
      LedgerState next = state;
      for (long table : tables) {
        if (state.catalog().table(table) != null) {
          next = with(next, table, lifetimeOf(next, table).backedUpTo(watermark));
        }
      }
      return next;
    }
  }

  /** The state as if no backup had had any table. */
  static LedgerState withoutBackups(LedgerState state) {
    LedgerState next = state;
    for (var table : state.catalog().objects().lifetimes().entrySet()) {
      next = with(next, table.getKey(), table.getValue().withoutBackups());
    }
    return next;
  }

  private static TableLifetime lifetimeOf(LedgerState state, long table) {
    return state.catalog().objects().lifetimeOf(CatalogCommand.find(state, table).id());
  }

  private static LedgerState with(LedgerState state, long table, TableLifetime changed) {
    Catalog catalog = OldCatalog.converted(state.catalog());
    return state.with(catalog.with(catalog.objects().with(table, changed)));
  }
}
