package winnow.door.session;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.ChangeLog;
import winnow.cluster.ledger.Relations;
import winnow.door.session.Roles.Right;
import winnow.door.session.Roles.Role;

/**
 * What one connection may do with tables and views. Safe from any thread.
 *
 * @param known the role that it has now
 */
public record Access(Session.Login login, @Nullable Role known) {
  /** A property that only a {@link #shown} catalog has, if relations or roles are kept from it. */
  static final String PARTIAL = "shown/partly";

  /** A privilege on one relation. The role may be {@code public}. */
  public record Granted(String relation, String role, String privilege) {}

  boolean has(Catalog catalog, Privilege privilege, String relation) {
    return passes(catalog, own -> privilege.isHeld(catalog, own, relation));
  }

  /** Whether its role is still in this catalog and passes the test, or it needs no role. */
  boolean passes(Catalog catalog, Predicate<Role> test) {
    Role own = Roles.find(catalog, login.user());
    if (login.proven() && (own == null || known == null || own.id() != known.id())) {
      return false;
    }
    return own == null || test.test(own);
  }

  void require(Catalog catalog, Privilege privilege, String relation) {
    if (!has(catalog, privilege, relation)) {
      throw privilege.denied(login.user(), relation);
    }
  }

  /**
   * The catalog as listings show it. Only admins see the log. A role without a right on all tables
   * sees only the relations that it may use, and no roles but its own and its groups.
   */
  Catalog shown(Catalog catalog) {
    if (known == null ? !login.proven() : known.may(Right.ADMIN)) {
      return catalog;
    }
    Catalog shown = ChangeLog.without(catalog);
    if (known != null && (known.may(Right.READER) || known.may(Right.FEED))) {
      return shown;
    }
    for (Role role : Roles.all(catalog)) {
      shown =
          known != null && known.isIn(role.name())
              ? shown
              : shown.withProperty(role.remove().name(), null);
    }
    for (Subscription subscription : Subscription.all(catalog)) {
      shown = shown.withProperty(Subscription.remove(subscription.name()).name(), null);
    }
    return Relations.hiding(
        shown.withProperty(PARTIAL, ""),
        relation ->
            !has(catalog, Privilege.SELECT, relation) && !has(catalog, Privilege.INSERT, relation));
  }

  /** What each role may do with each relation, by whatever grant or right. */
  public static List<Granted> held(Catalog catalog) {
    List<Role> roles = Roles.all(catalog);
    List<Granted> held = new ArrayList<>();
    for (String relation : Relations.names(catalog)) {
      for (Privilege privilege : Privilege.on(catalog, relation)) {
        roles.stream()
            .filter(role -> privilege.isHeld(catalog, role, relation))
            .forEach(role -> held.add(new Granted(relation, role.name(), privilege.name())));
      }
    }
    return held;
  }

  public static List<Granted> grants(Catalog catalog) {
    Map<String, Function<String, Granted>> byText = new HashMap<>();
    for (Privilege privilege : Privilege.values()) {
      byText.put(
          privilege.grantTo(null),
          relation -> new Granted(relation, Privilege.EVERYONE, privilege.name()));
      for (Role role : Roles.all(catalog)) {
        byText.put(
            privilege.grantTo(role),
            relation -> new Granted(relation, role.name(), privilege.name()));
      }
    }
    return Relations.names(catalog).stream()
        .flatMap(
            relation ->
                Relations.grants(catalog, relation).stream()
                    .map(byText::get)
                    .filter(Objects::nonNull)
                    .map(grant -> grant.apply(relation)))
        .toList();
  }
}
