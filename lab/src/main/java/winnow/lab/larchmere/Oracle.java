package winnow.lab.larchmere;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * The generator's own answers to R1, R2, R3 and R5.
 *
 * <p>What a watermark covers is a prefix of each feed, and later watermarks cover longer prefixes.
 * So one sweep over the generator answers any number of questions.
 */
public final class Oracle {
  /** Each day in hand holds all its groups, about 150 MB. */
  private static final int DAYS_AT_ONCE = 6;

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
    try (ForkJoinPool pool = new ForkJoinPool(DAYS_AT_ONCE)) {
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
    IntStream.range(0, workload.shape().feeds())
        .parallel()
        .forEach(feed -> sweepFeed(workload, feed, questions, sums));
    for (int i = 0; i < questions.size(); i++) {
      Report report = questions.get(i).report();
      long count = sums.get(3 * i);
      String quantity = report == Report.R1 ? "" : "|" + (count == 0 ? "" : sums.get(3 * i + 1));
      String amount = count == 0 ? "" : Spelling.money(sums.get(3 * i + 2));
      answers.put(questions.get(i), Digest.of(report, List.of(count + quantity + "|" + amount)));
    }
  }

  /** Adds the feed's count, quantity and amount to each question's three sums. */
  private static void sweepFeed(
      Workload workload, int feed, List<Question> questions, AtomicLongArray sums) {
    int allAccounts = Workload.ACCOUNTS;
    long[] totals = new long[3 * (allAccounts + 1)];
    Trade trade = new Trade();
    long ordinal = 0;
    for (int i = 0; i < questions.size(); i++) {
      Question question = questions.get(i);
      for (; ordinal < question.cut()[feed]; ordinal++) {
        workload.winner(feed, ordinal, trade);
        DayTotals.add(totals, trade.account, trade);
        DayTotals.add(totals, allAccounts, trade);
      }
      int account = question.report() == Report.R1 ? allAccounts : question.argument();
      for (int sum = 0; sum < 3; sum++) {
        sums.addAndGet(3 * i + sum, totals[3 * account + sum]);
      }
    }
  }
}
