package winnow.cluster.ledger.catalog;

import java.util.ArrayList;
import java.util.List;
import org.pcollections.TreePMap;

/** All that users have defined besides tables, and the past of all names. */
public record CatalogObjects(
    ObjectSet<View> views,
    ObjectSet<StoredRole> roles,
    GrantSet grants,
    ObjectSet<StoredSubscription> subscriptions,
    CatalogPast past,
    TreePMap<Long, TableLifetime> lifetimes) {
  public static final CatalogObjects NONE =
      new CatalogObjects(
          ObjectSet.of(List.of()),
          ObjectSet.of(List.of()),
          GrantSet.NONE,
          ObjectSet.of(List.of()),
          CatalogPast.NONE,
          TreePMap.empty());

  /** The form in which snapshots and backups hold them. */
  public List<CatalogItem> items() {
    List<CatalogItem> items = new ArrayList<>();
    views.all().forEach(view -> items.add(new CatalogItem.OfView(view)));
    roles.all().forEach(role -> items.add(new CatalogItem.OfRole(role)));
    grants.byTarget().forEach((grant, made) -> items.add(new CatalogItem.OfGrant(grant, made)));
    subscriptions.all().forEach(one -> items.add(new CatalogItem.OfSubscription(one)));
    past.names().byName().forEach((name, all) -> items.add(new CatalogItem.OfName(name, all)));
    past.relations().forEach((id, own) -> items.add(new CatalogItem.OfRelation(id, own)));
    lifetimes.forEach((id, own) -> items.add(new CatalogItem.OfLifetime(id, own)));
    if (past.oldRows() != null) {
      items.add(new CatalogItem.OfOldRows(past.oldRows()));
    }
    if (past.forgotten() != null) {
      items.add(new CatalogItem.OfForgottenNames(past.forgotten()));
    }
    items.add(new CatalogItem.LastChange(past.lastChange()));
    return items;
  }

  /** With these items in place of any that have their ids or names. */
  public CatalogObjects withAll(List<CatalogItem> items) {
    CatalogObjects all = this;
    for (CatalogItem item : items) {
      all = all.with(item);
    }
    return all;
  }

  private CatalogObjects with(CatalogItem item) {
    return switch (item) {
      case CatalogItem.OfView one -> withViews(views.with(one.view()));
      case CatalogItem.OfRole one -> with(one.role());
      case CatalogItem.OfGrant one -> with(grants.with(one.grant(), one.revision()));
      case CatalogItem.OfSubscription one ->
          withSubscriptions(subscriptions.with(one.subscription()));
      case CatalogItem.OfName one -> with(past.with(past.names().with(one.name(), one.meanings())));
      case CatalogItem.OfRelation one -> with(past.with(one.id(), one.past()));
      case CatalogItem.OfLifetime one -> with(one.table(), one.lifetime());
      case CatalogItem.OfOldRows one -> with(past.with(one.rows()));
      case CatalogItem.OfForgottenNames one -> with(past.with(one.names()));
      case CatalogItem.LastChange one -> with(past.changedAt(one.watermark()));
    };
  }

  /** Another role of its name goes, with its grants. */
  private CatalogObjects with(StoredRole role) {
    StoredRole old = roles.get(role.name());
    return with(old == null || old.id() == role.id() ? grants : grants.withoutAllOf(old.id()))
        .withRoles(roles.with(role));
  }

  public TableLifetime lifetimeOf(long table) {
    return lifetimes.getOrDefault(table, TableLifetime.ENDLESS);
  }

  public CatalogObjects with(long table, TableLifetime changed) {
    var all =
        changed.equals(TableLifetime.ENDLESS)
            ? lifetimes.minus(table)
            : lifetimes.plus(table, changed);
    return new CatalogObjects(views, roles, grants, subscriptions, past, all);
  }

  public CatalogObjects with(GrantSet changed) {
    return new CatalogObjects(views, roles, changed, subscriptions, past, lifetimes);
  }

  public CatalogObjects with(CatalogPast changed) {
    return new CatalogObjects(views, roles, grants, subscriptions, changed, lifetimes);
  }

  public CatalogObjects withViews(ObjectSet<View> changed) {
    return new CatalogObjects(changed, roles, grants, subscriptions, past, lifetimes);
  }

  public CatalogObjects withRoles(ObjectSet<StoredRole> changed) {
    return new CatalogObjects(views, changed, grants, subscriptions, past, lifetimes);
  }

  public CatalogObjects withSubscriptions(ObjectSet<StoredSubscription> changed) {
    return new CatalogObjects(views, roles, grants, changed, past, lifetimes);
  }
}
