package winnow.lab.oracle;

import com.google.common.io.MoreFiles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.ProcessCluster;

/** A throwaway PostgreSQL server on loopback, in a temporary folder, with text in "C" order. */
public final class Postgres implements AutoCloseable {
  private static final Path DEBIAN_VERSIONS = Path.of("/usr/lib/postgresql");
  private static final boolean ROOT = "root".equals(System.getProperty("user.name"));

  /** PostgreSQL refuses to run as root. */
  private static final String UNPRIVILEGED = "nobody";

  private final Path dir;
  private final int port = ProcessCluster.freePort(1);

  private final Thread cleanUp = new Thread(this::stop);

  private Postgres(Path dir) {
    this.dir = dir;
  }

  /** Settings are {@code name=value}. */
  public static Postgres start(String... settings) throws IOException {
    Postgres server = new Postgres(Files.createTempDirectory("winnow-postgres"));
    if (ROOT) {
      Files.setOwner(
          server.dir,
          server
              .dir
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName(UNPRIVILEGED));
    }
    server.run(
        "initdb",
        "--username=winnow",
        "--auth=trust",
        "--encoding=UTF8",
        "--locale=C",
        "--no-sync");
    StringBuilder options =
        new StringBuilder("-h 127.0.0.1 -p " + server.port + " -k " + server.dir);
    for (String setting : settings) {
      options.append(" -c ").append(setting);
    }
    server.run("pg_ctl", "start", "--log=" + server.dir.resolve("log"), "-o", options.toString());
    Runtime.getRuntime().addShutdownHook(server.cleanUp);
    return server;
  }

  /** One of PostgreSQL's programs, from Debian's folder for its newest version or from PATH. */
  public static Path program(String name) throws IOException {
    List<Path> folders = new ArrayList<>();
    if (Files.isDirectory(DEBIAN_VERSIONS)) {
      try (Stream<Path> versions = Files.list(DEBIAN_VERSIONS)) {
        versions.sorted(Comparator.reverseOrder()).forEach(v -> folders.add(v.resolve("bin")));
      }
    }
    for (String folder : System.getenv().getOrDefault("PATH", "").split(File.pathSeparator)) {
      folders.add(Path.of(folder));
    }
    return folders.stream()
        .map(folder -> folder.resolve(name))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(name + " is missing: install PostgreSQL (apt install postgresql)"));
  }

  public Endpoints endpoints() {
    return new Endpoints(List.of("127.0.0.1:" + port), "winnow", "", "postgres", "");
  }

  private void run(String program, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (ROOT) {
      command.addAll(List.of("setpriv", "--reuid=" + UNPRIVILEGED, "--clear-groups"));
    }
    command.add(program(program).toString());
    command.addAll(List.of(arguments));
    ProcessCluster.run(command, Map.of("PGDATA", dir.resolve("data").toString()));
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(cleanUp);
    stop();
  }

  private void stop() {
    try {
      run("pg_ctl", "stop", "--mode=immediate");
      MoreFiles.deleteRecursively(dir);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
