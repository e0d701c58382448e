package winnow.base.host;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A loop with its own thread, which starts with the first task. That thread is woken only for a
 * task that no {@link LightLoops carrier} takes, or for a timer that is earlier than all before.
 */
final class ThreadLoop implements Loop {
  /** After this long a carrier leaves the remaining tasks to the loop's own thread. */
  private static final long CARRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A loop that has overstayed is not carried for so many times as long. */
  private static final int REST_FACTOR = 10;

  private static final long LONGEST_DELAY_NANOS = Long.MAX_VALUE / 4;

  private final class Alarm implements Timer, Runnable {
    final long dueNanos;
    final long number;
    volatile @Nullable Runnable task;

    Alarm(long dueNanos, long number, Runnable task) {
      this.dueNanos = dueNanos;
      this.number = number;
      this.task = task;
    }

    @Override
    public void run() {
      Runnable wanted = task;
      if (wanted != null) {
        wanted.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
      synchronized (ThreadLoop.this) {
        alarms.remove(this);
      }
    }
  }

  private final Thread thread;
  private final BooleanSupplier light;
  private final Consumer<Throwable> onBrokenInvariant;
  private final long startNanos = System.nanoTime();
  private volatile boolean stopped;

  // Guarded by this.
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final NavigableSet<Alarm> alarms =
      new TreeSet<>(
          Comparator.<Alarm>comparingLong(alarm -> alarm.dueNanos)
              .thenComparingLong(alarm -> alarm.number));
  private long alarmsSet;
  private boolean started;

  /** Whether its own thread runs no task, and will not look for one before {@link #wakeNanos}. */
  private boolean asleep;

  private long wakeNanos;
  private boolean carried;
  private long restUntilNanos;

  /**
   * @param light whether, just now, other threads may run its tasks and it theirs
   */
  ThreadLoop(String name, BooleanSupplier light, Consumer<Throwable> onBrokenInvariant) {
    this.thread = new DefaultThreadFactory(name, true).newThread(this::run);
    this.light = light;
    this.onBrokenInvariant = onBrokenInvariant;
  }

  @Override
  public void execute(Runnable task) {
    Executor carrier;
    synchronized (this) {
      if (stopped) {
        // The machine was closed, and its work ends with it.
        return;
      }
      tasks.add(task);
      start();
      if (!asleep || carried) {
        return;
      }
      carrier = light.getAsBoolean() && now() >= restUntilNanos ? LightLoops.carrier() : null;
      carried = carrier != null;
      asleep = carried;
    }
    if (carrier == null) {
      LockSupport.unpark(thread);
      return;
    }
    try {
      carrier.execute(this::runCarried);
    } catch (RejectedExecutionException _) {
      runCarried(0);
    }
  }

  @Override
  public Timer after(long delayMillis, Runnable task) {
    long delayNanos =
        Math.clamp(TimeUnit.MILLISECONDS.toNanos(delayMillis), 0, LONGEST_DELAY_NANOS);
    Alarm alarm;
    synchronized (this) {
      alarm = new Alarm(now() + delayNanos, alarmsSet++, task);
      if (stopped) {
        return alarm;
      }
      alarms.add(alarm);
      start();
      if (!asleep || alarm.dueNanos >= wakeNanos) {
        return alarm;
      }
      wakeNanos = alarm.dueNanos;
    }
    LockSupport.unpark(thread);
    return alarm;
  }

  /** The tasks that it has still run, but no timers. */
  synchronized void stop() {
    stopped = true;
    alarms.clear();
    LockSupport.unpark(thread);
  }

  void awaitStop() {
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void start() {
    if (!started) {
      thread.start();
      started = true;
    }
  }

  private void run() {
    while (true) {
      Runnable task;
      boolean last;
      long sleepNanos;
      synchronized (this) {
        long now = now();
        while (!alarms.isEmpty() && alarms.first().dueNanos <= now) {
          tasks.add(alarms.removeFirst());
        }
        task = carried ? null : tasks.poll();
        if (task == null && stopped && !carried) {
          return;
        }
        last = tasks.isEmpty();
        asleep = task == null;
        // A timer that was canceled keeps its wake-up, so that the next like it needs none.
        wakeNanos = wakeNanos > now ? wakeNanos : Long.MAX_VALUE;
        wakeNanos = alarms.isEmpty() ? wakeNanos : Math.min(wakeNanos, alarms.first().dueNanos);
        sleepNanos = wakeNanos - now;
      }
      if (task == null) {
        sleep(sleepNanos);
      } else if (last && light.getAsBoolean()) {
        LightLoops.carry(() -> guard(task));
      } else {
        guard(task);
      }
    }
  }

  private void sleep(long nanos) {
    var _ = Thread.interrupted();
    if (nanos > LONGEST_DELAY_NANOS) {
      LockSupport.park(this);
    } else {
      LockSupport.parkNanos(this, nanos);
    }
  }

  private void runCarried() {
    runCarried(CARRY_NANOS);
  }

  private void runCarried(long budgetNanos) {
    long begin = now();
    while (true) {
      Runnable task;
      synchronized (this) {
        long spent = now() - begin;
        boolean overstayed = spent >= budgetNanos;
        task = overstayed ? null : tasks.poll();
        if (task == null) {
          restUntilNanos = overstayed ? begin + REST_FACTOR * spent : restUntilNanos;
          carried = false;
          if (tasks.isEmpty() && !stopped) {
            return;
          }
          asleep = false;
          break;
        }
      }
      guard(task);
    }
    LockSupport.unpark(thread);
  }

  private long now() {
    return System.nanoTime() - startNanos;
  }

  private void guard(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error broken) {
      if (!stopped) {
        onBrokenInvariant.accept(broken);
      }
    }
  }
}
