package winnow.cluster.ledger.catalog;

import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import winnow.base.row.Table;

/**
 * What users have defined.
 *
 * @param version the index of the last entry that changed a table, or committed a definition. Two
 *     catalogs of one version give a query the same plan.
 * @param tables by name, with the {@link #staged} ones, whose rows are stored and judged like any
 *     others. SQL sees only {@link #published}.
 * @param byId the same tables
 * @param properties small named texts that nothing refers to, such as locks and the change log
 * @param moment at which queries resolve their names. All else here is today's, whatever it is.
 */
public record Catalog(
    long version,
    TreePMap<String, Table> tables,
    TreePMap<Long, Table> byId,
    TreePMap<String, String> properties,
    CatalogObjects objects,
    PastNames.Moment moment) {
  /** Staged names begin with a zero, and so sort before this. */
  private static final String FIRST_PUBLISHED_NAME = "\1";

  public static final Catalog EMPTY = new Catalog(0, TreePMap.empty(), TreePMap.empty());

  /** Releases up to 0.5.0 stored no items. */
  record Stored(
      long version,
      TreePMap<String, Table> tables,
      TreePMap<String, String> properties,
      List<CatalogItem> items) {}

  public Catalog(
      long version, TreePMap<String, Table> tables, TreePMap<String, String> properties) {
    this(
        version,
        tables,
        index(tables.values()),
        properties,
        CatalogObjects.NONE,
        PastNames.Moment.NOW);
  }

  static Catalog fromWire(Stored stored) {
    return OldCatalog.readIfAmong(
        stored.properties.keySet(),
        new Catalog(stored.version, stored.tables, stored.properties)
            .with(CatalogObjects.NONE.withAll(stored.items)));
  }

  Stored toWire() {
    return new Stored(version, tables, properties, objects.items());
  }

  /** The table with this id, or null once it is dropped. */
  public @Nullable Table table(long id) {
    return byId.get(id);
  }

  public ClosedPeriod closedOf(long table) {
    return objects.lifetimeOf(table).closed();
  }

  public ExpiryBound floorOf(long table) {
    return objects.lifetimeOf(table).floor();
  }

  public ObjectSet<View> views() {
    return objects.views();
  }

  public ObjectSet<StoredRole> roles() {
    return objects.roles();
  }

  public GrantSet grants() {
    return objects.grants();
  }

  public ObjectSet<StoredSubscription> subscriptions() {
    return objects.subscriptions();
  }

  /** The properties whose names begin with this. */
  public SortedMap<String, String> properties(String prefix) {
    return properties.subMap(prefix, prefix + Character.MAX_VALUE);
  }

  /** What names mean to a query. */
  public PastNames names() {
    return new PastNames(this, moment);
  }

  public static boolean isStaged(Table table) {
    return table.name().compareTo(FIRST_PUBLISHED_NAME) < 0;
  }

  /** The tables that transactions have made and not yet committed. */
  public Collection<Table> staged() {
    return tables.headMap(FIRST_PUBLISHED_NAME, false).values();
  }

  public Catalog published() {
    Catalog rest = this;
    for (Table table : staged()) {
      rest = rest.without(table, version);
    }
    return rest;
  }

  /** With this table in place of any that has its id. */
  public Catalog with(Table table, long newVersion) {
    Table old = table(table.id());
    TreePMap<String, Table> others = old == null ? tables : tables.minus(old.name());
    return with(newVersion, others.plus(table.name(), table), byId.plus(table.id(), table));
  }

  public Catalog with(CatalogObjects changed) {
    return new Catalog(version, tables, byId, properties, changed, moment);
  }

  public Catalog with(View view) {
    return with(objects.withViews(views().with(view)));
  }

  public Catalog with(StoredRole role) {
    return with(objects.withRoles(roles().with(role)));
  }

  public Catalog with(GrantSet changed) {
    return with(objects.with(changed));
  }

  private Catalog with(long newVersion, TreePMap<String, Table> named, TreePMap<Long, Table> ids) {
    return new Catalog(newVersion, named, ids, properties, objects, moment);
  }

  public Catalog without(Table table, long newVersion) {
    return with(newVersion, tables.minus(table.name()), byId.minus(table.id()));
  }

  /** Null removes the property. */
  public Catalog withProperty(String name, @Nullable String value) {
    return withProperties(value == null ? properties.minus(name) : properties.plus(name, value));
  }

  public Catalog withProperties(TreePMap<String, String> changed) {
    return new Catalog(version, tables, byId, changed, objects, moment);
  }

  public Catalog at(long newVersion) {
    return with(newVersion, tables, byId);
  }

  /** For queries at this moment. The version must tell it from all other catalogs and moments. */
  public Catalog at(long newVersion, PastNames.Moment read) {
    return new Catalog(newVersion, tables, byId, properties, objects, read);
  }

  private static TreePMap<Long, Table> index(Collection<Table> tables) {
    TreePMap<Long, Table> byId = TreePMap.empty();
    for (Table table : tables) {
      byId = byId.plus(table.id(), table);
    }
    return byId;
  }
}
