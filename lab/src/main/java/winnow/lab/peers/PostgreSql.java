package winnow.lab.peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;
import winnow.lab.larchmere.Workload;

/** PostgreSQL with a primary key, fed by COPY into a staging table and ON CONFLICT DO NOTHING. */
final class PostgreSql implements Contender {
  private static final String SETTINGS =
      "-c listen_addresses=127.0.0.1 -c unix_socket_directories= -c shared_buffers=8GB"
          + " -c max_wal_size=4GB -c wal_level=minimal -c max_wal_senders=0 -c wal_buffers=256MB"
          + " -c temp_buffers=128MB -c work_mem=512MB -c maintenance_work_mem=2GB"
          + " -c deadlock_timeout=100ms -c random_page_cost=1.1 -c max_worker_processes=32"
          + " -c max_parallel_workers=32 -c max_parallel_workers_per_gather=16";

  private final Path programs;
  private final Path data;
  private final Sessions sessions;
  private final ProcessHandle server;

  PostgreSql(Path dir, Workload workload, Path programs) throws IOException, SQLException {
    this.programs = programs;
    data = dir.resolve("data");
    if (isRoot()) {
      Files.setPosixFilePermissions(
          dir.resolve(".."), PosixFilePermissions.fromString("rwx--x--x"));
      ProcessCluster.run(List.of("chown", "nobody", dir.toString()), Map.of());
    }
    int port = ProcessCluster.freePort(1);
    run("initdb", "--username=winnow", "--auth=trust", "--locale=C");
    run("pg_ctl", "start", "--log=" + dir + "/log", "-o", "-p " + port + " " + SETTINGS);
    server =
        ProcessHandle.of(
                Long.parseLong(Files.readAllLines(data.resolve("postmaster.pid")).getFirst()))
            .orElseThrow();
    sessions = new Sessions(Endpoints.parse("postgresql://winnow@127.0.0.1:" + port + "/postgres"));
    query(workload.createTable("trades"));
  }

  private static boolean isRoot() {
    return "root".equals(System.getProperty("user.name"));
  }

  /** PostgreSQL refuses to run as root. */
  private void run(String program, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(isRoot() ? List.of("runuser", "-u", "nobody", "--") : List.of());
    command.addAll(List.of(programs.resolve(program).toString(), "--pgdata=" + data));
    command.addAll(List.of(arguments));
    ProcessCluster.run(command, Map.of());
  }

  @Override
  public void load(int session, Path csv) throws SQLException {
    sessions
        .get(session)
        .retrying(
            connection -> {
              Sql.execute(
                  connection,
                  "CREATE TEMP TABLE IF NOT EXISTS staged (LIKE trades); TRUNCATE staged");
              long rows = Sessions.copy(connection, "staged", csv);
              // In key order, which spares the index and rules out deadlocks between batches.
              Sql.execute(
                  connection,
                  "INSERT INTO trades SELECT * FROM staged ORDER BY trade_id ON CONFLICT DO NOTHING");
              return rows;
            });
  }

  @Override
  public List<Variant> variants() {
    return List.of(
        new Variant(
            "indexed after loading",
            List.of(
                "CREATE INDEX ON trades (account)",
                "CREATE INDEX ON trades (business_time)",
                "VACUUM ANALYZE"),
            "trades",
            true));
  }

  @Override
  public List<String> query(String sql) throws SQLException {
    return sessions.query(sql);
  }

  @Override
  public List<ProcessHandle> processes() {
    return List.of(server);
  }

  @Override
  public void close() throws IOException {
    sessions.close();
    run("pg_ctl", "stop", "--mode=immediate");
  }
}
