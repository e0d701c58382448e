package winnow.query.projection;

import java.util.HashMap;
import java.util.Map;
import winnow.base.row.SqlState;

/** How one slice's {@link SplitStep}s have lately gone. For the keeper's loop. */
final class SplitProgress {
  private static final int MOST_STRETCHES = 128;

  /** A step that found no memory is tried again with this part of its stretches. */
  private static final int SHORTER = 4;

  /** How long their answers have lately taken. */
  long answerMillis;

  /** By node, until when they go round it. */
  final Map<Integer, Long> outrunUntilMillis = new HashMap<>();

  private final Failing failing = new Failing();
  private int mostStretches = MOST_STRETCHES;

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
