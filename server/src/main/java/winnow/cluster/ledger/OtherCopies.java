package winnow.cluster.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Request;

/**
 * Finds who else has the rows of a member that is to be retired without a drain. The ledger says
 * only who should have them: a holder may have come back with an older disk, or have damage that it
 * has not noticed.
 *
 * <p>All holders first say which files they have, so that a hopeless retirement is refused at once.
 * Then one copy of each is read through. Each holder is asked for one at a time, or for a batch of
 * small ones, since each call waits for its turn on a busy holder. Another holder's copy is read
 * only if the first proves damaged. A holder that gives no answer, as while it starts, is asked
 * again for as long as the others keep the check going, and then takes its share.
 */
public final class OtherCopies {
  /**
   * Asks a holder which of these it has, once it has applied the entry {@code index}.
   *
   * @param damagedToo whether a segment counts that is known to be damaged. If not, the asker has
   *     the copies read before it relies on them.
   */
  public record Ask(List<Holding> holdings, long index, boolean damagedToo)
      implements Request<Shown> {}

  /** Positions in the list that was asked about. */
  public record Shown(List<Integer> positions) {}

  public static final long TIMEOUT_MILLIS = 10_000;
  public static final long ASKING_PAUSE_MILLIS = 1_000;

  private static final int BATCH_FILES = 32;
  private static final long BATCH_ROWS = 1 << 20;
  private static final long SMALL_FILE_MILLIS = 1_000;

  private final Host host;
  private final Executor later;
  private final LedgerState state;
  private final MemberCommand change;
  private final boolean damagedToo;
  private final Map<Integer, List<Holding>> questions = new TreeMap<>();
  private final Set<Holding> unshown = new LinkedHashSet<>();
  private final Set<Holding> unproven = new LinkedHashSet<>();

  /** By holder: what it has shown, and has not been asked to read. */
  private final Map<Integer, Deque<Holding>> unread = new TreeMap<>();

  private final Multiset<Integer> readers = HashMultiset.create();
  private final Set<Holding> beingRead = new HashSet<>();
  private final Set<Integer> keepers = new TreeSet<>();
  private final CompletableFuture<MemberCommand> result = new CompletableFuture<>();

  /** The holders whose first question has been answered, or has failed. */
  private final Set<Integer> tried = new HashSet<>();

  private OtherCopies(
      Host host, Executor later, LedgerState state, MemberCommand change, boolean damagedToo) {
    this.host = host;
    this.later = later;
    this.state = state;
    this.change = change;
    this.damagedToo = damagedToo;
    Cluster after = change.apply(state).cluster();
    Holding.forEach(
        state,
        holding -> {
          if (holding.rows() > 0
              && LastCopies.losesOne(state.cluster(), after, holding.holders())) {
            unshown.add(holding);
            holding.holders().stream()
                .filter(after::isUp)
                .forEach(id -> questions.computeIfAbsent(id, _ -> new ArrayList<>()).add(holding));
          }
        });
    unproven.addAll(unshown);
  }

  /**
   * The entry that makes this change. Fails unless a holder that stays has a sound copy of each
   * extent of those whom it retires. That can take minutes, and ends if the result is canceled.
   *
   * @param later runs each task after {@link #ASKING_PAUSE_MILLIS}
   * @param state from a linearizable read
   * @param damagedToo whether an operator settles for damaged segments, so that one without any
   *     sound copy does not keep its holders members for good
   */
  public static CompletableFuture<MemberCommand> secure(
      Host host, Executor later, LedgerState state, MemberCommand change, boolean damagedToo) {
    OtherCopies search = new OtherCopies(host, later, state, change, damagedToo);
    search.advance();
    search.questions.keySet().forEach(search::ask);
    return search.result;
  }

  private void ask(int holder) {
    List<Holding> asked = requireNonNull(questions.get(holder));
    Ask ask = new Ask(asked, state.index(), damagedToo);
    if (!result.isDone()) {
      host.network()
          .call(holder, ask, host.patience().millis(TIMEOUT_MILLIS))
          .exceptionally(
              _ -> {
                later.execute(() -> ask(holder));
                return new Shown(List.of());
              })
          .thenAccept(shown -> noteShown(holder, asked, shown));
    }
  }

  private synchronized void noteShown(int holder, List<Holding> asked, Shown shown) {
    for (int position : shown.positions) {
      Holding holding = asked.get(position);
      unshown.remove(holding);
      if (damagedToo && holding.isFrozen()) {
        relyOn(holder, holding);
      } else {
        unread.computeIfAbsent(holder, _ -> new ArrayDeque<>()).add(holding);
      }
    }
    tried.add(holder);
    advance();
  }

  private void relyOn(int holder, Holding holding) {
    if (unproven.remove(holding)) {
      keepers.add(holder);
    }
  }

  private void advance() {
    if (unproven.isEmpty()) {
      result.complete(new MemberCommand.RelyingOn(List.copyOf(keepers), change));
    }
    if (unshown.isEmpty() && !result.isDone()) {
      unread.forEach(this::readNext);
    }
    if (tried.size() == questions.size() && readers.isEmpty() && !result.isDone()) {
      Holding lacked = (unshown.isEmpty() ? unproven : unshown).iterator().next();
      result.completeExceptionally(LastCopies.refusal(state, lacked));
    }
  }

  private void readNext(int holder, Deque<Holding> left) {
    if (readers.contains(holder)) {
      return;
    }
    left.removeIf(holding -> !unproven.contains(holding));
    List<Holding> batch = nextBatch(left);
    batch.forEach(left::remove);
    beingRead.addAll(batch);
    readers.add(holder, batch.size());
    long queuedMillis = (batch.size() - 1) * SMALL_FILE_MILLIS;
    for (Holding holding : batch) {
      new Vouch(holding, state.index())
          .ask(host, state, holder, Vouch.TIMEOUT_MILLIS, queuedMillis)
          .exceptionally(_ -> null)
          .thenAccept(sound -> noteRead(holder, left, holding, sound));
    }
  }

  /** One copy, or several small ones. It leaves the other holders their shares. */
  private List<Holding> nextBatch(Deque<Holding> left) {
    List<Holding> free = left.stream().filter(holding -> !beingRead.contains(holding)).toList();
    int size = 0;
    long rows = 0;
    for (Holding holding : free) {
      rows += holding.rows();
      int share = Math.ceilDiv(free.size(), Math.max(1, holding.holders().size() - 1));
      if (size > 0 && (size >= Math.min(share, BATCH_FILES) || rows > BATCH_ROWS)) {
        break;
      }
      size++;
    }
    return free.subList(0, size);
  }

  /**
   * @param sound null if the holder did not answer. It is then asked for no more.
   */
  private synchronized void noteRead(
      int holder, Deque<Holding> left, Holding holding, @Nullable Boolean sound) {
    readers.remove(holder);
    beingRead.remove(holding);
    if (sound == null) {
      left.clear();
    } else if (sound) {
      relyOn(holder, holding);
    }
    advance();
  }
}
