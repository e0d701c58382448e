package winnow.door.session.backend;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;
import winnow.base.row.Effort;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Right;
import winnow.cluster.ledger.catalog.StoredRole;
import winnow.door.session.role.Access;
import winnow.door.session.role.Roles;
import winnow.door.session.socket.PausedReaders;
import winnow.door.session.socket.Pipe;

/** A node's clients, and the way to those of other nodes. A pid starts with its node's id. */
public final class Backends {
  private static final int PIDS_PER_NODE = 100_000;
  private static final int NODES = Integer.MAX_VALUE / PIDS_PER_NODE;
  private static final long CALL_MILLIS = 3000;
  private static final int ACTIVITY_BYTES = 256;

  /** With as much of a statement as is shown. */
  private static final int FULL_ACTIVITY_BYTES = ACTIVITY_BYTES + 1024;

  /** What entitles someone to stop a client. */
  sealed interface Warrant {}

  record ByUser(String user, boolean admin, boolean terminate) implements Warrant {}

  record BySecret(int secret) implements Warrant {}

  record Signal(int pid, Warrant warrant) implements Request<Boolean> {}

  record Census(List<Backend.Activity> all) {}

  record Count() implements Request<Census> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;
  private final AdvisoryLocks locks;
  private final PausedReaders pausedReaders;
  private final SecureRandom secrets = new SecureRandom();
  private final Map<Integer, Backend> byPid = new ConcurrentHashMap<>();
  private final Multiset<String> users = ConcurrentHashMultiset.create();
  private int serial;
  private Catalog followed;

  public Backends(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    followed = ledger.state().catalog();
    pausedReaders = new PausedReaders(host);
    loop = host.loop("backends");
    locks = new AdvisoryLocks(host, ledger, loop);
    // Only the newest state matters, so that locks which change hands quickly leave no backlog.
    ledger.replica().subscribeToClusterAndCatalog(loop, _ -> follow(ledger.state()));
  }

  /** Starts answering other nodes. */
  public void serve() {
    host.network().serve(Signal.class, loop, (_, signal) -> answer(signal));
    host.network().serve(Count.class, loop, (_, _) -> CompletableFuture.completedFuture(census()));
  }

  /** Those of all doors. */
  public PausedReaders pausedReaders() {
    return pausedReaders;
  }

  public AdvisoryLocks locks() {
    return locks;
  }

  /** Refuses a client whose role has as many here as it may. The caller closes it. */
  public synchronized Backend add(SessionState session, Pipe pipe) {
    requireRoom(session);
    int pid;
    do {
      serial = serial % (PIDS_PER_NODE - 1) + 1;
      pid = ledger.self() % NODES * PIDS_PER_NODE + serial;
    } while (byPid.containsKey(pid));
    Backend backend = new Backend(this, session, pipe, pid, secrets.nextInt());
    backend.follow(ledger.state().catalog());
    byPid.put(pid, backend);
    users.add(session.user());
    return backend;
  }

  /** As PostgreSQL's superuser, an admin has no limit, and so cannot be locked out. */
  private void requireRoom(SessionState session) {
    Roles.Role role = session.role();
    int limit =
        role == null || role.may(Right.ADMIN) ? StoredRole.UNLIMITED : role.own().connectionLimit();
    if (limit != StoredRole.UNLIMITED && users.count(session.user()) >= limit) {
      throw new WinnowException(
          new SqlState("53300"),
          "too many connections for role \"" + session.user() + "\"",
          "It may have " + limit + " on each node. Close one, or use another node.");
    }
  }

  void remove(Backend backend) {
    if (byPid.remove(backend.pid(), backend)) {
      users.remove(backend.user());
    }
  }

  private synchronized void follow(LedgerState state) {
    if (state.catalog() != followed) {
      followed = state.catalog();
      for (Backend backend : byPid.values()) {
        backend.follow(followed);
        backend.followLocks(state);
      }
    }
  }

  /** For the protocol's cancel request, which a balancer may have sent to any node. */
  public void cancel(int pid, int secret) {
    var _ = signal(pid, new BySecret(secret));
  }

  CompletableFuture<Boolean> signal(int pid, Warrant warrant) {
    Signal signal = new Signal(pid, warrant);
    if (pid / PIDS_PER_NODE == ledger.self() % NODES) {
      return answer(signal);
    }
    return others().stream()
        .filter(node -> node % NODES == pid / PIDS_PER_NODE)
        .findFirst()
        .map(node -> host.network().call(node, signal, CALL_MILLIS))
        .orElse(CompletableFuture.completedFuture(false));
  }

  private CompletableFuture<Boolean> answer(Signal signal) {
    Backend target = byPid.get(signal.pid);
    if (target != null && signal.warrant instanceof ByUser by) {
      if (!by.admin && !by.user.equals(target.user())) {
        return CompletableFuture.failedFuture(
            new WinnowException(
                SqlState.INSUFFICIENT_PRIVILEGE,
                "permission denied: only an admin may stop the statements of another role"));
      }
      target.stop(by.terminate);
    } else if (target != null && signal.warrant.equals(new BySecret(target.secret()))) {
      target.stop(false);
    }
    return CompletableFuture.completedFuture(target != null);
  }

  List<Backend.Activity> activitiesFor(Backend caller) {
    // The query waits for its turn here, and not with the lists in hand.
    Effort.allocating((long) byPid.size() * FULL_ACTIVITY_BYTES);
    List<CompletableFuture<Census>> asked = new ArrayList<>();
    asked.add(CompletableFuture.completedFuture(census()));
    for (int node : others()) {
      asked.add(
          host.network()
              .call(node, new Count(), CALL_MILLIS)
              .exceptionally(_ -> new Census(List.of())));
    }
    boolean admin = caller.seesAllStatements();
    Access viewer = caller.access();
    List<Backend.Activity> all = new ArrayList<>();
    long bytes = 0;
    for (CompletableFuture<Census> answer : asked) {
      for (Backend.Activity each : WinnowException.await(answer).all) {
        all.add(admin || each.user().equals(caller.user()) ? each : each.concealed(viewer));
        bytes += ACTIVITY_BYTES + each.query().length();
      }
      Effort.allocating(bytes);
    }
    all.sort(Comparator.comparingInt(Backend.Activity::pid));
    return all;
  }

  private Census census() {
    return new Census(byPid.values().stream().map(each -> each.activity(ledger.self())).toList());
  }

  private List<Integer> others() {
    return ledger.state().cluster().up().stream().filter(node -> node != ledger.self()).toList();
  }

  long wallMillis() {
    return host.wallMillis();
  }
}
