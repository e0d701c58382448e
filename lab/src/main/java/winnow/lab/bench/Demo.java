package winnow.lab.bench;

import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import winnow.lab.cluster.Client;
import winnow.lab.larchmere.FeedRows;
import winnow.lab.larchmere.Shape;
import winnow.lab.larchmere.Spelling;

/** {@code winnow demo}: a short run that is gentle enough for two cores. */
@Command(
    name = "demo",
    description =
        "Starts 5 nodes, streams trades with resends, kills a node, and audits the totals.")
public final class Demo implements Callable<Integer> {
  private static final int SECONDS = 30;
  private static final int ROWS_PER_CORE_SECOND = 7_500;

  @Mixin ClusterOptions cluster = new ClusterOptions();

  public Demo() {
    cluster.memory = "1g";
  }

  @Override
  public Integer call() throws Exception {
    return Target.run(cluster, Demo::show);
  }

  private static boolean show(Target target) throws SQLException {
    int cores = Math.min(16, Runtime.getRuntime().availableProcessors());
    TrafficOptions traffic = new TrafficOptions();
    traffic.rate = (long) cores * ROWS_PER_CORE_SECOND;
    traffic.lingerMillis = 2000 / cores;
    traffic.pollMillis = 400 / cores;
    traffic.readers = 10 * cores;
    traffic.activeReaders = 5 * cores;
    traffic.disturbance = target.own() == null ? Disturbance.NONE : Disturbance.KILL;
    long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);
    Run run =
        new Run(target, Shape.standard(seed, traffic.rate * SECONDS, Shape.Keys.VENUE), traffic);
    Outcome outcome = run.stream();
    Figures figures = run.figures();
    try (Client client = new Client(target.endpoints(), 0, 120)) {
      query(
          client,
          "SELECT account, count(*), sum(amount) AS total FROM trades GROUP BY account ORDER BY total DESC LIMIT 5");
      query(
          client,
          "SELECT trade_id, feed_id, amount, _seq, _winner_seq FROM excluded.trades WHERE _differs LIMIT 3");
      String totals = client.rows("SELECT count(*), sum(amount) FROM trades").getFirst();
      String expected =
          run.sent(FeedRows::winners) + "|" + Spelling.money(run.sent(FeedRows::cents));
      figures.check("totals", totals, expected);
      System.out.println("\nAudit");
      Figures.label("rows sent")
          .printf(
              "%,d, and %,d again after the kill%n",
              run.sent(FeedRows::rows), figures.rowsSentAgain.sum());
      Figures.label("duplicates excluded")
          .printf("%,d%n", client.number("SELECT count(*) FROM excluded.trades"));
      Figures.label("acknowledged to readable")
          .printf("%s%n", outcome.whole().acknowledgedToReadable);
      Figures.label("Winnow's count|sum").printf("%s%n", totals);
      Figures.label("the generator's").printf("%s%n", expected);
    }
    return figures.printVerdict();
  }

  private static void query(Client client, String sql) throws SQLException {
    System.out.println("\n" + sql + ";");
    for (String row : client.rows(sql)) {
      System.out.println("  " + row.replace("|", " | "));
    }
  }
}
