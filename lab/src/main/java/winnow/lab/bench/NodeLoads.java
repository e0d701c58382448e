package winnow.lab.bench;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Crew;
import winnow.lab.cluster.Endpoints;

/** What the leader and the other nodes spend between two moments, by their own meters. */
final class NodeLoads implements AutoCloseable {
  private static final int THREADS = 16;
  private static final int TIMEOUT_SECONDS = 10;

  private record Span(Map<String, Long> from, Map<String, Long> to) {
    double last(String meter) {
      return (double) to.getOrDefault("winnow." + meter, 0L);
    }

    double growth(String meter) {
      return last(meter) - (double) from.getOrDefault("winnow." + meter, 0L);
    }

    double perSecond(String meter) {
      return 1000 * growth(meter) / growth("process.up.millis");
    }
  }

  private final List<Client> clients;
  private final Map<Integer, Map<String, Long>> first = new ConcurrentHashMap<>();
  private final Map<Integer, Map<String, Long>> last = new ConcurrentHashMap<>();

  NodeLoads(Endpoints endpoints) {
    clients =
        IntStream.range(0, endpoints.size())
            .mapToObj(node -> new Client(endpoints, node, TIMEOUT_SECONDS))
            .toList();
  }

  /** Logs in beforehand, since that would be a load of its own. */
  void connect(Crew crew) {
    readAll(crew, new ConcurrentHashMap<>());
  }

  void begin(Crew crew) {
    first.clear();
    last.clear();
    readAll(crew, first);
  }

  void end(Crew crew) {
    readAll(crew, last);
  }

  @Override
  public void close() {
    clients.forEach(Client::close);
  }

  private void readAll(Crew crew, Map<Integer, Map<String, Long>> into) {
    crew.await(
        IntStream.range(0, THREADS)
            .mapToObj(thread -> crew.start("meters", () -> readEvery(thread, into)))
            .toList());
  }

  private void readEvery(int firstNode, Map<Integer, Map<String, Long>> into) {
    for (int node = firstNode; node < clients.size(); node += THREADS) {
      try {
        if (clients.get(node).failures() == 0) {
          into.put(node, clients.get(node).once(NodeLoads::read));
        }
      } catch (SQLException _) {
        // A node that was killed is left out of the figures, which say how many were counted.
      }
    }
  }

  private static Map<String, Long> read(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT name, value FROM sys.meters")) {
      Map<String, Long> meters = new HashMap<>();
      while (rows.next()) {
        meters.merge(rows.getString(1), rows.getLong(2), Long::sum);
      }
      return meters;
    }
  }

  void print() {
    List<Span> spans =
        last.entrySet().stream()
            .map(end -> new Span(first.getOrDefault(end.getKey(), end.getValue()), end.getValue()))
            .filter(span -> span.growth("process.up.millis") > 0)
            .toList();
    print("leader", spans.stream().filter(span -> span.last("leader") == 1).toList());
    print("median of %d nodes".formatted(spans.size()), spans);
  }

  private static void print(String label, List<Span> spans) {
    if (!spans.isEmpty()) {
      Figures.label(label)
          .printf(
              "%.2f cores, %.0f links; a second: %.0f messages in, %.0f and %.0f kB out%n",
              median(spans, span -> span.perSecond("process.cpu.millis")) / 1000,
              median(spans, span -> span.last("link.connections")),
              median(spans, span -> span.perSecond("link.received.messages")),
              median(spans, span -> span.perSecond("link.sent.messages")),
              median(spans, span -> span.perSecond("link.sent.bytes")) / 1000);
    }
  }

  private static double median(List<Span> spans, ToDoubleFunction<Span> figure) {
    return spans.stream().mapToDouble(figure).sorted().toArray()[spans.size() / 2];
  }
}
