package winnow.lab.bench;

import java.io.PrintStream;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import winnow.lab.cluster.Latency;
import winnow.lab.larchmere.Report;

/** What a run's threads measure. Waits count only in the measured part of the run. */
final class Figures {
  private static final int MAX_PRINTED_ERRORS = 20;

  final Latency dueToAcknowledged = new Latency();
  final Latency acknowledgedToReadable = new Latency();
  final Latency dueToReadable = new Latency();

  /** These two count from the first row on, so that a cold start cannot hide. */
  final Latency everDueToAcknowledged = new Latency();

  final Latency everAcknowledgedToReadable = new Latency();
  final LongAdder statements = new LongAdder();
  final LongAdder rowsSentAgain = new LongAdder();
  final LongAdder failedReads = new LongAdder();
  final LongAdder checkedAnswers = new LongAdder();
  final AtomicLong longestStallNanos = new AtomicLong();
  private final Map<Report, Latency> reports = new EnumMap<>(Report.class);
  private final AtomicLong wrong = new AtomicLong();
  private final Set<String> warned = ConcurrentHashMap.newKeySet();
  volatile boolean measuring;

  Latency waits(Report report) {
    synchronized (reports) {
      return reports.computeIfAbsent(report, _ -> new Latency());
    }
  }

  void check(String what, Object answer, Object expected) {
    checkedAnswers.increment();
    if (!answer.equals(expected)) {
      wrong(what + ": got " + answer + ", expected " + expected);
    }
  }

  void wrong(String message) {
    if (wrong.incrementAndGet() <= MAX_PRINTED_ERRORS) {
      System.out.println("WRONG " + message);
    }
  }

  /** Prints each kind of trouble once. A lost connection needs no more words. */
  void warn(String what, SQLException example) {
    if (warned.add(what)) {
      boolean lost = String.valueOf(example.getSQLState()).startsWith("08");
      System.out.println(what + ": " + (lost ? "the connection was lost" : example.getMessage()));
    }
  }

  /** Prints the verdict, and returns whether every answer was right. */
  boolean printVerdict() {
    long count = wrong.get();
    label("answers")
        .printf(
            "%,d checked, %s%n", checkedAnswers.sum(), count == 0 ? "all right" : count + " WRONG");
    return count == 0;
  }

  /** Starts a line of figures. */
  static PrintStream label(String name) {
    return System.out.printf("%-26s", name);
  }
}
