package winnow.rows.store;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.WinnowException;

/** Answers {@link Append}s for some of the logs, with one fsync for all that have queued up. */
final class Appender {
  private static final int MAX_LOOPS = 31;
  private static final long HEAP_PER_LOOP = 32 << 20;

  private record Unsynced(SharedFile.Lease lease, List<CompletableFuture<Append.Stored>> answers) {}

  private final Loop loop;
  private final Shelf shelf;
  private final DiskHealth health;
  private final Map<FileId, Unsynced> unsynced = new LinkedHashMap<>();

  private Appender(Loop loop, Shelf shelf, DiskHealth health) {
    this.loop = loop;
    this.shelf = shelf;
    this.health = health;
  }

  /** Several run side by side, so that the fsyncs of different logs overlap. */
  static void start(Host host, Shelf shelf, DiskHealth health) {
    long affordable = Math.min(4L * host.cores(), host.memoryBytes() / HEAP_PER_LOOP);
    Appender[] appenders = new Appender[Math.clamp(affordable, 2, MAX_LOOPS)];
    for (int i = 0; i < appenders.length; i++) {
      appenders[i] = new Appender(host.loop("log-" + i), shelf, health);
    }
    host.network()
        .serve(
            Append.class,
            Runnable::run,
            (_, append) -> {
              Appender appender = appenders[Math.floorMod(append.extent(), appenders.length)];
              CompletableFuture<Append.Stored> answer = new CompletableFuture<>();
              long arrivalMillis = host.nowMillis();
              answer.thenRun(() -> health.appended(arrivalMillis));
              appender.loop.execute(() -> appender.write(append, answer));
              return answer;
            });
  }

  private void write(Append append, CompletableFuture<Append.Stored> answer) {
    FileId id = FileId.log(append.table(), append.extent());
    try {
      health.reserve(append.blocks().stream().mapToLong(block -> block.length).sum());
      Unsynced group = unsynced.get(id);
      if (group == null) {
        group = new Unsynced(shelf.leaseOrCreateLog(id), new ArrayList<>());
        unsynced.put(id, group);
        loop.execute(() -> sync(id));
      }
      group.lease.log().append(append.blocks());
      group.answers.add(answer);
    } catch (WinnowException | UncheckedIOException failure) {
      answer.completeExceptionally(noted(id, failure));
    }
  }

  private void sync(FileId id) {
    Unsynced group = unsynced.remove(id);
    if (group == null) {
      throw new IllegalStateException(id + " has nothing to sync");
    }
    try (SharedFile.Lease lease = group.lease) {
      lease.log().sync();
      Append.Stored stored = new Append.Stored(lease.log().rows());
      group.answers.forEach(answer -> answer.complete(stored));
    } catch (WinnowException | UncheckedIOException failure) {
      WinnowException coded = noted(id, failure);
      group.answers.forEach(answer -> answer.completeExceptionally(coded));
    }
  }

  private WinnowException noted(FileId id, RuntimeException failure) {
    if (failure instanceof UncheckedIOException) {
      health.failed(failure);
      shelf.blame(id, failure);
    }
    return WinnowException.of(failure);
  }
}
