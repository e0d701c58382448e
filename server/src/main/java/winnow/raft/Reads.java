package winnow.raft;

import io.micrometer.core.instrument.Counter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.host.Host;
import winnow.host.Loop;
import winnow.host.Network;
import winnow.host.Request;
import winnow.raft.ReadPoll.Answer;
import winnow.raft.ReadPoll.Claim;
import winnow.raft.ReadPoll.Mark;

/**
 * Finds the index that a linearizable read must wait for. All who ask during one attempt share the
 * next. The leader and its children poll the voters, and other nodes ask their parent.
 */
final class Reads {
  record AskVoter() implements Request<Answer> {}

  record AskParent() implements Request<Mark> {}

  private record Batch(long number, long madeAtMillis, CompletableFuture<Mark> future) {}

  private static final long TICK_MILLIS = 20;
  private static final long MAX_RETRY_MILLIS = 320;

  private final Host host;
  private final Loop loop;
  private final Roster roster;
  private final Supplier<Answer> ownAnswer;
  private final Counter attempts;

  /** Batches whose attempt has begun, oldest first. */
  private final Deque<Batch> asked = new ArrayDeque<>();

  /** The batch that callers join, guarded by this object's lock like the two fields below. */
  private @Nullable Batch open;

  private long batches;
  private boolean busy;

  private Feed.Route route = Feed.Route.NONE;
  private Voters voters = Voters.NONE;

  /** The quickest majority of the last poll. Asking only them halves the messages. */
  private List<Integer> quickest = List.of();

  private long attemptAtMillis;
  private long retryMillis;
  private boolean ticking;

  Reads(Host host, Roster roster, Supplier<Answer> ownAnswer) {
    this.host = host;
    this.roster = roster;
    this.ownAnswer = ownAnswer;
    loop = host.loop("ledger-reads");
    attempts = host.meters().counter("winnow.ledger.read.attempts");
    Network network = host.network();
    network.serve(
        AskVoter.class,
        Runnable::run,
        (_, _) -> CompletableFuture.completedFuture(ownAnswer.get()));
    network.serve(AskParent.class, Runnable::run, (_, _) -> next());
  }

  /** The result of an attempt that begins after this call. Callers share it, so must not end it. */
  synchronized CompletableFuture<Mark> next() {
    if (open == null) {
      open = new Batch(batches++, host.nowMillis(), new CompletableFuture<>());
      if (!busy) {
        busy = true;
        loop.execute(this::begin);
      }
    }
    return open.future();
  }

  void reroute(Feed.Route changed) {
    loop.execute(
        () -> {
          route = changed;
          quickest = List.of();
          if (!asked.isEmpty()) {
            attempt();
          }
        });
  }

  /** Starts on the waiting callers, if there are any. */
  private void begin() {
    synchronized (this) {
      busy = open != null;
      if (!busy) {
        return;
      }
    }
    retryMillis = polls() ? TICK_MILLIS : MAX_RETRY_MILLIS;
    attempt();
    keepTicking();
  }

  /** Earlier attempts stay in the race, so that a slow network gets an answer through. */
  private void attempt() {
    synchronized (this) {
      if (open != null) {
        asked.addLast(open);
        open = null;
      }
    }
    attempts.increment();
    attemptAtMillis = host.nowMillis();
    long upTo = asked.getLast().number();
    if (polls()) {
      poll(upTo);
    } else if (route.parent() != Network.NOBODY) {
      host.network()
          .call(route.parent(), new AskParent(), Refusals.PATIENCE_MILLIS + MAX_RETRY_MILLIS)
          .thenAccept(mark -> loop.execute(() -> finish(upTo, mark)));
    }
  }

  private boolean polls() {
    return route.parent() == route.leader() && route.leader() != Network.NOBODY;
  }

  private void poll(long upTo) {
    ReadPoll poll = new ReadPoll();
    for (int voter : quickest.isEmpty() ? everyVoter() : quickest) {
      if (voter != roster.self()) {
        host.network()
            .call(voter, new AskVoter(), Refusals.PATIENCE_MILLIS)
            .thenAccept(answer -> loop.execute(() -> count(poll, upTo, voter, answer)));
      }
    }
    count(poll, upTo, roster.self(), ownAnswer.get());
  }

  private List<Integer> everyVoter() {
    return Stream.of(List.of(route.leader()), voters.all(), roster.cluster().voters())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private void count(ReadPoll poll, long upTo, int voter, Answer answer) {
    if (answer.claim() != null) {
      voters = answer.claim().voters();
    }
    Claim claim = poll.add(voter, answer);
    if (claim != null && isWaiting(upTo)) {
      if (quickest.isEmpty()) {
        quickest = poll.backers();
      }
      finish(upTo, claim.mark());
    }
  }

  private boolean isWaiting(long upTo) {
    return !asked.isEmpty() && asked.getFirst().number() <= upTo;
  }

  private void finish(long upTo, Mark mark) {
    List<Batch> done = new ArrayList<>();
    while (isWaiting(upTo)) {
      done.add(asked.removeFirst());
    }
    if (!done.isEmpty() && asked.isEmpty()) {
      loop.execute(this::begin);
    }
    done.forEach(batch -> batch.future().complete(mark));
  }

  private void keepTicking() {
    if (!ticking && !asked.isEmpty()) {
      ticking = true;
      loop.after(TICK_MILLIS, this::tick);
    }
  }

  private void tick() {
    ticking = false;
    if (asked.isEmpty()) {
      return;
    }
    long now = host.nowMillis();
    while (!asked.isEmpty() && now - asked.getFirst().madeAtMillis() >= Refusals.PATIENCE_MILLIS) {
      asked.removeFirst().future().completeExceptionally(Refusals.noMajority());
    }
    if (asked.isEmpty()) {
      begin();
    } else if (now - attemptAtMillis >= retryMillis) {
      retryMillis = Math.min(2 * retryMillis, MAX_RETRY_MILLIS);
      quickest = List.of();
      attempt();
    }
    keepTicking();
  }
}
