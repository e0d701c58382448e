package winnow.door.backup;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.CatalogItem;
import winnow.cluster.ledger.catalog.CatalogObject;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.Right;
import winnow.cluster.ledger.catalog.StoredRole;
import winnow.door.session.role.Roles;

/**
 * Gives a backup's objects the ids that they have in a new cluster. The same ones result if a
 * restore is run again.
 */
final class RestoredIds {
  private RestoredIds() {}

  /**
   * The items to restore.
   *
   * @param now has the backup's tables already
   * @param restorer it and the first admin stay as the new cluster has them, so that nobody is
   *     locked out. They take over the settings, grants and groups of their namesakes.
   */
  static List<CatalogItem> items(String backup, Catalog saved, Catalog now, String restorer) {
    Map<Long, Long> ids = new HashMap<>();
    for (String name : Relations.names(saved)) {
      ids.computeIfAbsent(Relations.requireId(saved, name), _ -> Relations.id(now, name));
    }
    Catalog kept = saved;
    for (String name : Set.copyOf(List.of(Roles.FIRST_ADMIN, restorer))) {
      StoredRole old = saved.roles().get(name);
      StoredRole present = now.roles().get(name);
      if (old != null && present != null) {
        ids.put(old.id(), present.id());
        StoredRole both = present.withSettings(present.settings().plusAll(old.settings()));
        kept = kept.with(both.as(old.id(), present.revision()));
      } else if (old != null && name.equals(restorer)) {
        // Without secrets a name that is no role's may log in, and is an admin.
        Set<Right> rights = Sets.union(old.rights(), Set.of(Right.ADMIN));
        kept = kept.with(old.withBarred(false).withValidUntil(null).withRights(rights));
      }
    }
    LongUnaryOperator newId =
        id -> ids.computeIfAbsent(id, _ -> CatalogObject.foreignId(backup + "/" + id));
    return kept.objects().items().stream().map(item -> item.withIds(newId)).toList();
  }
}
