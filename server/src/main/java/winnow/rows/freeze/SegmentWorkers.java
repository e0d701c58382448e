package winnow.rows.freeze;

import com.google.common.primitives.Ints;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import winnow.base.host.Chore;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskRoom.Use;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.TimeSpan;
import winnow.rows.segment.Rows;
import winnow.rows.segment.Segment;
import winnow.rows.segment.SegmentWriter;
import winnow.rows.store.Copy;
import winnow.rows.store.Draft;
import winnow.rows.store.FileId;
import winnow.rows.store.LocalStore;
import winnow.rows.store.LogReader;

/** The heavy work of freezing, on as many threads as its share of memory and cores allows. */
public final class SegmentWorkers {
  private static final long BYTES_PER_WORKER = 20 << 20;
  private static final int MAX_WORKERS = 8;

  private record Worker(Loop loop, AtomicInteger tasks) {}

  private final LocalStore store;
  private final List<Worker> workers = new ArrayList<>();

  SegmentWorkers(Host host, LocalStore store) {
    this.store = store;
    long affordable = Math.min(host.cores() / 2, HeapShare.FREEZING.of(host) / BYTES_PER_WORKER);
    for (int i = 0; i < Math.clamp(affordable, 1, MAX_WORKERS); i++) {
      workers.add(new Worker(host.loop("freeze-" + i), new AtomicInteger()));
    }
  }

  int workers() {
    return workers.size();
  }

  /** Whether new work would wait behind more than one other task. */
  boolean isBehind() {
    return workers.stream().allMatch(worker -> worker.tasks.get() > 1);
  }

  /** Builds a finished extent's segment from this node's log, and makes it durable. */
  CompletableFuture<Built> build(LedgerState state, Extent extent) {
    return run(
        () -> {
          FileId file = write(state, extent);
          try (Copy segment = store.open(file)) {
            return Built.of(file, segment, state.catalog().table(extent.table()));
          }
        });
  }

  /** As {@link #build}, for a holder that need not describe it. */
  CompletableFuture<FileId> buildFile(LedgerState state, Extent extent) {
    return run(() -> write(state, extent));
  }

  /** As {@link #build}, but only the stub, for an extent whose rows are all freed. */
  CompletableFuture<Built> buildStub(LedgerState state, Extent extent) {
    return run(
        () ->
            new Built(
                fromLog(
                    state,
                    extent,
                    (log, room) -> store.extentFiles().installStub(log.rows(), extent, room)),
                TimeSpan.UNKNOWN));
  }

  private FileId write(LedgerState state, Extent extent) {
    return fromLog(state, extent, (log, room) -> write(state, extent, log, room));
  }

  private FileId write(LedgerState state, Extent extent, Copy log, DiskClaim room) {
    try (Draft draft = store.extentFiles().draft(room)) {
      Table table = state.catalog().table(extent.table());
      List<Type> types =
          table == null ? List.of() : table.asStoredWith(log.rows().columnCount()).types();
      Rows rows = log.rows() instanceof LogReader reader ? reader.onePass() : log.rows();
      long checksum =
          SegmentWriter.write(
              rows, extent.rows(), types, extent.key(), log.seqs(), log.losers(), draft);
      FileId file = FileId.segment(extent.table(), extent.id(), checksum);
      store.extentFiles().install(draft, file);
      return file;
    }
  }

  private FileId fromLog(
      LedgerState state, Extent extent, BiFunction<Copy, DiskClaim, FileId> writing) {
    store.health().claim(Freezer.useOf(state, extent.id())).take(0);
    try (Copy log = store.open(state, extent.table(), extent.id())) {
      // Once begun, any segment may go as far as one for expiry, since it frees its log.
      return writing.apply(log, store.health().claim(Use.EXPIRY));
    } catch (UncheckedIOException failure) {
      store.health().failed(failure);
      throw failure;
    } catch (WinnowException failure) {
      findDamage(FileId.log(extent.table(), extent.id()), extent, failure);
      throw failure;
    }
  }

  /**
   * Compares a segment with this node's log, and fails if they differ.
   *
   * @return false if there is no sound log to compare it with
   */
  CompletableFuture<Boolean> check(LedgerState state, Built built) {
    FileId file = built.file();
    return run(
        () -> {
          Extent extent = state.extents().unfrozen().get(file.extent());
          FileId logFile = FileId.log(file.table(), file.extent());
          if (extent == null || !store.extentFiles().hasSound(logFile, extent.rows())) {
            return false;
          }
          try (Copy log = store.open(state, file.table(), file.extent());
              Copy segment = store.open(file)) {
            if (log.rows() instanceof Segment) {
              return false;
            }
            Segment made = (Segment) segment.rows();
            boolean onlyKeys = made.isStub() && Freezer.isFreed(state, extent);
            boolean agree =
                onlyKeys
                    ? Comparison.agree(log, made, Ints.toArray(extent.key()))
                    : Comparison.agree(log, made);
            if (!agree || !built.describes(segment)) {
              throw new WinnowException(
                  SqlState.INTERNAL, file.path() + " differs from the log it was built from");
            }
            return true;
          } catch (WinnowException failure) {
            findDamage(logFile, extent, failure);
            findDamage(file, extent, failure);
            throw failure;
          }
        });
  }

  private void findDamage(FileId file, Extent extent, WinnowException failure) {
    if (failure.state().equals(SqlState.DATA_CORRUPTED)) {
      store.extentFiles().checkCached(file, extent.rows());
    }
  }

  /** Runs work that builds or checks one segment, and waits only for the disk. */
  public <T> CompletableFuture<T> run(Supplier<T> work) {
    Worker idlest = workers.getFirst();
    for (Worker worker : workers) {
      idlest = worker.tasks.get() < idlest.tasks.get() ? worker : idlest;
    }
    AtomicInteger tasks = idlest.tasks;
    tasks.incrementAndGet();
    return idlest
        .loop
        .submit(() -> Chore.get(work))
        .whenComplete((_, _) -> tasks.decrementAndGet());
  }
}
