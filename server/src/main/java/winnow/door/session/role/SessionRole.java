package winnow.door.session.role;

import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.StoredRole;
import winnow.door.session.role.Roles.Role;

/**
 * Follows one session's role through the catalog's changes, by its id. A session whose name is no
 * role takes the first that gets this name. For the session's thread.
 */
public final class SessionRole {
  private Catalog seen;
  private Access access;

  /**
   * Refuses a login whose password was checked against a role that has been replaced since, and one
   * that its role does not allow at this time.
   */
  public SessionRole(Login login, LedgerState state, long wallMillis) {
    Verifier proof = login.proof();
    if (proof != null && !Roles.hasVerifier(state, login.user(), proof)) {
      throw Roles.wrongPassword(login.user());
    }
    seen = state.catalog();
    Role role = Roles.find(seen, login.user());
    WinnowException refusal = role == null ? null : refusal(role.own(), wallMillis);
    if (refusal != null) {
      throw refusal;
    }
    access =
        new Access(
            login.user(),
            role,
            role == null && proof == null,
            login.unconfirmed()
                ? new Access.Unconfirmed(Roles.storedVerifier(seen, login.user()), wallMillis)
                : null);
  }

  /** It comes after the password's check, so only one who knows that learns the reason. */
  static @Nullable WinnowException refusal(StoredRole role, long wallMillis) {
    if (role.barred()) {
      return new WinnowException(
          new SqlState("28000"), "role \"" + role.name() + "\" is not permitted to log in");
    } else if (role.validUntilMicros() != null && role.validUntilMicros() < wallMillis * 1000) {
      return new WinnowException(
          SqlState.BAD_PASSWORD,
          "the password of role \"" + role.name() + "\" has expired",
          "An admin can move its VALID UNTIL.");
    }
    return null;
  }

  public Access in(Catalog catalog) {
    if (catalog != seen) {
      seen = catalog;
      access = access.in(catalog);
    }
    return access;
  }
}
