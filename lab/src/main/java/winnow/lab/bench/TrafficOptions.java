package winnow.lab.bench;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import winnow.lab.cluster.Count;
import winnow.lab.larchmere.Report;
import winnow.lab.larchmere.Shape;
import winnow.lab.larchmere.Way;

/** How a benchmark sends its rows, and what else goes on meanwhile. */
final class TrafficOptions {
  @Option(
      names = "--rate",
      converter = Count.class,
      description =
          "New rows a second, open loop, such as 1.5M. 0 sends as fast as they are taken.")
  long rate = 300_000;

  @Option(names = "--seconds", description = "Ends the main phase by the clock, not by --rows.")
  int seconds;

  @Option(names = "--flood", description = "Then this many seconds unpaced, with the readers on.")
  int floodSeconds;

  @Option(
      names = "--history",
      converter = Count.class,
      description = "Sends this many of the rows first, unpaced and without readers.")
  long history;

  @Option(
      names = "--even-history",
      description = "The history comes from all feeds alike, each as fast as it can.")
  boolean evenHistory;

  @Option(
      names = "--even-rows",
      converter = Count.class,
      description = "Lays out the days for an even history of this size, which a later run sends.")
  long evenRows;

  @Option(
      names = "--resume",
      paramLabel = "NAME",
      description = "Goes on with the table of earlier runs. Each such run needs a new name.")
  String resume = "";

  @Option(
      names = "--then",
      converter = Step.class,
      description =
          "A further phase, such as rate=0,seconds=60,even or"
              + " rate=1.5M,seconds=120,disturb=replay,rows=50M,at=10. May be repeated.")
  List<Phase.Plan> steps = new ArrayList<>();

  @Option(
      names = "--even-feeds",
      description = "Adds feeds up to this number, which send in even phases only.")
  int evenFeeds;

  @Option(names = "--even-batch", description = "The rows in a statement of an unpaced even phase.")
  int evenBatchRows = 50_000;

  @Option(names = "--way", description = "csv, text or binary (COPY), insert, or prepared.")
  Way way = Way.CSV;

  @Option(names = "--batch", description = "The most rows in a statement.")
  int batchRows = 50_000;

  @Option(names = "--pipeline", description = "The most CSV statements that a feed has unanswered.")
  int pipeline = 1;

  @Option(names = "--linger", description = "Milliseconds that a due row waits for company.")
  int lingerMillis = 50;

  @Option(names = "--readers", description = "Readers that stay connected.")
  int readers = 3000;

  @Option(names = "--active", description = "Readers that run reports.")
  int activeReaders = 300;

  @Option(names = "--report", description = "The only report that they run, such as R4.")
  @Nullable Report onlyReport;

  @Option(names = "--think", description = "An active reader's mean pause, in milliseconds.")
  int thinkMillis = 5000;

  @Option(names = "--poll", description = "Milliseconds between looks at what became readable.")
  int pollMillis = 20;

  @Option(names = "--timeout", description = "Seconds after which a feed moves to another node.")
  int timeoutSeconds = 30;

  @Option(
      names = "--disturb",
      description =
          "In the last quarter: kill, kill_leader, pause_zone, kill_zone, burst, replay, scatter, scatter_copy, hot_key or"
              + " giant_copy.")
  Disturbance disturbance = Disturbance.NONE;

  @Option(
      names = "--disturb-rows",
      converter = Count.class,
      description = "The disturbance's rows: 5M if not given, or ten seconds' worth in a burst.")
  long disturbanceRows;

  @Option(names = "--parts", description = "How many load machines share the run, with --url.")
  int parts = 1;

  @Option(names = "--part", description = "Which of them this is, from 0.")
  int part;

  /** A timed run with a rate takes the table's size from the least that it will send. */
  Shape shapeOf(WorkloadOptions workload) {
    long planned = seconds == 0 || rate == 0 ? 0 : history + rate * (seconds + floodSeconds);
    return workload.shape(planned, evenHistory ? history : evenRows, evenFeeds);
  }

  Phase.Plan historyPhase() {
    return new Phase.Plan("History", 0, 0, history, evenHistory, Disturbance.Strike.NONE);
  }

  Phase.Plan mainPhase(long tableRows) {
    if (seconds == 0 && history > tableRows) {
      throw new IllegalArgumentException("--history must not be over --rows");
    }
    String name = rate == 0 ? "The unpaced phase" : "The paced phase";
    Disturbance.Strike strike = new Disturbance.Strike(disturbance, disturbanceRows, Phase.PEAK);
    return new Phase.Plan(name, rate, seconds, tableRows, false, strike);
  }

  /** As fast as possible, with no readers. */
  static TrafficOptions loadOnly() {
    TrafficOptions traffic = new TrafficOptions();
    traffic.rate = 0;
    traffic.readers = 0;
    traffic.activeReaders = 0;
    traffic.pollMillis = 200;
    return traffic;
  }
}
