package winnow.lab.larchmere;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The generator's own answers to R1, R2, R3 and R5.
 *
 * <p>What a watermark covers is a prefix of each feed, and later watermarks cover longer prefixes.
 * So one sweep over the generator answers any number of questions.
 */
public final class Oracle {
  /** A day in hand holds all its groups, and two tables of them while it grows. */
  private static final int BYTES_PER_ROW_OF_DAY = 40;

  /** Feeds are swept in pieces, since the largest has a sixth of all rows. */
  private static final long PIECE_ROWS = 8_000_000;

  private record Piece(int feed, long from) {}

  /**
   * One report at one moment. Compared by the identity of its cut.
   *
   * @param argument the day or the account
   * @param cut how many winners of each feed the report sees
   */
  public record Question(Report report, int argument, long[] cut) {}

  private Oracle() {}

  /** The cuts must form a chain: of any two, one is nowhere shorter than the other. */
  public static Map<Question, Digest> answer(Workload workload, List<Question> questions) {
    Map<Question, Long> sizes = new HashMap<>();
    questions.forEach(question -> sizes.put(question, Arrays.stream(question.cut()).sum()));
    List<Question> overHistory = new ArrayList<>();
    Map<Integer, List<Question>> byDay = new HashMap<>();
    for (Question question :
        sizes.keySet().stream().sorted(Comparator.comparing(sizes::get)).toList()) {
      if (question.report().isForOneDay()) {
        byDay.computeIfAbsent(question.argument(), _ -> new ArrayList<>()).add(question);
      } else {
        overHistory.add(question);
      }
    }
    Map<Question, Digest> answers = new ConcurrentHashMap<>();
    sweepHistory(workload, overHistory, answers);
    Runtime runtime = Runtime.getRuntime();
    long fitting =
        runtime.maxMemory()
            / 2
            / Math.min(workload.shape().rowsPerDay(), DayTotals.ROWS_WITH_ALL_PAIRS)
            / BYTES_PER_ROW_OF_DAY;
    int daysAtOnce = Math.clamp(fitting, 1, runtime.availableProcessors());
    try (ForkJoinPool pool = new ForkJoinPool(daysAtOnce)) {
      pool.submit(
              () ->
                  byDay.values().parallelStream().forEach(day -> sweepDay(workload, day, answers)))
          .join();
    }
    return answers;
  }

  private static void sweepDay(
      Workload workload, List<Question> day, Map<Question, Digest> answers) {
    boolean netting = day.stream().anyMatch(question -> question.report() == Report.R3);
    DayTotals totals = new DayTotals(workload, day.getFirst().argument(), netting);
    for (Question question : day) {
      totals.advanceTo(question.cut());
      answers.put(question, totals.answer(question.report()));
    }
  }

  private static void sweepHistory(
      Workload workload, List<Question> questions, Map<Question, Digest> answers) {
    AtomicLongArray sums = new AtomicLongArray(3 * questions.size());
    List<Piece> pieces = new ArrayList<>();
    long[] longest = questions.isEmpty() ? new long[0] : questions.getLast().cut();
    for (int feed = 0; feed < longest.length; feed++) {
      for (long from = 0; from < longest[feed]; from += PIECE_ROWS) {
        pieces.add(new Piece(feed, from));
      }
    }
    // A parallel stream would give all the first feed's pieces to one thread.
    pieces.stream()
        .map(piece -> ForkJoinTask.adapt(() -> sweep(workload, piece, questions, sums)).fork())
        .toList()
        .forEach(ForkJoinTask::join);
    for (int i = 0; i < questions.size(); i++) {
      Report report = questions.get(i).report();
      long count = sums.get(3 * i);
      String quantity = report == Report.R1 ? "" : "|" + (count == 0 ? "" : sums.get(3 * i + 1));
      String amount = count == 0 ? "" : Spelling.unsignedMoney(sums.get(3 * i + 2));
      answers.put(questions.get(i), Digest.of(report, List.of(count + quantity + "|" + amount)));
    }
  }

  /** Adds the piece's count, quantity and amount to each question's three sums. */
  private static void sweep(
      Workload workload, Piece piece, List<Question> questions, AtomicLongArray sums) {
    int allAccounts = Workload.ACCOUNTS;
    long[] totals = new long[3 * (allAccounts + 1)];
    Trade trade = new Trade();
    int feed = piece.feed();
    long ordinal = piece.from();
    for (int i = 0; i < questions.size(); i++) {
      Question question = questions.get(i);
      long end = Math.min(question.cut()[feed], piece.from() + PIECE_ROWS);
      for (; ordinal < end; ordinal++) {
        workload.terms(feed, ordinal, 0, trade);
        DayTotals.add(totals, trade.account, trade);
        DayTotals.add(totals, allAccounts, trade);
      }
      int account = question.report() == Report.R1 ? allAccounts : question.argument();
      for (int sum = 0; sum < 3 && ordinal > piece.from(); sum++) {
        sums.addAndGet(3 * i + sum, totals[3 * account + sum]);
      }
    }
  }
}
