package winnow.verdict.index;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import winnow.verdict.index.KeyBatch.Branched;
import winnow.verdict.index.VersionSearch.Goal;

/**
 * Rules on the rows of a batch whose {@link VersionedKeys base} an earlier row has. One whose
 * version has a winner loses. Any other wins, and supersedes one row: the last head, or itself if
 * that has a higher version. For one batch.
 */
final class VersionRulings {
  /**
   * One such row.
   *
   * @param base its number among the batch's suspects
   */
  record Row(long table, int position, int base, Winner self) {}

  private record Key(int base, long version) {}

  private final KeyBatch batch;
  private final Wanted firstHeads;
  private final List<Row> rows;
  private final long judged;

  /** By base. Each follows its base's last head through the batch. */
  private final Goal[] lastHeads;

  /** The winners, other than first heads, that rows of the batch may repeat. */
  private final Map<Key, Winner> known = new HashMap<>();

  /** Looks up all that the rulings need. {@code judged} is as in {@link Rulings#on}. */
  VersionRulings(
      KeyBatch batch, Wanted suspects, List<Row> rows, long judged, VersionSearch search) {
    this.batch = batch;
    this.firstHeads = suspects;
    this.rows = rows;
    this.judged = judged;
    lastHeads = new Goal[suspects.count()];
    List<Row> others =
        rows.stream().filter(row -> row.self.version() != first(row).version()).toList();
    findLastHeads(others, search);
    findRepeated(others.stream().filter(row -> !isHead(row)).toList(), search);
  }

  /** Passes on the losers and the supersessions, and returns the new winners. */
  List<Branched> rule(
      KeyHash hash, LongConsumer losers, Set<Long> inconsistent, SupersessionLog supersessions) {
    List<Branched> winners = new ArrayList<>();
    for (Row row : rows) {
      long seq = row.self.seq();
      Winner winner = claim(row);
      if (winner == null && seq >= judged) {
        supersessions.append(row.table, seq, isHead(row) ? last(row) : row.self);
        byte[] key = enter(row);
        winners.add(new Branched(row.position, key, hash.of(row.table, key, 0, key.length)));
      } else if (winner == null || winner.seq() > seq) {
        inconsistent.add(row.table);
      } else if (winner.seq() < seq) {
        losers.accept(seq);
      }
    }
    return winners;
  }

  private void findLastHeads(List<Row> some, VersionSearch search) {
    List<Goal> goals = new ArrayList<>();
    for (Row row : some) {
      if (lastHeads[row.base] == null) {
        Goal goal = new Goal(row.table, batch.keys, row.position, Long.MAX_VALUE, Long.MAX_VALUE);
        goal.take(first(row));
        lastHeads[row.base] = goal;
        if (firstHeads.winnerSeq(row.base) < judged) {
          goals.add(goal);
        }
      }
    }
    search.findHeads(goals);
  }

  private void findRepeated(List<Row> some, VersionSearch search) {
    List<Goal> goals = new ArrayList<>();
    for (Row row : some) {
      goals.add(Goal.exact(row.table, batch.keys, row.position));
      goals.getLast().take(first(row));
    }
    search.findExact(goals);
    for (int i = 0; i < goals.size(); i++) {
      Winner found = goals.get(i).found;
      if (found != null) {
        known.put(new Key(some.get(i).base, found.version()), found);
      }
    }
  }

  /** The winner of the row's version. If there is none, the row is that from now on. */
  private @Nullable Winner claim(Row row) {
    Winner first = first(row);
    return first.version() == row.self.version()
        ? first
        : known.putIfAbsent(new Key(row.base, row.self.version()), row.self);
  }

  /** The key by which the index is to know a new winner. */
  private byte[] enter(Row row) {
    byte[] data = batch.keys.data();
    int from = batch.keys.offsets()[row.position];
    int to = batch.keys.offsets()[row.position + 1];
    return isHead(row)
        ? VersionedKeys.asHead(data, from, to, lastHeads[row.base].follow(row.self))
        : VersionedKeys.asLate(data, from, to);
  }

  private boolean isHead(Row row) {
    return row.self.version() > last(row).version();
  }

  private Winner first(Row row) {
    return Objects.requireNonNull(firstHeads.winner(row.base));
  }

  private Winner last(Row row) {
    return Objects.requireNonNull(lastHeads[row.base].found);
  }
}
