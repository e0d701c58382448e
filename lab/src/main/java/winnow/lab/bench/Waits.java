package winnow.lab.bench;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import winnow.lab.cluster.Latency;
import winnow.lab.larchmere.Report;

/** How long rows and reports took in one stretch of a run. */
final class Waits {
  static final long PROMISE_MILLIS = 5000;
  static final int SMALL_ROWS = 200;
  private static final double HELD_PERCENT = 99.9;

  final Latency dueToAcknowledged = new Latency();
  final Latency acknowledgedToReadable = new Latency();
  final Latency dueToReadable = new Latency();

  /** From sent to acknowledged, once for each statement of up to {@link #SMALL_ROWS} rows. */
  final Latency smallStatements = new Latency();

  private final List<Latency> reports = Stream.of(Report.values()).map(_ -> new Latency()).toList();

  /** Rows that were due over 5 s ago and were not seen, whether or not they were ever sent. */
  volatile long overdueRows;

  Latency of(Report report) {
    return reports.get(report.ordinal());
  }

  double percentInTime() {
    long seen = dueToReadable.count();
    return seen == 0
        ? 0
        : dueToReadable.percentWithin(PROMISE_MILLIS) * seen / (seen + overdueRows);
  }

  boolean isHeld() {
    return percentInTime() >= HELD_PERCENT;
  }

  private List<Latency> all() {
    List<Latency> all = new ArrayList<>(reports);
    all.addAll(List.of(dueToAcknowledged, acknowledgedToReadable, dueToReadable, smallStatements));
    return all;
  }

  String toText() {
    return overdueRows + "," + all().stream().map(Latency::toText).collect(joining(","));
  }

  /** The waits of several load machines together. */
  static Waits sum(List<String> texts) {
    Waits sum = new Waits();
    List<Latency> all = sum.all();
    long overdue = 0;
    for (String text : texts) {
      String[] words = text.split(",");
      overdue += Long.parseLong(words[0]);
      for (int i = 0; i < all.size(); i++) {
        all.get(i).add(words[i + 1]);
      }
    }
    sum.overdueRows = overdue;
    return sum;
  }

  void print(boolean paced) {
    for (Report report : Report.values()) {
      if (of(report).count() > 0) {
        Figures.label(report.title()).printf("%s (%d)%n", of(report), of(report).count());
      }
    }
    if (paced && smallStatements.count() > 0) {
      Figures.label("a small statement")
          .printf("%s (%d)%n", smallStatements, smallStatements.count());
    }
    Figures.label(paced ? "due to acknowledged" : "sent to acknowledged")
        .printf("%s%n", dueToAcknowledged);
    Figures.label("acknowledged to readable").printf("%s%n", acknowledgedToReadable);
    if (paced) {
      Figures.label("due to readable")
          .printf("%s; %,d overdue rows never seen%n", dueToReadable, overdueRows);
    }
  }
}
