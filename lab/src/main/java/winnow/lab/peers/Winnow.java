package winnow.lab.peers;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.larchmere.Workload;

/** Our own side of a comparison. */
final class Winnow implements Contender {
  private static final int PATIENCE_POLLS = 3000;

  private final ProcessCluster cluster;
  private final Sessions sessions;

  Winnow(Path dir, Workload workload, Setup setup) throws IOException, SQLException {
    cluster = setup.start(dir);
    sessions = new Sessions(cluster.endpoints());
    query(workload.createTable("trades"));
    query("SET winnow.cache = off");
  }

  @Override
  public void load(int session, Path csv) throws SQLException {
    sessions.get(session).retrying(connection -> Sessions.copy(connection, "trades", csv));
  }

  @Override
  public void awaitReadable(long winners) throws SQLException {
    for (int poll = 0; sessions.get(0).number("SELECT count(*) FROM trades") < winners; poll++) {
      if (poll == PATIENCE_POLLS) {
        throw new IllegalStateException("acknowledged rows never became readable");
      }
      Pause.millis(20);
    }
  }

  @Override
  public List<Variant> variants() {
    return List.of(new Variant("as loaded", List.of(), "trades", true));
  }

  @Override
  public List<String> query(String sql) throws SQLException {
    return sessions.query(sql);
  }

  @Override
  public List<ProcessHandle> processes() {
    return IntStream.range(0, cluster.nodes())
        .mapToObj(cluster::process)
        .flatMap(Optional::stream)
        .toList();
  }

  @Override
  public void close() {
    sessions.close();
    cluster.close();
  }
}
