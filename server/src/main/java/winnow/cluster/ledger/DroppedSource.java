package winnow.cluster.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.cluster.ledger.catalog.Catalog;

/**
 * Says that a table was filled from one which had this name, and has been dropped. It outlasts
 * their link in {@link TableSources}, as the catalog property {@code table/COPY/copy-of/NAME}.
 */
public record DroppedSource(long copy, String name) {
  private static final Pattern PROPERTY =
      Pattern.compile("table/([0-9]+)/copy-of/(.+)", Pattern.DOTALL);

  /** With those whose copies are gone. */
  public static List<DroppedSource> all(Catalog catalog) {
    List<DroppedSource> all = new ArrayList<>();
    for (String property : catalog.properties("table/").keySet()) {
      Matcher parts = PROPERTY.matcher(property);
      if (parts.matches()) {
        all.add(new DroppedSource(Long.parseLong(parts.group(1)), parts.group(2)));
      }
    }
    return all;
  }

  public boolean isKnownTo(Catalog catalog) {
    return catalog.properties().containsKey(property());
  }

  public CatalogCommand storing() {
    return new CatalogCommand.SetProperty(property(), "");
  }

  public CatalogCommand removal() {
    return new CatalogCommand.SetProperty(property(), null);
  }

  private String property() {
    return "table/" + copy + "/copy-of/" + name;
  }
}
