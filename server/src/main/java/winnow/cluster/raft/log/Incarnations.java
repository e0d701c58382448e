package winnow.cluster.raft.log;

import com.google.common.collect.Comparators;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;

/**
 * The latest {@link Incarnation} that this process has heard of for each member. Safe from any
 * thread.
 *
 * <p>Two processes may run copies of one folder, even under one address. Each claims an incarnation
 * with all whom its survey counts, so every majority has a voter that knows the later one. That
 * voter takes no call from the earlier, and tells each candidate. A leader that was elected before
 * is among those surveyed. So no leader counts the earlier process for anything that the later
 * one's floor lacks. A restarted voter learns them again from its {@link IncarnationFile} and in
 * its own survey, and a leader passes them on, so that voters which are added know them too.
 */
public final class Incarnations {
  /** Marks an incarnation of no process, so that several voters do not outbid each other's. */
  private static final long FENCE_DRAW = Long.MIN_VALUE;

  private final int self;
  private volatile Map<Integer, Incarnation> latest = Map.of();
  private volatile Incarnation own = Incarnation.NONE;

  /** What this process has announced, for as long as it is taking a {@code RestartNote} over. */
  private @Nullable Incarnation successor;

  private Consumer<Map<Integer, Incarnation>> listener = _ -> {};

  public Incarnations(int self) {
    this.self = self;
  }

  /**
   * Where the highest successor that a process of the member has announced lies among the
   * incarnations. No member has such an id, so every release stores it and passes it on.
   */
  public static int successorKey(int member) {
    return -member;
  }

  public Incarnation own() {
    return own;
  }

  public Incarnation of(int member) {
    return latest.getOrDefault(member, Incarnation.NONE);
  }

  public Map<Integer, Incarnation> all() {
    return latest;
  }

  /** Whether its own is still that of an ended process, under which nothing may be promised. */
  public synchronized boolean isBorrowed() {
    return successor != null && !successor.equals(own);
  }

  /** Whether another process has announced a higher successor while this one takes a note over. */
  public synchronized boolean hasRival() {
    return successor != null && of(successorKey(self)).outranks(successor);
  }

  /** Whether another node knows as much of this member as this process does. */
  public boolean isKnownIn(Map<Integer, Incarnation> theirs) {
    return IntStream.of(self, successorKey(self))
        .noneMatch(key -> of(key).outranks(theirs.getOrDefault(key, Incarnation.NONE)));
  }

  /** Whether another process may have used this member's vote since this one claimed it. */
  public synchronized boolean isOutranked() {
    return of(self).outranks(own);
  }

  /**
   * Only before a survey, while Ratis does not run. The clock merely saves a second try: a claim
   * that is too low is found out by the survey.
   */
  public synchronized void claim(Host host) {
    if (own.equals(Incarnation.NONE) || successor != null || isOutranked()) {
      successor = null;
      own =
          new Incarnation(
              Math.max(host.wallMillis(), of(self).rank() + 1), host.random().nextLong());
      learn(self, own);
    }
  }

  /**
   * Surveys under the incarnation of a process that has ended, unless a later one is known. That
   * survey announces the successor.
   */
  public synchronized boolean inherit(Incarnation ended, Host host) {
    if (of(self).outranks(ended)) {
      return false;
    }
    own = ended;
    successor = Comparators.max(ended, of(successorKey(self))).next(host.random());
    learn(successorKey(self), successor);
    return true;
  }

  /**
   * Once that survey is over. It lets the others find the note out, should a snapshot of the
   * machine's memory bring it back.
   *
   * @param first told of the successor before anybody else can see it
   */
  public synchronized void succeed(Consumer<Incarnation> first) {
    Incarnation announced = Objects.requireNonNull(successor);
    first.accept(announced);
    own = announced;
    learn(self, own);
  }

  /** The witnesses know, so no rival can take the note over any more. */
  public synchronized void settle() {
    successor = null;
  }

  /** Tells all that is known, now and before anybody else sees a change. */
  public synchronized void report(Consumer<Map<Integer, Incarnation>> to) {
    listener = to;
    to.accept(latest);
  }

  /**
   * Outranks a member that is given up or has lost its address, since it may only be paused, and
   * still lead. Whoever hears of this takes no more entries from it until it has surveyed again.
   */
  public synchronized Incarnation fence(int member) {
    if (of(member).draw() != FENCE_DRAW) {
      learn(member, new Incarnation(of(member).rank() + 1, FENCE_DRAW));
    }
    return of(member);
  }

  public void learn(Map<Integer, Incarnation> heard) {
    heard.forEach(this::learn);
  }

  public synchronized void learn(int member, Incarnation heard) {
    if (heard.outranks(of(member))) {
      Map<Integer, Incarnation> next = new HashMap<>(latest);
      next.put(member, heard);
      listener.accept(next);
      latest = Map.copyOf(next);
    }
  }
}
