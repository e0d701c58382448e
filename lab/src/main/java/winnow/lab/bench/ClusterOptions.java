package winnow.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.ProcessCluster;

/** Which cluster a benchmark runs on. */
final class ClusterOptions {
  @Option(names = "--url", description = "A running cluster. Without it, one is started.")
  @Nullable String url;

  @Option(names = "--nodes", description = "Nodes to start.")
  int nodes = 5;

  @Option(names = "--zones", description = "Zones to spread them over; 0 for none.")
  int zones;

  @Option(names = "--memory", description = "Each node's memory.")
  String memory = "2g";

  @Option(names = "--set", description = "A setting for the nodes, as name=value.")
  List<String> settings = new ArrayList<>();

  @Option(names = "--dir", description = "Where to make the cluster's folder.")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--port", description = "The first node's SQL port; 0 finds a free one.")
  int port;

  @Option(names = "--keep", description = "Leaves the cluster running, with its data.")
  boolean keep;

  Target open() throws IOException {
    if (url != null) {
      return new Target(Endpoints.parse(url), null, true);
    }
    Path dir = Files.createTempDirectory(Files.createDirectories(parent), "winnow-");
    System.out.printf("Starting %d nodes of %s in %s%n", nodes, memory, dir);
    ProcessCluster cluster =
        new ProcessCluster(dir, nodes, port == 0 ? ProcessCluster.freePort(nodes) : port, Map.of());
    String[] options = zones == 0 ? new String[0] : new String[] {"--zones=" + zones};
    return new Target(cluster.up(memory, settings, options).endpoints(), cluster, keep);
  }
}
