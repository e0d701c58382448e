package winnow.rows.repair;

import com.google.common.collect.Sets;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Storage;
import winnow.cluster.ledger.catalog.TableLifetime;
import winnow.rows.segment.Segment;
import winnow.rows.store.ExtentFiles;
import winnow.rows.store.FileId;

/**
 * Cuts this node's segments down to stubs, once the ledger has freed all their rows or made them
 * cold. A stub keeps its segment's name and checksum, so each holder does that by itself, and
 * repair copies either.
 */
final class StubCutter {
  private static final Logger LOG = LoggerFactory.getLogger(StubCutter.class);
  private static final long RETRY_MILLIS = 5_000;

  /**
   * A file is due once its table may have stubs up to {@code endSeq}, which is 0 until it is
   * opened.
   */
  private record Waiting(long endSeq, FileId file) {}

  private static final Comparator<Waiting> ORDER =
      Comparator.comparingLong(Waiting::endSeq).thenComparing(Waiting::file);

  private final Host host;
  private final Ledger ledger;
  private final ExtentFiles extentFiles;
  private final Loop loop;

  /** For each table that has freed or cold rows, the files that are not known to be stubs. */
  private final Map<Long, TreeSet<Waiting>> waiting = new TreeMap<>();

  private Map<Long, TableLifetime> seen = Map.of();
  private Map<Long, Long> seenCold = Map.of();
  private boolean working;

  StubCutter(Host host, Ledger ledger, ExtentFiles extentFiles) {
    this.host = host;
    this.ledger = ledger;
    this.extentFiles = extentFiles;
    this.loop = host.loop("stubs");
  }

  /** For any thread, once the node's state is as new as {@link Janitor#sweep} needs it. */
  void survey() {
    loop.execute(this::noteFloors);
  }

  /** For any thread. A holder that has not cut its copy yet may have lent it. */
  void noteArrival(FileId file) {
    if (file.segment() && Storage.stubsIn(ledger.state(), file.table()) > 0) {
      loop.execute(() -> add(new Waiting(0, file)));
    }
  }

  @SuppressWarnings("ReferenceEquality") // The ledger never changes a map in place.
  private void noteFloors() {
    LedgerState state = ledger.state();
    Map<Long, TableLifetime> now = state.catalog().objects().lifetimes();
    Map<Long, Long> cold = state.storage() == null ? Map.of() : Storage.in(state).cold();
    if (now == seen && cold == seenCold) {
      return;
    }
    seen = now;
    seenCold = cold;
    Set<Long> tables = Sets.union(now.keySet(), cold.keySet());
    waiting.keySet().retainAll(tables);
    for (long table : tables) {
      if (Storage.stubsIn(state, table) > 0 && !waiting.containsKey(table)) {
        waiting.put(table, new TreeSet<>(ORDER));
        extentFiles.forEachSegment(table, Long.MAX_VALUE, file -> add(new Waiting(0, file)));
      }
    }
    wake();
  }

  private void add(Waiting one) {
    TreeSet<Waiting> files = waiting.get(one.file.table());
    if (files != null) {
      files.add(one);
      wake();
    }
  }

  private void wake() {
    if (!working) {
      working = true;
      loop.execute(this::takeNext);
    }
  }

  private void takeNext() {
    working = false;
    LedgerState state = ledger.state();
    for (var files : waiting.entrySet()) {
      Table table = state.catalog().table(files.getKey());
      long bound = Storage.stubsIn(state, files.getKey());
      if (table != null
          && !files.getValue().isEmpty()
          && files.getValue().first().endSeq <= bound) {
        FileId file = files.getValue().removeFirst().file;
        // Until the extent is frozen, its holders compare the segment with their logs.
        if (state.extents().unfrozen().containsKey(file.extent()) || !settle(file, table, bound)) {
          loop.after(RETRY_MILLIS, () -> add(new Waiting(0, file)));
        }
        wake();
        return;
      }
    }
  }

  /** Cuts a file, or has it wait for its end. False if it has to be tried again. */
  private boolean settle(FileId file, Table table, long bound) {
    if (!extentFiles.has(file)) {
      return true;
    }
    try (Segment segment = Segment.openUnmapped(host.disk().open(file.path()))) {
      long endSeq = segment.seqs().seqAt(segment.rows() - 1) + 1;
      if (endSeq > bound) {
        add(new Waiting(endSeq, file));
      } else if (!segment.isStub()) {
        extentFiles.cutToStub(file, table.key());
        host.meters().counter("winnow.expiry.stubs").increment();
      }
      return true;
    } catch (WinnowException | UncheckedIOException failure) {
      LOG.warn("{} stays whole for now: {}", file.path(), failure.getMessage());
      return false;
    }
  }
}
