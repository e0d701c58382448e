package winnow.door.backup;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Host;
import winnow.base.row.Batch;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.RestorationCommand;
import winnow.rows.store.Append;
import winnow.rows.store.HolderPlacement;
import winnow.rows.store.LogBlock;

/**
 * Writes one extent of a restore to its holders, and places it in the ledger. It blocks. If a
 * holder fails so does the statement, and the client sends the part again.
 */
public final class ExtentRefill {
  private static final int MAX_ROWS = 1 << 20;

  private static final int MAX_RUNS = 32_768;
  private static final long APPEND_MILLIS = 20_000;

  private final Host host;
  private final Ledger ledger;
  private final String backup;
  private final Table table;
  private final List<Integer> holders;
  private final long id;
  private final SeqRuns seqs = new SeqRuns();
  private final RoaringBitmap losers = new RoaringBitmap();
  private final List<CompletableFuture<Append.Stored>> underWay = new ArrayList<>();
  private List<byte[]> unsent = new ArrayList<>();
  private long unsentBytes;
  private long bytes;
  private int sentRows;

  private ExtentRefill(Host host, Ledger ledger, String backup, Table table) {
    this.host = host;
    this.ledger = ledger;
    this.backup = backup;
    this.table = table;
    HolderPlacement placement = new HolderPlacement(ledger.state().cluster());
    int self = ledger.self();
    holders = placement.forWriter(self, node -> node == self || !host.network().suspects(node));
    if (!placement.isSafeOn(holders)) {
      throw new WinnowException(SqlState.UNAVAILABLE, "too few nodes can store rows", "Try again.");
    }
    var open = new ExtentCommand.Open(table.id(), self, holders);
    id =
        WinnowException.await(
            CatalogRefill.propose(ledger, new RestorationCommand.Within(backup, open)));
  }

  /**
   * Stores a part in extents of about {@code maxBytes} at most, and returns how many rows that was.
   */
  public static long store(
      Host host, Ledger ledger, String backup, Table table, PartRows part, long maxBytes) {
    Deque<ExtentRefill> open = new ArrayDeque<>(1);
    long[] stored = {0};
    try {
      part.forEach(
          batch -> {
            if (!open.isEmpty() && open.element().isFull(maxBytes)) {
              open.element().place();
              open.remove();
            }
            if (open.isEmpty()) {
              open.add(new ExtentRefill(host, ledger, backup, table));
            }
            open.element().add(batch, part);
            stored[0] += batch.rows();
          });
      open.forEach(ExtentRefill::place);
    } catch (RuntimeException failure) {
      open.forEach(ExtentRefill::abandon);
      throw failure;
    }
    return stored[0];
  }

  /** Nothing waits for this: the end of the restore forgets whatever is still open. */
  private void abandon() {
    var close = new RestorationCommand.Within(backup, new ExtentCommand.Close(id));
    var _ = CatalogRefill.propose(ledger, close);
  }

  private boolean isFull(long maxBytes) {
    return seqs.rows() >= MAX_ROWS || bytes >= maxBytes || seqs.runs() >= MAX_RUNS;
  }

  private void add(Batch batch, PartRows part) {
    table.requireStored(batch);
    int offset = seqs.rows();
    for (byte[] encoded : LogBlock.encode(batch)) {
      LogBlock block = new LogBlock(encoded, 0);
      block.place(id, offset);
      offset += block.rows();
      bytes += block.plainBytes();
      unsent.add(encoded);
      unsentBytes += encoded.length;
    }
    long[] numbers = part.seqs();
    for (int row = 0; row < numbers.length; row++) {
      if (part.isExcluded(row)) {
        losers.add(seqs.rows());
      }
      seqs.add(numbers[row]);
    }
    boolean isHuge = unsentBytes >= 3L * PartChunk.TARGET_BYTES;
    if (unsentBytes >= PartChunk.TARGET_BYTES) {
      send();
    }
    if (isHuge) {
      // It must not outlast the memory of its chunk.
      awaitHolders();
    }
  }

  /** One append is under way while the next is made. */
  private void send() {
    awaitHolders();
    if (!unsent.isEmpty()) {
      Append append = new Append(table.id(), ledger.bookmark(id), unsent);
      holders.forEach(holder -> underWay.add(host.network().call(holder, append, APPEND_MILLIS)));
      sentRows = seqs.rows();
      unsent = new ArrayList<>();
      unsentBytes = 0;
    }
  }

  private void awaitHolders() {
    for (CompletableFuture<Append.Stored> answer : underWay) {
      if (WinnowException.await(answer.thenApply(Append.Stored::rows).exceptionally(_ -> -1))
          != sentRows) {
        throw new WinnowException(
            SqlState.UNAVAILABLE,
            "one of the nodes " + holders + " could not store rows",
            "Try again. winnow status shows nodes that are down or whose disks are full.");
      }
    }
    underWay.clear();
  }

  private void place() {
    send();
    awaitHolders();
    losers.runOptimize();
    WinnowException.await(
        CatalogRefill.propose(
            ledger, new RestorationCommand.Place(backup, id, seqs.map(), losers)));
  }
}
