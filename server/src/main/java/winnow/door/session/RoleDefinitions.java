package winnow.door.session;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.RelationCommand;
import winnow.cluster.ledger.Relations;
import winnow.door.session.Roles.Right;
import winnow.door.session.Roles.Role;
import winnow.door.session.syntax.Statement;

/** The statements that make, change and drop roles and their rights. Each returns its tag. */
record RoleDefinitions(Sessions node, CatalogEdit edit) {

  String createRole(Statement.CreateRole create) {
    String name = create.name();
    if (Roles.find(edit.catalog(), name) != null
        || Right.named(name) != null
        || name.equals(Privilege.EVERYONE)) {
      throw new WinnowException(SqlState.DUPLICATE_OBJECT, "role \"" + name + "\" already exists");
    }
    relyOn(name);
    Role role = new Role(name, CatalogEdit.uniqueNumber(node), Set.of());
    add(role, role.storePassword(create.password()));
    join(role, create.rights(), true);
    return "CREATE ROLE";
  }

  String setPassword(Statement.SetPassword set) {
    Role role = role(set.name());
    refuseLockout(role, set.password() == null);
    add(role, role.storePassword(set.password()));
    return "ALTER ROLE";
  }

  String set(Statement.SetForRole set) {
    Role role = role(set.role());
    String variable = set.variable();
    if (variable == null) {
      edit.relyOnProperties(subject(role.name()), role.settingsPrefix());
      reset(role);
    } else {
      String value =
          set.value() == null
              ? null
              : new Variables(role.name(), false, Map.of(variable, set.value())).get(variable);
      add(role, role.storeSetting(variable, value));
    }
    return "ALTER ROLE";
  }

  private void reset(Role role) {
    Roles.settings(edit.catalog(), role.name())
        .keySet()
        .forEach(variable -> add(role, role.storeSetting(variable, null)));
  }

  /**
   * A role's grants and memberships go with it. One that is made meanwhile names the role by its
   * id, and so means nothing afterwards.
   */
  String dropRoles(Statement.DropRoles drop) {
    for (String name : drop.names()) {
      Catalog catalog = edit.catalog();
      Role role = Roles.find(catalog, name);
      if (drop.ifExists()) {
        edit.relyOnProperty(subject(name), Roles.property(name), null);
      } else {
        relyOn(name);
      }
      if (role == null) {
        edit.skipOrFail(drop.ifExists(), SqlState.UNDEFINED_OBJECT, noRole(name));
        continue;
      }
      refuseLockout(role, true);
      reset(role);
      Roles.groupsOf(catalog, role).forEach(group -> add(role, role.storeGroup(group, false)));
      Roles.all(catalog).stream()
          .filter(other -> other.isIn(name))
          .forEach(member -> add(member, member.storeGroup(role, false)));
      List<String> grants =
          Arrays.stream(Privilege.values()).map(each -> each.grantTo(role)).toList();
      for (String relation : Relations.names(catalog)) {
        if (!Collections.disjoint(grants, Relations.grants(catalog, relation))) {
          edit.changes()
              .add(
                  new RelationCommand.Grant(relation, grants, false),
                  relation,
                  SqlState.UNDEFINED_TABLE);
        }
      }
      add(role, role.remove());
      add(role, role.storePassword(null));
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
    rights.addAll(role.rights());
    for (String name : names) {
      Right right = Right.named(name);
      if (right == null) {
        Role group = role(name);
        if (granted && group.isIn(role.name())) {
          throw new WinnowException(
              new SqlState("0LP01"),
              "role \"%s\" is a member of role \"%s\"".formatted(name, role.name()));
        }
        if (granted) {
          // Two grants must not close a circle between them.
          Stream.concat(Stream.of(group), group.groups().stream())
              .forEach(above -> edit.relyOnProperties(subject(above.name()), above.groupsPrefix()));
        }
        add(role, role.storeGroup(group, granted));
      } else if (granted) {
        rights.add(right);
      } else {
        rights.remove(right);
      }
    }
    refuseLockout(role, !rights.contains(Right.ADMIN));
    add(role, new Role(role.name(), role.id(), rights).store());
  }

  String grantOn(Statement.GrantOn grant) {
    Catalog catalog = edit.catalog();
    List<Role> roles =
        grant.roles().stream()
            .filter(name -> !name.equals(Privilege.EVERYONE))
            .map(this::role)
            .toList();
    for (String relation :
        grant.relations() == null ? Relations.names(catalog) : grant.relations()) {
      Relations.require(catalog, relation);
      edit.relyOnRelation(relation);
      List<String> texts = new ArrayList<>();
      for (Privilege privilege : privileges(grant, relation, catalog)) {
        roles.forEach(role -> texts.add(privilege.grantTo(role)));
        if (grant.roles().contains(Privilege.EVERYONE)) {
          texts.add(privilege.grantTo(null));
        }
      }
      for (String text : texts) {
        // A grant that changes nothing must not undo a later REVOKE.
        String property = Relations.grantPrefix(relation) + text;
        if (grant.granted() && catalog.properties().containsKey(property)) {
          edit.relyOnProperty("the grants on \"" + relation + "\"", property);
        }
      }
      edit.changes()
          .add(new RelationCommand.Grant(relation, texts, grant.granted()), relation, null);
    }
    if (!grant.granted() && grant.relations() != null) {
      roles.forEach(
          role -> grant.relations().forEach(relation -> warnIfStillHeld(grant, role, relation)));
    }
    return grant.granted() ? "GRANT" : "REVOKE";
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

  private void add(Role role, CatalogCommand.SetProperty property) {
    edit.set(subject(role.name()), property);
  }

  /** Relies on which role has the name, if any, and on its own rights. */
  void relyOn(String name) {
    edit.relyOnProperty(subject(name), Roles.property(name));
  }

  private static String subject(String role) {
    return "role \"" + role + "\"";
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
          "an admin cannot remove its own role, rights or password",
          "Another admin can.");
    }
  }
}
