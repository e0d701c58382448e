package winnow.lab.promises;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import winnow.lab.promises.Findings.Promise;

/** What the clients of an {@link ExpiringTable} did and saw. Safe from any thread. */
final class ExpiryRecord {
  /** What is left of a row at the end, whether or not it has expired. */
  record KeptKey(long seq, long id, boolean excluded) {}

  /** The count of some rows from a number on, and the sum of their ids and thrice their numbers. */
  record Totals(boolean raw, long from, long watermark, long count, long sum) {}

  private record Winner(long seq, long write) {}

  /** One EXPIRE BEFORE. If it took effect, that was after one watermark and by another. */
  static final class Move {
    private final long floor;
    private final long notAt;
    private volatile long heldAt = Long.MAX_VALUE;

    private Move(long floor, long notAt) {
      this.floor = floor;
      this.notAt = notAt;
    }

    void heldAt(long watermark) {
      heldAt = watermark;
    }
  }

  private final Findings findings;
  private final Multiset<Long> sent = HashMultiset.create();
  private final Multiset<Long> acknowledged = HashMultiset.create();
  private final Map<Long, Winner> winners = new HashMap<>();
  private final List<Move> moves = new ArrayList<>();
  private final List<Totals> reads = new ArrayList<>();

  ExpiryRecord(Findings findings) {
    this.findings = findings;
  }

  synchronized void sent(long[] ids) {
    sent.addAll(Longs.asList(ids));
  }

  synchronized void acknowledged(long[] ids) {
    acknowledged.addAll(Longs.asList(ids));
  }

  synchronized Move expiring(long floor, long watermark) {
    moves.add(new Move(floor, watermark));
    return moves.getLast();
  }

  synchronized void sawTotals(Totals totals) {
    reads.add(totals);
  }

  synchronized void sawWinner(long id, long seq, long write) {
    Winner seen = new Winner(seq, write);
    Winner first = winners.computeIfAbsent(id, _ -> seen);
    if (!first.equals(seen)) {
      findings.broke(Promise.NO_KEY_WINS_TWICE, "key %d: %s, then %s".formatted(id, first, seen));
    }
  }

  /** Takes all rows in the order of their numbers, and returns a line on what was checked. */
  synchronized String judge(List<KeptKey> rows) {
    Map<Long, Long> firstSeqs = new HashMap<>();
    Multiset<Long> stored = HashMultiset.create();
    int late = 0;
    for (KeptKey row : rows) {
      stored.add(row.id);
      Long first = firstSeqs.putIfAbsent(row.id, row.seq);
      if (row.excluded != (first != null)) {
        findings.broke(
            first == null ? Promise.FIRST_ROW_WINS : Promise.NO_KEY_WINS_TWICE,
            row + " after " + first);
      }
      late += first != null && first < leastFloorAt(row.seq) ? 1 : 0;
    }
    winners.forEach(
        (id, seen) -> {
          if (seen.seq != firstSeqs.getOrDefault(id, -1L)) {
            findings.broke(
                Promise.NO_KEY_WINS_TWICE,
                "key %d showed %s, but its first row is %s".formatted(id, seen, firstSeqs.get(id)));
          }
        });
    Multisets.difference(acknowledged, stored)
        .forEach(
            id ->
                findings.broke(
                    Promise.ACKNOWLEDGED_ROWS_SURVIVE, "a row of key " + id + " left no key"));
    Multisets.difference(stored, sent)
        .forEach(
            id ->
                findings.broke(Promise.NO_INVENTED_ROWS, "a row of key " + id + " was never sent"));
    judgeReads(rows);
    return "Checked %,d expiries, %,d reads, and %,d resends of winners that had expired"
        .formatted(moves.size(), reads.size(), late);
  }

  /** One floor must explain all the reads at a watermark. */
  private void judgeReads(List<KeptKey> rows) {
    long[] seqs = rows.stream().mapToLong(KeptKey::seq).toArray();
    Map<Long, Set<Long>> possible = new HashMap<>();
    for (Totals read : reads) {
      Set<Long> floors = possible.computeIfAbsent(read.watermark, this::floorsAt);
      floors.removeIf(
          floor ->
              (read.from > 0 && read.from < floor)
                  || !read.equals(expected(read, floor, rows, seqs)));
      if (floors.isEmpty()) {
        findings.broke(
            Promise.EXPIRY_IS_EXACT, read + " fits none of the floors " + floorsAt(read.watermark));
      }
    }
  }

  private static Totals expected(Totals read, long floor, List<KeptKey> rows, long[] seqs) {
    int found = Arrays.binarySearch(seqs, Math.max(floor, read.from));
    long count = 0;
    long sum = 0;
    for (int at = found < 0 ? -found - 1 : found;
        at < seqs.length && seqs[at] < read.watermark;
        at++) {
      if (read.raw || !rows.get(at).excluded) {
        count++;
        sum += rows.get(at).id + 3 * seqs[at];
      }
    }
    return new Totals(read.raw, read.from, read.watermark, count, sum);
  }

  private Set<Long> floorsAt(long watermark) {
    long least = leastFloorAt(watermark);
    Set<Long> floors = new TreeSet<>(Set.of(least));
    moves.stream()
        .filter(move -> move.notAt < watermark && move.floor > least)
        .forEach(move -> floors.add(move.floor));
    return floors;
  }

  private long leastFloorAt(long watermark) {
    return moves.stream()
        .filter(move -> move.heldAt <= watermark)
        .mapToLong(move -> move.floor)
        .max()
        .orElse(0);
  }
}
