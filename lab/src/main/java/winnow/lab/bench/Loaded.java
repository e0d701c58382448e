package winnow.lab.bench;

import java.sql.SQLException;
import winnow.lab.cluster.Client;
import winnow.lab.larchmere.Shape;
import winnow.lab.larchmere.Workload;

/** A complete {@code trades} table, for benchmarks that only read. */
record Loaded(Workload workload, Questions questions, Figures figures) {
  /** Uses the table that an earlier run left, or else loads one. */
  static Loaded of(Target target, Shape wanted) throws SQLException {
    Shape shape;
    try (Client client = new Client(target.endpoints(), 0, 60)) {
      shape = Tables.loaded(client).orElse(null);
    }
    Figures figures = new Figures();
    if (shape == null) {
      Run run = new Run(target, wanted, TrafficOptions.loadOnly());
      run.stream();
      figures = run.figures();
      shape = wanted;
    }
    Workload workload = new Workload(shape);
    long[] winners = workload.finalWinners();
    return new Loaded(workload, new Questions(workload, feed -> winners[feed], figures), figures);
  }
}
