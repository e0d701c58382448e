package winnow.tools.cli;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.node.LocalNames;

/**
 * Restarts the running nodes of a local cluster, as docs/operating/upgrading.md has an operator do
 * it.
 */
final class RollingRestart {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final LocalCluster cluster;
  private final Consumer<String> progress;

  RollingRestart(LocalCluster cluster, Consumer<String> progress) {
    this.cluster = cluster;
    this.progress = progress;
  }

  /** Of all nodes, unless a node or a zone is named. */
  void run(@Nullable Integer node, @Nullable String zone) throws IOException {
    Map<String, List<Integer>> turns = new LinkedHashMap<>();
    for (int i = 0; i < cluster.nodes(); i++) {
      String own = cluster.zoneOf(i);
      if ((node == null || node == i)
          && (zone == null || zone.equals(own))
          && cluster.node(i).process().isPresent()) {
        turns
            .computeIfAbsent(
                own.isEmpty() || node != null ? LocalNames.of(i) : own, _ -> new ArrayList<>())
            .add(i);
      }
    }
    if (turns.isEmpty()) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "no such node is running",
          "Use 'winnow cluster start' or 'winnow cluster up'.");
    }
    for (var turn : turns.entrySet()) {
      List<Integer> positions = turn.getValue();
      if (positions.size() == 1 || makeUpZone(positions, turn.getKey())) {
        restart(turn.getKey(), positions);
      } else {
        for (int position : positions) {
          restart(LocalNames.of(position), List.of(position));
        }
      }
    }
  }

  /**
   * Whether the cluster's answer for a zone is about just these nodes. A node takes on a new zone
   * only when it starts.
   */
  private boolean makeUpZone(List<Integer> positions, String zone) {
    String members =
        ask(
            positions.getFirst(),
            "SELECT coalesce(string_agg(local_name, ','), '') FROM sys.nodes WHERE up AND zone = '%s'"
                .formatted(zone));
    return Set.copyOf(Splitter.on(',').splitToList(members))
        .equals(Set.copyOf(Lists.transform(positions, LocalNames::of)));
  }

  private void restart(String name, List<Integer> positions) throws IOException {
    int first = positions.getFirst();
    String which =
        positions.size() > 1
            ? "node = 0 AND zone = '" + name + "'"
            : "node IN (SELECT id FROM sys.nodes WHERE self)";
    if (ask(first, "SELECT 'none' FROM sys.coverage WHERE tolerance = 0").equals("none")) {
      progress.accept("This cluster tolerates no absent node, so service may pause.");
    } else {
      await(
          name + " must not stop",
          first,
          "SELECT coalesce(max(obstacle), 'it is not listed') FROM sys.stops WHERE " + which);
    }
    long start = System.nanoTime();
    for (int position : positions) {
      cluster.node(position).process().ifPresent(ProcessHandle::destroy);
    }
    for (int position : positions) {
      LocalNode node = cluster.node(position);
      if (!LocalCluster.poll(() -> node.isVacant() && !cluster.listens(position), PATIENCE)) {
        throw node.failure("does not stop");
      }
    }
    long stopped = System.nanoTime();
    cluster.resume(positions);
    for (int position : positions) {
      await(
          LocalNames.of(position) + " is not back",
          position,
          "SELECT 'it has not caught up' FROM sys.nodes WHERE self AND (restarting OR NOT up)");
    }
    progress.accept(
        "%s stopped in %.1f s, and was back %.1f s later."
            .formatted(name, (stopped - start) / 1e9, (System.nanoTime() - stopped) / 1e9));
  }

  /** Waits until the query finds no obstacle. */
  private void await(String otherwise, int position, String query) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (String obstacle = ask(position, query);
        !obstacle.isEmpty();
        obstacle = ask(position, query)) {
      if (System.nanoTime() > deadline) {
        throw new WinnowException(
            SqlState.WRONG_STATE, otherwise + ": " + obstacle, "See winnow status.");
      }
      Uninterruptibles.sleepUninterruptibly(PAUSE);
    }
  }

  /** The query's first value, or its error. Empty if it has no rows. */
  private String ask(int position, String query) {
    try (Connection connection =
            new Endpoint(cluster.url(position) + "?socketTimeout=30").connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      return rows.next() ? rows.getString(1) : "";
    } catch (SQLException failure) {
      return String.valueOf(failure.getMessage());
    }
  }
}
