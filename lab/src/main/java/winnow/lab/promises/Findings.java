package winnow.lab.promises;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The promises that a run broke, with the first few cases of each. */
final class Findings {
  private static final int CASES_KEPT = 5;

  /** Each is explained in docs/testing/promises.md. */
  enum Promise {
    ACKNOWLEDGED_ROWS_SURVIVE,
    NO_INVENTED_ROWS,
    REFUSED_WRITES_STORE_NOTHING,
    STATEMENTS_ARE_ATOMIC,
    TRANSACTIONS_SHOW_WHOLE,
    FIRST_ROW_WINS,
    NO_KEY_WINS_TWICE,
    EXPIRY_IS_EXACT,
    CLOSED_STAYS_CLOSED,
    EARLIER_WRITES_COME_FIRST,
    SEQUENCE_HAS_NO_GAPS,
    READS_MATCH_THEIR_WATERMARK,
    LATEST_ROWS_MATCH,
    WATERMARKS_NEVER_FALL,
    PINNED_WATERMARKS_HOLD,
    OWN_WRITES_ARE_READ,
    FRESH_READS_MISS_NOTHING,
    TIMES_GIVE_THEIR_WATERMARK,
    READABLE_WITHIN_FIVE_SECONDS,
    A_MAJORITY_SERVES,
    A_MINORITY_REFUSES,
    NO_ERROR_WITHOUT_A_FAULT,
    ERRORS_SAY_WHETHER_TO_RETRY,
    CHANGES_ARE_OBEYED,
    BACKUPS_RESTORE,
    VERIFY_AGREES,
    NO_NODE_STOPS,
    THE_CLUSTER_RECOVERS,
    THE_TABLE_CAN_BE_READ
  }

  private final Map<Promise, List<String>> cases = new EnumMap<>(Promise.class);
  private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);

  synchronized void broke(Promise promise, String how) {
    if (counts.merge(promise, 1L, Long::sum) <= CASES_KEPT) {
      cases.computeIfAbsent(promise, _ -> new ArrayList<>()).add(how);
    }
  }

  Set<Promise> broken() {
    return counts.keySet();
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    cases.forEach(
        (promise, kept) -> {
          text.append("BROKEN %s (%d times)%n".formatted(promise, counts.get(promise)));
          kept.forEach(how -> text.append("    ").append(how).append('\n'));
        });
    return text.isEmpty() ? "No promise was broken.\n" : text.toString();
  }
}
