package winnow.cluster.ledger.catalog;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.pcollections.TreePMap;
import winnow.base.row.Table;
import winnow.base.value.Identifiers;
import winnow.base.wire.Envelope;

/**
 * Reads objects from the properties that held them. KEY is a role's {@code ID/"NAME"/}.
 *
 * <pre>
 * role/NAME                       1;ID;RIGHT,...
 * password/ID/NAME                the verifier
 * member/KEY GROUP                the group's ID
 * setting/KEY VARIABLE            the value
 * grant/"RELATION"/PRIVILEGE/KEY  nothing; public may stand for KEY
 * view/NAME                       see {@link OldView}
 * kafka/NAME                      a subscription's envelope, in base 64
 * remade/NAME, table/ID/remade/…  see {@link OldTableMarks}
 * </pre>
 *
 * <p>While old entries are replayed, the properties are the truth, and the objects are read anew
 * after each. The first change by a later release removes the properties.
 */
public final class OldCatalog {
  public static final String SUBSCRIPTIONS = "kafka/";

  private static final List<String> PREFIXES =
      List.of(
          "role/", "password/", "member/", "setting/", "grant/", "view/", SUBSCRIPTIONS, "remade/");
  private static final Pattern COLUMN_MARK = Pattern.compile("(?s)table/([0-9]+)/remade/(.*)");
  private static final Envelope<StoredSubscription.Settings> SUBSCRIPTION =
      new Envelope<>("subscription", 1, StoredSubscription.Settings.class);

  private final Catalog catalog;
  private final List<CatalogItem> items = new ArrayList<>();
  private final Map<String, Long> granteesByKey = new HashMap<>(Map.of("public", Grant.EVERYONE));

  private OldCatalog(Catalog catalog) {
    this.catalog = catalog;
  }

  /** With the objects that its properties hold, and no others. */
  public static Catalog read(Catalog catalog) {
    OldCatalog old = new OldCatalog(catalog);
    old.readViews();
    old.readRoles();
    old.readGrants();
    old.readSubscriptions();
    return catalog.with(CatalogObjects.NONE.withAll(old.items).with(old.past()));
  }

  /** As {@link #read}, if any of these changed properties held objects. */
  public static Catalog readIfAmong(Collection<String> changed, Catalog catalog) {
    return changed.stream().anyMatch(OldCatalog::isOld) ? read(catalog) : catalog;
  }

  /** With objects in place of the properties that held them, if it still has any. */
  public static Catalog converted(Catalog catalog) {
    List<String> old =
        Stream.concat(PREFIXES.stream(), Stream.of("table/"))
            .flatMap(prefix -> catalog.properties(prefix).keySet().stream())
            .filter(OldCatalog::isOld)
            .toList();
    return old.isEmpty()
        ? catalog
        : read(catalog).withProperties(catalog.properties().minusAll(old));
  }

  public static StoredSubscription.Settings subscription(String text) {
    return SUBSCRIPTION.open(Base64.getDecoder().decode(text));
  }

  private static boolean isOld(String property) {
    return PREFIXES.stream().anyMatch(property::startsWith)
        || COLUMN_MARK.matcher(property).matches();
  }

  private void readViews() {
    for (OldView old : OldView.all(catalog)) {
      Map<String, View.Source> reads = new TreeMap<>();
      old.reads()
          .forEach(
              (written, source) ->
                  reads.put(written, new View.Source(relationId(source.name()), source.columns())));
      long id = relationId(old.name());
      items.add(
          new CatalogItem.OfView(
              new View(
                  id,
                  old.name(),
                  Revision.NONE,
                  old.sql(),
                  old.fields(),
                  reads,
                  old.zone(),
                  false)));
    }
  }

  private long relationId(String name) {
    Table table = catalog.tables().get(name);
    return table == null ? CatalogObject.foreignId("view/" + name) : table.id();
  }

  private void readRoles() {
    under("role/").forEach(this::readRole);
    granteesByKey.forEach(
        (key, member) ->
            under("member/" + key)
                .forEach(
                    (name, id) -> {
                      Long group = granteesByKey.get(key(id, name));
                      if (group != null) {
                        add(new Grant(Grant.Power.MEMBER, group, member));
                      }
                    }));
  }

  private void readRole(String name, String text) {
    String[] parts = text.split(";", -1);
    String key = key(parts[1], name);
    Set<Right> rights = EnumSet.allOf(Right.class);
    rights.removeIf(right -> !List.of(parts[2].split(",")).contains(right.word()));
    StoredRole role =
        StoredRole.blank(CatalogObject.foreignId("role/" + key), name)
            .withRights(rights)
            .withVerifier(catalog.properties().get("password/" + parts[1] + "/" + name))
            .withSettings(TreePMap.from(under("setting/" + key)));
    items.add(new CatalogItem.OfRole(role));
    granteesByKey.put(key, role.id());
  }

  private static String key(String id, String name) {
    return id + "/" + Identifiers.quote(name) + "/";
  }

  /** A grant to a role that has been dropped is left out. */
  private void readGrants() {
    for (String relation : Sets.union(catalog.tables().keySet(), under("view/").keySet())) {
      for (String text : OldRelations.grants(catalog, relation)) {
        String[] parts = text.split("/", 2);
        Long grantee = granteesByKey.get(parts[1]);
        if (grantee != null) {
          add(new Grant(Grant.Power.valueOf(parts[0]), relationId(relation), grantee));
        }
      }
    }
  }

  private void add(Grant grant) {
    items.add(new CatalogItem.OfGrant(grant, Revision.NONE));
  }

  private void readSubscriptions() {
    for (String text : catalog.properties(SUBSCRIPTIONS).values()) {
      StoredSubscription.Settings settings = subscription(text);
      long id = CatalogObject.foreignId(SUBSCRIPTIONS + settings.group());
      items.add(
          new CatalogItem.OfSubscription(new StoredSubscription(id, Revision.NONE, settings)));
    }
  }

  /** What the marks had refused stays refused. */
  private CatalogPast past() {
    CatalogPast past = CatalogPast.NONE;
    for (Map.Entry<String, String> mark : under("remade/").entrySet()) {
      String name = mark.getKey();
      long first = Long.parseLong(mark.getValue());
      long id = relationId(name);
      if (OldRelations.fields(catalog, name) == null) {
        past = past.with(past.names().given(name, NameHistory.GONE, 0));
      } else if (first > 0) {
        past = past.with(past.names().given(name, id, first));
        past = past.with(id, past.of(id).from(first)).changedAt(first);
      }
    }
    for (Map.Entry<String, String> mark : catalog.properties("table/").entrySet()) {
      Matcher name = COLUMN_MARK.matcher(mark.getKey());
      Table table = name.matches() ? catalog.table(Long.parseLong(name.group(1))) : null;
      if (table != null && table.indexOf(name.group(2)) >= 0) {
        long first = Long.parseLong(mark.getValue());
        RelationPast own = past.of(table.id()).withReused(table.indexOf(name.group(2)), first);
        past = past.with(table.id(), own).changedAt(first);
      } else if (table != null) {
        RelationPast own = past.of(table.id());
        past =
            past.with(
                table.id(), own.with(own.columns().given(name.group(2), NameHistory.GONE, 0)));
      }
    }
    return past;
  }

  /** Some properties, by the rest of their names. */
  private Map<String, String> under(String prefix) {
    Map<String, String> found = new TreeMap<>();
    catalog
        .properties(prefix)
        .forEach((name, value) -> found.put(name.substring(prefix.length()), value));
    return found;
  }
}
