package winnow.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code winnow cluster}. */
@Command(
    name = "cluster",
    description = "Runs a cluster of processes on this machine.",
    footer = {
      "%nExamples:",
      "  winnow cluster up --nodes 5 --dir data",
      "  winnow cluster start --dir data --node 2",
      "  winnow cluster restart --dir data",
      "  winnow cluster down --dir data"
    })
final class ClusterCommand {
  @Command(description = "Founds a cluster or resumes the one in DIR, and returns when it serves.")
  void up(
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "DIR",
              description = "The cluster's folder.")
          Path folder,
      @Option(names = "--nodes", required = true, paramLabel = "N", description = "How many.")
          int nodes,
      @Option(names = "--port", paramLabel = "P", description = "Node 0's. Default: 5433.")
          @Nullable Integer port,
      @Option(names = "--memory", paramLabel = "SIZE", description = "For each node. Default: 2g.")
          @Nullable String memory,
      @Option(
              names = "--tolerate",
              paramLabel = "F",
              description = "When founding: how many nodes may be lost for good.")
          @Nullable Integer tolerance,
      @Option(
              names = "--zones",
              paramLabel = "Z",
              description = "Puts node i in the zone 'zone-k', where k is i modulo Z.")
          @Nullable Integer zones,
      @Option(
              names = "--set",
              converter = SettingName.class,
              paramLabel = "NAME=NUMBER",
              description = "Changes a setting.")
          @Nullable Map<String, Long> settings)
      throws IOException {
    List<String> assignments =
        settings == null ? List.of() : settings.entrySet().stream().map(Object::toString).toList();
    LocalCluster cluster = LocalCluster.plan(folder, nodes, port, memory, assignments);
    if (zones != null) {
      cluster.spreadOver(zones);
    }
    if (!cluster.up(tolerance)) {
      System.out.println(
          "Copies are still missing. winnow status says how many nodes may be lost.");
    }
    System.out.println("The console is at " + cluster.consoleUrl());
    System.out.println(nodes + " nodes serve. Connect with: psql " + cluster.url(0));
  }

  @Command(description = "Starts one node again, or adds node N.")
  void start(
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "DIR",
              description = "The cluster's folder.")
          Path folder,
      @Option(names = "--node", required = true, paramLabel = "I", description = "From 0.")
          int node)
      throws IOException {
    System.out.println(LocalCluster.open(folder).start(node));
  }

  @Command(
      description =
          "Restarts the nodes with this release, a node or a zone at a time, while the rest serve.")
  void restart(
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "DIR",
              description = "The cluster's folder.")
          Path folder,
      @Option(names = "--node", paramLabel = "I", description = "Only this one, from 0.")
          @Nullable Integer node,
      @Option(names = "--zone", paramLabel = "ZONE", description = "Only those of this zone.")
          @Nullable String zone)
      throws IOException {
    new RollingRestart(LocalCluster.open(folder), System.out::println).run(node, zone);
  }

  @Command(description = "Stops all nodes.")
  void down(
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "DIR",
              description = "The cluster's folder.")
          Path folder)
      throws IOException {
    System.out.println("Stopped " + LocalCluster.open(folder).down() + " nodes.");
  }
}
