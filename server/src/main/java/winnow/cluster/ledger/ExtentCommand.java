package winnow.cluster.ledger;

import static winnow.cluster.ledger.HolderRules.require;
import static winnow.cluster.ledger.HolderRules.requireEnough;

import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.SeqMap;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.TimeSpan;

/** The life of an extent: opened, closed, frozen, and moved between holders. */
public sealed interface ExtentCommand extends Command {
  /** The extent's id is this entry's index. */
  record Open(long table, int writer, List<Integer> holders) implements ExtentCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Table found = CatalogCommand.find(state, table);
      requireEnough(state, holders);
      return state.with(state.extents().with(Extent.open(state.index(), found, writer, holders)));
    }
  }

  /** Fixes the extent's length at its numbered rows. One that has none is forgotten. */
  record Close(long extent) implements ExtentCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Extent open = state.extents().unfrozen().get(extent);
      return open == null ? state : state.with(state.extents().close(open));
    }
  }

  /**
   * Replaces a closed and covered extent by its segment, which is durable on {@code holders}. They
   * need not be those of the log.
   */
  record Freeze(long extent, List<Integer> holders, int rows, long losersChecksum, long checksum)
      implements ExtentCommand {
    /** The checksum of an exclusion set's members, whatever its internal form. */
    public static long checksumOf(RoaringBitmap losers) {
      long sum = 1;
      for (var offsets = losers.getIntIterator(); offsets.hasNext(); ) {
        sum = Long.rotateLeft((sum ^ offsets.next()) * 0x9E3779B97F4A7C15L, 29) + 1;
      }
      return sum;
    }

    @Override
    public LedgerState apply(LedgerState state) {
      return apply(state, TimeSpan.UNKNOWN);
    }

    private LedgerState apply(LedgerState state, TimeSpan times) {
      Extent old = state.extents().unfrozen().get(extent);
      if (old == null) {
        return state;
      }
      require(old.closed() && old.isCovered(state.watermark()), "the extent is not finished");
      requireEnough(state, holders);
      require(old.rows() == rows, "the segment's row count differs from the ledger's");
      require(checksumOf(old.losers()) == losersChecksum, "the frozen set differs from the live");
      SeqMap seqs = old.seqs();
      int losers = old.losers().getCardinality();
      Frozen segment =
          new Frozen(
              extent,
              holders,
              rows,
              losers,
              seqs.seqAt(0),
              seqs.seqAt(rows - 1) + 1,
              checksum,
              times);
      return state.with(state.extents().with(old.table(), segment));
    }
  }

  /** The same, with the winners' times, by which reads leave the segment out. */
  record FreezeWithTimes(Freeze freeze, TimeSpan times) implements ExtentCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return freeze.apply(state, times);
    }
  }

  /** Changes the holders of a closed extent or a segment, if form and holders are as expected. */
  record Move(long table, long extent, boolean frozen, List<Integer> from, List<Integer> to)
      implements ExtentCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      require(!to.isEmpty(), "an extent needs a holder");
      Extents extents = state.extents();
      Frozen segment = extents.frozenOf(table).get(extent);
      if (frozen && segment != null && segment.holders().equals(from)) {
        return state.with(extents.with(table, segment.withHolders(to)));
      }
      Extent log = extents.unfrozen().get(extent);
      if (!frozen && log != null && log.closed() && log.holders().equals(from)) {
        return state.with(extents.with(log.withHolders(to)));
      }
      throw new WinnowException(SqlState.WRONG_STATE, "extent " + extent + " has changed");
    }
  }
}
