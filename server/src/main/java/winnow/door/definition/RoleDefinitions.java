package winnow.door.definition;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueReader;
import winnow.base.value.ValueWriter;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.RoleCommand;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Grant;
import winnow.cluster.ledger.catalog.GrantSet;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.Revision;
import winnow.cluster.ledger.catalog.Right;
import winnow.cluster.ledger.catalog.StoredRole;
import winnow.door.session.Sessions;
import winnow.door.session.role.Privilege;
import winnow.door.session.role.Roles;
import winnow.door.session.role.Roles.Role;
import winnow.door.session.role.Verifier;
import winnow.door.session.setting.Notice;
import winnow.door.session.setting.Variables;
import winnow.door.session.syntax.Statement;
import winnow.query.schedule.Priority;

/** The statements that make, change and drop roles and their rights. Each returns its tag. */
record RoleDefinitions(Sessions node, CatalogEdit edit) {
  String createRole(Statement.CreateRole create) {
    String name = create.options().name();
    if (edit.catalog().roles().get(name) != null
        || Right.named(name) != null
        || name.equals(Privilege.EVERYONE)) {
      throw new WinnowException(SqlState.DUPLICATE_OBJECT, "role \"" + name + "\" already exists");
    }
    StoredRole role =
        with(StoredRole.blank(CatalogEdit.uniqueNumber(node), name), create.options());
    put(role);
    join(new Role(role, List.of()), create.rights(), true);
    return "CREATE ROLE";
  }

  String setPassword(Statement.SetPassword set) {
    Role role = role(set.name());
    refuseLockout(role, set.password() == null);
    put(role.own().withVerifier(verifier(set.password())));
    return "ALTER ROLE";
  }

  private static @Nullable String verifier(@Nullable String password) {
    return password == null ? null : Verifier.of(password).text();
  }

  String setOptions(Statement.RoleOptions options) {
    Role role = role(options.name());
    if (Boolean.FALSE.equals(options.login())) {
      ClusterLevel.require(StoredRole.LOGINS_LEVEL, "ALTER ROLE ... NOLOGIN");
    }
    StoredRole changed = with(role.own(), options);
    refuseLockout(
        role,
        changed.barred()
            || (options.password() != null && changed.verifier() == null)
            || (options.validUntil() != null && changed.validUntilMicros() != null));
    put(changed);
    return "ALTER ROLE";
  }

  private StoredRole with(StoredRole role, Statement.RoleOptions options) {
    StoredRole changed = role;
    if (options.password() != null) {
      changed = changed.withVerifier(verifier(options.password().password()));
    }
    if (options.connectionLimit() != null) {
      changed = changed.withConnectionLimit(options.connectionLimit());
    }
    if (options.validUntil() != null) {
      ClusterLevel.require(StoredRole.LOGINS_LEVEL, "VALID UNTIL");
      ZoneId zone = edit.session().variables().zone();
      long micros =
          ValueWriter.longAt(ValueReader.parse(Type.TIMESTAMPTZ, zone, options.validUntil()), 0);
      changed = changed.withValidUntil(micros == Long.MAX_VALUE ? null : micros);
    }
    if (options.login() != null && ClusterLevel.current() >= StoredRole.LOGINS_LEVEL) {
      changed = changed.withBarred(!options.login());
    } else if (Boolean.FALSE.equals(options.login()) && changed.verifier() != null) {
      // Until then, only the lack of a password keeps a role out.
      ClusterLevel.require(StoredRole.LOGINS_LEVEL, "NOLOGIN for a role with a password");
    }
    return changed;
  }

  String set(Statement.SetForRole set) {
    StoredRole role = role(set.role()).own();
    String variable = set.variable();
    if (variable == null) {
      put(role.withSettings(TreePMap.empty()));
    } else if (set.value() == null) {
      put(role.withSettings(role.settings().minus(variable)));
    } else {
      String value =
          new Variables(role.name(), false, Priority.HIGH, "UTC", Map.of(variable, set.value()))
              .get(variable);
      put(role.withSettings(role.settings().plus(variable, value)));
    }
    return "ALTER ROLE";
  }

  /** Stores a whole role, and never over a change that another connection makes meanwhile. */
  private void put(StoredRole role) {
    edit.relyOn(Premise.Kind.ROLE, role.name(), false);
    edit.add(new RoleCommand.PutRole(role));
  }

  String dropRoles(Statement.DropRoles drop) {
    for (String name : drop.names()) {
      Role role = Roles.find(edit.catalog(), name);
      edit.premises().add(Premise.rights(edit.state().catalog(), name, drop.ifExists()));
      if (role == null) {
        edit.skipOrFail(drop.ifExists(), SqlState.UNDEFINED_OBJECT, noRole(name));
      } else {
        refuseLockout(role, true);
        edit.add(new RoleCommand.RemoveRole(role.id()));
      }
    }
    return "DROP ROLE";
  }

  String grant(Statement.Grant grant) {
    grant.roles().forEach(name -> join(role(name), grant.rights(), grant.granted()));
    return grant.granted() ? "GRANT ROLE" : "REVOKE ROLE";
  }

  /** Gives a role rights and groups, or takes them away. */
  private void join(Role role, List<String> names, boolean granted) {
    Set<Right> rights = EnumSet.noneOf(Right.class);
    rights.addAll(role.own().rights());
    List<Grant> memberships = new ArrayList<>();
    for (String name : names) {
      Right right = Right.named(name);
      if (right == null) {
        Role group = role(name);
        if (granted) {
          refuseCircle(role, group);
        }
        memberships.add(new Grant(Grant.Power.MEMBER, group.id(), role.id()));
      } else if (granted) {
        rights.add(right);
      } else {
        rights.remove(right);
      }
    }
    refuseLockout(role, !rights.contains(Right.ADMIN));
    change(memberships, granted, "the groups of role \"" + role.name() + "\"");
    edit.add(new RoleCommand.SetRights(role.id(), rights));
  }

  /** Also one that this grant and another connection's would close between them. */
  private void refuseCircle(Role member, Role group) {
    if (group.isIn(member.name())) {
      throw new WinnowException(
          new SqlState("0LP01"),
          "role \"%s\" is a member of role \"%s\"".formatted(group.name(), member.name()));
    }
    GrantSet grants = edit.state().catalog().grants();
    group
        .withGroups()
        .map(above -> new Premise.SameGroups(above.name(), above.id(), grants.groupsOf(above.id())))
        .forEach(edit.premises()::add);
  }

  String grantOn(Statement.GrantOn grant) {
    Catalog catalog = edit.catalog();
    List<Role> roles =
        grant.roles().stream()
            .filter(name -> !name.equals(Privilege.EVERYONE))
            .map(this::role)
            .toList();
    List<Long> grantees = new ArrayList<>(roles.stream().map(Role::id).toList());
    if (grant.roles().contains(Privilege.EVERYONE)) {
      grantees.add(Grant.EVERYONE);
    }
    for (String relation :
        grant.relations() == null ? Relations.names(catalog) : grant.relations()) {
      long id = Relations.requireId(catalog, relation);
      edit.relyOnRelation(relation);
      List<Grant> grants = new ArrayList<>();
      for (Privilege privilege : privileges(grant, relation, catalog)) {
        grantees.forEach(grantee -> grants.add(new Grant(privilege.power, id, grantee)));
      }
      change(grants, grant.granted(), "the grants on \"" + relation + "\"");
    }
    if (!grant.granted() && grant.relations() != null) {
      roles.forEach(
          role -> grant.relations().forEach(relation -> warnIfStillHeld(grant, role, relation)));
    }
    return grant.granted() ? "GRANT" : "REVOKE";
  }

  private void change(List<Grant> grants, boolean granted, String subject) {
    for (Grant grant : grants) {
      // A grant that changes nothing must not undo a later REVOKE.
      Revision held = edit.state().catalog().grants().revision(grant);
      if (granted && held != null) {
        edit.premises().add(new Premise.SameGrant(subject, grant, held.version()));
      }
    }
    if (!grants.isEmpty()) {
      edit.add(granted ? new RoleCommand.AddGrants(grants) : new RoleCommand.RemoveGrants(grants));
    }
  }

  private static List<Privilege> privileges(
      Statement.GrantOn grant, String relation, Catalog catalog) {
    List<Privilege> possible = Privilege.on(catalog, relation);
    if (!possible.contains(Privilege.INSERT)
        && grant.granted()
        && grant.relations() != null
        && grant.privileges().contains(Privilege.INSERT.name())) {
      throw new WinnowException(
          new SqlState("42809"), "view \"" + relation + "\" cannot take rows");
    }
    return possible.stream()
        .filter(each -> grant.privileges().isEmpty() || grant.privileges().contains(each.name()))
        .toList();
  }

  private void warnIfStillHeld(Statement.GrantOn revoke, Role role, String relation) {
    Catalog catalog = edit.catalog();
    for (Privilege privilege : privileges(revoke, relation, catalog)) {
      if (privilege.isHeld(catalog, role, relation)) {
        edit.session()
            .notify(
                Notice.warning(
                    "01006",
                    "role \"%s\" still has %s on \"%s\", through the right %s, a group or PUBLIC"
                        .formatted(role.name(), privilege, relation, privilege.everywhere.word())));
      }
    }
  }

  /** Relies on which role has the name, if any, and on its own rights. */
  void relyOn(String name) {
    edit.premises().add(Premise.rights(edit.state().catalog(), name, false));
  }

  private Role role(String name) {
    relyOn(name);
    Role role = Roles.find(edit.catalog(), name);
    if (role == null) {
      throw new WinnowException(SqlState.UNDEFINED_OBJECT, noRole(name));
    }
    return role;
  }

  private static String noRole(String name) {
    return "role \"" + name + "\" does not exist";
  }

  private void refuseLockout(Role role, boolean losesAccess) {
    if (losesAccess && role.name().equals(edit.session().user()) && role.may(Right.ADMIN)) {
      throw new WinnowException(
          new SqlState("55006"),
          "an admin cannot remove its own role, rights or password, nor end its logins",
          "Another admin can.");
    }
  }
}
