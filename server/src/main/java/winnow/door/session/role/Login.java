package winnow.door.session.role;

import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Right;

/**
 * Who is connected.
 *
 * @param proof what the password was checked against. It is null on a node without passwords, where
 *     a name that is no role may do anything.
 * @param unconfirmed whether the proof may be outdated, since no majority answered. The session
 *     then has rights only while that is its role's password, and the role may log in.
 */
public record Login(String user, @Nullable Verifier proof, boolean unconfirmed) {
  public Login(String user, @Nullable Verifier proof) {
    this(user, proof, false);
  }

  public boolean isAdminIn(Catalog catalog) {
    Roles.Role role = Roles.find(catalog, user);
    return role == null ? proof == null : role.may(Right.ADMIN);
  }

  /** The error for a password that does not match the proof. */
  public WinnowException refusal(WinnowException wrongPassword) {
    return unconfirmed
        ? new WinnowException(
            SqlState.UNAVAILABLE,
            "this node does not know that password, and reaches no majority to ask for a newer one",
            "Try another node.")
        : wrongPassword;
  }
}
