package winnow.cluster.raft.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Message;
import winnow.base.host.Network;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.EntrySize;
import winnow.cluster.overlay.Routes;
import winnow.cluster.raft.log.Image;
import winnow.cluster.raft.log.Proposal;
import winnow.cluster.raft.log.Refusals;
import winnow.cluster.raft.log.Submissions;

/**
 * Sends proposals up the relay tree, again and again, until their outcome shows in the history.
 *
 * <p>A commit costs a large cluster's leader some sixty messages, however many entries it has. So
 * that leader gathers the proposals of others while it has lately appended any, and appends them
 * together. Its own wait for nothing, and take those along.
 */
public final class Proposer {
  /**
   * A proposal on its way to the leader.
   *
   * @param unseenAt an entry up to which the proposal had not been applied
   */
  public record Forward(byte[] proposal, int hopsLeft, long unseenAt) implements Message {}

  private static final class Pending {
    final byte[] command;
    final CompletableFuture<Long> future = new CompletableFuture<>();
    final long madeAtMillis;
    long sentAtMillis;

    Pending(byte[] command, long madeAtMillis) {
      this.command = command;
      this.madeAtMillis = madeAtMillis;
    }
  }

  public static final int MAX_COMMAND_BYTES = EntrySize.MAX_BYTES;
  private static final long MAX_PENDING_BYTES = 4L * MAX_COMMAND_BYTES;
  private static final int BYTES_PER_PENDING = 1024;
  private static final long RESEND_MILLIS = 700;
  private static final int MAX_HOPS = 4;
  private static final int MEMBERS_PER_GATHER_MILLI = 2;
  private static final long LONGEST_GATHER_MILLIS = 100;

  private final Host host;
  private final Loop loop;
  private final int self;
  private final Consumer<List<byte[]>> append;
  private final long session;
  private final NavigableMap<Long, Pending> pending = new TreeMap<>();
  private final AtomicLong pendingBytes = new AtomicLong();
  private final List<Forward> gathered = new ArrayList<>();
  private Loop.Timer gathering = () -> {};
  private long gatherMillis;
  private long appendedAtMillis = Long.MIN_VALUE / 2;
  private EntryRelay.Route route = EntryRelay.Route.NONE;
  private Submissions seen = Submissions.NEW;
  private long nextNumber;
  private long applied;

  /** The last argument puts proposals in the log, if this node leads. */
  public Proposer(Host host, Loop loop, int self, Consumer<List<byte[]>> append) {
    this.host = host;
    this.loop = loop;
    this.self = self;
    this.append = append;
    session = host.random().nextLong();
    host.network().listen(Forward.class, loop, (_, forward) -> receive(forward));
  }

  /** Safe from any thread. The other methods run on the ledger's loop. */
  public CompletableFuture<Long> propose(Command command) {
    byte[] bytes = Codec.encode(Command.class, command);
    if (bytes.length > MAX_COMMAND_BYTES) {
      return CompletableFuture.failedFuture(
          new WinnowException(
              SqlState.LIMIT_EXCEEDED,
              "a ledger entry of " + bytes.length + " bytes is over " + MAX_COMMAND_BYTES));
    }
    if (pendingBytes.addAndGet(cost(bytes)) > MAX_PENDING_BYTES) {
      pendingBytes.addAndGet(-cost(bytes));
      return CompletableFuture.failedFuture(
          new WinnowException(
              SqlState.UNAVAILABLE, "too many changes are waiting for the ledger", "Try again."));
    }
    Pending proposal = new Pending(bytes, host.nowMillis());
    loop.execute(
        () -> {
          long number = nextNumber++;
          pending.put(number, proposal);
          send(number, proposal);
        });
    return proposal.future;
  }

  /** Sends a proposal that may be applied any number of times, and does not wait for it. */
  public void suggest(Proposal proposal) {
    passWithGathered(new Forward(proposal.encode(), MAX_HOPS, Long.MAX_VALUE));
  }

  public void reroute(EntryRelay.Route changed) {
    route = changed;
    pending.forEach(this::send);
  }

  public void settle(Image image) {
    applied = image.index();
    int members = image.state().cluster().active().size();
    gatherMillis =
        members <= Routes.SMALL_MEMBERS
            ? 0
            : Math.min(LONGEST_GATHER_MILLIS, members / MEMBERS_PER_GATHER_MILLI);
    Submissions own = pending.isEmpty() ? seen : image.sessions().getOrDefault(session, seen);
    if (own == seen) {
      return;
    }
    seen = own;
    for (Map.Entry<Long, Submissions.Outcome> outcome :
        own.outcomes().tailMap(pending.firstKey(), true).entrySet()) {
      Pending settled = pending.remove(outcome.getKey());
      if (settled != null) {
        pendingBytes.addAndGet(-cost(settled.command));
        Submissions.Rejection rejection = outcome.getValue().rejection();
        if (rejection == null) {
          settled.future.complete(outcome.getValue().index());
        } else {
          settled.future.completeExceptionally(rejection.toError());
        }
      }
    }
  }

  public void beat() {
    long now = host.nowMillis();
    List<Pending> expired = new ArrayList<>();
    pending
        .values()
        .removeIf(p -> now - p.madeAtMillis >= Refusals.PATIENCE_MILLIS && expired.add(p));
    for (Pending proposal : expired) {
      pendingBytes.addAndGet(-cost(proposal.command));
      proposal.future.completeExceptionally(Refusals.noMajority());
    }
    pending.forEach(
        (number, proposal) -> {
          if (now - proposal.sentAtMillis >= host.patience().millis(RESEND_MILLIS)) {
            send(number, proposal);
          }
        });
  }

  private void send(long number, Pending proposal) {
    proposal.sentAtMillis = host.nowMillis();
    Proposal submission =
        new Proposal.Submission(session, number, pending.firstKey(), proposal.command);
    passWithGathered(new Forward(submission.encode(), MAX_HOPS, applied));
  }

  private void receive(Forward forward) {
    long waitMillis = appendedAtMillis + gatherMillis - host.nowMillis();
    gathered.add(forward);
    if (waitMillis <= 0 || route.parent() != self) {
      passGathered();
    } else if (gathered.size() == 1) {
      gathering = loop.after(waitMillis, this::passGathered);
    }
  }

  private void passWithGathered(Forward own) {
    gathered.add(own);
    passGathered();
  }

  private void passGathered() {
    gathering.cancel();
    // After so long in a paused node, the session that would show it to be a repeat may be gone.
    List<Forward> due =
        gathered.stream()
            .filter(forward -> forward.unseenAt() >= applied - Image.SESSION_ENTRIES / 2)
            .toList();
    gathered.clear();
    if (route.parent() != self) {
      due.forEach(this::forward);
    } else if (!due.isEmpty()) {
      appendedAtMillis = host.nowMillis();
      append.accept(due.stream().map(Forward::proposal).toList());
    }
  }

  private void forward(Forward forward) {
    if (route.parent() != Network.NOBODY && forward.hopsLeft() > 0) {
      host.network()
          .send(
              route.parent(),
              new Forward(forward.proposal(), forward.hopsLeft() - 1, forward.unseenAt()));
    }
  }

  private static int cost(byte[] command) {
    return command.length + BYTES_PER_PENDING;
  }
}
