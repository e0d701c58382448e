package winnow.query.plan;

import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import winnow.base.row.Batch;

/**
 * What a plan's expressions learn only when it runs.
 *
 * @param arguments one row, with a column for each parameter
 * @param zone the session's time zone, as a {@link java.time.ZoneId}'s id
 * @param settings the session's, by lower-case name, with {@code current_user}
 */
public record Bindings(
    Batch arguments,
    long watermark,
    String zone,
    long nowMicros,
    long statementMicros,
    Map<String, String> settings) {
  public static final Bindings NONE = ofSettings(Map.of());

  public static Bindings ofSettings(Map<String, String> settings) {
    return new Bindings(new Batch(1, List.of()), 0, ZoneOffset.UTC.getId(), 0, 0, settings);
  }

  public Bindings withSettings(Map<String, String> others) {
    return new Bindings(arguments, watermark, zone, nowMicros, statementMicros, others);
  }
}
