package winnow.door.definition;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.AwaitedFolder;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.OtherCopies;
import winnow.cluster.ledger.RelationCommand;
import winnow.cluster.ledger.Release;
import winnow.cluster.ledger.ReleaseCommand;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.cluster.ledger.catalog.Right;
import winnow.door.session.Session;
import winnow.door.session.Sessions;
import winnow.door.session.backend.Outcomes;
import winnow.door.session.setting.Notice;
import winnow.door.session.syntax.Statement;

/** Checks one statement that changes what is defined, and makes its commands. */
public final class Definitions {
  private final Sessions node;
  private final Session session;
  private final CatalogEdit edit;
  private final LedgerState state;
  private final RelationDefinitions relations;
  private final RoleDefinitions roles;

  public Definitions(Sessions node, Session session) {
    this.node = node;
    this.session = session;
    edit = CatalogEdit.of(session);
    state = edit.state();
    relations = new RelationDefinitions(node, edit);
    roles = new RoleDefinitions(node, edit);
  }

  /** Returns the statement's tag. */
  public String run(Statement.Definition statement) {
    boolean ownPassword =
        statement instanceof Statement.Logged(Statement.SetPassword set, _)
            && set.name().equals(session.user())
            && session.role() != null;
    if (!ownPassword) {
      session.requireWriter(Right.ADMIN, "change tables, roles or the cluster");
    }
    // The checks above saw this node's newest state, and the premise is taken from an earlier one.
    if (!session.access().passes(state.catalog(), own -> ownPassword || own.may(Right.ADMIN))) {
      throw new WinnowException(
          Conflicts.CONFLICT, "another connection changed this one's role", "Try again.");
    }
    roles.relyOn(session.user());
    return apply(statement);
  }

  private String apply(Statement.Definition statement) {
    return switch (statement) {
      case Statement.Logged logged -> logged(logged);
      case Statement.CreateTable create -> relations.createTable(create);
      case Statement.CreateTableAs create -> relations.createTableAs(create);
      case Statement.CreateView create -> relations.createView(create, false);
      case Statement.CreateMaterializedView create -> relations.createMaterializedView(create);
      case Statement.RefreshView refresh -> relations.refresh(refresh);
      case Statement.DropRelations drop -> relations.drop(drop);
      case Statement.AlterColumns alter -> relations.alterColumns(alter);
      case Statement.AlterOptions alter -> relations.alterOptions(alter);
      case Statement.Expire expire -> relations.expire(expire);
      case Statement.ClosePeriod close -> relations.close(close);
      case Statement.AddKey add -> relations.addKey(add);
      case Statement.CreateIndex create -> relations.createIndex(create);
      case Statement.DropIndexes drop -> new IndexDefinitions(edit).drop(drop);
      case Statement.Rename rename -> relations.rename(rename);
      case Statement.CreateRole create -> roles.createRole(create);
      case Statement.SetPassword set -> roles.setPassword(set);
      case Statement.SetForRole set -> roles.set(set);
      case Statement.RoleOptions options -> roles.setOptions(options);
      case Statement.DropRoles drop -> roles.dropRoles(drop);
      case Statement.Grant grant -> roles.grant(grant);
      case Statement.GrantOn grant -> roles.grantOn(grant);
      case Statement.RemoveNode remove -> alterCluster(action(remove), removal(remove));
      case Statement.CreateSubscription create -> subscriptions().create(create);
      case Statement.AlterSubscription alter -> subscriptions().alter(alter);
      case Statement.EnableSubscription enable -> subscriptions().enable(enable);
      case Statement.RetryRejected retry -> subscriptions().retry(retry);
      case Statement.DropSubscription drop -> subscriptions().drop(drop);
      case Statement.OfSink(Statement.SinkChange change, String text) ->
          new SinkDefinitions(node, edit, command -> commitAlone(change.tag(), text, command))
              .run(change);
      case Statement.FinalizeUpgrade _ ->
          alterCluster("FINALIZE UPGRADE", new ReleaseCommand.FinalizeUpgrade(Release.OWN.level()));
      case Statement.ConfirmTime _ ->
          alterCluster("CONFIRM TIME", node.timeCounter().confirmation());
      case Statement.SetStorage set -> setStorage(new StorageDefinition(set));
      case Statement.ResetStorage _ -> alterCluster("RESET STORAGE", StorageDefinition.reset(node));
      case Statement.Tolerate set -> tolerate(set.nodes());
    };
  }

  private String logged(Statement.Logged statement) {
    // Its query must see these rows, and storing them later would commit half of the statement.
    if (statement.change() instanceof Statement.CreateTableAs create
        && relations.storeRowsThatItReads(create)) {
      return new Definitions(node, session).run(statement);
    }
    return applyAndLog(statement);
  }

  private String applyAndLog(Statement.Logged statement) {
    int before = edit.changes().size();
    edit.premises().addAll(session.transaction().premisesOfRows());
    String tag = apply(statement.change());
    if (edit.changes().size() == before) {
      // It may have found its work done by another connection that is not acknowledged yet.
      if (statement.change() instanceof Statement.CreateTable) {
        node.lease().outlastLeases();
      } else if (statement.change() instanceof Statement.AlterColumns) {
        node.lease().enforceColumns();
      } else {
        node.lease().enforce();
      }
    } else {
      edit.changes()
          .add(
              new RelationCommand.Log(node.host().wallMillis(), session.user(), statement.text()),
              "",
              null);
    }
    edit.changes().relyOn(edit.premises());
    return tag;
  }

  private SubscriptionDefinitions subscriptions() {
    return new SubscriptionDefinitions(node, session, edit, relations);
  }

  private static String action(Statement.RemoveNode remove) {
    return (remove.retire() ? "RETIRE NODE " : "DRAIN NODE ")
        + remove.node()
        + (remove.acceptsDamage() ? " ACCEPT DAMAGE" : "");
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
    if (!remove.retire()) {
      return new MemberCommand.SetPhase(id, Member.Phase.DRAINING);
    }
    MemberCommand retire = new MemberCommand.SetPhase(id, Member.Phase.RETIRED);
    LedgerState newest = WinnowException.await(node.ledger().read());
    Executor later =
        CompletableFuture.delayedExecutor(OtherCopies.ASKING_PAUSE_MILLIS, TimeUnit.MILLISECONDS);
    return WinnowException.await(
        OtherCopies.secure(node.host(), later, newest, retire, remove.acceptsDamage()));
  }

  private String tolerate(int nodes) {
    String tag = alterCluster("SET TOLERATE " + nodes, new MemberCommand.SetTolerance(nodes));
    int inForce = node.ledger().state().cluster().tolerance();
    if (inForce < nodes) {
      session.notify(
          Notice.warning(
              "01000",
              "the cluster tolerates the loss of %d, not %d, until it has %d nodes"
                  .formatted(inForce, nodes, 2L * nodes + 1)));
    }
    return tag;
  }

  private String setStorage(StorageDefinition storage) {
    session.transaction().refuseBlock("ALTER CLUSTER");
    String tag = alterCluster(storage.action(), storage.command(node));
    Catalog now = node.ledger().state().catalog();
    if (!AwaitedFolder.counts(now, AwaitedFolder.BUCKET)) {
      session.notify(
          Notice.note(
              "expire_after_backup goes on waiting for the folder "
                  + AwaitedFolder.in(now)
                  + ", unless you add the option take_over"));
    }
    return tag;
  }

  private String alterCluster(String action, Command command) {
    return commitAlone("ALTER CLUSTER", "ALTER CLUSTER " + action, command);
  }

  private String commitAlone(String tag, String text, Command command) {
    session.transaction().refuseBlock(tag);
    edit.premises().addAll(session.premises());
    RelationCommand.Log line =
        new RelationCommand.Log(node.host().wallMillis(), session.user(), text);
    Command change =
        new Command.Provided(List.copyOf(edit.premises()), new Command.Logged(command, line));
    Outcomes.ofProposing("the change", () -> WinnowException.await(node.ledger().propose(change)));
    session.transaction().noteCommitted(tag);
    return tag;
  }
}
