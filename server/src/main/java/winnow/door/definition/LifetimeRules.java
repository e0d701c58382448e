package winnow.door.definition;

import com.google.common.collect.Lists;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Backlog;
import winnow.cluster.ledger.BacklogWait;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.ForgottenStubs;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LifetimeCommand;
import winnow.cluster.ledger.LoadPause;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.TableLifetime;
import winnow.cluster.time.CountedTime;
import winnow.door.session.Session;
import winnow.door.session.Sessions;
import winnow.door.session.role.Login;
import winnow.door.session.upgraded.OldTables;

/**
 * Has the leader apply the tables' retention and close_after as time passes, in transactions of its
 * own. The {@link CountedTime} decides only when a change is proposed. The ledger checks it like
 * any statement's.
 */
public final class LifetimeRules {
  private static final Logger LOG = LoggerFactory.getLogger(LifetimeRules.class);
  private static final long LOOK_MILLIS = 1_000;

  /** How much of the count a stop of all voters may lose, with and without a rule that needs it. */
  private static final long UNSAVED_MILLIS = 5_000;

  private static final long UNSAVED_WITHOUT_RULES_MILLIS = 60_000;

  /** Even, since each table has two. */
  private static final int CLOSING_STEPS_AT_ONCE = 1_000;

  /** No role can have this name, so it may do anything. */
  private static final Login NODE_ITSELF = new Login("", null);

  private static final Map<String, String> SETTINGS = Map.of("statement_timeout", "60000");

  private record Aged(String keepLocal, long watermark) {}

  private final Sessions node;
  private final BacklogWait backlog;
  private final AtomicBoolean busy = new AtomicBoolean();

  /** By table id, the floor below which nothing was left to expire. */
  private final Map<Long, Long> reached = new HashMap<>();

  private final Map<Long, Aged> aged = new ConcurrentHashMap<>();
  private Map<Long, Table> seen = Map.of();
  private List<Table> ruled = List.of();

  private LifetimeRules(Sessions node) {
    this.node = node;
    backlog = new BacklogWait(node.ledger());
  }

  public static LifetimeRules start(Sessions node) {
    LifetimeRules rules = new LifetimeRules(node);
    node.host().loop("lifetimes").every(LOOK_MILLIS, rules::look);
    return rules;
  }

  /** On the leader, a watermark below which a table's rows are older than its keep_local, or 0. */
  public long pastKeepLocal(Table table) {
    Aged found = aged.get(table.id());
    return found != null && found.keepLocal.equals(table.option(TableOption.KEEP_LOCAL))
        ? found.watermark
        : 0;
  }

  /** What an operator has to know if the rules lag behind the clocks. */
  public static Optional<String> clockAlarm(Catalog catalog) {
    return Optional.ofNullable(CountedTime.in(catalog))
        .filter(CountedTime::isAlarming)
        .filter(_ -> catalog.byId().values().stream().anyMatch(LifetimeRules::hasRule))
        .map(
            time ->
                "the clocks jumped ahead or the cluster was stopped, so retention and close_after"
                    + " take the time to be "
                    + Instant.ofEpochMilli(time.trustedMillis()).truncatedTo(ChronoUnit.SECONDS)
                    + " until the clocks are put right or ALTER CLUSTER CONFIRM TIME");
  }

  @SuppressWarnings("ReferenceEquality") // The ledger never changes a map in place.
  private void look() {
    node.timeCounter().follow();
    Catalog catalog = node.ledger().state().catalog();
    if (!node.ledger().leads() || busy.get() || Restoration.running(catalog) != null) {
      return;
    }
    if (catalog.byId() != seen) {
      seen = catalog.byId();
      reached.keySet().retainAll(seen.keySet());
      aged.keySet().retainAll(seen.keySet());
      ruled = catalog.published().byId().values().stream().filter(LifetimeRules::hasRule).toList();
    }
    busy.set(true);
    Thread.startVirtualThread(
        () -> {
          try {
            attempt("Counting the time", this::applyAll);
          } finally {
            busy.set(false);
          }
        });
  }

  private static boolean hasRule(Table table) {
    return TableOption.RULES.stream().anyMatch(rule -> table.option(rule) != null);
  }

  private void applyAll() {
    CountedTime now =
        node.timeCounter().advance(ruled.isEmpty() ? UNSAVED_WITHOUT_RULES_MILLIS : UNSAVED_MILLIS);
    closeAll(now.trustedMillis());
    ruled.forEach(table -> attempt("Expiring table " + table.name(), () -> expire(table, now)));
    ruled.forEach(table -> attempt("Dating table " + table.name(), () -> noteAge(table, now)));
    if (ForgottenStubs.awaitNumber(node.ledger().state())) {
      attempt("Forgetting keys", () -> commit(edit -> edit.add(new LifetimeCommand.TakeNumber())));
    }
  }

  private static void attempt(String what, Runnable change) {
    try {
      change.run();
    } catch (WinnowException failure) {
      LOG.info("{} has to wait: {}", what, failure.getMessage());
    }
  }

  private void closeAll(long nowMillis) {
    if (!closeIdle(nowMillis)) {
      attempt("Closing periods", backlog::await);
      if (!closeIdle(nowMillis)) {
        return;
      }
    }
    backlog.reset();
  }

  /**
   * Many tables share an entry, since each such entry makes all writers report their rows again.
   *
   * @return false if a closing is due in a table in which a large transaction is showing
   */
  private boolean closeIdle(long nowMillis) {
    LedgerState state = node.ledger().state();
    List<CatalogCommit.Step> steps = new ArrayList<>();
    List<CatalogCommit.Step> blocked = new ArrayList<>();
    for (Table table : ruled) {
      List<CatalogCommit.Step> due = Backlog.hasRowsOf(state, table.id()) ? blocked : steps;
      attempt(
          "Closing table " + table.name(),
          () -> due.addAll(PeriodClosing.byRule(state, table, nowMillis)));
    }
    for (List<CatalogCommit.Step> some : Lists.partition(steps, CLOSING_STEPS_AT_ONCE)) {
      CatalogCommit commit = new CatalogCommit(List.copyOf(some), List.of());
      attempt("Closing periods", () -> WinnowException.await(node.ledger().propose(commit)));
    }
    return blocked.isEmpty();
  }

  private void expire(Table table, CountedTime now) {
    String retention = table.option(TableOption.RETENTION);
    if (retention == null) {
      return;
    }
    LedgerState state = node.ledger().state();
    TableLifetime lifetime = state.catalog().objects().lifetimeOf(table.id());
    KeptTime kept = KeptTime.parse(TableOption.RETENTION, retention);
    long due = Math.min(watermarkOfAge(state, kept, now), lifetime.highestFloor(table));
    due = SinkHolds.limit(node.ledger(), table, due, now.trustedMillis());
    if (lifetime.loads().isOpenAt(due)
        && Backlog.showing(state, id -> id == table.id()).size() > 1) {
      LoadPause.ask(node.ledger());
    }
    long seq = Expiry.betweenTransactions(node, state, table, due);
    if (seq > Math.max(lifetime.floor().seq(), reached.getOrDefault(table.id(), 0L))
        && !new OldTables(state).maySplitLoad(table, seq)) {
      commit(edit -> new Expiry(node, edit).unlessEmpty(table, seq, retention));
      reached.put(table.id(), seq);
    }
  }

  private void noteAge(Table table, CountedTime now) {
    String keepLocal = table.option(TableOption.KEEP_LOCAL);
    if (keepLocal != null) {
      KeptTime kept = KeptTime.parse(TableOption.KEEP_LOCAL, keepLocal);
      aged.put(table.id(), new Aged(keepLocal, watermarkOfAge(node.ledger().state(), kept, now)));
    }
  }

  private long watermarkOfAge(LedgerState state, KeptTime kept, CountedTime now) {
    return now.watermarkOfAge(
        kept::before, cutOff -> node.stamps().watermarkReachedBy(state.timeline(), cutOff));
  }

  private void commit(Consumer<CatalogEdit> change) {
    try (Session session = node.open(NODE_ITSELF, SETTINGS, _ -> {})) {
      session.run(
          () -> {
            change.accept(CatalogEdit.of(session));
            session.sync();
          });
    }
  }
}
