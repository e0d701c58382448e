package winnow.base.host;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Who gets the processor when there is too little, in a large cluster. There a round waits for the
 * slowest of hundreds of nodes, so the ledger, the links and judging come first. Feeds and readers
 * come next, as equals, and upkeep last. Linux does the rest, by each thread's nice value.
 *
 * <p>Threads are known by name, since the JVM and libraries start some of them. A small cluster
 * keeps equal ranks: lowering them also yields to other programs, and cannot be undone.
 */
public final class ThreadRanks {
  private static final long CHECK_MILLIS = 1000;
  private static final int PRIO_PROCESS = 0;
  private static final int CLIENTS = 3;
  private static final int UPKEEP = 6;

  private static final Path THREADS = Path.of("/proc/self/task");

  /** By the start of a thread's name. All others keep their rank. */
  private static final Map<String, Integer> NICE =
      Map.ofEntries(
          Map.entry("sql", CLIENTS),
          Map.entry("http", CLIENTS),
          Map.entry("ForkJoinPool", CLIENTS),
          Map.entry("ingest", CLIENTS),
          Map.entry("log", CLIENTS),
          Map.entry("C1 Compiler", CLIENTS),
          Map.entry("C2 Compiler", CLIENTS),
          Map.entry("bulk", CLIENTS),
          Map.entry("read", CLIENTS),
          Map.entry("scan", CLIENTS),
          Map.entry("keep", CLIENTS),
          Map.entry("exchange", CLIENTS),
          Map.entry("freeze", UPKEEP),
          Map.entry("repair", UPKEEP),
          Map.entry("scrub", UPKEEP),
          Map.entry("transfer", UPKEEP),
          Map.entry("rehearsal", UPKEEP));

  private static final MethodHandle SET_PRIORITY =
      Advice.function("setpriority", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));

  private Set<String> ranked = Set.of();

  private ThreadRanks() {}

  /** Ranks this process's threads, and each new one within a second, once its cluster is large. */
  public static void start(Host host) {
    ThreadRanks ranks = new ThreadRanks();
    host.loop("ranks")
        .every(
            CHECK_MILLIS,
            () -> {
              if (host.patience().isLargeCluster()) {
                ranks.rankNewThreads();
              }
            });
  }

  private void rankNewThreads() {
    Set<String> running =
        Set.of(Objects.requireNonNullElse(new File(THREADS.toString()).list(), new String[0]));
    running.stream().filter(thread -> !ranked.contains(thread)).forEach(ThreadRanks::rank);
    ranked = running;
  }

  private static void rank(String thread) {
    try {
      String name = Files.readString(THREADS.resolve(thread).resolve("comm"));
      for (Map.Entry<String, Integer> rank : NICE.entrySet()) {
        if (name.startsWith(rank.getKey())) {
          SET_PRIORITY.invokeExact(PRIO_PROCESS, Integer.parseInt(thread), (int) rank.getValue());
        }
      }
    } catch (IOException _) {
      // The thread has ended.
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
  }
}
