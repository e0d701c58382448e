package winnow.lab.bench;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
  private static final String QUERY_SECONDS = "winnow.query.phase.seconds";
  private static final String BY_PHASE = QUERY_SECONDS + " phase=";

  private record Span(Map<String, Long> from, Map<String, Long> to) {
    double last(String meter) {
      return (double) to.getOrDefault("winnow." + meter, 0L);
    }

    double growth(String meter) {
      return last(meter) - (double) from.getOrDefault("winnow." + meter, 0L);
    }

    void addQuerySeconds(Map<String, Double> byPhase) {
      to.forEach(
          (meter, seconds) -> {
            if (meter.startsWith(BY_PHASE)) {
              double growth = (double) (seconds - from.getOrDefault(meter, 0L));
              byPhase.merge(meter.substring(BY_PHASE.length()), growth, Double::sum);
            }
          });
    }

    double perSecond(String meter) {
      return 1000 * growth(meter) / growth("process.up.millis");
    }
  }

  private final List<Client> clients;
  private final Map<Integer, Map<String, Long>> atStart = new ConcurrentHashMap<>();
  private final Map<Integer, Map<String, Long>> atLastQuarter = new ConcurrentHashMap<>();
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

  void beginPhase(Crew crew) {
    atStart.clear();
    atLastQuarter.clear();
    last.clear();
    readAll(crew, atStart);
  }

  void beginLastQuarter(Crew crew) {
    readAll(crew, atLastQuarter);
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
        ResultSet rows = statement.executeQuery("SELECT name, value, tags FROM sys.meters")) {
      Map<String, Long> meters = new HashMap<>();
      while (rows.next()) {
        String name = rows.getString(1);
        meters.merge(
            name.equals(QUERY_SECONDS) ? name + " " + rows.getString(3) : name,
            rows.getLong(2),
            Long::sum);
      }
      return meters;
    }
  }

  private List<Span> since(Map<Integer, Map<String, Long>> first) {
    return last.entrySet().stream()
        .map(end -> new Span(first.getOrDefault(end.getKey(), end.getValue()), end.getValue()))
        .filter(span -> span.growth("process.up.millis") > 0)
        // The counters of a node that was restarted began again.
        .filter(span -> span.growth("process.cpu.millis") >= 0)
        .toList();
  }

  /** How fast a meter grew over the whole phase, on all nodes together. */
  double perSecond(String meter) {
    return since(atStart).stream().mapToDouble(span -> span.perSecond(meter)).sum();
  }

  /** Over the whole phase. */
  Spending spending() {
    return spending(since(atStart));
  }

  private static Spending spending(List<Span> spans) {
    Map<String, Double> querySeconds = new TreeMap<>();
    spans.forEach(span -> span.addQuerySeconds(querySeconds));
    return new Spending(
        spans.stream().mapToDouble(span -> span.perSecond("process.cpu.millis")).sum() / 1000,
        querySeconds,
        spans.stream().mapToDouble(span -> span.growth("process.compiling.millis")).sum() / 1000,
        spans.stream().mapToDouble(span -> span.growth("process.collecting.millis")).sum() / 1000);
  }

  void print() {
    List<Span> spans = since(atLastQuarter);
    print("leader", spans.stream().filter(span -> span.last("leader") == 1).toList());
    print("median of %d nodes".formatted(spans.size()), spans);
    spending().printTimes(Spending.TITLE);
    spending(spans).printTimes("  in the last quarter");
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
