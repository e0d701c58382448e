package winnow.sim;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** All that clients have sent to one table and been told, and the checks of it. */
final class Truth {
  /** A row as a read gave it. The serial is unique to each row that was sent. */
  record Row(long seq, long key, long serial, boolean excluded) {}

  /** A read of the winners, which is compared with the raw rows once all of them are known. */
  private record WinnersRead(long watermark, List<Row> rows) {}

  private record Lookup(long watermark, long key, long seq) {}

  private record Statement(int firstSerial, int rows) {}

  private final List<Long> keyBySerial = new ArrayList<>();
  private final List<Statement> statements = new ArrayList<>();
  private final Set<Integer> refused = new HashSet<>();
  private final TreeMap<Long, Long> serialBySeq = new TreeMap<>();
  private final List<WinnersRead> winnersReads = new ArrayList<>();
  private final Map<Long, Long> boundBySerial = new TreeMap<>();
  private final List<Lookup> lookups = new ArrayList<>();
  private final TreeMap<Long, Integer> rawRowsByWatermark = new TreeMap<>();

  /** Notes a statement, and returns its first row's serial. */
  int sent(long[] keys) {
    int first = keyBySerial.size();
    for (long key : keys) {
      keyBySerial.add(key);
    }
    statements.add(new Statement(first, keys.length));
    return first;
  }

  void acknowledged(int firstSerial, int rows, long endSeq) {
    for (int i = 0; i < rows; i++) {
      learn(endSeq - rows + i, firstSerial + i);
    }
  }

  /** The writer missed the round's entry, and knows only the end of the segment with the rows. */
  void acknowledgedBelow(int firstSerial, int rows, long endSeq) {
    boundBySerial.put((long) firstSerial + rows - 1, endSeq);
  }

  void refused(int firstSerial) {
    refused.add(firstSerial);
  }

  void sawRaw(long watermark, List<Row> unsorted) {
    Set<Long> keys = new HashSet<>();
    List<Row> rows = check(watermark, unsorted);
    for (Row row : rows) {
      Invariant.LOWEST_NUMBER_WINS.check(keys.add(row.key) != row.excluded, row::toString);
    }
    int earlier = rawRowsByWatermark.computeIfAbsent(watermark, _ -> rows.size());
    Invariant.READ_IS_COMPLETE.check(earlier == rows.size(), () -> "two counts at " + watermark);
  }

  void sawWinners(long watermark, List<Row> unsorted) {
    Set<Long> keys = new HashSet<>();
    List<Row> rows = check(watermark, unsorted);
    rows.forEach(row -> Invariant.NO_DUPLICATE.check(keys.add(row.key), row::toString));
    winnersReads.add(new WinnersRead(watermark, rows));
  }

  void sawLookup(long watermark, long key, long seq) {
    lookups.add(new Lookup(watermark, key, seq));
  }

  /** Checks the whole history, after a raw read of everything. */
  void review(long numberedRows) {
    Invariant.READ_IS_COMPLETE.check(
        serialBySeq.size() == numberedRows,
        () -> serialBySeq.size() + " rows were seen, and the ledger has " + numberedRows);
    rawRowsByWatermark.forEach(
        (watermark, rows) ->
            Invariant.READ_IS_COMPLETE.check(
                rows == serialBySeq.headMap(watermark).size(), () -> "raw rows at " + watermark));
    Map<Long, Long> winnerByKey = new HashMap<>();
    Map<Long, Long> seqBySerial = new HashMap<>();
    serialBySeq.forEach(
        (seq, serial) -> {
          winnerByKey.putIfAbsent(keyBySerial.get(serial.intValue()), seq);
          Invariant.STATEMENT_IS_ATOMIC.check(
              seqBySerial.put(serial, seq) == null, () -> "row " + serial + " is stored twice");
        });
    List<Long> winners = winnerByKey.values().stream().sorted().toList();
    for (WinnersRead read : winnersReads) {
      Invariant.READ_IS_COMPLETE.check(
          read.rows.stream()
              .map(Row::seq)
              .toList()
              .equals(winners.stream().filter(seq -> seq < read.watermark).toList()),
          () -> "winners at " + read.watermark);
    }
    for (Lookup lookup : lookups) {
      long winner = winnerByKey.getOrDefault(lookup.key, Long.MAX_VALUE);
      Invariant.LOOKUP_AGREES.check(
          lookup.seq == (winner < lookup.watermark ? winner : -1),
          () -> lookup + ", not " + winner);
    }
    boundBySerial.forEach(
        (serial, bound) ->
            Invariant.READ_IS_COMPLETE.check(
                seqBySerial.getOrDefault(serial, bound) < bound,
                () -> "row " + serial + " was acknowledged below " + bound));
    statements.forEach(statement -> review(statement, seqBySerial));
  }

  /** The serials of the winners below a watermark, in order, once a raw read has seen them all. */
  List<Long> winnersBelow(long watermark) {
    Set<Long> keys = new HashSet<>();
    List<Long> winners = new ArrayList<>();
    for (long serial : serialBySeq.headMap(watermark).values()) {
      if (keys.add(keyBySerial.get((int) serial))) {
        winners.add(serial);
      }
    }
    return winners;
  }

  private void review(Statement statement, Map<Long, Long> seqBySerial) {
    long first = seqBySerial.getOrDefault((long) statement.firstSerial, -1L);
    Invariant.REFUSED_STORES_NOTHING.check(
        first < 0 || !refused.contains(statement.firstSerial), statement::toString);
    for (int i = 0; i < statement.rows; i++) {
      long seq = seqBySerial.getOrDefault((long) statement.firstSerial + i, -1L);
      Invariant.STATEMENT_IS_ATOMIC.check(seq == (first < 0 ? -1 : first + i), statement::toString);
    }
  }

  private List<Row> check(long watermark, List<Row> unsorted) {
    List<Row> rows = unsorted.stream().sorted(Comparator.comparingLong(Row::seq)).toList();
    long last = -1;
    for (Row row : rows) {
      Invariant.NO_DUPLICATE.check(row.seq > last, row::toString);
      Invariant.ROWS_NEVER_CHANGE.check(
          row.seq < watermark && keyBySerial.get((int) row.serial) == row.key, row::toString);
      learn(row.seq, row.serial);
      last = row.seq;
    }
    return rows;
  }

  private void learn(long seq, long serial) {
    long known = serialBySeq.computeIfAbsent(seq, _ -> serial);
    Invariant.ROWS_NEVER_CHANGE.check(
        known == serial, () -> "number " + seq + " was row " + known + " and is row " + serial);
  }
}
