package winnow.node;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Disk;
import winnow.node.rehearsal.KeysDrill;
import winnow.node.rehearsal.RowsDrill;
import winnow.node.rehearsal.ScratchDisk;

/**
 * Has the loops of a heavy load compiled while the node starts, which leaves most cores idle. Until
 * then they take several times as long, and the first feeds fall behind. A failure is only logged.
 *
 * @param over says when to stop early
 */
record LoadDrills(Disk disk, BooleanSupplier over) {
  static final String FOLDER = "drills";

  /** After so many steps each loop has run often enough to be compiled. */
  private static final int ROW_STEPS = 16;

  private static final int KEY_STEPS = 300;

  /** On a machine that needs longer, the cores are not idle. */
  private static final Duration LONGEST = Duration.ofSeconds(4);

  /** They write some 40 MB, which a filling disk keeps for better uses. */
  private static final long LEAST_FREE_BYTES = 2L << 30;

  private static final Logger LOG = LoggerFactory.getLogger(LoadDrills.class);
  private static final Executor THREADS =
      task -> Thread.ofPlatform().name(Rehearsal.NAME).daemon().start(task);

  /** Runs both side by side, and then deletes their files. The result never fails. */
  CompletableFuture<?> start(Path nodeFolder) {
    return CompletableFuture.allOf(
            CompletableFuture.supplyAsync(this::drillRows, THREADS),
            CompletableFuture.supplyAsync(this::drillKeys, THREADS))
        .handle(
            (_, failure) -> {
              if (failure != null) {
                LOG.info("A drill ended early: {}", failure.toString());
              }
              Rehearsal.delete(nodeFolder.resolve(FOLDER));
              return this;
            });
  }

  /** Returns how many it froze. */
  long drillRows() {
    try (ScratchDisk scratch = scratch("rows")) {
      return repeat(new RowsDrill(scratch)::step, ROW_STEPS);
    }
  }

  /** Returns how many lost. */
  long drillKeys() {
    try (ScratchDisk scratch = scratch("keys");
        KeysDrill drill = new KeysDrill(scratch)) {
      return repeat(drill::step, KEY_STEPS);
    }
  }

  private ScratchDisk scratch(String name) {
    if (disk.freeBytes() < LEAST_FREE_BYTES) {
      throw new IllegalStateException("the disk has little room");
    }
    return new ScratchDisk(disk, FOLDER + "/" + name);
  }

  private long repeat(LongSupplier step, int times) {
    long endNanos = System.nanoTime() + LONGEST.toNanos();
    long total = 0;
    for (int i = 0; i < times && !over.getAsBoolean() && System.nanoTime() - endNanos < 0; i++) {
      total += step.getAsLong();
    }
    return total;
  }
}
