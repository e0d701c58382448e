package winnow.door.definition;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.base.host.Request;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.SubscriptionCommand;
import winnow.cluster.ledger.catalog.StoredSubscription;
import winnow.door.copy.Target;
import winnow.door.session.Session;
import winnow.door.session.Sessions;
import winnow.door.session.syntax.Script;
import winnow.door.session.syntax.Statement;
import winnow.query.sql.syntax.Sql;

/** CREATE, ALTER and DROP SUBSCRIPTION, with the tables of a subscription's rejected messages. */
record SubscriptionDefinitions(
    Sessions node, Session session, CatalogEdit edit, RelationDefinitions relations) {
  private static final long ADMIT_MILLIS = 30_000;

  /** Up to 0.5.0, a table of rejected messages had only its first so many columns. */
  private static final int FIRST_REJECTED_COLUMNS = 7;

  /** Its key names the message, so one that is delivered again is kept once. */
  private static final String REJECTED =
      """
      (topic text, kafka_partition integer, kafka_offset bigint, kafka_time timestamptz,
        error text NOT NULL, message text, raw bytea, kafka_key bytea, kafka_headers bytea,
        PRIMARY KEY (topic, kafka_partition, kafka_offset, kafka_time))""";

  private static final String RETRIED =
      """
      (topic text, kafka_partition integer, kafka_offset bigint, kafka_time timestamptz,
        retried_at timestamptz, error text,
        PRIMARY KEY (topic, kafka_partition, kafka_offset, kafka_time, retried_at))""";

  String create(Statement.CreateSubscription create) {
    String name = create.name();
    edit.relyOn(Premise.Kind.SUBSCRIPTION, name, false);
    if (edit.catalog().subscriptions().get(name) != null) {
      throw new WinnowException(
          SqlState.DUPLICATE_OBJECT, "subscription \"" + name + "\" already exists");
    }
    Target target = session.target("MESSAGE", create.table(), create.columns());
    edit.relyOnRelation(create.table());
    long id = CatalogEdit.uniqueNumber(node);
    String group = "winnow-%x-%d-%s".formatted(node.ledger().state().cluster().id(), id, name);
    Subscription subscription =
        askKafkaDoor(
            new Subscription.Admit(
                Subscription.of(create, id, group, target, session.variables())));
    provideRejectedTable(subscription);
    RejectionTables.requireOpen(edit.catalog(), subscription, subscription.rejectedTable());
    LedgerState newest = WinnowException.await(node.ledger().read());
    edit.add(RejectionTables.startingAfter(newest, subscription).store());
    return "CREATE SUBSCRIPTION";
  }

  String alter(Statement.AlterSubscription alter) {
    Subscription subscription = existing(alter.name());
    edit.relyOnRelation(subscription.table());
    Table table = session.target("MESSAGE", subscription.table(), List.of()).table();
    Map<String, String> set = new HashMap<>(alter.set());
    set.keySet().removeAll(RejectionTables.BOUNDS);
    Subscription changed =
        RejectionTables.withStatedBounds(edit.state(), subscription, alter.set())
            .altered(set, alter.reset(), table);
    provideRejectedTable(changed);
    boolean hasPassword = Subscription.PASSWORDS.stream().anyMatch(changed.options()::containsKey);
    return store(hasPassword ? askKafkaDoor(new Subscription.Seal(changed)) : changed);
  }

  String enable(Statement.EnableSubscription enable) {
    Subscription subscription = existing(enable.name());
    return subscription.enabled() == enable.enabled()
        ? "ALTER SUBSCRIPTION"
        : store(subscription.withEnabled(enable.enabled()));
  }

  String retry(Statement.RetryRejected retry) {
    Subscription subscription = existing(retry.name());
    RejectionTables.requireBounds(edit.catalog(), subscription);
    provideRejectedTable(subscription);
    Statement.CreateTable retried = definition(subscription.retriedTable(), RETRIED);
    provide(retried, retried.fields().size());
    RejectionTables.requireOpen(edit.catalog(), subscription, subscription.retriedTable());
    return store(subscription.withRetry(node.host().wallMillis() * 1000));
  }

  String drop(Statement.DropSubscription drop) {
    edit.relyOn(Premise.Kind.SUBSCRIPTION, drop.name(), drop.ifExists());
    StoredSubscription subscription = edit.catalog().subscriptions().get(drop.name());
    if (subscription != null) {
      edit.add(new SubscriptionCommand.RemoveSubscription(subscription.id()));
    } else {
      edit.skipOrFail(drop.ifExists(), SqlState.UNDEFINED_OBJECT, missing(drop.name()));
    }
    return "DROP SUBSCRIPTION";
  }

  private Subscription existing(String name) {
    edit.relyOn(Premise.Kind.SUBSCRIPTION, name, false);
    StoredSubscription stored = edit.catalog().subscriptions().get(name);
    if (stored == null) {
      throw new WinnowException(SqlState.UNDEFINED_OBJECT, missing(name));
    }
    if (stored.settings().options().containsKey(StoredSubscription.CLEAR_PASSWORD)) {
      throw new WinnowException(
          SqlState.UNAVAILABLE,
          "its password from an old release is being encrypted",
          "Try again.");
    }
    return Subscription.from(stored);
  }

  private static String missing(String name) {
    return "subscription \"" + name + "\" does not exist";
  }

  private String store(Subscription changed) {
    edit.add(changed.storeOptions());
    return "ALTER SUBSCRIPTION";
  }

  private Subscription askKafkaDoor(Request<Subscription> request) {
    return WinnowException.await(
        node.host().network().call(node.ledger().self(), request, ADMIT_MILLIS));
  }

  private void provideRejectedTable(Subscription subscription) {
    provide(definition(subscription.rejectedTable(), REJECTED), FIRST_REJECTED_COLUMNS);
  }

  /** Makes the table, or adds what is missing to one that begins with its first columns. */
  private void provide(Statement.CreateTable wanted, int firstColumns) {
    Table existing = edit.catalog().tables().get(wanted.name());
    if (existing == null
        || Collections.indexOfSubList(existing.fields(), wanted.fields().subList(0, firstColumns))
            != 0) {
      relations.createTable(wanted);
      return;
    }
    List<Statement.ColumnChange> missing =
        wanted.fields().stream()
            .filter(field -> !existing.fields().contains(field))
            .<Statement.ColumnChange>map(field -> new Statement.NewColumn(field, false))
            .toList();
    relations.alterColumns(new Statement.AlterColumns(wanted.name(), false, missing));
  }

  private static Statement.CreateTable definition(String name, String columns) {
    Sql sql = Sql.of("CREATE TABLE " + Identifiers.quote(name) + columns);
    return (Statement.CreateTable) ((Statement.Logged) Script.single(sql)).change();
  }
}
