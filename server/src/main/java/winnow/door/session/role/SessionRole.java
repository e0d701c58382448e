package winnow.door.session.role;

import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.LedgerState;
import winnow.door.session.Session;
import winnow.door.session.role.Roles.Role;

/**
 * Follows one session's role through the catalog's changes, by its id. A session whose name is no
 * role takes the first that gets this name. For the session's thread.
 */
public final class SessionRole {
  private Catalog seen;
  private Access access;

  /** Refuses a login whose password was checked against a role that has been replaced since. */
  public SessionRole(Session.Login login, LedgerState state) {
    Verifier proof = login.proof();
    if (proof != null && !Roles.hasVerifier(state, login.user(), proof)) {
      throw Roles.wrongPassword(login.user());
    }
    seen = state.catalog();
    Role role = Roles.find(seen, login.user());
    access =
        new Access(
            login.user(),
            role,
            role == null && proof == null,
            login.unconfirmed() ? Roles.storedVerifier(seen, login.user()) : null);
  }

  public Access in(Catalog catalog) {
    if (catalog != seen) {
      seen = catalog;
      access = access.in(catalog);
    }
    return access;
  }
}
