package winnow.door.session.role;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Catalog;

/**
 * The labels of metrics as one role may see them. A table, role or subscription that listings keep
 * from it has an empty label, and series that then look alike are added up.
 *
 * @param shown the catalog as listings show it to the role
 */
public record ShownLabels(Catalog shown) {
  private static final Pattern LABEL = Pattern.compile("(\\w+)=\"((?:[^\"\\\\]|\\\\.)*+)\"");

  public static ShownLabels of(Login login, LedgerState state, long wallMillis) {
    Catalog catalog = state.catalog();
    return new ShownLabels(new SessionRole(login, state, wallMillis).in(catalog).shown(catalog));
  }

  public String value(String label, String value) {
    boolean listed =
        switch (label) {
          case "table" -> shown.tables().containsKey(value);
          case "role" -> Roles.find(shown, value) != null;
          case "subscription" -> false;
          default -> true;
        };
    return listed || seesAll() ? value : "";
  }

  /** Of Prometheus's text format. */
  public String scrape(String whole) {
    if (seesAll()) {
      return whole;
    }
    Map<String, String> series = new LinkedHashMap<>();
    for (String line : Splitter.on('\n').omitEmptyStrings().split(whole)) {
      int end = line.startsWith("#") ? line.length() : Math.max(0, line.lastIndexOf(' '));
      String name = LABEL.matcher(line.substring(0, end)).replaceAll(this::replacement);
      series.merge(
          name,
          line.substring(end),
          (a, b) -> " " + (Double.parseDouble(a) + Double.parseDouble(b)));
    }
    return series.entrySet().stream()
        .map(one -> one.getKey() + one.getValue() + "\n")
        .collect(joining());
  }

  private String replacement(MatchResult label) {
    boolean hidden = value(label.group(1), label.group(2).translateEscapes()).isEmpty();
    return hidden ? "$1=\"\"" : "$0";
  }

  /** Whether its role has a right on all tables. */
  public boolean seesAll() {
    return !shown.properties().containsKey(Access.PARTIAL);
  }
}
