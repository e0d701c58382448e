package winnow.base.host;

import java.util.Map;

/** Values given with {@code --set name=value}. Each part reads its own, with its own default. */
public record Settings(Map<String, String> values) {
  public static final Settings DEFAULTS = new Settings(Map.of());

  public Settings {
    values = Map.copyOf(values);
  }

  public long getLong(String name, long fallback) {
    String value = values.get(name);
    return value == null ? fallback : Long.parseLong(value);
  }

  public int getInt(String name, int fallback) {
    return Math.toIntExact(getLong(name, fallback));
  }
}
