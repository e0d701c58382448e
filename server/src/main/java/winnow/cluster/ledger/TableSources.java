package winnow.cluster.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Which tables were filled from which, so that a later transaction can check a swap. Each pair is
 * the catalog property {@code table/COPY/table/SOURCE/copied}, whose value is a watermark.
 */
public final class TableSources {
  private static final Pattern NAME = Pattern.compile("table/([0-9]+)/table/([0-9]+)/copied");

  /** The copy may lack any row of the source from the watermark on. Both are tables' ids. */
  public record Link(long copy, long source, long watermark) {
    public CatalogCommand storing() {
      return new CatalogCommand.SetProperty(name(), Long.toString(watermark));
    }

    public CatalogCommand removal() {
      return new CatalogCommand.SetProperty(name(), null);
    }

    public boolean isKnownTo(Catalog catalog) {
      return catalog.properties().containsKey(name());
    }

    /** The same for all links between these two tables. */
    public String name() {
      return "table/" + copy + "/table/" + source + "/copied";
    }
  }

  private TableSources() {}

  static boolean owns(String property) {
    return NAME.matcher(property).matches();
  }

  /** With those whose tables are gone. */
  public static List<Link> all(Catalog catalog) {
    return under(catalog, "table/");
  }

  public static List<Link> of(Catalog catalog, long copy) {
    return under(catalog, "table/" + copy + "/");
  }

  private static List<Link> under(Catalog catalog, String prefix) {
    List<Link> links = new ArrayList<>();
    catalog
        .properties(prefix)
        .forEach(
            (name, watermark) -> {
              Matcher ids = NAME.matcher(name);
              if (ids.matches()) {
                links.add(
                    new Link(
                        Long.parseLong(ids.group(1)),
                        Long.parseLong(ids.group(2)),
                        Long.parseLong(watermark)));
              }
            });
    return links;
  }
}
