package winnow.base.host;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This process's threads that keep a core for long: scans, freezing and the optimising compiler.
 * Linux can count a core that runs one of them as free, and give it at once to a thread that wakes.
 * They are known by name, since the JVM starts some of them. For one thread.
 */
final class LongWorkers {
  private static final List<String> NAMES = List.of("scan", "freeze", "C2 Compiler");
  private static final String THREADS = "/proc/self/task/";
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;
  private static final int MILLIS_PER_CLOCK_TICK = 10;

  // Among the fields of a thread's stat file that follow its name.
  private static final int STATE = 0;
  private static final int USER_TIME = 11;
  private static final int SYSTEM_TIME = 12;
  private static final int POLICY = 38;

  /** A new thread has its maker's name, until it has run. */
  static final int LOOKS_AT_NEW_THREAD = 3;

  private static final MethodHandle SET_POLICY =
      Advice.function(
          "sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));
  private static final MemorySegment NO_PRIORITY = Arena.global().allocate(JAVA_INT);

  /**
   * @param runnable how many of them have or await a core now
   * @param ranMillis their processor time since the last look
   * @param processMillis the same of all threads
   */
  record Use(int runnable, long ranMillis, long processMillis) {}

  private record Stat(boolean isLong, boolean runnable, long cpuMillis, int policy) {}

  /**
   * @param looks how many in a row found it to be no long worker, and not giving way
   */
  private record Seen(Stat stat, int looks) {
    boolean isSettled() {
      return looks >= LOOKS_AT_NEW_THREAD;
    }
  }

  private Map<String, Seen> seen = Map.of();
  private long processCpuMillis;

  /**
   * Whether a thread that gives way can be brought back. That takes CAP_SYS_NICE, or an RLIMIT_NICE
   * of 20. A policy that the operator has chosen is left alone.
   */
  static CompletableFuture<Boolean> canGiveWay() {
    Stat own = read("/proc/thread-self");
    return own == null || own.policy != SCHED_OTHER
        ? CompletableFuture.completedFuture(false)
        : CompletableFuture.supplyAsync(
            () -> setPolicy(0, SCHED_IDLE) && setPolicy(0, SCHED_OTHER),
            Thread.ofPlatform().daemon().name("probe")::start);
  }

  /** Finds them, and says what they have used. */
  Use look() {
    String[] ids = new File(THREADS).list();
    Map<String, Seen> now = new HashMap<>();
    int runnable = 0;
    long ranMillis = 0;
    for (String id : ids == null ? seen.keySet() : Arrays.asList(ids)) {
      Seen last = seen.get(id);
      Stat stat = last != null && last.isSettled() ? null : read(THREADS + id);
      if (stat != null) {
        runnable += stat.isLong && stat.runnable ? 1 : 0;
        ranMillis += stat.isLong && last != null ? stat.cpuMillis - last.stat.cpuMillis : 0;
        boolean plain = !stat.isLong && stat.policy == SCHED_OTHER;
        now.put(id, new Seen(stat, plain && last != null ? last.looks + 1 : 0));
      } else if (last != null) {
        now.put(id, last);
      }
    }
    seen = now;
    long before = processCpuMillis;
    Stat process = read("/proc/self");
    processCpuMillis = process == null ? before : process.cpuMillis;
    return new Use(runnable, ranMillis, processCpuMillis - before);
  }

  /**
   * Has those that it last found give way, or not. Any other thread that does is brought back,
   * since a new one has the policy of its maker.
   */
  void giveWay(boolean wanted) {
    seen.forEach(
        (id, one) -> {
          if (!one.isSettled()) {
            int policy = wanted && one.stat.isLong ? SCHED_IDLE : SCHED_OTHER;
            var _ = setPolicy(Integer.parseInt(id), policy);
          }
        });
  }

  /** Null if the thread has ended, or the file cannot be opened just now. */
  private static @Nullable Stat read(String folder) {
    String line;
    try (FileInputStream in = new FileInputStream(folder + "/stat")) {
      line = new String(in.readNBytes(1024), StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return null;
    }
    int nameStart = line.indexOf('(') + 1;
    String[] fields = line.substring(line.lastIndexOf(')') + 1).strip().split(" ", -1);
    if (fields.length <= POLICY) {
      return null;
    }
    long ticks = Long.parseLong(fields[USER_TIME]) + Long.parseLong(fields[SYSTEM_TIME]);
    return new Stat(
        NAMES.stream().anyMatch(name -> line.startsWith(name, nameStart)),
        fields[STATE].equals("R"),
        MILLIS_PER_CLOCK_TICK * ticks,
        Integer.parseInt(fields[POLICY]));
  }

  private static boolean setPolicy(int thread, int policy) {
    try {
      return (int) SET_POLICY.invokeExact(thread, policy, NO_PRIORITY) == 0;
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
  }
}
