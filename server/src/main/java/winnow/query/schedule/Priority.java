package winnow.query.schedule;

import java.util.Locale;
import java.util.Map;

/** How much of a busy node a session's queries get, against those of other sessions. */
public enum Priority {
  LOW(1),
  NORMAL(8),
  HIGH(64);

  public static final String SETTING = "winnow.priority";

  final int weight;

  Priority(int weight) {
    this.weight = weight;
  }

  /** The one that a session's settings name. */
  public static Priority of(Map<String, String> settings) {
    return valueOf(settings.getOrDefault(SETTING, "normal").toUpperCase(Locale.ROOT));
  }

  /** The next one down, or the lowest. */
  public Priority lower() {
    return this == HIGH ? NORMAL : LOW;
  }

  /** Settings that name only this. */
  public Map<String, String> asSettings() {
    return Map.of(SETTING, word());
  }

  /** Its value as a setting. */
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
