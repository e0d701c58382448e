package winnow.door.session.role;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.CatalogObjects;
import winnow.cluster.ledger.catalog.ChangeLog;
import winnow.cluster.ledger.catalog.Grant;
import winnow.cluster.ledger.catalog.ObjectSet;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.Right;
import winnow.cluster.ledger.catalog.StoredRole;
import winnow.door.session.role.Roles.Role;

/**
 * What one connection may do with tables and views. Safe from any thread.
 *
 * @param known the role that it has now
 * @param needsNoRole whether it may do anything, as a name that is no role may without passwords
 * @param onlyWith if not null, the role is its own only while it would have allowed this login
 */
public record Access(
    String user, @Nullable Role known, boolean needsNoRole, @Nullable Unconfirmed onlyWith) {
  /** A login that was checked against a role which may have been outdated. */
  record Unconfirmed(@Nullable String verifier, long wallMillis) {
    boolean holdsFor(@Nullable StoredRole role) {
      return role != null
          && Objects.equals(verifier, role.verifier())
          && SessionRole.refusal(role, wallMillis) == null;
    }
  }

  /** A property that only a {@link #shown} catalog has, if relations or roles are kept from it. */
  static final String PARTIAL = "shown/partly";

  /** The catalog as listings show it to a role whose rights are not known. */
  public static final Catalog NOTHING = LedgerState.EMPTY.catalog().withProperty(PARTIAL, "");

  /** A privilege on one relation. The role may be {@code public}. */
  public record Granted(String relation, String role, String privilege) {}

  public boolean has(Catalog catalog, Privilege privilege, String relation) {
    return passes(catalog, own -> privilege.isHeld(catalog, own, relation));
  }

  /** Whether its role is still in this catalog and passes the test, or it needs no role. */
  public boolean passes(Catalog catalog, Predicate<Role> test) {
    return in(catalog).passes(test);
  }

  private boolean passes(Predicate<Role> test) {
    return known == null ? needsNoRole : test.test(known);
  }

  public boolean may(Right right) {
    return passes(own -> own.may(right));
  }

  /** The same connection under another catalog. A role's namesake is not that role. */
  Access in(Catalog catalog) {
    Role named = Roles.find(catalog, user);
    boolean same = needsNoRole || (named != null && known != null && named.id() == known.id());
    return new Access(
        user, same && isProvenIn(catalog) ? named : null, needsNoRole && named == null, onlyWith);
  }

  public boolean isProvenIn(Catalog catalog) {
    return onlyWith == null || onlyWith.holdsFor(catalog.roles().get(user));
  }

  /** Whether listings may tell it of the role with this name. */
  public boolean seesRole(String name) {
    return seesAll() || passes(own -> own.isIn(name));
  }

  private boolean seesAll() {
    return may(Right.READER) || may(Right.FEED);
  }

  public void require(Catalog catalog, Privilege privilege, String relation) {
    if (!has(catalog, privilege, relation)) {
      throw privilege.denied(user, relation);
    }
  }

  /**
   * The catalog as listings show it. Only admins see the log. A role without a right on all tables
   * sees only the relations that it may use, and no roles but its own and its groups.
   */
  public Catalog shown(Catalog catalog) {
    if (may(Right.ADMIN)) {
      return catalog;
    }
    Catalog shown = ChangeLog.without(catalog);
    if (seesAll()) {
      return shown;
    }
    List<StoredRole> roles =
        known == null
            ? List.of()
            : known
                .withGroups()
                .map(one -> catalog.roles().get(one.id()))
                .filter(Objects::nonNull)
                .toList();
    CatalogObjects objects =
        catalog.objects().withRoles(ObjectSet.of(roles)).withSubscriptions(ObjectSet.of(List.of()));
    List<String> relations =
        Relations.names(catalog).stream()
            .filter(
                name ->
                    has(catalog, Privilege.SELECT, name) || has(catalog, Privilege.INSERT, name))
            .toList();
    return Relations.only(shown.with(objects).withProperty(PARTIAL, ""), relations);
  }

  /** What each role may do with each relation, by whatever grant or right. */
  public static Stream<Granted> held(Catalog catalog) {
    List<Role> roles =
        catalog.roles().all().stream().map(own -> Roles.withGroups(catalog, own)).toList();
    return Relations.names(catalog).stream().flatMap(relation -> held(catalog, roles, relation));
  }

  private static Stream<Granted> held(Catalog catalog, List<Role> roles, String relation) {
    return Privilege.on(catalog, relation).stream()
        .flatMap(
            privilege ->
                roles.stream()
                    .filter(role -> privilege.isHeld(catalog, role, relation))
                    .map(role -> new Granted(relation, role.name(), privilege.name())));
  }

  public static Stream<Granted> grants(Catalog catalog) {
    return Relations.names(catalog).stream()
        .flatMap(relation -> grants(catalog, relation).stream());
  }

  /** Without those to roles that this catalog does not show. */
  private static List<Granted> grants(Catalog catalog, String relation) {
    List<Granted> listed = new ArrayList<>();
    for (Grant grant : catalog.grants().on(Relations.requireId(catalog, relation)).keySet()) {
      StoredRole role = catalog.roles().get(grant.grantee());
      if (role != null || grant.grantee() == Grant.EVERYONE) {
        String grantee = role == null ? Privilege.EVERYONE : role.name();
        listed.add(new Granted(relation, grantee, grant.power().name()));
      }
    }
    return listed;
  }
}
