package winnow.lab.promises;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import winnow.lab.promises.Findings.Promise;
import winnow.lab.promises.History.Attempt;
import winnow.lab.promises.History.Call;
import winnow.lab.promises.History.Read;

/** Checks a history against the promises that hold at all times, whatever has failed. */
final class Safety {
  /** The error which promises that nothing was stored. */
  private static final String REFUSED = "57P03";

  private final History history;
  private final Truth truth;
  private final Findings findings;

  /** For each write: how often each line is stored, and the numbers that its first copy spans. */
  private final int[][] copies;

  private final long[] firstSeq;
  private final long[] lastSeq;

  Safety(History history, Truth truth, Findings findings) {
    this.history = history;
    this.truth = truth;
    this.findings = findings;
    copies =
        history.writes.stream().map(write -> new int[write.keys().length]).toArray(int[][]::new);
    firstSeq = new long[copies.length];
    lastSeq = new long[copies.length];
    Arrays.fill(firstSeq, Long.MAX_VALUE);
    Arrays.fill(lastSeq, -1);
    for (int row = 0; row < truth.size(); row++) {
      int write = truth.write(row).id();
      if (copies[write][truth.line(row)]++ == 0) {
        firstSeq[write] = Math.min(firstSeq[write], truth.seq(row));
        lastSeq[write] = truth.seq(row);
      }
    }
  }

  /** The number that a watermark must pass for all of a write to be readable; -1 if it is lost. */
  long lastSeq(int write) {
    return lastSeq[write];
  }

  /** {@code alone} says that the cluster has never held any table but the check's own. */
  void check(long finalWatermark, boolean alone) {
    long unexplained = finalWatermark - truth.size() - history.otherRows.get();
    if (alone && (unexplained < 0 || unexplained > history.otherRowsInDoubt.get())) {
      findings.broke(
          Promise.SEQUENCE_HAS_NO_GAPS,
          (finalWatermark - unexplained) + " rows lie below " + finalWatermark);
    }
    checkCopies();
    checkAtomicity();
    checkWriteOrder();
    checkLineOrder();
    checkWatermarks();
    history.reads.parallelStream().filter(Call::succeeded).forEach(this::checkRead);
  }

  private void checkCopies() {
    int[] sent = new int[copies.length];
    int[] acknowledged = new int[copies.length];
    int[] refused = new int[copies.length];
    for (Attempt attempt : history.attempts) {
      refused[attempt.write()] += attempt.error().startsWith(REFUSED) ? 1 : 0;
      sent[attempt.write()]++;
      acknowledged[attempt.write()] += attempt.succeeded() ? 1 : 0;
    }
    for (Write write : history.writes) {
      int id = write.id();
      int least = Arrays.stream(copies[id]).min().orElseThrow();
      int most = Arrays.stream(copies[id]).max().orElseThrow();
      String story =
          "write %d (%s, %d rows) was sent %d times, acknowledged %d times, and its rows are stored %d to %d times"
              .formatted(
                  id, write.form(), write.keys().length, sent[id], acknowledged[id], least, most);
      if (!write.form().stores()) {
        if (most > 0 || (write.form() == Write.Form.MALFORMED && acknowledged[id] > 0)) {
          findings.broke(Promise.REFUSED_WRITES_STORE_NOTHING, story);
        }
      } else if (least < acknowledged[id]) {
        findings.broke(Promise.ACKNOWLEDGED_ROWS_SURVIVE, story);
      } else if (most > sent[id] && !write.form().resendsItself()) {
        findings.broke(Promise.NO_INVENTED_ROWS, story);
      } else if (least < most && write.form() != Write.Form.BULK) {
        findings.broke(Promise.STATEMENTS_ARE_ATOMIC, story);
      } else if (most > sent[id] - refused[id] && !write.form().resendsItself()) {
        findings.broke(
            Promise.REFUSED_WRITES_STORE_NOTHING,
            story + ", though " + refused[id] + " attempts got " + REFUSED);
      }
    }
  }

  private void checkAtomicity() {
    long[] watermarks =
        LongStream.concat(
                history.reads.stream().filter(Read::isLive).mapToLong(Read::watermark),
                Stream.concat(history.numbers.stream(), history.times.stream())
                    .filter(Call::succeeded)
                    .mapToLong(History.Choice::watermark))
            .sorted()
            .toArray();
    for (int write = 0; write < copies.length; write++) {
      int found =
          lastSeq[write] < 0
              ? watermarks.length
              : Arrays.binarySearch(watermarks, firstSeq[write] + 1);
      int next = found < 0 ? -found - 1 : found;
      if (history.writes.get(write).form() != Write.Form.BULK
          && next < watermarks.length
          && watermarks[next] <= lastSeq[write]) {
        findings.broke(
            Promise.STATEMENTS_ARE_ATOMIC,
            "watermark " + watermarks[next] + " cuts through write " + write);
      }
    }
  }

  private void checkWriteOrder() {
    Attempt[] first = new Attempt[copies.length];
    for (Attempt attempt : history.attempts) {
      Attempt known = first[attempt.write()];
      first[attempt.write()] = known == null || attempt.sent() < known.sent() ? attempt : known;
    }
    afterHighest(
        history.attempts.stream()
            .filter(Call::succeeded)
            .filter(attempt -> history.writes.get(attempt.write()).form() != Write.Form.KAFKA)
            .toList(),
        attempt -> lastSeq[attempt.write()],
        history.attempts.stream().filter(attempt -> first[attempt.write()] == attempt).toList(),
        (earlier, later) -> {
          if (firstSeq[later.write()] <= lastSeq[earlier.write()]) {
            findings.broke(
                Promise.EARLIER_WRITES_COME_FIRST,
                history.describe(later) + " is numbered before " + history.describe(earlier));
          }
        });
  }

  /** Within a statement too, the earlier line of a key is the one that wins. */
  private void checkLineOrder() {
    int[] lastLine = new int[copies.length];
    Arrays.fill(lastLine, -1);
    for (int row = 0; row < truth.size(); row++) {
      Write write = truth.write(row);
      int line = truth.line(row);
      int last = lastLine[write.id()];
      lastLine[write.id()] = line;
      // The pieces of a bulk write may stop short, and those of its copies may interleave.
      boolean inOrder =
          write.form() == Write.Form.BULK
              ? line > last || copies[write.id()][0] > 1
              : line == (last + 1) % write.keys().length;
      if (!inOrder && isWhole(write)) {
        findings.broke(
            Promise.EARLIER_WRITES_COME_FIRST,
            "line " + line + " of write " + write.id() + " is numbered next after line " + last);
      }
    }
  }

  /** Lines that are missing or too many break other promises. */
  private boolean isWhole(Write write) {
    return write.form() == Write.Form.BULK
        || Arrays.stream(copies[write.id()]).distinct().count() == 1;
  }

  private void checkWatermarks() {
    List<Read> live = history.reads.stream().filter(Read::isLive).toList();
    afterHighest(
        live,
        Read::watermark,
        live,
        (earlier, later) -> {
          if (later.watermark() < earlier.watermark()) {
            findings.broke(
                Promise.WATERMARKS_NEVER_FALL,
                history.describe(later) + " came after " + history.describe(earlier));
          }
        });
  }

  /** Pairs each later call with the highest of the calls that had ended before it was sent. */
  static <A extends Call, B extends Call> void afterHighest(
      List<A> earlier, ToLongFunction<A> height, List<B> later, BiConsumer<A, B> check) {
    afterHighest(earlier, height, 0, later, check);
  }

  /** The same, counting only calls that had ended at least {@code gapNanos} before. */
  static <A extends Call, B extends Call> void afterHighest(
      List<A> earlier,
      ToLongFunction<A> height,
      long gapNanos,
      List<B> later,
      BiConsumer<A, B> check) {
    List<A> byEnd = new ArrayList<>(earlier);
    byEnd.sort(Comparator.comparingLong(Call::ended));
    A highest = null;
    int next = 0;
    for (B call : later.stream().sorted(Comparator.comparingLong(Call::sent)).toList()) {
      for (; next < byEnd.size() && byEnd.get(next).ended() + gapNanos < call.sent(); next++) {
        if (highest == null || height.applyAsLong(byEnd.get(next)) > height.applyAsLong(highest)) {
          highest = byEnd.get(next);
        }
      }
      if (highest != null) {
        check.accept(highest, call);
      }
    }
  }

  private void checkRead(Read read) {
    if (read.watermark() == Reader.MIXED_WATERMARKS
        || (read.pinned() >= 0 && read.pinned() != read.watermark())) {
      findings.broke(Promise.PINNED_WATERMARKS_HOLD, history.describe(read));
    }
    if (read.ownWrite() >= 0 && read.watermark() <= lastSeq[read.ownWrite()]) {
      findings.broke(
          Promise.OWN_WRITES_ARE_READ, history.describe(read) + " misses write " + read.ownWrite());
    }
    List<String> expected = read.query().expected(truth, read.watermark());
    if (Query.digest(expected) != read.digest()) {
      findings.broke(
          Promise.READS_MATCH_THEIR_WATERMARK,
          history.describe(read)
              + " gave "
              + read.sample()
              + ", not "
              + expected.stream().limit(3).toList()
              + " of "
              + expected.size());
    }
  }
}
