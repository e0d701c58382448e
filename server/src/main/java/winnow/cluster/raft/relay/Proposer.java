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
import winnow.cluster.raft.log.Image;
import winnow.cluster.raft.log.Proposal;
import winnow.cluster.raft.log.Refusals;
import winnow.cluster.raft.log.Submissions;

/** Sends proposals up the relay tree, again and again, until their outcome shows in the history. */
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

  private final Host host;
  private final Loop loop;
  private final int self;
  private final Consumer<byte[]> append;
  private final long session;
  private final NavigableMap<Long, Pending> pending = new TreeMap<>();
  private final AtomicLong pendingBytes = new AtomicLong();
  private EntryRelay.Route route = EntryRelay.Route.NONE;
  private Submissions seen = Submissions.NEW;
  private long nextNumber;
  private long applied;

  /** The last argument puts a proposal in the log, if this node leads. */
  public Proposer(Host host, Loop loop, int self, Consumer<byte[]> append) {
    this.host = host;
    this.loop = loop;
    this.self = self;
    this.append = append;
    session = host.random().nextLong();
    host.network().listen(Forward.class, loop, (_, forward) -> pass(forward));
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
    pass(new Forward(proposal.encode(), MAX_HOPS, Long.MAX_VALUE));
  }

  public void reroute(EntryRelay.Route changed) {
    route = changed;
    pending.forEach(this::send);
  }

  public void settle(Image image) {
    applied = image.index();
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
    pass(new Forward(submission.encode(), MAX_HOPS, applied));
  }

  private void pass(Forward forward) {
    // After so long in a paused relay, the session that would show it to be a repeat may be gone.
    if (forward.unseenAt() < applied - Image.SESSION_ENTRIES / 2) {
      return;
    }
    if (route.parent() == self) {
      append.accept(forward.proposal());
    } else if (route.parent() != Network.NOBODY && forward.hopsLeft() > 0) {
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
