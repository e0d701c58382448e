package winnow.cluster.ledger;

import java.util.List;
import java.util.Set;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.cluster.ledger.catalog.Grant;
import winnow.cluster.ledger.catalog.GrantSet;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.Revision;
import winnow.cluster.ledger.catalog.Right;
import winnow.cluster.ledger.catalog.StoredRole;

/** Changes to roles and grants. */
public sealed interface RoleCommand extends ObjectCommand {
  /** Makes a role, or replaces the one with its id. Its premises see to it that nothing is lost. */
  record PutRole(StoredRole role) implements RoleCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      return catalog.with(role.as(role.id(), revision));
    }
  }

  /** Gives a cluster that has no role its first, whose id is this entry's index. */
  record PutFirstRole(StoredRole role) implements RoleCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      return catalog.roles().byId().isEmpty()
          ? catalog.with(role.as(revision.version(), revision))
          : catalog;
    }
  }

  /** It changes nothing else, so a user who keeps changing a password cannot hold off a REVOKE. */
  record SetRights(long role, Set<Right> rights) implements RoleCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      StoredRole old = find(catalog, role);
      return old.rights().equals(rights)
          ? catalog
          : catalog.with(old.withRights(rights).as(role, revision));
    }
  }

  /** Its grants and memberships go with it, also those that were made since its statement ran. */
  record RemoveRole(long role) implements RoleCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      return catalog
          .with(catalog.objects().withRoles(catalog.roles().without(role)))
          .with(catalog.grants().withoutAllOf(role));
    }
  }

  record AddGrants(List<Grant> grants) implements RoleCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      GrantSet all = catalog.grants();
      for (Grant grant : grants) {
        if (grant.grantee() != Grant.EVERYONE) {
          find(catalog, grant.grantee());
        }
        requireTarget(catalog, grant);
        all = all.with(grant, revision);
      }
      return catalog.with(all);
    }
  }

  record RemoveGrants(List<Grant> grants) implements RoleCommand {
    @Override
    public Catalog change(Catalog catalog, Revision revision) {
      grants.forEach(grant -> requireTarget(catalog, grant));
      return catalog.with(catalog.grants().without(grants));
    }
  }

  private static void requireTarget(Catalog catalog, Grant grant) {
    if (grant.power() == Grant.Power.MEMBER) {
      find(catalog, grant.target());
    } else {
      Relations.requireName(catalog, grant.target());
    }
  }

  private static StoredRole find(Catalog catalog, long id) {
    StoredRole role = catalog.roles().get(id);
    if (role == null) {
      throw new WinnowException(
          Conflicts.CONFLICT, "another connection dropped the role meanwhile", "Try again.");
    }
    return role;
  }
}
