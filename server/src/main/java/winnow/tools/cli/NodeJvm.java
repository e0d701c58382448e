package winnow.tools.cli;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.raft.log.NodePaths;

/** The JVM for one node, sized so that the whole process stays within {@code --memory}. */
public final class NodeJvm {
  static final String DEFAULT_MEMORY = "2g";

  private static final Pattern SIZE = Pattern.compile("([0-9]{1,7})([mg])b?");
  private static final long LEAST_MEGABYTES = 200;
  private static final long SMALL_MEGABYTES = 512;

  /** Classes, compiled code and stacks. The collector's own tables take what the shares leave. */
  private static final long FIXED_MEGABYTES = 110;

  private static final long ARENA_MEGABYTES = 480;
  private static final double HEAP_SHARE = 0.66;
  private static final double YOUNG_SHARE = 0.2;
  private static final double DIRECT_SHARE = 0.17;
  private static final int MANY_CORES = 8;

  /** Many cores make garbage fast, and each pause holds up the feeds of every node. */
  private static final double AMPLE_YOUNG_SHARE = 0.33;

  /**
   * Code that is being profiled for the optimising compiler is about half as fast as the quick
   * compiler's own, and a cold node has thousands of such methods for a minute. With these, a
   * method is profiled only when the optimising compiler is idle, and asks about that only every
   * 65,536 calls. So the hottest go first. journal/cold-reports.md has the trials.
   */
  private static final List<String> HOTTEST_FIRST =
      List.of(
          "-XX:Tier3DelayOn=0",
          "-XX:Tier3DelayOff=0",
          "-XX:Tier2InvokeNotifyFreqLog=16",
          "-XX:Tier2BackedgeNotifyFreqLog=18",
          // These are only tried now and then until they are optimised, so they never get hot.
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=CompileThresholdScaling,winnow.rows.segment.WideUnpacking::*,0.05");

  /**
   * Most work is in loops over a batch, which are called seldom and run long. Left alone, such a
   * method can skip the quick compiler, and is then interpreted at the very end of the optimising
   * one's queue. The JVM would also raise these thresholds when the quick compiler is behind, just
   * when the interpreter costs most. journal/cold-nodes-on-one-core.md has the trials.
   */
  private static final List<String> LOOPS_EARLY =
      List.of(
          "-XX:Tier3MinInvocationThreshold=1",
          "-XX:Tier3BackEdgeThreshold=5000",
          "-XX:Tier3LoadFeedback=1000");

  /**
   * Most of a statement's way runs once for each round, so it would be interpreted for the first
   * 200 rounds. On few cores the compiling would itself be in the way. journal/first-seconds.md has
   * the trials.
   */
  private static final List<String> CALLS_EARLY =
      List.of(
          "-XX:Tier3InvocationThreshold=40",
          "-XX:Tier3CompileThreshold=500",
          "-XX:Tier0InvokeNotifyFreqLog=5");

  private NodeJvm() {}

  /**
   * Prints the command for {@code winnow node ARGUMENTS}, NUL after each word, for the launcher.
   */
  public static void main(String[] arguments) {
    String memory = DEFAULT_MEMORY;
    for (int i = 0; i < arguments.length; i++) {
      if (arguments[i].startsWith("--memory=")) {
        memory = arguments[i].substring("--memory=".length());
      } else if (arguments[i].equals("--memory") && i + 1 < arguments.length) {
        memory = arguments[i + 1];
      }
    }
    try {
      command(memory, Runtime.getRuntime().availableProcessors())
          .forEach(word -> System.out.print(word + '\0'));
    } catch (WinnowException refused) {
      System.err.println("winnow: " + refused.getMessage());
    }
  }

  /**
   * The words up to the main class, which is found by CLASSPATH. WINNOW_JAVA_OPTS adds JVM options.
   */
  static List<String> command(String memory, int cores) {
    long shared = megabytes(memory) - FIXED_MEGABYTES;
    boolean ample = cores >= MANY_CORES && megabytes(memory) >= megabytes(DEFAULT_MEMORY);
    double youngShare = ample ? AMPLE_YOUNG_SHARE : YOUNG_SHARE;
    List<String> words = new ArrayList<>();
    words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    words.add("-Xmx" + (long) (shared * HEAP_SHARE) + "m");
    words.add("-XX:MaxDirectMemorySize=" + (long) (shared * DIRECT_SHARE) + "m");
    words.add("-XX:ActiveProcessorCount=" + cores);
    // Long queries take turns on fewer carriers than these, so logins and inserts always find one.
    words.add("-Djdk.virtualThreadScheduler.parallelism=" + Math.max(cores, cores - cores / 4 + 2));
    if (megabytes(memory) < SMALL_MEGABYTES) {
      words.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms16m"));
    } else {
      words.addAll(
          List.of(
              "-XX:+UseG1GC",
              "-XX:G1HeapRegionSize=8m",
              "-XX:MaxGCPauseMillis=50",
              // Memory that is given back has to be zeroed again in the next burst's pauses.
              "-XX:MaxHeapFreeRatio=100",
              // Left alone, garbage would fill the heap, which the page cache has better uses for.
              "-XX:MaxNewSize=" + (long) (shared * youngShare) + "m",
              // No classes are made for queries, and looking for dead ones is most of a pause.
              "-XX:-ClassUnloadingWithConcurrentMark",
              "-XX:+UseTransparentHugePages",
              "-XX:ParallelGCThreads=" + Math.min(4, cores),
              "-XX:CICompilerCount=" + Math.clamp(cores / 2, 2, 4),
              // Less inlining saves two fifths of the compiling that a cold node does under load.
              "-XX:FreqInlineSize=100",
              "-XX:InlineSmallCode=1000",
              "-XX:TrimNativeHeapInterval=5000"));
      words.addAll(HOTTEST_FIRST);
      words.addAll(LOOPS_EARLY);
      words.addAll(cores < MANY_CORES ? List.of() : CALLS_EARLY);
    }
    words.addAll(
        List.of(
            // JDK 25.0.3 spoils some string copies with compact headers (JDK-8380060).
            "-XX:-UseCompactObjectHeaders",
            // Or loading the classes would cause two full collections as the first load arrives.
            "-XX:MetaspaceSize=256m",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:-UsePerfData",
            "--add-modules=jdk.incubator.vector",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            // Netty's default allocator keeps megabytes for each thread, and a node has dozens.
            "-Dio.netty.allocator.type=pooled",
            "-Dio.netty.allocator.numDirectArenas=" + Math.clamp(shared / ARENA_MEGABYTES, 2, 8),
            "-Dio.netty.leakDetection.level=disabled"));
    words.addAll(NodePaths.jvmOptions());
    Arrays.stream(System.getenv().getOrDefault("WINNOW_JAVA_OPTS", "").split("\\s+"))
        .filter(word -> !word.isEmpty())
        .forEach(words::add);
    words.add(Main.class.getName());
    return words;
  }

  static long megabytes(String memory) {
    Matcher size = SIZE.matcher(memory.toLowerCase(Locale.ROOT));
    long megabytes =
        size.matches() ? Long.parseLong(size.group(1)) * (size.group(2).equals("g") ? 1024 : 1) : 0;
    if (megabytes < LEAST_MEGABYTES) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "--memory takes a size such as 512m or 2g, of at least " + LEAST_MEGABYTES + "m");
    }
    return megabytes;
  }

  static String classPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
