package winnow.cluster.ledger.catalog;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The latest statements that changed tables, views and roles. Each is the catalog property {@code
 * log/NUMBER}, which the entry that makes the change writes too.
 */
public final class ChangeLog {
  /** Every node holds them all in memory. */
  static final int MAX_LINES = 10_000;

  private static final String PREFIX = "log/";
  private static final int DIGITS = 18;
  private static final char SEPARATOR = 0;

  /** Lines are numbered from 1. */
  public record Line(long number, long millis, String role, String statement) {}

  private ChangeLog() {}

  public static List<Line> lines(Catalog catalog) {
    List<Line> lines = new ArrayList<>();
    catalog
        .properties(PREFIX)
        .forEach(
            (name, text) -> {
              List<String> parts = Splitter.on(SEPARATOR).limit(3).splitToList(text);
              lines.add(
                  new Line(number(name), Long.parseLong(parts.get(0)), parts.get(1), parts.get(2)));
            });
    return lines;
  }

  /** Whether no line has had to make room. */
  public static boolean isWhole(Catalog catalog) {
    return lastNumber(catalog) <= MAX_LINES;
  }

  public static Catalog without(Catalog catalog) {
    return catalog.withProperties(
        catalog.properties().minusAll(catalog.properties(PREFIX).keySet()));
  }

  /**
   * The properties that put a backup's lines after a cluster's own. Those that an interrupted
   * restore has already put there are left out.
   */
  public static Map<String, String> toAppend(Catalog saved, Catalog now) {
    Multiset<String> present = HashMultiset.create(now.properties(PREFIX).values());
    Map<String, String> missing = new TreeMap<>();
    long last = lastNumber(now);
    for (Map.Entry<String, String> line : saved.properties(PREFIX).entrySet()) {
      if (!present.remove(line.getValue())) {
        last = Math.max(last + 1, number(line.getKey()));
        missing.put(name(last), line.getValue());
      }
    }
    return missing;
  }

  public static Catalog add(Catalog catalog, long millis, String role, String statement) {
    long number = lastNumber(catalog) + 1;
    return catalog
        .withProperty(name(number - MAX_LINES), null)
        .withProperty(
            name(number), Long.toString(millis) + SEPARATOR + role + SEPARATOR + statement);
  }

  private static long lastNumber(Catalog catalog) {
    String last = catalog.properties().floorKey(name(Long.MAX_VALUE));
    return last != null && last.startsWith(PREFIX) ? number(last) : 0;
  }

  private static String name(long number) {
    return PREFIX + Strings.padStart(Long.toString(number), DIGITS, '0');
  }

  private static long number(String name) {
    return Long.parseLong(name.substring(PREFIX.length()));
  }
}
