package winnow.door.session;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.MemoryPool;
import winnow.base.row.Batches;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.RunningReads;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.Right;
import winnow.door.copy.Target;
import winnow.door.session.backend.Cancellation;
import winnow.door.session.backend.TransactionStatus;
import winnow.door.session.role.Access;
import winnow.door.session.role.Login;
import winnow.door.session.role.Privilege;
import winnow.door.session.role.SessionRole;
import winnow.door.session.setting.Notice;
import winnow.door.session.setting.Variables;
import winnow.door.session.syntax.Statement;
import winnow.door.session.transaction.Transaction;
import winnow.door.session.transaction.TransactionOwner;
import winnow.door.session.upgraded.OldTables;
import winnow.query.schedule.Priority;

/**
 * One client's conversation, whatever protocol carries it. Its methods block, belong to one thread
 * (except {@link #cancel}), and are called inside {@link #run}.
 *
 * <p>Outside BEGIN, statements form an implicit transaction, and nothing is stored or acknowledged
 * until {@link #sync} returns.
 */
public final class Session implements TransactionOwner, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);
  private static final Set<SqlState> MAYBE_STALE =
      Set.of(SqlState.UNDEFINED_TABLE, SqlState.UNDEFINED_COLUMN);

  private final Sessions node;
  private final long id;
  private final Login login;
  private final SessionRole role;
  private final Consumer<Notice> notices;
  private final Variables variables;
  private final Portals portals;
  private final PreparedStatements preparedStatements;
  private RunningReads.@Nullable Hold exportHold;
  private final Cancellation cancellation;
  private final Transaction transaction;
  private List<Premise> mandate = List.of();
  private long steps;
  private long queryBytes;

  Session(
      Sessions node,
      long id,
      Login login,
      Map<String, String> ofRole,
      Map<String, String> given,
      Consumer<Notice> notices) {
    this.node = node;
    this.id = id;
    this.login = login;
    role = new SessionRole(login, node.ledger().state(), node.host().wallMillis());
    this.notices = notices;
    portals = new Portals();
    preparedStatements = new PreparedStatements();
    cancellation = new Cancellation(node.timers());
    transaction = new Transaction(node, this);
    Map<String, String> settings = new HashMap<>(ofRole);
    given.forEach((name, value) -> settings.put(name.toLowerCase(Locale.ROOT), value));
    variables =
        new Variables(
            login.user(),
            may(Right.ADMIN),
            Priority.of(ofRole),
            ofRole.getOrDefault("timezone", "UTC"),
            settings);
  }

  /**
   * Does one step of the conversation, which can be canceled and can time out. Any failure fails
   * the transaction.
   */
  public void run(Runnable step) {
    steps++;
    cancellation.begin(variables.timeoutMillis());
    try {
      step.run();
    } catch (RuntimeException | StackOverflowError failure) {
      cancellation.end();
      portals.closeInterrupted();
      WinnowException error = transaction.explain(cancellation.explain(coded(failure)));
      transaction.fail();
      if (error.state().equals(SqlState.INTERNAL)) {
        LOG.error("A statement of {} failed unexpectedly", login.user(), failure);
      }
      node.countError(error.state());
      throw error;
    }
    cancellation.end();
  }

  private static WinnowException coded(Throwable failure) {
    return failure instanceof StackOverflowError
        ? new WinnowException(SqlState.TOO_COMPLEX, "the statement is nested too deeply")
        : WinnowException.of(failure);
  }

  @Override
  public void beginStatement() {
    transaction.beginStatement();
  }

  /** Checks and plans a statement. A null or missing parameter type is inferred. */
  public Prepared prepare(Statement statement, List<@Nullable Type> declared) {
    transaction.admit(statement);
    return node.preparer().prepare(node, this, statement, declared);
  }

  /** A portal that has not started. For {@code formats}, see {@link Portal#formats}. */
  public Portal bind(Prepared prepared, List<Argument> arguments, boolean[] formats) {
    transaction.admit(prepared.statement());
    boolean asDeclared = prepared.statement() instanceof Statement.Fetch && formats.length == 0;
    return new Portal(
        this,
        fields(prepared),
        asDeclared
            ? portals.get(((Statement.Fetch) prepared.statement()).name()).formats()
            : formats,
        () -> {
          cancellation.admitStatement();
          transaction.start(prepared.statement());
          node.countStatement();
          return prepared.start().apply(arguments);
        });
  }

  /** Prepares and starts a statement that runs once. The caller closes the portal. */
  public Portal start(Statement statement, List<Argument> arguments) {
    int changesBefore = transaction.changes().size();
    try {
      return started(bind(prepare(statement, List.of()), arguments, new boolean[0]));
    } catch (WinnowException error) {
      // Its table changed between planning and running, and nobody has seen the old columns.
      // One that has made something, as CREATE TABLE AS has, would find that in its way.
      if (!error.getMessage().equals(SessionQuery.RESULT_CHANGED)
          || (transaction.changes().size() > 0 && transaction.changes().size() != changesBefore)) {
        throw error;
      }
      return started(bind(prepare(statement, List.of()), arguments, new boolean[0]));
    }
  }

  private static Portal started(Portal portal) {
    portal.result();
    return portal;
  }

  MemoryPool waitingMemory() {
    return node.memory().waiting();
  }

  void runAsReader(Runnable step) {
    node.engine().runAsReader(Priority.of(variables.all()), step);
  }

  /** The columns of a statement's rows, or null if it returns none. */
  public @Nullable List<Field> fields(Prepared prepared) {
    return prepared.statement() instanceof Statement.Fetch fetch && !fetch.skip()
        ? portals.get(fetch.name()).fields()
        : prepared.fields();
  }

  /** Adds rows that a door has read itself, as one statement, and returns how many there are. */
  public long load(
      String verb, String table, List<String> columns, Function<Target, Batches> checkedRows) {
    requireFeed(table);
    Target target = target(verb, table, columns);
    return new Writes(node, this).load(target.table(), checkedRows.apply(target));
  }

  /** Ends an implicit transaction. When it returns, its rows are acknowledged. */
  public void sync() {
    transaction.sync();
  }

  /**
   * As {@link #sync}, for a client that has sent more without waiting. Later statements keep their
   * order, and reads wait for the rows.
   *
   * @return the acknowledgement, or null if it has been waited for
   */
  public @Nullable CompletableFuture<Long> syncLater() {
    return transaction.syncLater();
  }

  /**
   * Gives the acknowledged rows a moment to become readable, for a client whose next read will come
   * in another session. They are stored whatever happens to the wait.
   */
  public void lingerUntilReadable() {
    node.linger(transaction.acknowledged());
  }

  @Override
  public void cancel() {
    cancellation.cancel("user request");
  }

  /** A portal to run. One that has started does not go on in a failed transaction. */
  public Portal portal(String name) {
    Portal portal = portals.get(name);
    if (portal.started()) {
      transaction.requireSound();
    }
    return portal;
  }

  /** How long the client may now stay silent; 0 for no limit. */
  public long idleLimitMillis() {
    return status() == TransactionStatus.IDLE ? 0 : variables.idleMillis();
  }

  @Override
  public long queryBytes() {
    return queryBytes;
  }

  @Override
  public TransactionStatus status() {
    return transaction.status();
  }

  @Override
  public Variables variables() {
    return variables;
  }

  @Override
  public Portals portals() {
    return portals;
  }

  public PreparedStatements preparedStatements() {
    return preparedStatements;
  }

  @Override
  public void close() {
    transaction.finish(false);
    node.backends().locks().releaseAll(id);
    portals.closeAll();
    preparedStatements.clear();
    holdForExport(null);
  }

  /** Keeps an export's rows between its statements, instead of those of the one before. */
  public void holdForExport(RunningReads.@Nullable Hold hold) {
    if (exportHold != null) {
      exportHold.close();
    }
    exportHold = hold;
  }

  /** From now on it stores nothing unless this holds. */
  public void actOnlyWhile(Premise premise) {
    mandate = List.of(premise);
  }

  @Override
  public List<Premise> premises() {
    List<Premise> locks = node.backends().locks().premises(id);
    return locks.isEmpty() ? mandate : Stream.concat(mandate.stream(), locks.stream()).toList();
  }

  @Override
  public Cancellation cancellation() {
    return cancellation;
  }

  @Override
  public long id() {
    return id;
  }

  void addQueryBytes(long bytes) {
    queryBytes += bytes;
  }

  long step() {
    return steps;
  }

  @Override
  public String user() {
    return login.user();
  }

  public Transaction transaction() {
    return transaction;
  }

  @Override
  public void notify(Notice notice) {
    String least = variables.get("client_min_messages");
    if (!least.equals("error")
        && !(least.equals("warning") && notice.severity().equals("NOTICE"))) {
      notices.accept(notice);
    }
  }

  @Override
  public LedgerState catchUp() {
    return transaction.catchUp();
  }

  @Override
  public void readAtLeast(long seq) {
    transaction.readAtLeast(seq);
  }

  public boolean may(Right right) {
    return access().may(right);
  }

  public void require(Right right, String action) {
    if (!may(right)) {
      transaction.catchUp();
      if (!may(right)) {
        throw denied(right, action);
      }
    }
  }

  @Override
  public Consumer<Catalog> writeCheck(List<Table> tables) {
    Access access = access();
    return catalog -> {
      for (Table written : tables) {
        Table table = Objects.requireNonNullElse(catalog.table(written.id()), written);
        access.require(catalog, Privilege.INSERT, table.name());
      }
    };
  }

  @Override
  public Access access() {
    return role.in(node.ledger().state().catalog());
  }

  private WinnowException denied(Right right, String action) {
    return new WinnowException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "permission denied: role \"" + login.user() + "\" may not " + action,
        "An admin can GRANT " + right.word() + " TO it.");
  }

  public void requireWriter(Right right, String action) {
    require(right, action);
    refuseReadOnly(action);
  }

  private void refuseReadOnly(String action) {
    if (variables.readOnly()) {
      throw new WinnowException(
          new SqlState("25006"), "cannot " + action + " in a read-only transaction");
    }
  }

  void requireFeed(String table) {
    transaction.catchUpOnce();
    if (!may(Right.FEED) && !access().has(catalog(), Privilege.INSERT, table)) {
      transaction.catchUp();
      access().require(catalog(), Privilege.INSERT, table);
    }
    refuseReadOnly("write rows");
  }

  /**
   * Looks something up in this node's catalog. What is missing may just have been made through
   * another node, so it is looked for again after a linearizable read.
   */
  public <T> T withCatalog(Function<Catalog, T> lookUp) {
    try {
      return lookUp.apply(catalog());
    } catch (WinnowException error) {
      if (!MAYBE_STALE.contains(error.state())) {
        throw error;
      }
      transaction.catchUp();
      return lookUp.apply(catalog());
    }
  }

  /** A table to write to, with every change that was made to it before this transaction. */
  public Table table(String name) {
    transaction.catchUpOnce();
    Table table = withCatalog(catalog -> find(catalog, name));
    transaction.lastTarget().note(table);
    return table;
  }

  public Target target(String verb, String table, List<String> columns) {
    transaction.catchUpOnce();
    return withCatalog(
        catalog -> {
          Table found = find(catalog, table);
          transaction.lastTarget().note(found);
          return new Target(verb, found, columns).refusing(catalog.closedOf(found.id()));
        });
  }

  /** For a format that has times of day: its table says how keys spell them, if that is known. */
  public Target withSpelling(Target target) {
    return target.describedAs(new OldTables(node.ledger().state()).withSpelling(target.table()));
  }

  /** Whether {@link #target} would give the same for this name now. */
  boolean isCurrent(Target target, String table) {
    return table(table) == target.table()
        && catalog().closedOf(target.table().id()).bound() == target.closedBefore();
  }

  private static Table find(Catalog catalog, String name) {
    Table table = catalog.tables().get(name);
    if (table == null) {
      Relations.require(catalog, name);
      throw new WinnowException(
          new SqlState("42809"), "cannot write rows to view \"" + name + "\"");
    }
    return table;
  }

  private Catalog catalog() {
    return transaction.changes().over(node.ledger().state()).catalog();
  }
}
