package winnow.rows.ingest;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Table;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.rows.store.LogBlock;

/**
 * Checked rows that one ledger entry numbers, or none does.
 *
 * @param feed any number that names the sender, such as its connection
 * @param parts at most one for each table, and none without rows
 * @param whole whether no read, even at a number that never was the watermark, may see only some of
 *     the rows. It must be set if there are several parts or any changes.
 * @param changes made by the same entry
 */
public record RowWrite(
    long feed,
    List<Part> parts,
    boolean whole,
    @Nullable CatalogCommit changes,
    Permit permit,
    Listener listener) {
  /**
   * Hears where each part's sequence numbers end, on the writer's loop and before the answer. A
   * writer that has skipped the state which numbered a part cannot tell.
   */
  public interface Listener {
    Listener NONE = (_, _) -> {};

    void numbered(long table, long endSeq);
  }

  public RowWrite(
      long feed, List<Part> parts, boolean whole, @Nullable CatalogCommit changes, Permit permit) {
    this(feed, parts, whole, changes, permit, Listener.NONE);
  }

  /**
   * One table's rows, with all its columns.
   *
   * @param loose the rows, or null if they are in {@code blocks}
   * @param blocks {@link LogBlock}s, which the caller gives away
   */
  public record Part(Table table, @Nullable Batch loose, List<byte[]> blocks, KeyMinima minima) {
    public static Part of(Table table, Batch rows) {
      table.requireStored(rows);
      return new Part(table, rows, List.of(), KeyMinima.of(table, rows));
    }
  }

  /**
   * Why the sender may write.
   *
   * @param role the sender's, for the metrics
   * @param known a catalog that passes the check
   * @param check throws unless a catalog allows the write. It runs on the writer's loop whenever
   *     the catalog changes before the rows are numbered.
   */
  public record Permit(String role, @Nullable Catalog known, Consumer<Catalog> check) {
    public static final Permit ALWAYS = new Permit("", null, _ -> {});

    /** Throws unless a state allows rows for these tables, along with these changes. */
    void require(LedgerState state, List<Long> tables, @Nullable CatalogCommit changes) {
      for (long table : tables) {
        if (table <= state.index() && state.catalog().table(table) == null) {
          throw Conflicts.droppedMeanwhile();
        }
      }
      check.accept(state.catalog());
      if (changes != null) {
        changes.change(state);
      }
    }
  }

  public RowWrite {
    if (parts.isEmpty() || (!whole && (parts.size() > 1 || changes != null))) {
      throw new IllegalArgumentException("a write has one part, or is whole");
    }
  }
}
