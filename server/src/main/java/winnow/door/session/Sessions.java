package winnow.door.session;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.base.host.DiskRoom;
import winnow.base.host.DiskThreads;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.Setting;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.time.Stamps;
import winnow.cluster.time.TimeCounter;
import winnow.door.copy.ClientMemory;
import winnow.door.session.backend.Backends;
import winnow.door.session.role.Login;
import winnow.door.session.role.Roles;
import winnow.door.session.role.Verifier;
import winnow.door.session.setting.Notice;
import winnow.door.session.spool.Spool;
import winnow.door.session.spool.SpoolRoom;
import winnow.door.session.syntax.Statement;
import winnow.door.session.transaction.CatalogLease;
import winnow.door.session.transaction.StagedTables;
import winnow.door.session.transaction.WriteServices;
import winnow.query.engine.QueryEngine;
import winnow.rows.ingest.Ingest;
import winnow.verdict.round.Lag;

/** What all of a node's sessions share. Every front door opens its sessions here. */
public final class Sessions implements WriteServices {
  private static final long LOGIN_READ_MILLIS = 2000;

  /** Checks and plans a statement of any kind. */
  public interface Preparer {
    Prepared prepare(
        Sessions node, Session session, Statement statement, List<@Nullable Type> declared);
  }

  private final Preparer preparer;
  private final Host host;
  private final Ledger ledger;
  private final Ingest ingest;
  private final QueryEngine engine;
  private final Lag lag;
  private final CatalogLease lease;
  private final StagedTables staged;
  private final Stamps stamps;
  private final TimeCounter timeCounter;
  private final ClientMemory memory;
  private final Backends backends;
  private final DiskThreads spoolThreads;
  private final SpoolRoom spoolRoom;
  private final ScheduledThreadPoolExecutor timers;
  private final Counter statements;
  private final PastCatalogs pastCatalogs = new PastCatalogs();
  private final AtomicLong ids = new AtomicLong();

  private Sessions(
      Host host, Ledger ledger, Lag lag, Ingest ingest, QueryEngine engine, Preparer preparer) {
    this.preparer = preparer;
    this.host = host;
    this.ledger = ledger;
    this.lag = lag;
    this.ingest = ingest;
    this.engine = engine;
    lease = new CatalogLease(host, ledger);
    staged = new StagedTables(host, ledger);
    stamps = new Stamps(host, ledger);
    timeCounter = new TimeCounter(host, ledger, stamps);
    memory =
        ClientMemory.of(
            host.settings().getLong(Setting.CLIENT_MEMORY, HeapShare.CLIENT_ROWS.of(host)),
            HeapShare.STATEMENTS.of(host));
    backends = new Backends(host, ledger);
    spoolThreads = new DiskThreads(host.disk(), "spool");
    spoolRoom = new SpoolRoom(host.room());
    timers =
        new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("timeouts").daemon().factory());
    timers.setRemoveOnCancelPolicy(true);
    statements = host.meters().counter("winnow.client.statements");
    Gauge.builder("winnow.client.memory.bytes", memory::usedBytes).register(host.meters());
  }

  public static Sessions start(
      Host host, Ledger ledger, Lag lag, Ingest ingest, QueryEngine engine, Preparer preparer) {
    Spool.clear(host.disk());
    return new Sessions(host, ledger, lag, ingest, engine, preparer);
  }

  /**
   * Opens a session.
   *
   * @param settings initial values, as for SET, which go before those of the role
   * @param notices is called on the session's thread
   */
  public Session open(Login login, Map<String, String> settings, Consumer<Notice> notices) {
    Map<String, String> ofRole = Roles.settings(ledger.state().catalog(), login.user());
    return new Session(this, ids.incrementAndGet(), login, ofRole, settings, notices);
  }

  /**
   * What a user's password is checked against. Without a majority it is the last one this node
   * knew, so that an operator can still log in and look.
   */
  public Login challenge(String user) {
    return WinnowException.await(
        ledger
            .read()
            .copy()
            .orTimeout(LOGIN_READ_MILLIS, TimeUnit.MILLISECONDS)
            .handle(
                (state, _) ->
                    new Login(
                        user,
                        Roles.verifier(state == null ? ledger.state() : state, user),
                        state == null)));
  }

  /** Whether a verifier that was checked earlier is still the user's, as far as this node knows. */
  public boolean isCurrent(String user, Verifier verifier) {
    return Roles.hasVerifier(ledger.state(), user, verifier);
  }

  @Override
  public ClientMemory memory() {
    return memory;
  }

  @Override
  public Backends backends() {
    return backends;
  }

  @Override
  public Spool newSpool() {
    return new Spool(host.disk(), spoolThreads, spoolRoom);
  }

  /** See {@link SpoolRoom#canSpare}. */
  public boolean canSpareDisk(long bytes) {
    return spoolRoom.canSpare(spoolThreads, bytes);
  }

  /** See {@link DiskRoom#mostLogBytes}. */
  public long mostLogBytes() {
    return host.room().mostLogBytes();
  }

  @Override
  public Ledger ledger() {
    return ledger;
  }

  public Lag lag() {
    return lag;
  }

  @Override
  public Host host() {
    return host;
  }

  @Override
  public CatalogLease lease() {
    return lease;
  }

  Preparer preparer() {
    return preparer;
  }

  PastCatalogs pastCatalogs() {
    return pastCatalogs;
  }

  @Override
  public StagedTables staged() {
    return staged;
  }

  public Stamps stamps() {
    return stamps;
  }

  public TimeCounter timeCounter() {
    return timeCounter;
  }

  @Override
  public Ingest ingest() {
    return ingest;
  }

  @Override
  public QueryEngine engine() {
    return engine;
  }

  ScheduledExecutorService timers() {
    return timers;
  }

  void countStatement() {
    statements.increment();
  }

  @Override
  public void countError(SqlState state) {
    host.meters().counter("winnow.client.errors", "sqlstate", state.code()).increment();
  }
}
