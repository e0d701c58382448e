package winnow.lab.bench;

import java.io.PrintStream;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import winnow.lab.cluster.Latency;
import winnow.lab.larchmere.Report;

/** What a run's threads measure. Waits count only in the measured part of the run. */
final class Figures {
  private static final int MAX_PRINTED_ERRORS = 20;
  private static final int MAX_PRINTED_WARNINGS = 5;

  final Latency dueToAcknowledged = new Latency();
  final Latency acknowledgedToReadable = new Latency();
  final Latency dueToReadable = new Latency();
  final LongAdder statements = new LongAdder();
  final LongAdder rowsSentAgain = new LongAdder();
  final LongAdder failedReads = new LongAdder();
  final LongAdder checkedAnswers = new LongAdder();
  final AtomicLong longestStallNanos = new AtomicLong();
  private final Map<Report, Latency> reports = new EnumMap<>(Report.class);
  private final AtomicLong wrong = new AtomicLong();
  private final AtomicLong warnings = new AtomicLong();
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

  void warn(String message) {
    if (warnings.incrementAndGet() <= MAX_PRINTED_WARNINGS) {
      System.out.println(message);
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
