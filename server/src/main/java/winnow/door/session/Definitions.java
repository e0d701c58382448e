package winnow.door.session;

import com.google.common.collect.Sets;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.door.copy.Target;
import winnow.door.session.Roles.Right;
import winnow.door.session.Roles.Role;
import winnow.door.session.syntax.Statement;

/** Checks one statement that changes tables, roles or the cluster, and makes its commands. */
final class Definitions {
  private static final int MAX_COLUMNS = 1600;

  private final Sessions node;
  private final Session session;
  private final Changes changes;
  private final LedgerState state;

  Definitions(Sessions node, Session session) {
    this.node = node;
    this.session = session;
    changes = session.transaction().changes();
    state = session.transaction().catchUp();
  }

  /** Returns the statement's tag. */
  String run(Statement.Definition statement) {
    boolean ownPassword =
        statement instanceof Statement.SetPassword set
            && set.name().equals(session.user())
            && session.role() != null;
    if (!ownPassword) {
      session.requireWriter(Right.ADMIN, "change tables, roles or the cluster");
    }
    int changesBefore = changes.size();
    String tag = apply(statement);
    if (changes.size() == changesBefore) {
      // It may have found its work done by another connection that is not acknowledged yet.
      node.lease().enforce();
    }
    return tag;
  }

  private String apply(Statement.Definition statement) {
    return switch (statement) {
      case Statement.CreateTable create -> createTable(create);
      case Statement.DropTables drop -> dropTables(drop);
      case Statement.AddColumns add -> addColumns(add);
      case Statement.CreateRole create -> createRole(create);
      case Statement.SetPassword set -> setPassword(set);
      case Statement.DropRoles drop -> dropRoles(drop);
      case Statement.Grant grant -> grant(grant);
      case Statement.RemoveNode remove -> alterCluster(removal(remove));
      case Statement.CreateSubscription create -> createSubscription(create);
      case Statement.DropSubscription drop -> dropSubscription(drop);
      case Statement.Tolerate set -> tolerate(set.nodes());
    };
  }

  private Catalog catalog() {
    return changes.over(state).catalog();
  }

  /** Reports something missing or present: a notice under IF [NOT] EXISTS, else an error. */
  private void skipOrFail(boolean skip, SqlState code, String message) {
    if (!skip) {
      throw new WinnowException(code, message);
    }
    session.notify(Notice.note(message + ", skipping"));
  }

  private String createTable(Statement.CreateTable create) {
    String name = create.name();
    SqlState exists = SqlState.DUPLICATE_TABLE;
    if (catalog().tables().containsKey(name)) {
      skipOrFail(create.ifNotExists(), exists, "relation \"" + name + "\" already exists");
    } else {
      checkWidth(create.fields().size());
      changes.add(
          new CatalogCommand.CreateTable(name, create.fields(), create.key()),
          name,
          create.ifNotExists() ? exists : null);
    }
    return "CREATE TABLE";
  }

  private String dropTables(Statement.DropTables drop) {
    for (String name : drop.names()) {
      Table table = table(name, drop.ifExists());
      if (table != null) {
        refuseIfFed(name);
        changes.add(new CatalogCommand.DropTable(table.id()), name, SqlState.UNDEFINED_TABLE);
      }
    }
    return "DROP TABLE";
  }

  private String addColumns(Statement.AddColumns add) {
    SqlState exists = SqlState.DUPLICATE_COLUMN;
    for (Statement.NewColumn column : add.columns()) {
      Table table = table(add.table(), add.ifExists());
      if (table == null) {
        break;
      }
      String name = column.field().name();
      if (table.indexOf(name) >= 0) {
        skipOrFail(
            column.ifNotExists(),
            exists,
            "column \"" + name + "\" of relation \"" + table.name() + "\" already exists");
      } else {
        checkWidth(table.fields().size() + 1);
        changes.add(
            new CatalogCommand.AddColumn(table.id(), column.field()),
            table.name(),
            column.ifNotExists() ? exists : null);
      }
    }
    return "ALTER TABLE";
  }

  private @Nullable Table table(String name, boolean ifExists) {
    Table table = catalog().tables().get(name);
    if (table == null) {
      skipOrFail(ifExists, SqlState.UNDEFINED_TABLE, "table \"" + name + "\" does not exist");
    }
    return table;
  }

  private static void checkWidth(int columns) {
    if (columns > MAX_COLUMNS) {
      throw new WinnowException(
          SqlState.TOO_MANY_COLUMNS, "tables can have at most " + MAX_COLUMNS + " columns");
    }
  }

  private void refuseIfFed(String table) {
    for (Subscription subscription : Subscription.all(catalog())) {
      if (table.equals(subscription.table()) || table.equals(subscription.rejectedTable())) {
        throw new WinnowException(
            new SqlState("2BP01"),
            "subscription \"" + subscription.name() + "\" writes to table \"" + table + "\"",
            "Use DROP SUBSCRIPTION first.");
      }
    }
  }

  private String createSubscription(Statement.CreateSubscription create) {
    String name = create.name();
    if (hasSubscription(name)) {
      throw new WinnowException(
          SqlState.DUPLICATE_OBJECT, "subscription \"" + name + "\" already exists");
    }
    Target target = session.target("MESSAGE", create.table(), create.columns());
    String group = "winnow-%x-%d-%s".formatted(state.cluster().id(), state.index(), name);
    Subscription subscription = Subscription.of(create, group, target, session.variables());
    Statement.CreateTable rejected = subscription.rejectedTableDefinition();
    Table existing = catalog().tables().get(rejected.name());
    if (existing == null || !existing.fields().equals(rejected.fields())) {
      createTable(rejected);
    }
    changes.add(subscription.store(), name, null);
    return "CREATE SUBSCRIPTION";
  }

  private String dropSubscription(Statement.DropSubscription drop) {
    String name = drop.name();
    if (hasSubscription(name)) {
      changes.add(Subscription.remove(name), name, null);
    } else {
      skipOrFail(
          drop.ifExists(),
          SqlState.UNDEFINED_OBJECT,
          "subscription \"" + name + "\" does not exist");
    }
    return "DROP SUBSCRIPTION";
  }

  private boolean hasSubscription(String name) {
    return Subscription.all(catalog()).stream().anyMatch(each -> each.name().equals(name));
  }

  private String createRole(Statement.CreateRole create) {
    String name = create.name();
    if (Roles.find(catalog(), name) != null
        || EnumSet.allOf(Right.class).stream().anyMatch(right -> right.word().equals(name))) {
      throw new WinnowException(SqlState.DUPLICATE_OBJECT, "role \"" + name + "\" already exists");
    }
    Role role = new Role(name, state.index(), Roles.rights(create.rights()));
    changes.add(role.storePassword(create.password()), name, null);
    changes.add(role.store(), name, null);
    return "CREATE ROLE";
  }

  private String setPassword(Statement.SetPassword set) {
    Role role = role(set.name());
    refuseLockout(role, set.password() == null);
    changes.add(role.storePassword(set.password()), role.name(), null);
    return "ALTER ROLE";
  }

  private String dropRoles(Statement.DropRoles drop) {
    for (String name : drop.names()) {
      Role role = Roles.find(catalog(), name);
      if (role == null) {
        skipOrFail(drop.ifExists(), SqlState.UNDEFINED_OBJECT, noRole(name));
      } else {
        refuseLockout(role, true);
        changes.add(role.remove(), name, null);
        changes.add(role.storePassword(null), name, null);
      }
    }
    return "DROP ROLE";
  }

  private String grant(Statement.Grant grant) {
    Set<Right> named = Roles.rights(grant.rights());
    for (String name : grant.roles()) {
      Role role = role(name);
      Set<Right> rights =
          grant.granted()
              ? Sets.union(role.rights(), named)
              : Sets.difference(role.rights(), named);
      refuseLockout(role, !rights.contains(Right.ADMIN));
      changes.add(new Role(name, role.id(), rights).store(), name, null);
    }
    return grant.granted() ? "GRANT ROLE" : "REVOKE ROLE";
  }

  private Role role(String name) {
    Role role = Roles.find(catalog(), name);
    if (role == null) {
      throw new WinnowException(SqlState.UNDEFINED_OBJECT, noRole(name));
    }
    return role;
  }

  private static String noRole(String name) {
    return "role \"" + name + "\" does not exist";
  }

  private void refuseLockout(Role role, boolean losesAccess) {
    if (losesAccess && role.name().equals(session.user()) && role.may(Right.ADMIN)) {
      throw new WinnowException(
          new SqlState("55006"),
          "an admin cannot remove its own role, rights or password",
          "Another admin can.");
    }
  }

  private MemberCommand removal(Statement.RemoveNode remove) {
    Cluster cluster = state.cluster();
    int id = remove.node();
    if (remove.retire() && cluster.isUp(id)) {
      throw new WinnowException(
          SqlState.WRONG_STATE, "node " + id + " is up", "Use ALTER CLUSTER DRAIN NODE.");
    }
    if (cluster.active().stream().allMatch(member -> member.id() == id)) {
      throw new WinnowException(SqlState.WRONG_STATE, "node " + id + " is the last active node");
    }
    Member.Phase phase = remove.retire() ? Member.Phase.RETIRED : Member.Phase.DRAINING;
    return new MemberCommand.SparingLastCopies(new MemberCommand.SetPhase(id, phase));
  }

  private String tolerate(int nodes) {
    String tag = alterCluster(new MemberCommand.SetTolerance(nodes));
    int inForce = session.transaction().catchUp().cluster().tolerance();
    if (inForce < nodes) {
      session.notify(
          Notice.warning(
              "01000",
              "the cluster tolerates the loss of %d, not %d, until it has %d nodes"
                  .formatted(inForce, nodes, 2L * nodes + 1)));
    }
    return tag;
  }

  private String alterCluster(MemberCommand command) {
    session.transaction().refuseBlock("ALTER CLUSTER");
    WinnowException.await(node.ledger().propose(command));
    return "ALTER CLUSTER";
  }
}
