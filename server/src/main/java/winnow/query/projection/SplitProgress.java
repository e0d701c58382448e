package winnow.query.projection;

import java.util.HashMap;
import java.util.Map;
import winnow.base.row.SqlState;

/** How one slice's {@link SplitStep}s have lately gone. For the keeper's loop. */
final class SplitProgress {
  private static final int MOST_STRETCHES = 128;

  /** A step that found no memory is tried again with this part of its stretches. */
  private static final int SHORTER = 4;

  /**
   * A splitter that is outrun so often in a row is gone round for a while, since every step would
   * wait for it. Under load any is outrun now and then, and the stretches of one that only some
   * slices go round are read twice.
   */
  private static final int TELLING_OUTRUNS = 4;

  private static final long OUTRUN_MILLIS = 30_000;

  /** How long their answers have lately taken. */
  long answerMillis;

  /** By node, until when they go round it. */
  private final Map<Integer, Long> outrunUntilMillis = new HashMap<>();

  /** By node, how often it has been outrun since it last answered first. */
  private final Map<Integer, Integer> outruns = new HashMap<>();

  private final Failing failing = new Failing();
  private int mostStretches = MOST_STRETCHES;

  void noteAnswer(int node) {
    outruns.remove(node);
  }

  void noteOutrun(int node, long nowMillis) {
    if (outruns.merge(node, 1, Integer::sum) >= TELLING_OUTRUNS) {
      outrunUntilMillis.put(node, nowMillis + OUTRUN_MILLIS);
    }
  }

  boolean goesRound(int node, long nowMillis) {
    return nowMillis < outrunUntilMillis.getOrDefault(node, Long.MIN_VALUE);
  }

  int mostStretches() {
    return mostStretches;
  }

  boolean isFailing() {
    return failing.error() != null;
  }

  boolean isResting(long nowMillis) {
    return failing.isResting(nowMillis);
  }

  void noteSuccess(long nowMillis) {
    failing.clear(nowMillis);
    mostStretches = Math.min(MOST_STRETCHES, mostStretches + 1);
  }

  /**
   * Says whether the splitters are worth asking again. Overload fails the steps of all slices at
   * once, and it would be many times worse if each then asked the holders itself.
   *
   * @param stretches how many the step had
   * @param patienceMillis for how long they may all fail
   */
  boolean noteFailure(SqlState error, int stretches, long nowMillis, long patienceMillis) {
    failing.note(error, nowMillis);
    boolean mayPass = error.equals(SqlState.UNAVAILABLE);
    if (error.equals(SqlState.OUT_OF_MEMORY)) {
      mostStretches = Math.clamp(stretches / SHORTER, 1, mostStretches);
      mayPass = stretches > 1;
    }
    if (mayPass && failing.millis(nowMillis) < patienceMillis) {
      return true;
    }
    failing.endRest();
    return false;
  }
}
