package winnow.verdict.index;

import static winnow.verdict.index.KeyIndex.FEW_KEYS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.BytesColumn;
import winnow.verdict.index.VersionSearch.Goal;

/**
 * The searches of a {@link KeyIndex} that any thread may make beside the judging. Small ones and
 * large ones take turns apart, so that no large one holds up a small one.
 */
final class ReadSearches {
  private final Guard guard;
  private final Runs runs;
  private final KeyHash hash;
  private final int fingerprintBits;
  private final Search fewKeys;
  private final Search manyKeys;
  private final VersionSearch fewVersions;
  private final VersionSearch manyVersions;

  ReadSearches(Guard guard, Runs runs, KeyLog log, KeyHash hash, int bits) {
    this.guard = guard;
    this.runs = runs;
    this.hash = hash;
    this.fingerprintBits = bits;
    this.fewKeys = new Search(guard, runs, log, hash);
    this.manyKeys = new Search(guard, runs, log, hash);
    this.fewVersions = new VersionSearch(guard, runs, hash, bits, fewKeys);
    this.manyVersions = new VersionSearch(guard, runs, hash, bits, manyKeys);
  }

  List<Search> searches() {
    return List.of(fewKeys, manyKeys);
  }

  void limitHints(Budget budget) {
    fewVersions.limitHints(budget.hints());
    manyVersions.limitHints(budget.hints());
  }

  long hintBytes() {
    return fewVersions.hintBytes() + manyVersions.hintBytes();
  }

  List<@Nullable Winner> find(
      long table, BytesColumn keys, int from, int to, Sought sought, long endSeq) {
    if (from == to
        || !VersionedKeys.is(keys.data(), keys.offsets()[from], keys.offsets()[from + 1])) {
      return findPlain(table, keys, from, to);
    }
    List<Goal> goals = new ArrayList<>(to - from);
    for (int row = from; row < to; row++) {
      goals.add(
          sought == Sought.LATEST
              ? new Goal(table, keys, row, Long.MAX_VALUE, endSeq)
              : Goal.exact(table, keys, row));
    }
    VersionSearch versions = to - from <= FEW_KEYS ? fewVersions : manyVersions;
    Search search = to - from <= FEW_KEYS ? fewKeys : manyKeys;
    search.inTurn(() -> guard.unlocked(() -> versions.find(sought, goals)));
    List<@Nullable Winner> found = new ArrayList<>(goals.size());
    goals.forEach(goal -> found.add(goal.found));
    return found;
  }

  /** Searches once more for some judged rows, without any short cut. */
  SecondSearch again(KeyPiece piece) {
    long table = piece.table();
    BytesColumn keys = piece.keys();
    Wanted wanted = new Wanted(keys.size(), fingerprintBits);
    int[] numbers = new int[keys.size()];
    Arrays.setAll(numbers, row -> wanted.add(hash.of(table, keys, row), table, keys, row));
    SecondSearch second = new SecondSearch(piece);
    Runnable search =
        () -> {
          manyKeys.findEverywhere(wanted);
          second.run(wanted, numbers, manyVersions.withoutShortCuts());
        };
    manyKeys.inTurn(() -> guard.unlocked(search));
    return second;
  }

  private List<@Nullable Winner> findPlain(long table, BytesColumn keys, int from, int to) {
    Wanted wanted = new Wanted(to - from, fingerprintBits);
    int[] numbers = new int[to - from];
    guard.locked(
        () -> {
          for (int row = from; row < to; row++) {
            long keyHash = hash.of(table, keys, row);
            boolean passes =
                runs.filter().mayContain(RunEntry.fingerprintOfHash(keyHash, fingerprintBits));
            numbers[row - from] = passes ? wanted.add(keyHash, table, keys, row) : Wanted.NONE;
          }
        });
    Search search = to - from <= FEW_KEYS ? fewKeys : manyKeys;
    search.inTurn(() -> guard.unlocked(() -> search.find(wanted)));
    List<@Nullable Winner> winners = new ArrayList<>(numbers.length);
    for (int number : numbers) {
      winners.add(number == Wanted.NONE ? null : wanted.winner(number));
    }
    return winners;
  }
}
