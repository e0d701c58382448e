package winnow.base.host;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This process's threads that keep a core for long: scans, freezing, the making of projections and
 * the optimising compiler. They give way by their nice value. They are known by name, since the JVM
 * starts some of them. For one thread.
 */
final class LongWorkers {
  private static final List<String> NAMES =
      List.of("scan", "freeze", "keep-step", "keep-build", "keep-merge", "C2 Compiler");
  private static final String THREADS = "/proc/self/task/";
  private static final int PRIO_PROCESS = 0;
  private static final int USUAL = 0;

  /**
   * It leaves a tenth of the usual weight. With much less, one that holds a lock could stop the
   * node for seconds while other programs fill the cores.
   */
  private static final int GIVING_WAY = 10;

  private static final int MILLIS_PER_CLOCK_TICK = 10;

  // Among the fields of a thread's stat file that follow its name.
  private static final int STATE = 0;
  private static final int USER_TIME = 11;
  private static final int SYSTEM_TIME = 12;
  private static final int NICE = 16;

  /** A new thread has its maker's name, until it has run. */
  static final int LOOKS_AT_NEW_THREAD = 3;

  private static final MethodHandle SET_PRIORITY =
      Advice.function("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  /**
   * @param runnable how many of them have or await a core now
   * @param ranMillis their processor time since the last look
   * @param processMillis the same of all threads
   */
  record Use(int runnable, long ranMillis, long processMillis) {}

  private record Stat(boolean isLong, boolean runnable, long cpuMillis, int nice) {}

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
   * of 20. A rank that the operator has chosen is left alone.
   */
  static CompletableFuture<Boolean> canGiveWay() {
    Stat own = read("/proc/thread-self");
    return own == null || own.nice != USUAL
        ? CompletableFuture.completedFuture(false)
        : CompletableFuture.supplyAsync(
            () -> setNice(0, GIVING_WAY) && setNice(0, USUAL),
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
        boolean plain = !stat.isLong && stat.nice != GIVING_WAY;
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
   * since a new one has the rank of its maker. One with a rank from elsewhere keeps it.
   */
  void giveWay(boolean wanted) {
    seen.forEach(
        (id, one) -> {
          int nice = wanted && one.stat.isLong ? GIVING_WAY : USUAL;
          int other = nice == USUAL ? GIVING_WAY : USUAL;
          if (one.stat.nice == other) {
            var _ = setNice(Integer.parseInt(id), nice);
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
    if (fields.length <= NICE) {
      return null;
    }
    long ticks = Long.parseLong(fields[USER_TIME]) + Long.parseLong(fields[SYSTEM_TIME]);
    return new Stat(
        NAMES.stream().anyMatch(name -> line.startsWith(name, nameStart)),
        fields[STATE].equals("R"),
        MILLIS_PER_CLOCK_TICK * ticks,
        Integer.parseInt(fields[NICE]));
  }

  private static boolean setNice(int thread, int nice) {
    try {
      return (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, thread, nice) == 0;
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
  }
}
