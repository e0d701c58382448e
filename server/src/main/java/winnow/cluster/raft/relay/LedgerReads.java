package winnow.cluster.raft.relay;

import io.micrometer.core.instrument.Counter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.base.host.Request;
import winnow.cluster.overlay.Routes;
import winnow.cluster.raft.log.Refusals;
import winnow.cluster.raft.log.Voters;
import winnow.cluster.raft.membership.Roster;
import winnow.cluster.raft.relay.ReadPoll.Answer;
import winnow.cluster.raft.relay.ReadPoll.Claim;
import winnow.cluster.raft.relay.ReadPoll.Mark;

/**
 * Finds the index that a linearizable read must wait for. All who ask during one attempt share the
 * next. The leader and its children poll the voters, and other nodes ask their parent. In a large
 * cluster, children whose reads are frequent ask one of two voters to poll for them, so that the
 * leader's work does not grow with the queries.
 *
 * <p>It runs on its callers' and the network's threads, since a thread of its own would add two
 * wake-ups to every read. Its lock is never held while sending or completing.
 */
public final class LedgerReads {
  public record AskVoter() implements Request<Answer> {}

  public record AskParent() implements Request<Mark> {}

  private record Batch(long number, long madeAtMillis, CompletableFuture<Mark> future) {}

  /**
   * Serves the batches up to a number, by polling some voters or, if none, by asking another node.
   */
  private record Attempt(long upTo, List<Integer> voters, int parent) {}

  private static final long TICK_MILLIS = 20;
  private static final long RARE_MILLIS = 50;
  private static final long WHOLE_POLL_MILLIS = 80;
  private static final long MAX_RETRY_MILLIS = 320;

  /** Between a relay's polls, so that the voters' work does not grow with the queries. */
  private static final long LARGE_GAP_MILLIS = 10;

  /** A poll that serves several other nodes waits this much longer for each. */
  private static final long GAP_PER_ASKER_MILLIS = 2;

  private static final long LONGEST_GAP_MILLIS = 20;
  private static final int POLLERS = 2;

  /** Attempts are frequent if they are on average less than this apart. */
  private static final long FREQUENT_MILLIS = 200;

  /** After an attempt that was late, this node polls for itself for so long. */
  private static final long OWN_POLLS_MILLIS = 2000;

  private final Host host;
  private final Loop timers;
  private final Roster roster;
  private final Supplier<CompletableFuture<Answer>> ownAnswer;
  private final Counter attempts;

  /** Batches whose attempt has begun, oldest first. */
  private final Deque<Batch> asked = new ArrayDeque<>();

  /** The batch that callers join while an attempt is under way. */
  private @Nullable Batch open;

  /**
   * The quickest majority of the last poll. Asking only them halves the messages, but waits for a
   * pause of any of them, so it is done only while reads are frequent.
   */
  private List<Integer> quickest = List.of();

  private volatile EntryRelay.Route route = EntryRelay.Route.NONE;
  private Voters voters = Voters.NONE;
  private long batches;
  private long attemptAtMillis;
  private long retryMillis;
  private long lastPollMillis;
  private long usualGapMillis = 4 * FREQUENT_MILLIS;
  private long repeatedAtMillis = Long.MIN_VALUE / 2;

  /** How many other nodes wait for the open batch, and for the one before. */
  private int askers;

  private int lastAskers;
  private boolean ticking;
  private boolean resting;
  private boolean viaLeader;

  public LedgerReads(
      Host host, Loop timers, Roster roster, Supplier<CompletableFuture<Answer>> ownAnswer) {
    this.host = host;
    this.timers = timers;
    this.roster = roster;
    this.ownAnswer = ownAnswer;
    attempts = host.meters().counter("winnow.ledger.read.attempts");
    Network network = host.network();
    network.serve(AskVoter.class, Runnable::run, (_, _) -> ownAnswer.get());
    network.serve(AskParent.class, Runnable::run, (_, _) -> next(1));
  }

  /** The result of an attempt that begins after this call. Callers share it, so must not end it. */
  public CompletableFuture<Mark> next() {
    return next(0);
  }

  private CompletableFuture<Mark> next(int others) {
    Batch joined;
    Attempt attempt;
    synchronized (this) {
      if (open == null) {
        open = new Batch(batches++, host.nowMillis(), new CompletableFuture<>());
      }
      joined = open;
      askers += others;
      attempt = beginIfIdle();
    }
    send(attempt);
    return joined.future();
  }

  public void reroute(EntryRelay.Route changed) {
    Attempt attempt;
    synchronized (this) {
      route = changed;
      quickest = List.of();
      attempt = asked.isEmpty() ? null : plan(true);
    }
    send(attempt);
  }

  private @Nullable Attempt beginIfIdle() {
    if (open == null || !asked.isEmpty()) {
      return null;
    }
    long gapMillis =
        Math.clamp(
            LARGE_GAP_MILLIS + GAP_PER_ASKER_MILLIS * (lastAskers - 1),
            LARGE_GAP_MILLIS,
            LONGEST_GAP_MILLIS);
    long restMillis = attemptAtMillis + gapMillis - host.nowMillis();
    if (restMillis > 0 && polls() && host.patience().isLargeCluster()) {
      if (!resting) {
        resting = true;
        timers.after(restMillis, this::endRest);
      }
      return null;
    }
    if (host.nowMillis() - attemptAtMillis > RARE_MILLIS + 2 * lastPollMillis) {
      quickest = List.of();
    }
    usualGapMillis =
        (7 * usualGapMillis + Math.min(host.nowMillis() - attemptAtMillis, 4 * FREQUENT_MILLIS))
            / 8;
    int poller = poller();
    // Asking every voter again only adds to whatever made the last poll slow.
    long least = quickest.isEmpty() && poller == roster.self() ? WHOLE_POLL_MILLIS : TICK_MILLIS;
    retryMillis =
        polls() ? Math.clamp(2 * lastPollMillis, least, MAX_RETRY_MILLIS) : MAX_RETRY_MILLIS;
    if (!ticking) {
      ticking = true;
      timers.after(TICK_MILLIS, this::tick);
    }
    Attempt own = plan(false);
    return poller == roster.self() ? own : new Attempt(own.upTo(), List.of(), poller);
  }

  /** A voter asks only one with a lower id, so no two wait for each other. */
  private int poller() {
    int self = roster.self();
    if (!polls()
        || !host.patience().isLargeCluster()
        || usualGapMillis >= FREQUENT_MILLIS
        || host.nowMillis() - repeatedAtMillis < OWN_POLLS_MILLIS) {
      return self;
    }
    List<Integer> pollers =
        voters.current().stream()
            .filter(id -> id != route.leader())
            .filter(id -> id == self || Routes.seemsPrompt(roster.cluster(), host.network(), id))
            .sorted()
            .limit(POLLERS)
            .toList();
    return pollers.isEmpty() || pollers.contains(self) || route.leader() == self
        ? self
        : pollers.get(self % pollers.size());
  }

  private void endRest() {
    Attempt attempt;
    synchronized (this) {
      resting = false;
      attempt = beginIfIdle();
    }
    send(attempt);
  }

  /** Earlier attempts stay in the race, so that a slow network gets an answer through. */
  private Attempt plan(boolean isRepeat) {
    if (open != null) {
      asked.addLast(open);
      open = null;
      lastAskers = askers;
      askers = 0;
    }
    attemptAtMillis = host.nowMillis();
    repeatedAtMillis = isRepeat ? attemptAtMillis : repeatedAtMillis;
    // A node that reaches the leader but too few voters has the leader poll them, every other try.
    // A first try never does, or a leader that is slow would get more to do.
    viaLeader =
        isRepeat
            && !viaLeader
            && retryMillis == MAX_RETRY_MILLIS
            && route.leader() != roster.self();
    List<Integer> polled =
        !polls() || viaLeader ? List.of() : quickest.isEmpty() ? everyVoter() : quickest;
    return new Attempt(asked.getLast().number(), polled, route.parent());
  }

  /** Overload is no reason to refuse, so long as somebody leads. */
  private long patienceMillis() {
    return route.leader() == Network.NOBODY
        ? Refusals.PATIENCE_MILLIS
        : host.patience().millis(Refusals.PATIENCE_MILLIS);
  }

  private boolean polls() {
    return route.parent() == route.leader() && route.leader() != Network.NOBODY;
  }

  private List<Integer> everyVoter() {
    return Stream.of(List.of(route.leader()), voters.all(), roster.cluster().voters())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private void send(@Nullable Attempt attempt) {
    if (attempt == null || attempt.parent() == Network.NOBODY) {
      return;
    }
    attempts.increment();
    if (attempt.voters().isEmpty()) {
      host.network()
          .call(attempt.parent(), new AskParent(), patienceMillis() + MAX_RETRY_MILLIS)
          .thenAccept(mark -> finish(attempt.upTo(), mark));
      return;
    }
    ReadPoll poll = new ReadPoll();
    for (int voter : attempt.voters()) {
      if (voter != roster.self()) {
        host.network()
            .call(voter, new AskVoter(), patienceMillis())
            .thenAccept(answer -> count(poll, attempt.upTo(), voter, answer));
      }
    }
    ownAnswer.get().thenAccept(answer -> count(poll, attempt.upTo(), roster.self(), answer));
  }

  private void count(ReadPoll poll, long upTo, int voter, Answer answer) {
    Claim claim;
    synchronized (this) {
      if (answer.claim() != null) {
        voters = answer.claim().voters();
      }
      claim = poll.add(voter, answer);
      if (claim == null) {
        return;
      }
      if (quickest.isEmpty()
          && isWaiting(upTo)
          && poll.backers().stream().noneMatch(roster.cluster()::isSlow)) {
        quickest = poll.backers();
      }
    }
    finish(upTo, claim.mark());
  }

  private boolean isWaiting(long upTo) {
    return !asked.isEmpty() && asked.getFirst().number() <= upTo;
  }

  private void finish(long upTo, Mark mark) {
    List<Batch> done = new ArrayList<>(1);
    Attempt attempt;
    synchronized (this) {
      if (isWaiting(upTo)) {
        lastPollMillis = host.nowMillis() - asked.getFirst().madeAtMillis();
      }
      while (isWaiting(upTo)) {
        done.add(asked.removeFirst());
      }
      attempt = beginIfIdle();
    }
    if (attempt != null && attempt.voters().equals(List.of(roster.self()))) {
      // A lone voter answers itself at once, so a stream of callers would recurse without end.
      timers.execute(() -> send(attempt));
    } else {
      send(attempt);
    }
    done.forEach(batch -> batch.future().complete(mark));
  }

  private void tick() {
    List<Batch> expired = new ArrayList<>();
    Attempt attempt = null;
    synchronized (this) {
      long now = host.nowMillis();
      while (!asked.isEmpty() && now - asked.getFirst().madeAtMillis() >= patienceMillis()) {
        expired.add(asked.removeFirst());
      }
      if (asked.isEmpty()) {
        attempt = beginIfIdle();
      } else if (now - attemptAtMillis >= host.patience().millis(retryMillis)) {
        retryMillis = Math.min(2 * retryMillis, MAX_RETRY_MILLIS);
        quickest = List.of();
        attempt = plan(true);
      }
      ticking = !asked.isEmpty();
      if (ticking) {
        timers.after(TICK_MILLIS, this::tick);
      }
    }
    send(attempt);
    expired.forEach(batch -> batch.future().completeExceptionally(Refusals.noMajority()));
  }
}
