package winnow.door.backup;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.CatalogItem;
import winnow.cluster.ledger.catalog.CatalogObject;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.StoredRole;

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
   * @param keptRoles those that stay as the new cluster has them, so that nobody is locked out.
   *     They take over the settings, grants and groups of their namesakes.
   */
  static List<CatalogItem> items(String backup, Catalog saved, Catalog now, Set<String> keptRoles) {
    Map<Long, Long> ids = new HashMap<>();
    for (String name : Relations.names(saved)) {
      ids.computeIfAbsent(Relations.requireId(saved, name), _ -> Relations.id(now, name));
    }
    Catalog kept = saved;
    for (String name : keptRoles) {
      StoredRole old = saved.roles().get(name);
      StoredRole present = now.roles().get(name);
      if (old != null && present != null) {
        ids.put(old.id(), present.id());
        StoredRole both = present.withSettings(present.settings().plusAll(old.settings()));
        kept = kept.with(both.as(old.id(), present.revision()));
      }
    }
    LongUnaryOperator newId =
        id -> ids.computeIfAbsent(id, _ -> CatalogObject.foreignId(backup + "/" + id));
    return kept.objects().items().stream().map(item -> item.withIds(newId)).toList();
  }
}
