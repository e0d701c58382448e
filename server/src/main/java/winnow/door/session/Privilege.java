package winnow.door.session;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.Relations;
import winnow.door.session.Roles.Right;
import winnow.door.session.Roles.Role;

/** What a role may do with one table or view. */
enum Privilege {
  SELECT(Right.READER),
  INSERT(Right.FEED);

  static final String EVERYONE = "public";

  /** The right that gives it on all relations. */
  final Right everywhere;

  Privilege(Right everywhere) {
    this.everywhere = everywhere;
  }

  /** A view takes no rows. */
  static List<Privilege> on(Catalog catalog, String relation) {
    return catalog.tables().containsKey(relation) ? List.of(values()) : List.of(SELECT);
  }

  /** The stored text of its grant to a role, or with null to all. */
  String grantTo(@Nullable Role role) {
    return name() + "/" + (role == null ? EVERYONE : role.key());
  }

  boolean isHeld(Catalog catalog, Role role, String relation) {
    if (role.may(everywhere)) {
      return true;
    }
    String prefix = Relations.grantPrefix(relation);
    Map<String, String> grants = catalog.properties();
    return grants.containsKey(prefix + grantTo(role))
        || grants.containsKey(prefix + grantTo(null))
        || role.groups().stream().anyMatch(group -> grants.containsKey(prefix + grantTo(group)));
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
