package winnow.lab.peers;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import winnow.lab.cluster.Sql;
import winnow.lab.larchmere.Workload;
import winnow.lab.oracle.Postgres;

/** PostgreSQL with a primary key, fed by COPY into a staging table and ON CONFLICT DO NOTHING. */
final class PostgreSql implements Contender {
  static final String SETTINGS =
      "shared_buffers=8GB max_wal_size=4GB wal_level=minimal max_wal_senders=0 wal_buffers=256MB"
          + " temp_buffers=128MB work_mem=512MB maintenance_work_mem=2GB random_page_cost=1.1"
          + " max_worker_processes=32 max_parallel_workers=32 max_parallel_workers_per_gather=16";

  private final Postgres server = Postgres.start(SETTINGS.split(" "));
  private final Sessions sessions = new Sessions(server.endpoints());
  private final ProcessHandle postmaster;

  PostgreSql(Workload workload) throws IOException, SQLException {
    query(workload.createTable("trades"));
    long backend = Long.parseLong(query("SELECT pg_backend_pid()").getFirst());
    postmaster = ProcessHandle.of(backend).flatMap(ProcessHandle::parent).orElseThrow();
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
    return List.of(postmaster);
  }

  @Override
  public void close() throws IOException {
    sessions.close();
    server.close();
  }
}
