package winnow.cluster.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.catalog.Catalog;

/**
 * Which tables were filled from which, so that a later transaction can check a swap. Each pair is
 * the catalog property {@code table/COPY/table/SOURCE/copied}, whose value is a watermark.
 */
public final class TableSources {
  private static final Pattern NAME = Pattern.compile("table/([0-9]+)/table/([0-9]+)/copied");
  private static final String DOUBT = Long.toString(Link.IN_DOUBT);
  private static final int LEVEL_OF_DOUBT = 3;

  /** The copy may lack any row of the source from the watermark on. Both are tables' ids. */
  public record Link(long copy, long source, long watermark) {
    /** Below all rows, so that a release which knows no doubt refuses the swap as well. */
    private static final long IN_DOUBT = -1;

    /** For a copy whose keys may have other winners than in the source. No later row mends that. */
    public Link doubted() {
      return new Link(copy, source, IN_DOUBT);
    }

    public boolean isInDoubt() {
      return watermark == IN_DOUBT;
    }

    public CatalogCommand storing() {
      return new CatalogCommand.SetProperty(name(), Long.toString(watermark));
    }

    public CatalogCommand removal() {
      return new CatalogCommand.SetProperty(name(), null);
    }

    /** The catalog's link between these two tables. */
    public @Nullable Link storedIn(Catalog catalog) {
      String stored = catalog.properties().get(name());
      return stored == null ? null : new Link(copy, source, Long.parseLong(stored));
    }

    /** That the link between these two tables is still the catalog's. */
    public Premise unchangedSince(Catalog catalog) {
      return Premise.property(
          "what the table has copied", name(), catalog.properties().get(name()));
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

  /**
   * Whether the property is a link in doubt, which a copy from another connection must not clear.
   */
  static boolean staysInDoubt(LedgerState state, String property) {
    return state.releases().level() >= LEVEL_OF_DOUBT
        && DOUBT.equals(state.catalog().properties().get(property))
        && owns(property);
  }

  /** Puts all links in doubt, since the release that made them did not look at the winners. */
  public static Catalog allInDoubt(Catalog catalog) {
    Catalog marked = catalog;
    for (Link link : all(catalog)) {
      marked = marked.withProperty(link.name(), DOUBT);
    }
    return marked;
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
