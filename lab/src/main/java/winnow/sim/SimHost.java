package winnow.sim;

import com.google.common.base.Suppliers;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import winnow.base.host.Disk;
import winnow.base.host.DiskRoom;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Settings;

/** One simulated process. Once it has ended, nothing it does has any effect. */
public final class SimHost implements Host {
  private static final int TASK_MICROS = 100;
  private static final int TASK_WORK_MICROS = 15;
  private static final int SLOW_TASK_MICROS = 20_000;
  private static final int SLOW_TASK_ODDS = 500;

  private final World world;
  private final SimNode node;
  private final int id;
  private final SplittableRandom random;
  private final Disk disk;
  private final Supplier<DiskRoom> room = Suppliers.memoize(() -> DiskRoom.of(disk(), settings()));
  private final SimNetwork network;
  private final MeterRegistry meters = new CompositeMeterRegistry();
  private final long startMillis;
  private final List<SimLoop> loops = new ArrayList<>();
  private boolean alive = true;
  private long pausedUntilMicros;
  private long wokeMicros;
  private long busyUntilMicros;
  private long spentMicros;

  SimHost(World world, SimNode node) {
    this.world = world;
    this.node = node;
    this.id = node.id();
    this.random = world.random().split();
    this.startMillis = world.nowMillis();
    this.disk = node.disk().mount(this::isAlive, node::crash);
    this.network = new SimNetwork(world, this);
  }

  public int id() {
    return id;
  }

  public boolean isAlive() {
    return alive;
  }

  @Override
  public Loop loop(String name) {
    SimLoop loop = new SimLoop(name);
    loops.add(loop);
    return loop;
  }

  @Override
  public long nowMillis() {
    return world.nowMillis() - startMillis;
  }

  @Override
  public long busyMicros() {
    return spentMicros - Math.max(0, busyUntilMicros - world.nowMicros());
  }

  @Override
  public long wallMillis() {
    return world.nowMillis();
  }

  @Override
  public RandomGenerator random() {
    return random.split();
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public SimNetwork network() {
    return network;
  }

  @Override
  public DiskRoom room() {
    return room.get();
  }

  @Override
  public Settings settings() {
    return world.settings();
  }

  @Override
  public MeterRegistry meters() {
    return meters;
  }

  @Override
  public long memoryBytes() {
    return Long.parseLong(
        settings().values().getOrDefault("sim.memoryBytes", String.valueOf(32 << 20)));
  }

  @Override
  public int cores() {
    return 2;
  }

  SimNode node() {
    return node;
  }

  boolean isPaused() {
    return world.nowMicros() < pausedUntilMicros;
  }

  /** Whether a pause has ended so lately, although another may have begun since. */
  boolean wokeWithin(long millis) {
    return wokeMicros > 0 && world.nowMicros() - wokeMicros < millis * 1000;
  }

  void pause(long millis) {
    wokeMicros = pausedUntilMicros < world.nowMicros() ? pausedUntilMicros : wokeMicros;
    pausedUntilMicros = Math.max(pausedUntilMicros, world.nowMicros() + millis * 1000);
  }

  /** Holds up the loops whose names begin so, as a slow disk would, while the others go on. */
  void setStalled(String prefix, boolean stalled) {
    loopsNamed(prefix).forEach(loop -> loop.setStalled(stalled));
  }

  /** The most tasks that wait for any one such loop. */
  int queuedTasks(String prefix) {
    return loopsNamed(prefix).mapToInt(loop -> loop.tasks.size()).max().orElseThrow();
  }

  private Stream<SimLoop> loopsNamed(String prefix) {
    return loops.stream().filter(loop -> loop.name.startsWith(prefix));
  }

  /** Keeps the machine's one core busy, for as long as its speed makes this much work take. */
  void spend(long micros) {
    long tookMicros = (long) (micros * node.slowness());
    spentMicros += tookMicros;
    busyUntilMicros = Math.max(busyUntilMicros, world.nowMicros()) + tookMicros;
  }

  void end() {
    if (alive) {
      alive = false;
      network.reset();
    }
  }

  /** Runs code of this process now. It may end in the middle, by losing power. */
  void run(Runnable code) {
    try {
      code.run();
    } catch (RuntimeException | Error failure) {
      if (alive) {
        throw failure;
      }
    }
  }

  /** Tasks take a random time each, which interleaves the loops differently for every seed. */
  private final class SimLoop implements Loop {
    private final String name;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private boolean scheduled;
    private boolean stalled;

    SimLoop(String name) {
      this.name = name;
    }

    @Override
    public void execute(Runnable task) {
      if (alive) {
        tasks.add(task);
        if (!scheduled) {
          scheduleNext();
        }
      }
    }

    @Override
    public Timer after(long delayMillis, Runnable task) {
      boolean[] cancelled = {false};
      World.Event due =
          world.schedule(
              delayMillis * 1000,
              () ->
                  execute(
                      () -> {
                        if (!cancelled[0]) {
                          task.run();
                        }
                      }));
      return () -> {
        cancelled[0] = true;
        due.cancel();
      };
    }

    void setStalled(boolean changed) {
      stalled = changed;
      if (!scheduled && !tasks.isEmpty()) {
        scheduleNext();
      }
    }

    private void scheduleNext() {
      if (stalled) {
        return;
      }
      scheduled = true;
      int limit = random.nextInt(SLOW_TASK_ODDS) == 0 ? SLOW_TASK_MICROS : TASK_MICROS;
      long resumeMicros =
          Math.max(0, Math.max(pausedUntilMicros, busyUntilMicros) - world.nowMicros());
      world.schedule(resumeMicros + 1 + random.nextInt(limit), this::runNext);
    }

    private void runNext() {
      if (alive && !isPaused() && world.nowMicros() >= busyUntilMicros) {
        spend(TASK_WORK_MICROS);
        try {
          run(tasks.remove());
        } catch (RuntimeException broken) {
          throw new AssertionError("loop " + name + " of " + node + " stopped the node", broken);
        }
      }
      scheduled = false;
      if (alive && !tasks.isEmpty()) {
        scheduleNext();
      }
    }
  }
}
