package winnow.tools.backup;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import winnow.lab.cluster.ProcessCluster;

/** Iceberg tables on a real S3 server, which sinks write and pyiceberg reads. */
public record Lakes(S3Server server) implements AutoCloseable {
  private static final Path PYTHON = Path.of("target/iceberg/bin/python");
  private static final String READER = "src/test/resources/winnow/tools/backup/read_lake.py";

  public static Lakes start(Path dir) throws IOException {
    assumeTrue(Boolean.getBoolean("allClients") || Files.exists(PYTHON), "run scripts/clients.sh");
    return new Lakes(S3Server.start(dir));
  }

  /** CREATE SINK for a prefix, with more options after a comma. */
  public String sink(String name, String table, String prefix, String more) {
    return server
        .setting(prefix, ", every '1 second'" + more)
        .replace(
            "ALTER CLUSTER SET STORAGE",
            "CREATE SINK " + name + " FROM " + table + " INTO ICEBERG");
  }

  /** A line for each filter, or without any for each snapshot: its watermark and its rows. */
  public List<String> read(String prefix, String... filters) throws IOException {
    List<String> command = new ArrayList<>(List.of(PYTHON.toString(), "-X", "utf8", READER));
    command.add(S3Server.url(prefix));
    command.addAll(List.of(filters));
    return ProcessCluster.run(command, server.environment()).lines().toList();
  }

  @Override
  public void close() {
    server.close();
  }
}
