package winnow.verdict.index;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.base.row.BytesColumn;

/**
 * Finds winners of {@link VersionedKeys}. A base's heads rise in both version and number, so any of
 * them is found by doubling and halving its rank. Each step is one search for all the keys. It is
 * used only in its search's turn, except where it says otherwise.
 */
final class VersionSearch {
  private static final int LEAST_HINTED_RANK = 3;

  /** The search for a base's last head whose version and number are within bounds. */
  static final class Goal {
    private final long table;
    private final byte[] data;
    private final int from;
    private final int to;
    private final long highestVersion;
    private final long endSeq;

    /** Null if there is none. */
    @Nullable Winner found;

    /** Of the last head that is known to be within the bounds, and the first that is not. */
    private long rank = -1;

    private long rankBeyond = Long.MAX_VALUE;
    private long tried;
    private long hinted;
    private int strides;
    private boolean baseExists;
    private boolean late;

    Goal(long table, BytesColumn keys, int row, long highestVersion, long endSeq) {
      this.table = table;
      this.data = keys.data();
      this.from = keys.offsets()[row];
      this.to = keys.offsets()[row + 1];
      this.highestVersion = highestVersion;
      this.endSeq = endSeq;
    }

    /** For {@link #findExact}. */
    static Goal exact(long table, BytesColumn keys, int row) {
      long version =
          VersionedKeys.version(keys.data(), keys.offsets()[row], keys.offsets()[row + 1]);
      return new Goal(table, keys, row, version, Long.MAX_VALUE);
    }

    /**
     * Takes the head of the rank that was tried. That is the first head, until the search begins.
     */
    void take(@Nullable Winner head) {
      baseExists |= head != null;
      if (head != null && head.version() <= highestVersion && head.seq() < endSeq) {
        found = head;
        rank = tried;
      } else {
        rankBeyond = tried;
      }
    }

    /** Takes a new head after the last, and returns its rank. */
    long follow(Winner head) {
      found = head;
      return ++rank;
    }

    private boolean isExact() {
      return found != null && found.version() == highestVersion;
    }

    private boolean isSettled() {
      return rank + 1 == rankBeyond || isExact();
    }

    private byte[] nextHead() {
      if (rank < hinted && hinted < rankBeyond) {
        tried = hinted;
      } else if (rankBeyond == Long.MAX_VALUE) {
        tried = rank + (1L << Math.max(0, strides++ - 1));
      } else {
        tried = rank < 0 ? 0 : (rank + rankBeyond) >>> 1;
      }
      return head(tried);
    }

    private byte[] head(long wanted) {
      return VersionedKeys.asHead(data, from, to, wanted);
    }
  }

  private final Guard guard;
  private final Runs runs;
  private final KeyHash hash;
  private final int fingerprintBits;
  private final Search search;
  private final boolean shortCuts;

  /** For some much amended bases, half of the hash and the rank to try first. */
  private volatile long[] hints = {};

  private volatile int mostHints = 1;

  VersionSearch(Guard guard, Runs runs, KeyHash hash, int fingerprintBits, Search search) {
    this(guard, runs, hash, fingerprintBits, search, true);
  }

  private VersionSearch(
      Guard guard, Runs runs, KeyHash hash, int fingerprintBits, Search search, boolean shortCuts) {
    this.shortCuts = shortCuts;
    this.guard = guard;
    this.runs = runs;
    this.hash = hash;
    this.fingerprintBits = fingerprintBits;
    this.search = search;
  }

  /** One that shares the turn, passes over the filter, and takes each key's earliest record. */
  VersionSearch withoutShortCuts() {
    return new VersionSearch(guard, runs, hash, fingerprintBits, search, false);
  }

  /** Takes a power of two. Safe from any thread. */
  void limitHints(int most) {
    mostHints = most;
    if (hints.length > most) {
      hints = new long[0];
    }
  }

  /** Safe from any thread. */
  long hintBytes() {
    return (long) hints.length * Long.BYTES;
  }

  void find(Sought sought, List<Goal> goals) {
    switch (sought) {
      case WINNER -> findExact(goals);
      case LATEST -> findHeads(goals);
      case SUPERSEDED -> findSuperseded(goals);
    }
  }

  /** Finds each goal's last head. */
  void findHeads(List<Goal> goals) {
    long[] known = hints;
    if (known.length > 0) {
      goals.forEach(goal -> takeHint(known, goal));
    }
    List<Goal> open = new ArrayList<>(goals);
    for (open.removeIf(Goal::isSettled); !open.isEmpty(); open.removeIf(Goal::isSettled)) {
      probe(open, Goal::nextHead, Goal::take);
    }
    goals.forEach(this::leaveHint);
  }

  /** Finds the winner of each goal's very version. */
  void findExact(List<Goal> goals) {
    findHeads(goals);
    probe(
        goals.stream().filter(goal -> goal.baseExists && !goal.isExact()).toList(),
        goal -> VersionedKeys.asLate(goal.data, goal.from, goal.to),
        (goal, winner) -> {
          goal.found = winner;
          goal.late = true;
        });
  }

  private void findSuperseded(List<Goal> goals) {
    findExact(goals);
    stepToSuperseded(goals);
  }

  /** After {@link #findExact}, finds what each winner superseded: the head before it, or itself. */
  void stepToSuperseded(List<Goal> goals) {
    goals.stream().filter(goal -> !goal.late).forEach(goal -> goal.found = null);
    probe(
        goals.stream().filter(goal -> !goal.late && goal.rank > 0).toList(),
        goal -> goal.head(goal.rank - 1),
        (goal, winner) -> goal.found = winner);
  }

  private void takeHint(long[] known, Goal goal) {
    long baseHash = baseHash(goal);
    long hint = known[slot(known, baseHash)];
    goal.hinted = (int) hint == (int) baseHash ? hint >>> Integer.SIZE : 0;
  }

  private void leaveHint(Goal goal) {
    if (goal.rank >= LEAST_HINTED_RANK && goal.highestVersion == Long.MAX_VALUE) {
      long[] known = hints;
      if (known.length != mostHints) {
        known = new long[mostHints];
        hints = known;
      }
      long baseHash = baseHash(goal);
      known[slot(known, baseHash)] =
          goal.rank << Integer.SIZE | Integer.toUnsignedLong((int) baseHash);
    }
  }

  private static int slot(long[] known, long baseHash) {
    return (int) (baseHash >>> Integer.SIZE) & (known.length - 1);
  }

  private long baseHash(Goal goal) {
    return hash.of(goal.table, goal.data, goal.from, goal.to - goal.from);
  }

  private void probe(
      List<Goal> goals, Function<Goal, byte[]> keyOf, BiConsumer<Goal, @Nullable Winner> then) {
    if (goals.isEmpty()) {
      return;
    }
    Wanted wanted = new Wanted(goals.size(), fingerprintBits);
    int[] numbers = new int[goals.size()];
    for (int from = 0; from < numbers.length; from += Search.KEYS_PER_LOCK) {
      int first = from;
      guard.locked(
          () -> {
            for (int i = first; i < Math.min(numbers.length, first + Search.KEYS_PER_LOCK); i++) {
              numbers[i] = want(wanted, goals.get(i).table, keyOf.apply(goals.get(i)));
            }
          });
    }
    if (!shortCuts) {
      search.findEverywhere(wanted);
    } else if (wanted.count() > 0) {
      search.find(wanted);
    }
    for (int i = 0; i < numbers.length; i++) {
      then.accept(goals.get(i), numbers[i] == Wanted.NONE ? null : wanted.winner(numbers[i]));
    }
  }

  private int want(Wanted wanted, long table, byte[] key) {
    long keyHash = hash.of(table, key, 0, key.length);
    return !shortCuts
            || runs.filter().mayContain(RunEntry.fingerprintOfHash(keyHash, fingerprintBits))
        ? wanted.add(keyHash, table, new BytesColumn(key, new int[] {0, key.length}, null, 1), 0)
        : Wanted.NONE;
  }
}
