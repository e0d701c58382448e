package winnow.door.session.backend;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Right;
import winnow.door.session.role.Access;
import winnow.door.session.role.Roles;
import winnow.door.session.setting.Variable;
import winnow.door.session.socket.Pipe;
import winnow.query.plan.Caller;
import winnow.query.sql.syntax.Sql;

/** A client's session as others see it, and stop it. Its door says what it is doing. */
public final class Backend implements Caller, AutoCloseable {
  private static final int SHOWN_BYTES = 1024;

  /** How long a statement may take when its client or its role is gone. */
  private static final long ORPHAN_MILLIS = 500;

  private static final Pattern SECRET =
      Pattern.compile(
          "(?is)(\\b(?:create|alter)\\b.*?(?:password|secret|jaas|access_key|session_token)).*");

  /** One row of {@code pg_stat_activity}. Times are in milliseconds, and 0 stands for none. */
  public record Activity(
      int pid,
      int node,
      String user,
      String application,
      String address,
      int port,
      long startMillis,
      long transactionMillis,
      long queryMillis,
      long changeMillis,
      String state,
      boolean queued,
      String query) {
    /** As a user of another role sees it. */
    Activity concealed(Access viewer) {
      boolean named = viewer.seesRole(user);
      return new Activity(
          pid,
          node,
          named ? user : "",
          named ? application : "",
          "",
          0,
          0,
          0,
          0,
          0,
          "",
          false,
          "<insufficient privilege>");
    }
  }

  private final Backends all;
  private final SessionState session;
  private final Pipe pipe;
  private final int pid;
  private final int secret;

  private final long startMillis;
  private final Access atLogin;
  private volatile @Nullable Long roleId;
  private volatile boolean queued;
  private volatile boolean orphaned;
  private volatile long limitMillis;

  // Guarded by this.
  private byte[] query = {};
  private @Nullable String listedQuery;
  private String application;
  private @Nullable TransactionStatus idleStatus = TransactionStatus.IDLE;
  private long transactionMillis;
  private long queryMillis;
  private long changeMillis;

  Backend(Backends all, SessionState session, Pipe pipe, int pid, int secret) {
    this.all = all;
    this.session = session;
    this.pipe = pipe;
    this.pid = pid;
    this.secret = secret;
    atLogin = session.access();
    Roles.Role role = session.role();
    roleId = role == null ? null : role.id();
    application = session.variables().get("application_name");
    startMillis = all.wallMillis();
    changeMillis = startMillis;
  }

  /** As much of a statement as is shown. */
  public static byte[] shown(Sql sql) {
    return Arrays.copyOfRange(
        sql.bytes(), sql.from(), Math.min(sql.to(), sql.from() + SHOWN_BYTES));
  }

  /** The clients of all nodes that answer, as this thread's client may see them. Blocks. */
  public static List<Activity> activities() {
    return current().all.activitiesFor(current());
  }

  /** The one that this thread {@linkplain #serve serves}. */
  public static Backend current() {
    return (Backend) Caller.get();
  }

  /** How long a step of this thread may take, whatever timeout its client sets; 0 for no limit. */
  public static long currentLimitMillis() {
    return CURRENT.isBound() ? current().limitMillis : 0;
  }

  /** Runs the conversation, on the connection's thread. */
  public void serve(Runnable conversation) {
    pipe.weighBy(session::queryBytes);
    pipe.onHangUp(this::orphan);
    ScopedValue.where(CURRENT, this).run(conversation);
  }

  /** Says that it has begun a statement, of which this is {@link #shown}. */
  public synchronized void begin(byte[] statement) {
    session.beginStatement();
    query = statement;
    listedQuery = null;
    queryMillis = all.wallMillis();
    changeMillis = queryMillis;
    transactionMillis = transactionMillis == 0 ? queryMillis : transactionMillis;
    idleStatus = null;
  }

  /** Says that it waits for the client's next statement. */
  public synchronized void idle() {
    session.cancellation().forgetRequest();
    idleStatus = session.status();
    application = session.variables().get("application_name");
    changeMillis = all.wallMillis();
    transactionMillis = idleStatus == TransactionStatus.IDLE ? 0 : transactionMillis;
  }

  synchronized Activity activity(int node) {
    InetSocketAddress client = (InetSocketAddress) pipe.channel().remoteAddress();
    return new Activity(
        pid,
        node,
        session.user(),
        application,
        client == null ? "" : client.getAddress().getHostAddress(),
        client == null ? 0 : client.getPort(),
        startMillis,
        transactionMillis,
        queryMillis,
        changeMillis,
        switch (idleStatus) {
          case null -> "active";
          case IDLE -> "idle";
          case IN_TRANSACTION -> "idle in transaction";
          case FAILED -> "idle in transaction (aborted)";
        },
        queued,
        listedQuery());
  }

  /** Made once for each statement, since thousands may each list thousands of them. */
  private String listedQuery() {
    if (listedQuery == null) {
      listedQuery = SECRET.matcher(new String(query, UTF_8)).replaceFirst("$1 ...");
    }
    return listedQuery;
  }

  @Override
  public int pid() {
    return pid;
  }

  /** What a cancel request has to know. */
  public int secret() {
    return secret;
  }

  @Override
  public boolean signal(int other, boolean terminate) {
    var _ = access();
    try {
      return signal(other, terminate, false);
    } catch (WinnowException refusal) {
      if (!refusal.state().equals(SqlState.INSUFFICIENT_PRIVILEGE) || !isAdminNow()) {
        throw refusal;
      }
      return signal(other, terminate, true);
    }
  }

  private boolean signal(int other, boolean terminate, boolean admin) {
    return WinnowException.await(all.signal(other, new Backends.ByUser(user(), admin, terminate)));
  }

  /** Asks a majority, since this node may not have heard of a REVOKE. */
  private boolean isAdminNow() {
    session.catchUp();
    return access().may(Right.ADMIN);
  }

  /** For its own thread. Without a majority, nobody sees the statements of other roles. */
  boolean seesAllStatements() {
    try {
      return access().may(Right.ADMIN) && isAdminNow();
    } catch (WinnowException failure) {
      if (!failure.state().equals(SqlState.UNAVAILABLE)) {
        throw failure;
      }
      return false;
    }
  }

  @Override
  public void setQueued(boolean waits) {
    queued = waits;
  }

  String user() {
    return session.user();
  }

  /** For its own thread. It fails once the role is dropped, since another may have its name. */
  Access access() {
    Access access = session.access();
    if (access.known() == null && !access.needsNoRole()) {
      throw roleIsDropped();
    }
    return access;
  }

  private static WinnowException roleIsDropped() {
    return new WinnowException(
        new SqlState("57P01"),
        "terminating connection because its role was dropped",
        "The same happens if it logged in without a majority, with a password that has been changed.");
  }

  void stop(boolean terminate) {
    if (terminate) {
      pipe.expel(
          new WinnowException(
              new SqlState("57P01"), "terminating connection due to administrator command"));
    }
    session.cancel();
  }

  /** Takes its role's timeout, and ends with its role. */
  void follow(Catalog catalog) {
    Roles.Role role = Roles.find(catalog, user());
    if (roleId != null && (role == null || role.id() != roleId || !atLogin.isProvenIn(catalog))) {
      pipe.expel(roleIsDropped());
      orphan();
    } else if (!orphaned) {
      roleId = role == null ? null : role.id();
      String timeout = Roles.settings(catalog, user()).getOrDefault("statement_timeout", "0");
      limitMillis = role == null || role.may(Right.ADMIN) ? 0 : Variable.millis(timeout);
    }
  }

  /** A client takes it that it has its locks for as long as it is connected. */
  void followLocks(LedgerState state) {
    if (all.locks().hasLostAny(session.id(), state)) {
      pipe.expel(
          new WinnowException(
              new SqlState("57P01"),
              "terminating connection because it lost an advisory lock while its node was marked down"));
      session.cancel();
    }
  }

  /** Statements that it had sent already may be yet to start. */
  private void orphan() {
    orphaned = true;
    limitMillis = ORPHAN_MILLIS;
    session.cancel();
  }

  @Override
  public void close() {
    all.remove(this);
  }
}
