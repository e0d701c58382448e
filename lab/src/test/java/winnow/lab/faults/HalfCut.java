package winnow.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/** A node of five that still reaches only the bridge, and so counts as up. */
public record HalfCut(int bridge, List<Integer> lost) {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  public static Rig fiveNodes(Path folder) throws IOException {
    return new Rig(folder, 5, ProcessCluster.freePort(5), "400m", List.of());
  }

  /** Cuts the node with this id in {@code sys.nodes}. */
  public static HalfCut of(Rig rig, String id) {
    int victim = position(rig, id);
    List<Integer> others = rig.members().stream().filter(node -> node != victim).toList();
    HalfCut cut = new HalfCut(others.getFirst(), others.subList(1, others.size()));
    cut.lost.forEach(node -> rig.network.cut(victim, node));
    return cut;
  }

  private static int position(Rig rig, String id) {
    return awaitRows(rig, 0, "SELECT id FROM sys.nodes ORDER BY length(sql), sql").indexOf(id);
  }

  /** Repeats the statements until none is refused, and the last gives rows. */
  public static List<String> awaitRows(Rig rig, int node, String... statements) {
    long start = System.nanoTime();
    while (true) {
      String problem = "no rows";
      try (Connection db = rig.cluster().connect(node)) {
        for (int i = 0; i < statements.length - 1; i++) {
          Sql.execute(db, statements[i]);
        }
        List<String> rows = Sql.rows(db, statements[statements.length - 1]);
        if (!rows.isEmpty()) {
          return rows;
        }
      } catch (SQLException refusal) {
        problem = refusal.toString();
      }
      assertThat(Duration.ofNanos(System.nanoTime() - start))
          .as("%s: %s", List.of(statements), problem)
          .isLessThan(PATIENCE);
      Pause.millis(200);
    }
  }
}
