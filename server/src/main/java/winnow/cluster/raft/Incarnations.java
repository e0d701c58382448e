package winnow.cluster.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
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
  private final int self;
  private volatile Map<Integer, Incarnation> latest = Map.of();
  private volatile Incarnation own = Incarnation.NONE;

  /** Whether {@code own} is still that of an ended process, under which nothing may be promised. */
  private boolean borrowed;

  private Consumer<Map<Integer, Incarnation>> listener = _ -> {};

  public Incarnations(int self) {
    this.self = self;
  }

  Incarnation own() {
    return own;
  }

  Incarnation of(int member) {
    return latest.getOrDefault(member, Incarnation.NONE);
  }

  Map<Integer, Incarnation> all() {
    return latest;
  }

  synchronized boolean isBorrowed() {
    return borrowed;
  }

  /** Whether another process may have used this member's vote since this one claimed it. */
  synchronized boolean isOutranked() {
    return of(self).outranks(own);
  }

  /**
   * Only before a survey, while Ratis does not run. The clock merely saves a second try: a claim
   * that is too low is found out by the survey.
   */
  synchronized void claim(Host host) {
    if (own.equals(Incarnation.NONE) || borrowed || isOutranked()) {
      borrowed = false;
      own =
          new Incarnation(
              Math.max(host.wallMillis(), of(self).rank() + 1), host.random().nextLong());
      learn(self, own);
    }
  }

  /** Surveys under the incarnation of a process that has ended, unless a later one is known. */
  synchronized boolean inherit(Incarnation ended) {
    boolean isLast = !of(self).outranks(ended);
    own = isLast ? ended : own;
    borrowed |= isLast;
    return isLast;
  }

  /**
   * Once that survey is over. This outranks no other claim. It lets the others find the note out,
   * should a snapshot of the machine's memory bring it back.
   */
  synchronized void succeed() {
    borrowed = false;
    own = own.next();
    learn(self, own);
  }

  /** Tells all that is known, now and before anybody else sees a change. */
  synchronized void report(Consumer<Map<Integer, Incarnation>> to) {
    listener = to;
    to.accept(latest);
  }

  void learn(Map<Integer, Incarnation> heard) {
    heard.forEach(this::learn);
  }

  synchronized void learn(int member, Incarnation heard) {
    if (heard.outranks(of(member))) {
      Map<Integer, Incarnation> next = new HashMap<>(latest);
      next.put(member, heard);
      listener.accept(next);
      latest = Map.copyOf(next);
    }
  }
}
