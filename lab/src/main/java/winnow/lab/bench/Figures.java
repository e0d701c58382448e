package winnow.lab.bench;

import java.io.PrintStream;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** What a run's threads count, and its wrong answers. */
final class Figures {
  private static final int MAX_PRINTED_ERRORS = 20;

  final LongAdder statements = new LongAdder();
  final LongAdder rowsSentAgain = new LongAdder();
  final LongAdder failedReads = new LongAdder();
  final LongAdder checkedAnswers = new LongAdder();
  final Bystanders bystanders = new Bystanders();
  private final AtomicLong wrong = new AtomicLong();
  private final Set<String> warned = ConcurrentHashMap.newKeySet();

  /** Where the wait of a report that ends now is counted. */
  volatile List<Waits> recording = List.of();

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

  void printFailures() {
    label("failures so far")
        .printf("%d reads failed, %d rows sent again%n", failedReads.sum(), rowsSentAgain.sum());
  }

  /** Prints the verdict, and returns whether every answer was right. */
  boolean printVerdict() {
    long count = wrong.get();
    label("answers")
        .printf(
            "%,d checked, %s%n", checkedAnswers.sum(), count == 0 ? "all right" : count + " WRONG");
    return count == 0;
  }

  /** Says that one of the last checks is over. */
  static void checked(long startNanos, String what) {
    System.out.printf("  %s (%.1f s)%n", what, (System.nanoTime() - startNanos) / 1e9);
  }

  /** Starts a line of figures. */
  static PrintStream label(String name) {
    return System.out.printf("%-26s", name);
  }
}
