package winnow.lab.promises;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Sql;
import winnow.lab.promises.Findings.Promise;
import winnow.lab.promises.History.Probe;

/** A connection whose statements are recorded, each with the outcomes that a promise allows. */
record Link(History history, Promise promise, int node, Connection connection)
    implements AutoCloseable {
  /** The outcome of a statement that has no answer. */
  static final String DONE = "done";

  /** Gives an outcome. */
  interface Action {
    String take() throws SQLException;
  }

  /** To the next of the nodes that answers. The list is rotated, so that calls take turns. */
  static Link toNext(History history, Promise promise, Endpoints as, List<Integer> nodes)
      throws SQLException {
    for (int left = nodes.size(); ; left--) {
      Collections.rotate(nodes, 1);
      try {
        int node = nodes.getFirst();
        return new Link(history, promise, node, as.connect(node, Clients.TIMEOUT_SECONDS));
      } catch (SQLException down) {
        if (left == 1) {
          throw down;
        }
      }
    }
  }

  /** Fails unless the answer, with its rows joined by spaces, or the SQLSTATE is allowed. */
  String ask(String sql, List<String> allowed) throws SQLException {
    return require(probe(sql, Set.copyOf(allowed), () -> answer(sql)));
  }

  String answer(String sql) throws SQLException {
    return String.join(" ", Sql.rows(connection, sql));
  }

  void execute(String sql) throws SQLException {
    require(probe(sql, Set.of(DONE), () -> run(sql)));
  }

  /** Leaves no record. */
  String run(String sql) throws SQLException {
    Sql.execute(connection, sql);
    return DONE;
  }

  Probe probe(String sql, Set<String> allowed, Action action) {
    long sent = System.nanoTime();
    String outcome;
    String error = "";
    try {
      outcome = action.take();
    } catch (SQLException failure) {
      outcome = String.valueOf(failure.getSQLState());
      error = Clients.error(failure);
    }
    Probe probe = new Probe(promise, sql, node, sent, System.nanoTime(), error, outcome, allowed);
    history.probes.add(probe);
    return probe;
  }

  static String require(Probe probe) throws SQLException {
    if (!probe.isAllowed()) {
      throw new SQLException(probe.error(), probe.outcome());
    }
    return probe.outcome();
  }

  @Override
  public void close() {
    Client.abandon(connection);
  }
}
