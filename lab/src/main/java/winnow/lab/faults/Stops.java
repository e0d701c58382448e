package winnow.lab.faults;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import winnow.lab.cluster.ProcessCluster;

/** Tells the processes that ended by themselves from those that a fault ended. */
final class Stops {
  private static final Pattern BROKEN =
      Pattern.compile("An invariant is broken|Terminating due to java.lang.OutOfMemoryError");
  private static final Pattern CRASHED =
      Pattern.compile(
          "A fatal error has been detected by the Java Runtime"
              + "|There is insufficient memory for the Java Runtime");

  private final ProcessCluster cluster;
  private final Set<Integer> meantToRun = new HashSet<>();
  private final Set<Integer> vanished = new HashSet<>();
  private final Map<Integer, Long> brokenBefore = new HashMap<>();

  Stops(ProcessCluster cluster, Collection<Integer> running) {
    this.cluster = cluster;
    meantToRun.addAll(running);
  }

  /** To be called just before these nodes are started. */
  void starting(Collection<Integer> nodes) {
    nodes.forEach(this::look);
    meantToRun.addAll(nodes);
  }

  /** To be called just before these nodes are made to end. */
  void ending(Collection<Integer> nodes) {
    nodes.forEach(this::look);
    meantToRun.removeAll(nodes);
  }

  /** For a node that was gone before it had a reason to end. */
  void endedEarly(int node) {
    vanished.add(node);
  }

  private void look(int node) {
    if (meantToRun.contains(node) && cluster.process(node).isEmpty()) {
      vanished.add(node);
    }
  }

  /**
   * The nodes that have ended by themselves since the last call. Their logs tell of those that were
   * killed while they ended. A harmed disk is a reason to stop, but none for the JVM to crash.
   */
  List<Integer> unasked(List<Integer> harmed) throws IOException {
    meantToRun.forEach(this::look);
    Set<Integer> found = new TreeSet<>(vanished);
    vanished.clear();
    found.removeAll(harmed);
    for (int node = 0; node < cluster.nodes(); node++) {
      long broken = count(node, BROKEN);
      if (count(node, CRASHED) > 0
          || (broken > brokenBefore.getOrDefault(node, 0L) && !harmed.contains(node))) {
        found.add(node);
      }
      brokenBefore.put(node, broken);
    }
    return List.copyOf(found);
  }

  private long count(int node, Pattern lastWords) throws IOException {
    try (Stream<String> lines = Files.lines(log(node), StandardCharsets.ISO_8859_1)) {
      return lines.filter(lastWords.asPredicate()).count();
    }
  }

  Path log(int node) {
    return cluster.dir().resolve("node-" + node + ".log");
  }
}
