package winnow.lab.promises;

import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Sql;
import winnow.lab.promises.Findings.Promise;
import winnow.lab.promises.History.Attempt;
import winnow.lab.promises.History.Call;
import winnow.lab.promises.History.Choice;
import winnow.lab.promises.History.Read;

/** The ways in which a read chooses its watermark: fresh, as of a number, and as of a time. */
record Moments(History history) {
  private static final long SECOND = 1_000_000_000L;
  private static final long MILLI = 1_000_000L;
  private static final String NO_SUCH_TIME = "22023";

  /** Times are drawn this far apart, so that many are asked twice. */
  private static final int TIME_STEP_MILLIS = 500;

  private static final int YOUNGEST_MILLIS = 3000;

  /** How much earlier than a time its watermark may be from. */
  private static final long EARLY_NANOS = 250 * MILLI;

  /** The cluster counts whole milliseconds, on two clocks. */
  private static final long ROUNDING_NANOS = 2 * MILLI;

  /** Reads the watermark, or the table's totals, with {@code winnow.fresh}. */
  void readFresh(Reader reader, RandomGenerator random) throws SQLException {
    Query query =
        random.nextBoolean()
            ? new Query.Watermark()
            : new Query.Totals(Query.View.WINNERS, false, false);
    Sql.execute(reader.connection(), "SET winnow.fresh = on");
    long sent = System.nanoTime();
    long watermark = reader.ask(query, Reader.Way.SELECT, 0, -1, -1);
    history.fresh.add(new Choice(reader.node(), sent, System.nanoTime(), "", 0, watermark));
    Sql.execute(reader.connection(), "RESET winnow.fresh");
  }

  /** Reads the table's totals as of some time of this run. */
  void readAsOfTime(Reader reader, RandomGenerator random) throws SQLException {
    long age = (System.nanoTime() - history.start) / MILLI - YOUNGEST_MILLIS;
    long back = random.nextLong(1 + Math.max(0, random.nextBoolean() ? age : Math.min(age, 5000)));
    long millis = (age - back) / TIME_STEP_MILLIS * TIME_STEP_MILLIS;
    Instant time = history.wallStart.plusMillis(millis);
    long asked = history.start + millis * MILLI;
    long watermark = choose(reader, "'" + time + "'", asked, history.times);
    Query totals = new Query.Totals(Query.View.WINNERS, false, false);
    reader.ask(totals, Reader.Way.SELECT, watermark, watermark, -1);
    Sql.execute(reader.connection(), "RESET winnow.as_of");
  }

  /** Sets {@code as_of}, and records and returns the watermark that this stands for. */
  static long choose(Reader reader, String value, long asked, List<Choice> record)
      throws SQLException {
    long sent = System.nanoTime();
    try {
      Sql.execute(reader.connection(), "SET winnow.as_of = " + value);
      long watermark = Sql.number(reader.connection(), "SELECT watermark()");
      record.add(new Choice(reader.node(), sent, System.nanoTime(), "", asked, watermark));
      return watermark;
    } catch (SQLException failure) {
      String error = Clients.error(failure);
      record.add(new Choice(reader.node(), sent, System.nanoTime(), error, asked, -1));
      throw failure;
    }
  }

  /** {@code knowsFaults} is false when faults come from outside, and clocks may differ. */
  void check(IntToLongFunction lastSeq, boolean knowsFaults, Findings findings) {
    List<Read> live = history.reads.stream().filter(Read::isLive).toList();
    checkFresh(lastSeq, findings);
    checkNumbers(live, findings);
    checkOrder(history.numbers, Promise.PINNED_WATERMARKS_HOLD, findings);
    checkOrder(history.times, Promise.TIMES_GIVE_THEIR_WATERMARK, findings);
    if (knowsFaults) {
      checkTimes(live, findings);
    }
  }

  private void checkFresh(IntToLongFunction lastSeq, Findings findings) {
    List<Attempt> acknowledged = history.acknowledged();
    Safety.afterHighest(
        acknowledged,
        write -> lastSeq.applyAsLong(write.write()),
        history.fresh,
        (write, read) -> {
          if (read.watermark() <= lastSeq.applyAsLong(write.write())) {
            findings.broke(
                Promise.FRESH_READS_MISS_NOTHING,
                history.describe(read) + " misses " + history.describe(write));
          }
        });
  }

  /**
   * A number among rows that became readable together may stand for the watermark before them. So
   * it never stands for a higher one, and never passes over one that a live read has had.
   */
  private void checkNumbers(List<Read> live, Findings findings) {
    long[] watermarks = live.stream().mapToLong(Read::watermark).sorted().distinct().toArray();
    for (Choice choice : history.numbers) {
      int found = Arrays.binarySearch(watermarks, choice.asked());
      int below = found < 0 ? -found - 2 : found;
      long least = below < 0 ? 0 : watermarks[below];
      if (choice.succeeded()
          && (choice.watermark() > choice.asked() || choice.watermark() < least)) {
        findings.broke(Promise.PINNED_WATERMARKS_HOLD, history.describe(choice));
      }
    }
  }

  /** The same choice gives the same watermark for ever, and a later one never a lower. */
  private void checkOrder(List<Choice> choices, Promise promise, Findings findings) {
    List<Choice> sorted = new ArrayList<>(choices);
    sorted.removeIf(choice -> !choice.succeeded());
    sorted.sort(Comparator.comparingLong(Choice::asked));
    for (int i = 1; i < sorted.size(); i++) {
      Choice first = sorted.get(i - 1);
      Choice next = sorted.get(i);
      boolean same = first.asked() == next.asked();
      if (same ? first.watermark() != next.watermark() : first.watermark() > next.watermark()) {
        findings.broke(
            promise, history.describe(next) + " disagrees with " + history.describe(first));
      }
    }
  }

  /** Every answer is judged, since no fault moves most clocks. Only a fault excuses a refusal. */
  private void checkTimes(List<Read> live, Findings findings) {
    long firstWrite =
        history.acknowledged().stream()
            .mapToLong(Call::ended)
            .min()
            .orElse(Long.MAX_VALUE - SECOND);
    for (Choice choice : history.times) {
      long time = choice.asked();
      boolean known =
          time > firstWrite + SECOND
              && history.isCalm(time - SECOND, time + YOUNGEST_MILLIS * MILLI);
      String state = choice.error().split(" ")[0];
      Optional<Read> witness =
          choice.succeeded()
              ? live.stream().filter(read -> contradicts(read, choice)).findFirst()
              : Optional.empty();
      boolean right =
          choice.succeeded()
              ? witness.isEmpty()
              : Client.isRetryable(state) || (!known && state.equals(NO_SUCH_TIME));
      if (!right) {
        findings.broke(
            Promise.TIMES_GIVE_THEIR_WATERMARK,
            history.describe(choice)
                + ", which is "
                + history.when(time)
                + witness.map(read -> ", against " + history.describe(read)).orElse(""));
      }
    }
  }

  private static boolean contradicts(Read read, Choice choice) {
    return read.ended() < choice.asked() - EARLY_NANOS - ROUNDING_NANOS
        ? read.watermark() > choice.watermark()
        : read.sent() > choice.asked() + ROUNDING_NANOS && read.watermark() < choice.watermark();
  }
}
