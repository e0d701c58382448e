package winnow.door.session.role;

import java.util.List;
import java.util.stream.Stream;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Grant;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.Right;
import winnow.cluster.ledger.catalog.StoredRole;
import winnow.door.session.role.Roles.Role;

/** What a role may do with one table or view. */
public enum Privilege {
  SELECT(Grant.Power.SELECT, Right.READER),
  INSERT(Grant.Power.INSERT, Right.FEED);

  public static final String EVERYONE = "public";

  public final Grant.Power power;

  /** The right that gives it on all relations. */
  public final Right everywhere;

  Privilege(Grant.Power power, Right everywhere) {
    this.power = power;
    this.everywhere = everywhere;
  }

  /** A view takes no rows. */
  public static List<Privilege> on(Catalog catalog, String relation) {
    return catalog.tables().containsKey(relation) ? List.of(values()) : List.of(SELECT);
  }

  public boolean isHeld(Catalog catalog, Role role, String relation) {
    if (role.may(everywhere)) {
      return true;
    }
    Long target = Relations.id(catalog, relation);
    return target != null
        && Stream.concat(Stream.of(Grant.EVERYONE), role.withGroups().map(StoredRole::id))
            .anyMatch(grantee -> catalog.grants().has(new Grant(power, target, grantee)));
  }

  WinnowException denied(String user, String relation) {
    return new WinnowException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "permission denied for relation \"%s\": role \"%s\" may not %s"
            .formatted(relation, user, this == SELECT ? "read it" : "write rows to it"),
        "An admin can GRANT %s ON %s TO %s."
            .formatted(this, Identifiers.quote(relation), Identifiers.quote(user)));
  }
}
