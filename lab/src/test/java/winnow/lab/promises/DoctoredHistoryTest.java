package winnow.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.lab.faults.Episode;
import winnow.lab.faults.Fault;
import winnow.lab.promises.Findings.Promise;
import winnow.lab.promises.History.Attempt;
import winnow.lab.promises.History.Read;
import winnow.lab.promises.Query.View;
import winnow.lab.promises.Write.Form;

/** Shows that the checker can fail: each test spoils an honest history in one way. */
class DoctoredHistoryTest {
  private static final long SECOND = 1_000_000_000L;
  private static final String TIMED_OUT = "08006 timed out";

  private final History history = new History(Ids.NUMBER);
  private final List<String> raw = new ArrayList<>();
  private Write first;
  private Write second;

  /** Keys 0 and 1 are written by second 2, then keys 1 and 2 by second 4. */
  @BeforeEach
  void honestHistory() {
    first = write(Form.COPY, 1, "", 0, 1);
    second = write(Form.INSERT, 3, "", 1, 2);
    store(first, 0, false);
    store(first, 1, false);
    store(second, 0, true);
    store(second, 1, false);
    read(new Query.LookUp(Ids.NUMBER, 1), 5, 4, -1, second.id(), first.row(1) + "|1");
  }

  private Write write(Form form, long second, String error, int... keys) {
    Write write = history.newWrite(form, keys);
    history.attempts.add(new Attempt(write.id(), 0, second * SECOND, (second + 1) * SECOND, error));
    return write;
  }

  private void store(Write write, int line, boolean excluded) {
    raw.add(write.row(line) + "|" + raw.size() + (excluded ? "|t|99" : "|f|99"));
  }

  private void read(
      Query query, long second, long watermark, long pinned, int own, String... rows) {
    long sent = second * SECOND + 1;
    List<String> answer = List.of(rows);
    history.reads.add(
        new Read(
            query, 0, sent, sent + 1, "", watermark, pinned, own, answer, Query.digest(answer)));
  }

  private void sawWatermark(long second, long watermark) {
    read(new Query.Watermark(), second, watermark, -1, -1, "1");
  }

  private void fault(Fault fault, long from, long to) {
    long start = from * SECOND;
    history.episodes.add(
        new Episode(
            fault,
            Episode.Aim.LEADER,
            List.of(1),
            true,
            start,
            start,
            start,
            to * SECOND,
            to * SECOND));
  }

  private Set<Promise> broken() {
    return broken(raw.size());
  }

  private Set<Promise> broken(long finalWatermark) {
    Findings findings = new Findings();
    Stored stored = new Stored(history.writes, findings);
    stored.add(raw);
    Safety safety = new Safety(history, stored.truth(), findings);
    safety.check(finalWatermark, true);
    new Service(history).check(safety::lastSeq, true, findings);
    new Moments(history).check(safety::lastSeq, true, findings);
    return findings.broken();
  }

  @Test
  void anHonestHistoryPasses() {
    fault(Fault.KILL_ALL, 6, 7);
    write(Form.COPY, 6, TIMED_OUT, 3);
    store(write(Form.COPY, 6, TIMED_OUT, 4), 0, false);
    read(new Query.Scan(View.EXCLUDED, 0, 9), 6, 4, -1, -1, second.row(0) + "|2|1|t");
    read(
        new Query.KeyRange(Ids.NUMBER, 0, 1),
        7,
        2,
        2,
        -1,
        first.row(0) + "|0",
        first.row(1) + "|1");
    assertThat(broken()).isEmpty();
  }

  @Test
  void aLostRowIsCaught() {
    write(Form.COPY, 6, "", 3);
    assertThat(broken()).containsExactly(Promise.ACKNOWLEDGED_ROWS_SURVIVE);
  }

  @Test
  void aChangedValueIsCaught() {
    raw.set(0, raw.getFirst().replace("V0", "V5"));
    assertThat(broken()).contains(Promise.NO_INVENTED_ROWS);
  }

  @Test
  void aRowStoredTwiceIsCaught() {
    store(first, 0, true);
    assertThat(broken()).containsExactly(Promise.NO_INVENTED_ROWS);
  }

  @Test
  void aRolledBackRowIsCaught() {
    store(write(Form.ROLLBACK, 6, "", 3), 0, false);
    assertThat(broken()).containsExactly(Promise.REFUSED_WRITES_STORE_NOTHING);
  }

  @Test
  void aRowStoredThoughItsErrorDeniedItIsCaught() {
    fault(Fault.KILL_ALL, 6, 7);
    store(write(Form.COPY, 6, "57P03 no majority", 3), 0, false);
    assertThat(broken()).containsExactly(Promise.REFUSED_WRITES_STORE_NOTHING);
  }

  @Test
  void halfAStatementIsCaught() {
    fault(Fault.KILL_ALL, 6, 7);
    store(write(Form.COPY, 6, TIMED_OUT, 3, 4), 0, false);
    assertThat(broken()).containsExactly(Promise.STATEMENTS_ARE_ATOMIC);
  }

  @Test
  void aWatermarkInsideAStatementIsCaught() {
    sawWatermark(4, 3);
    assertThat(broken()).containsExactly(Promise.STATEMENTS_ARE_ATOMIC);
  }

  @Test
  void aDuplicateThatPassesIsCaught() {
    store(write(Form.COPY, 6, "", 0), 0, false);
    assertThat(broken()).containsExactly(Promise.FIRST_ROW_WINS);
  }

  @Test
  void anExcludedUniqueRowIsCaught() {
    store(write(Form.COPY, 6, "", 3), 0, true);
    assertThat(broken()).containsExactly(Promise.FIRST_ROW_WINS);
  }

  @Test
  void aLaterWriteThatOvertakesIsCaught() {
    Write earlier = write(Form.COPY, 6, "", 3);
    store(write(Form.COPY, 8, "", 3), 0, false);
    store(earlier, 0, true);
    assertThat(broken()).containsExactly(Promise.EARLIER_WRITES_COME_FIRST);
  }

  @Test
  void linesThatSwapPlacesAreCaught() {
    Write swapped = write(Form.COPY, 6, "", 3, 3);
    store(swapped, 1, false);
    store(swapped, 0, true);
    assertThat(broken()).containsExactly(Promise.EARLIER_WRITES_COME_FIRST);
  }

  @Test
  void aTopGroupThatIsLeftOutIsCaught() {
    String ofFirst = "0|2|" + BigDecimal.valueOf(first.cents(0) + first.cents(1), 2);
    read(new TopWrites(View.WINNERS, false), 6, 3, 3, -1, ofFirst);
    assertThat(broken()).isEmpty();

    read(new TopWrites(View.WINNERS, false), 7, 4, -1, -1, ofFirst);
    assertThat(broken()).containsExactly(Promise.READS_MATCH_THEIR_WATERMARK);
  }

  @Test
  void aGapInTheSequenceIsCaught() {
    assertThat(broken(5)).containsExactly(Promise.SEQUENCE_HAS_NO_GAPS);
  }

  @Test
  void aReadThatReturnsALoserIsCaught() {
    read(new Query.LookUp(Ids.NUMBER, 1), 6, 4, -1, -1, second.row(0) + "|2");
    assertThat(broken()).containsExactly(Promise.READS_MATCH_THEIR_WATERMARK);
  }

  @Test
  void aReadThatRepeatsARowIsCaught() {
    read(
        new Query.Scan(View.WINNERS, 0, 1), 6, 4, -1, -1, first.row(0) + "|0", first.row(0) + "|0");
    assertThat(broken()).containsExactly(Promise.READS_MATCH_THEIR_WATERMARK);
  }

  @Test
  void aWrongTotalIsCaught() {
    read(new Query.Totals(View.WINNERS, false, false), 6, 4, -1, -1, "3|0.01");
    assertThat(broken()).containsExactly(Promise.READS_MATCH_THEIR_WATERMARK);
  }

  @Test
  void aSumThatCountsALoserOrRowsPastItsWatermarkIsCaught() {
    Query query =
        new Sums(View.WINNERS, Sums.By.VENUE, Set.of(1, 2), Sums.Days.ALL, second.id(), 1, 9);
    String winner = "V2|1|" + BigDecimal.valueOf(second.cents(1), 2) + "|1";
    String loser = "V1|1|" + BigDecimal.valueOf(second.cents(0), 2) + "|0";
    read(query, 6, 4, -1, -1, winner);
    read(query, 6, 3, 3, -1);
    assertThat(broken()).isEmpty();

    read(query, 7, 4, -1, -1, winner, loser);
    assertThat(broken()).containsExactly(Promise.READS_MATCH_THEIR_WATERMARK);

    history.reads.removeLast();
    read(query, 7, 3, 3, -1, winner);
    assertThat(broken()).containsExactly(Promise.READS_MATCH_THEIR_WATERMARK);
  }

  @Test
  void aFallingWatermarkIsCaught() {
    sawWatermark(6, 2);
    assertThat(broken()).containsExactly(Promise.WATERMARKS_NEVER_FALL);
  }

  @Test
  void aTransactionThatMovesItsWatermarkIsCaught() {
    read(new Query.Watermark(), 6, 4, 2, -1, "1");
    assertThat(broken()).containsExactly(Promise.PINNED_WATERMARKS_HOLD);
  }

  private static History.Choice choice(long second, long asked, long watermark) {
    return new History.Choice(0, second * SECOND + 1, second * SECOND + 2, "", asked, watermark);
  }

  @Test
  void aFreshReadThatMissesAnotherClientsWriteIsCaught() {
    history.fresh.add(choice(3, 0, 2));
    assertThat(broken()).isEmpty();

    history.fresh.add(choice(4, 0, 2));
    assertThat(broken()).containsExactly(Promise.FRESH_READS_MISS_NOTHING);
  }

  @Test
  void aNumberMayStandOnlyForTheWatermarkBeforeItAndAlwaysForTheSame() {
    sawWatermark(2, 2);
    history.numbers.add(choice(6, 3, 2));
    assertThat(broken()).isEmpty();

    history.numbers.add(choice(7, 3, 3));
    assertThat(broken())
        .containsExactly(Promise.STATEMENTS_ARE_ATOMIC, Promise.PINNED_WATERMARKS_HOLD);
    history.numbers.removeLast();

    for (History.Choice wrong : List.of(choice(7, 4, 2), choice(7, 1, 2))) {
      history.numbers.add(wrong);
      assertThat(broken()).containsExactly(Promise.PINNED_WATERMARKS_HOLD);
      history.numbers.removeLast();
    }
  }

  @Test
  void anAsOfThatSplitsATransactionIsCaught() {
    Write both = write(Form.TRANSACTION, 6, "", 3, 4);
    store(both, 0, false);
    store(both, 1, false);
    history.numbers.add(choice(8, 5, 5));
    assertThat(broken()).containsExactly(Promise.STATEMENTS_ARE_ATOMIC);
  }

  @Test
  void aTimeThatGivesAnotherMomentsWatermarkIsCaught() {
    history.times.add(choice(20, 5 * SECOND, 2));
    assertThat(broken()).isEmpty();

    for (History.Choice wrong : List.of(choice(21, 5 * SECOND, 4), choice(21, 7 * SECOND, 2))) {
      history.times.add(wrong);
      assertThat(broken()).containsExactly(Promise.TIMES_GIVE_THEIR_WATERMARK);
      history.times.removeLast();
    }
  }

  @Test
  void aTimeIsHeldToAQuarterOfASecondDuringFaultsToo() {
    fault(Fault.CLOCK_JUMP, 2, 12);
    history.times.add(choice(20, 5 * SECOND + SECOND / 5, 2));
    assertThat(broken()).isEmpty();

    history.times.add(choice(20, 5 * SECOND + SECOND / 3, 2));
    assertThat(broken()).containsExactly(Promise.TIMES_GIVE_THEIR_WATERMARK);
  }

  @Test
  void aTimeThatGivesALaterWatermarkIsCaught() {
    fault(Fault.KILL_ALL, 2, 12);
    sawWatermark(3, 2);
    history.times.add(choice(20, 3 * SECOND - SECOND / 10, 4));
    assertThat(broken()).containsExactly(Promise.TIMES_GIVE_THEIR_WATERMARK);
  }

  @Test
  void aForkedOrSecondClusterThatAnswersIsCaught() {
    fault(Fault.FORK, 6, 12);
    sawWatermark(8, 4);
    assertThat(broken()).containsExactly(Promise.A_MINORITY_REFUSES);
  }

  @Test
  void aConnectionThatMissesItsOwnWriteIsCaught() {
    read(new Query.Watermark(), 4, 2, -1, second.id(), "1");
    assertThat(broken()).containsExactly(Promise.OWN_WRITES_ARE_READ);
  }

  @Test
  void aSlowWatermarkIsCaughtUnlessAFaultExcusesIt() {
    store(write(Form.COPY, 6, "", 3), 0, false);
    sawWatermark(13, 4);
    assertThat(broken()).containsExactly(Promise.READABLE_WITHIN_FIVE_SECONDS);

    fault(Fault.KILL_ALL, 8, 12);
    assertThat(broken()).isEmpty();
  }

  @Test
  void aSlowNodeExcusesNoSlowWatermark() {
    store(write(Form.COPY, 6, "", 3), 0, false);
    sawWatermark(13, 4);
    fault(Fault.SLOW_NODE, 5, 14);
    assertThat(broken()).contains(Promise.READABLE_WITHIN_FIVE_SECONDS);
  }

  @Test
  void aMajorityThatStopsServingIsCaught() {
    fault(Fault.KILL, 6, 40);
    assertThat(broken()).containsExactly(Promise.A_MAJORITY_SERVES);
  }

  @ParameterizedTest
  @CsvSource({"KILL_ALL, 7, false", "KILL_ALL, 21, true", "KILL, 7, true"})
  void aStallCountsAgainstAFaultUntilAnotherTakesTheMajorityAway(
      Fault next, long second, boolean caught) {
    fault(Fault.KILL, 0, 6);
    fault(next, second, second + 1);
    store(write(Form.INSERT, 28, "", 3), 0, false);
    sawWatermark(30, 5);
    assertThat(broken()).isEqualTo(caught ? Set.of(Promise.A_MAJORITY_SERVES) : Set.of());
  }

  @Test
  void aMinorityThatAnswersIsCaught() {
    fault(Fault.NO_MAJORITY, 6, 12);
    sawWatermark(8, 4);
    assertThat(broken()).containsExactly(Promise.A_MINORITY_REFUSES);
  }

  @Test
  void aWriteThatIgnoresARevokedRightIsCaught() {
    fault(Fault.KILL_ALL, 0, 1);
    Set<String> refused = Set.of("42501");
    history.probes.add(
        new History.Probe(
            Promise.CHANGES_ARE_OBEYED, "INSERT", 0, 1, 2, "42501 denied", "42501", refused));
    history.probes.add(
        new History.Probe(
            Promise.CHANGES_ARE_OBEYED, "INSERT", 0, 3, 4, TIMED_OUT, "08006", refused));
    assertThat(broken()).isEmpty();

    history.probes.add(
        new History.Probe(Promise.CHANGES_ARE_OBEYED, "INSERT", 0, 5, 6, "", "done", refused));
    assertThat(broken()).containsExactly(Promise.CHANGES_ARE_OBEYED);
  }

  @Test
  void otherTablesExplainOnlyTheirOwnNumbers() {
    history.otherRows.set(2);
    history.otherRowsInDoubt.set(1);
    assertThat(broken(5)).containsExactly(Promise.SEQUENCE_HAS_NO_GAPS);
    assertThat(broken(6)).isEmpty();
    assertThat(broken(7)).isEmpty();
    assertThat(broken(8)).containsExactly(Promise.SEQUENCE_HAS_NO_GAPS);
  }

  @Test
  void aMessageMayArriveTwiceButMustArrive() {
    Write twice = write(Form.KAFKA, 6, "", 3);
    store(twice, 0, false);
    store(twice, 0, true);
    assertThat(broken()).isEmpty();

    write(Form.KAFKA, 8, "", 4);
    assertThat(broken()).containsExactly(Promise.ACKNOWLEDGED_ROWS_SURVIVE);
  }

  @Test
  void aRestoreThatLosesOrReordersRowsIsCaught() {
    assertThat(brokenByRestoring(first, second)).isEmpty();
    assertThat(brokenByRestoring(first)).containsExactly(Promise.BACKUPS_RESTORE);
    assertThat(brokenByRestoring(second, first)).containsExactly(Promise.BACKUPS_RESTORE);
  }

  private Set<Promise> brokenByRestoring(Write... writes) {
    Findings findings = new Findings();
    Stored stored = new Stored(history.writes, findings);
    stored.add(raw);
    Truth restored = new Truth(history.writes);
    for (Write write : writes) {
      for (int line = 0; line < write.keys().length; line++) {
        restored.add(restored.size(), write.id(), line);
      }
    }
    FileCommands.compare(stored.truth(), restored, findings);
    return findings.broken();
  }

  @Test
  void aLoadThatFindsNoNodeIsCaughtUnlessAllWereDown() {
    write(Form.LOAD, 7, FileCommands.NO_NODE_ANSWERED + " refused", 3);
    fault(Fault.NO_MAJORITY, 6, 12);
    assertThat(broken()).containsExactly(Promise.ERRORS_SAY_WHETHER_TO_RETRY);

    fault(Fault.KILL_ALL, 6, 12);
    assertThat(broken()).isEmpty();
  }

  @Test
  void aRetryableErrorIsCaughtUnlessAFaultExplainsIt() {
    write(Form.COPY, 10, "57P03 no majority", 3);
    fault(Fault.KILL_ALL, 6, 8);
    assertThat(broken()).containsExactly(Promise.NO_ERROR_WITHOUT_A_FAULT);

    fault(Fault.KILL_ALL, 10, 12);
    assertThat(broken()).isEmpty();

    history.fresh.add(new History.Choice(0, 20 * SECOND, 21 * SECOND, TIMED_OUT, 0, 4));
    assertThat(broken()).containsExactly(Promise.NO_ERROR_WITHOUT_A_FAULT);
  }

  @Test
  void anInternalErrorIsCaught() {
    write(Form.COPY, 6, "XX000 null pointer", 3);
    assertThat(broken()).containsExactly(Promise.ERRORS_SAY_WHETHER_TO_RETRY);
  }
}
