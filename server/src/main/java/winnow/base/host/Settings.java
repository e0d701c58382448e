package winnow.base.host;

import java.util.Map;

/** Values given with {@code --set name=value}. */
public record Settings(Map<String, String> values) {
  public static final Settings DEFAULTS = new Settings(Map.of());

  public Settings {
    values = Map.copyOf(values);
  }

  public long getLong(Setting setting) {
    return getLong(setting, setting.usual().orElseThrow());
  }

  public long getLong(Setting setting, long fallback) {
    String value = values.get(setting.key());
    return value == null ? fallback : Long.parseLong(value);
  }

  public int getInt(Setting setting) {
    return Math.toIntExact(getLong(setting));
  }

  public int getInt(Setting setting, int fallback) {
    return Math.toIntExact(getLong(setting, fallback));
  }
}
