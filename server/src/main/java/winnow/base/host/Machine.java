package winnow.base.host;

import com.google.common.base.Suppliers;
import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The real host: threads, the system's clocks, and the disk and network it is given. */
public final class Machine implements Host, AutoCloseable {
  private static final OperatingSystemMXBean SYSTEM =
      (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Disk disk;
  private final Supplier<DiskRoom> room = Suppliers.memoize(() -> DiskRoom.of(disk(), settings()));
  private final Network network;
  private final Settings settings;
  private final MeterRegistry meters;
  private final Consumer<Throwable> onBrokenInvariant;
  private final long memoryBytes;
  private final SecureRandom seeds = new SecureRandom();
  private final List<ThreadLoop> loops = new CopyOnWriteArrayList<>();
  private final AtomicInteger hurries = new AtomicInteger();
  private final long startNanos = System.nanoTime();

  /** The last argument is told of anything that a loop's task throws. */
  public Machine(
      Disk disk,
      Network network,
      Settings settings,
      MeterRegistry meters,
      Consumer<Throwable> onBrokenInvariant) {
    this(disk, network, settings, meters, onBrokenInvariant, Runtime.getRuntime().maxMemory());
  }

  /** For a node that has only a part of its process's heap. */
  public Machine(
      Disk disk,
      Network network,
      Settings settings,
      MeterRegistry meters,
      Consumer<Throwable> onBrokenInvariant,
      long memoryBytes) {
    this.memoryBytes = memoryBytes;
    this.disk = disk;
    this.network = network;
    this.settings = settings;
    this.meters = meters;
    this.onBrokenInvariant = onBrokenInvariant;
  }

  @Override
  public Loop loop(String name) {
    return add(new ThreadLoop(name, () -> false, onBrokenInvariant));
  }

  /** In a large cluster each loop keeps to its thread, whose {@link ThreadRanks rank} matters. */
  @Override
  public Loop lightLoop(String name) {
    return add(new ThreadLoop(name, () -> !patience().isLargeCluster(), onBrokenInvariant));
  }

  @Override
  public void hurry() {
    hurries.incrementAndGet();
  }

  /** How often it was told to {@link #hurry} since the last call. */
  int takeHurry() {
    return hurries.getAndSet(0);
  }

  private Loop add(ThreadLoop loop) {
    loops.add(loop);
    return loop;
  }

  @Override
  public long nowMillis() {
    return (System.nanoTime() - startNanos) / 1_000_000;
  }

  @Override
  public long cpuMicros() {
    return THREADS.getCurrentThreadCpuTime() / 1000;
  }

  @Override
  public Optional<Uptime> uptime() {
    return Uptime.ofThisMachine();
  }

  @Override
  public OptionalLong idleMillis() {
    return IdleTime.millis();
  }

  @Override
  public long kernelMillis() {
    return KernelTicks.millis();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    return new SplittableRandom(seeds.nextLong());
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public Network network() {
    return network;
  }

  @Override
  public DiskRoom room() {
    return room.get();
  }

  @Override
  public Settings settings() {
    return settings;
  }

  @Override
  public MeterRegistry meters() {
    return meters;
  }

  @Override
  public long memoryBytes() {
    return memoryBytes;
  }

  @Override
  public long busyMicros() {
    return SYSTEM.getProcessCpuTime() / 1000 / cores();
  }

  @Override
  public int cores() {
    return Runtime.getRuntime().availableProcessors();
  }

  /** Stops the loops. */
  @Override
  public void close() {
    loops.forEach(ThreadLoop::stop);
  }

  /** After {@link #close}, waits for the tasks that were running. Not from one of the loops. */
  public void awaitClosed() {
    // A running task may have made another loop meanwhile, so each is stopped here too.
    for (ThreadLoop loop : loops) {
      loop.stop();
      loop.awaitStop();
    }
  }
}
