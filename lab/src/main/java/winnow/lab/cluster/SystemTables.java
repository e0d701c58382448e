package winnow.lab.cluster;

import java.sql.SQLException;
import java.util.List;

/** What a cluster says about itself. Used to aim faults and to wait, never to judge. */
public final class SystemTables {
  private SystemTables() {}

  /** The leader's place in the list of hosts, or 0 when none is named. */
  public static int leader(Endpoints endpoints) throws SQLException {
    try (Client client = new Client(endpoints, 0, 2)) {
      List<String> leaders = client.rows("SELECT \"sql\" FROM sys.nodes WHERE leader");
      return leaders.isEmpty() ? 0 : Math.max(0, endpoints.hosts().indexOf(leaders.getFirst()));
    }
  }

  /** The places of the nodes in the leader's zone. */
  public static List<Integer> leadersZone(Endpoints endpoints) throws SQLException {
    try (Client client = new Client(endpoints, 0, 2)) {
      return client
          .rows(
              "SELECT \"sql\" FROM sys.nodes WHERE zone = (SELECT zone FROM sys.nodes WHERE leader)")
          .stream()
          .map(endpoints.hosts()::indexOf)
          .sorted()
          .toList();
    }
  }
}
