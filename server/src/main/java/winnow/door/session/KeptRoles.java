package winnow.door.session;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.pcollections.TreePMap;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.CatalogCommand.SetProperty;
import winnow.cluster.ledger.Relations;
import winnow.door.session.Roles.Role;

/**
 * The roles that a restore leaves as the new cluster has them, so that it locks nobody out. They
 * keep their ids, rights and passwords, and take over all else of their namesakes in the backup.
 */
final class KeptRoles {
  private final Catalog saved;
  private final Map<String, Role> kept = new HashMap<>();
  private final Map<String, String> properties;

  private KeptRoles(Map<String, String> ofBackup) {
    saved = new Catalog(0, TreePMap.empty(), TreePMap.from(ofBackup));
    properties = new TreeMap<>(ofBackup);
  }

  /** Which properties to restore in place of a backup's. */
  static Map<String, String> in(Map<String, String> ofBackup, Catalog now, Set<String> names) {
    KeptRoles roles = new KeptRoles(ofBackup);
    for (String name : names) {
      Role old = Roles.find(roles.saved, name);
      Role present = Roles.find(now, name);
      if (old != null && present != null) {
        roles.keep(old, present);
      }
    }
    roles.moveMemberships();
    return roles.properties;
  }

  private void keep(Role old, Role present) {
    kept.put(old.name(), present);
    set(old.remove());
    set(old.storePassword(null));
    Roles.settings(saved, old.name())
        .forEach(
            (variable, value) -> {
              set(old.storeSetting(variable, null));
              set(present.storeSetting(variable, value));
            });
    for (Privilege privilege : Privilege.values()) {
      String suffix = "/" + privilege.grantTo(old);
      Relations.properties(saved, "grant/")
          .forEach(
              (name, value) -> {
                if (name.endsWith(suffix)) {
                  String relation = name.substring(0, name.length() - suffix.length());
                  properties.remove(name);
                  properties.put(relation + "/" + privilege.grantTo(present), value);
                }
              });
    }
  }

  private void moveMemberships() {
    for (Role member : Roles.all(saved)) {
      for (Role group : Roles.groupsOf(saved, member)) {
        set(member.storeGroup(group, false));
        set(restored(member).storeGroup(restored(group), true));
      }
    }
  }

  private Role restored(Role old) {
    return kept.getOrDefault(old.name(), old);
  }

  private void set(SetProperty property) {
    properties.compute(property.name(), (_, _) -> property.value());
  }
}
