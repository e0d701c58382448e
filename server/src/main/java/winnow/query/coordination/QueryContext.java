package winnow.query.coordination;

import java.time.ZoneId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Catalog;

/**
 * What one execution sees.
 *
 * @param watermark the state's, or a lower one for {@code as_of} and transactions
 * @param nowMicros the value of {@code now()}
 * @param statementMicros the value of {@code statement_timestamp()}
 * @param settings the session's, by lower-case name, with {@code current_user}
 * @param shown gives the part of the catalog that listings may show to this user
 * @param mayRead tells by its id whether this user may read a table whole
 * @param move is asked before the first row whether the query may read at a later watermark, which
 *     a state has reached, and the query then does. Null if its watermark is fixed.
 */
public record QueryContext(
    LedgerState state,
    long watermark,
    ZoneId zone,
    long nowMicros,
    long statementMicros,
    Map<String, String> settings,
    UnaryOperator<Catalog> shown,
    LongPredicate mayRead,
    @Nullable BiPredicate<LedgerState, Long> move) {
  /**
   * While this setting is off, a lower bound on {@code _seq} is a filter like any other, and {@code
   * keys.*} lists what is left.
   */
  public static final String CHECK_POSITIONS = "winnow.check_positions";

  public QueryContext(
      LedgerState state,
      long watermark,
      ZoneId zone,
      long nowMicros,
      Map<String, String> settings) {
    this(
        state,
        watermark,
        zone,
        nowMicros,
        nowMicros,
        settings,
        UnaryOperator.identity(),
        _ -> true,
        null);
  }

  public boolean usesCache() {
    String setting = settings.getOrDefault("winnow.cache", "on");
    return !(setting.equalsIgnoreCase("off") || setting.equalsIgnoreCase("false"));
  }

  public boolean checksPositions() {
    return !"off".equals(settings.get(CHECK_POSITIONS));
  }

  public QueryContext withoutCache() {
    Map<String, String> changed = new HashMap<>(settings);
    changed.put("winnow.cache", "off");
    return new QueryContext(
        state, watermark, zone, nowMicros, statementMicros, changed, shown, mayRead, move);
  }

  /** The same at a later state's watermark, or this if it has to stay. */
  public QueryContext movedTo(LedgerState later) {
    return movedTo(later, later.watermark());
  }

  /** The same for any watermark that the state has reached. */
  public QueryContext movedTo(LedgerState later, long to) {
    return to > watermark && move != null && move.test(later, to)
        ? new QueryContext(
            later, to, zone, nowMicros, statementMicros, settings, shown, mayRead, move)
        : this;
  }
}
