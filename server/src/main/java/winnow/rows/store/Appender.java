package winnow.rows.store;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import winnow.base.host.DiskRoom.Use;
import winnow.base.host.Host;
import winnow.base.host.LightLoops;
import winnow.base.host.Loop;
import winnow.base.row.WinnowException;

/** Answers {@link Append}s, with one fsync for all of a log's that have queued up. */
final class Appender {
  private record Unsynced(SharedFile.Lease lease, List<CompletableFuture<Append.Stored>> answers) {}

  private static final int MAX_LOOPS = 31;
  private static final int LEAST_CORES = 2;
  private static final long HEAP_PER_LOOP = 32 << 20;

  private final LogLoops loops;
  private final ExtentFiles extentFiles;
  private final LogOrigins origins;
  private final DiskHealth health;
  private final Map<FileId, Unsynced> unsynced = new ConcurrentHashMap<>();

  private Appender(LogLoops loops, ExtentFiles extentFiles, LogOrigins origins, DiskHealth health) {
    this.loops = loops;
    this.extentFiles = extentFiles;
    this.origins = origins;
    this.health = health;
  }

  /** Several loops run side by side, so that the fsyncs of different logs overlap. */
  static void start(Host host, ExtentFiles extentFiles, LogOrigins origins, DiskHealth health) {
    long affordable =
        Math.min(4L * Math.max(LEAST_CORES, host.cores()), host.memoryBytes() / HEAP_PER_LOOP);
    List<Loop> loops =
        IntStream.range(0, Math.clamp(affordable, 2, MAX_LOOPS))
            .mapToObj(i -> host.loop("log-" + i))
            .toList();
    Appender appender = new Appender(new LogLoops(loops), extentFiles, origins, health);
    host.network()
        .serve(
            Append.class,
            Runnable::run,
            (_, append) -> {
              CompletableFuture<Append.Stored> answer = new CompletableFuture<>();
              long arrivalMillis = host.nowMillis();
              answer.thenRun(() -> health.appended(arrivalMillis));
              appender.loops.execute(append.extent(), () -> appender.write(append, answer));
              return answer;
            });
  }

  private void write(Append append, CompletableFuture<Append.Stored> answer) {
    FileId id = FileId.log(append.table(), append.extent());
    try {
      health
          .claim(append.marker() ? Use.MARKER : Use.ROWS)
          .take(append.blocks().stream().mapToLong(block -> block.length).sum());
      boolean isNew = !extentFiles.has(id);
      if (isNew) {
        origins.note(append.opening());
      } else {
        origins.require(append.opening());
      }
      Unsynced group = unsynced.get(id);
      if (group == null) {
        group = new Unsynced(extentFiles.leaseOrCreateLog(id), new ArrayList<>());
        unsynced.put(id, group);
        loops.execute(id.extent(), () -> sync(id));
      }
      group.lease.log().append(append.blocks());
      group.answers.add(answer);
      if (isNew) {
        // Making a log takes a sync too, so its answer would wait for every new log in the queue.
        sync(id);
      }
    } catch (WinnowException | UncheckedIOException failure) {
      answer.completeExceptionally(noted(id, failure));
    }
  }

  private void sync(FileId id) {
    Unsynced group = unsynced.remove(id);
    if (group == null) {
      // The log was new, and was synced at once.
      return;
    }
    try (SharedFile.Lease lease = group.lease) {
      lease.log().sync();
      Append.Stored stored = new Append.Stored(lease.log().rows());
      LightLoops.carry(() -> group.answers.forEach(answer -> answer.complete(stored)));
    } catch (WinnowException | UncheckedIOException failure) {
      WinnowException coded = noted(id, failure);
      group.answers.forEach(answer -> answer.completeExceptionally(coded));
    }
  }

  private WinnowException noted(FileId id, RuntimeException failure) {
    if (failure instanceof UncheckedIOException) {
      health.failed(failure);
      extentFiles.blame(id, failure);
    }
    return WinnowException.of(failure);
  }
}
