package winnow.lab.promises;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import winnow.lab.promises.Findings.Promise;

/** What the clients of a {@link ClosingTable} did and saw. Safe from any thread. */
final class ClosingRecord {
  static final int IDS_EACH_DAY = 400;

  record Row(long id, int write, boolean excluded) {}

  private final Findings findings;
  private final List<Integer> rowsOfWrites = new ArrayList<>();
  private final BitSet acknowledged = new BitSet();
  private final BitSet refused = new BitSet();
  private final Map<Long, Row> stored = new TreeMap<>();

  /** Each bound, by a number that the rows had reached when it was acknowledged. */
  private final TreeMap<Long, Long> bounds = new TreeMap<>(Map.of(0L, 0L));

  ClosingRecord(Findings findings) {
    this.findings = findings;
  }

  /** A few ids have a later day than their neighbours, and so keep their stub for longer. */
  static long day(long id) {
    return id / IDS_EACH_DAY + (id % 997 == 0 ? 30 : 0);
  }

  /** Returns the write's number. */
  synchronized int sent(int rows) {
    rowsOfWrites.add(rows);
    return rowsOfWrites.size() - 1;
  }

  synchronized void acknowledged(int write) {
    acknowledged.set(write);
  }

  synchronized void refused(int write, boolean mayBeClosed) {
    refused.set(write);
    if (!mayBeClosed) {
      findings.broke(Promise.A_MAJORITY_SERVES, "write " + write + " was refused on open days");
    }
  }

  synchronized void closed(long bound, long numbered) {
    bounds.put(numbered, bound);
  }

  synchronized void saw(long seq, Row row) {
    stored.put(seq, row);
  }

  /** Returns a line on what was checked. */
  synchronized String judge(long keptKeys) {
    Set<Long> known = new HashSet<>();
    int[] counts = new int[rowsOfWrites.size()];
    stored.forEach(
        (seq, row) -> {
          counts[row.write]++;
          if (known.add(row.id) == row.excluded) {
            findings.broke(
                row.excluded ? Promise.FIRST_ROW_WINS : Promise.NO_KEY_WINS_TWICE, seq + " " + row);
          }
          Map.Entry<Long, Long> closing = bounds.headMap(seq, true).lastEntry();
          if (day(row.id) < closing.getValue()) {
            findings.broke(Promise.CLOSED_STAYS_CLOSED, seq + " " + row + " after " + closing);
          }
        });
    for (int write = 0; write < counts.length; write++) {
      String how = "write %d of the closing table has %d rows".formatted(write, counts[write]);
      if (counts[write] == 0 && acknowledged.get(write)) {
        findings.broke(Promise.ACKNOWLEDGED_ROWS_SURVIVE, how);
      } else if (counts[write] > 0 && refused.get(write)) {
        findings.broke(Promise.REFUSED_WRITES_STORE_NOTHING, how);
      } else if (counts[write] > 0 && counts[write] != rowsOfWrites.get(write)) {
        findings.broke(Promise.STATEMENTS_ARE_ATOMIC, how);
      }
    }
    return "Checked %,d closings, %,d refused writes, and %,d rows, of which %,d left no key"
        .formatted(
            bounds.size() - 1, refused.cardinality(), stored.size(), stored.size() - keptKeys);
  }
}
