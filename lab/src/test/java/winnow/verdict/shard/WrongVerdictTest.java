package winnow.verdict.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;
import winnow.sim.SimNode;
import winnow.verdict.round.Report.Verdict;

/** One copy of the first range calls a new key a duplicate. Node 1 leads. */
class WrongVerdictTest {
  private final Court court = new Court(8, 3);
  private final long table = court.createTable("t");

  @Test
  void theCopyIsRebuiltThoughTheFirstOrderIsLost() {
    court.stream(table, 2000, 100);
    court.world.runFor(1000);
    SimNode wrong = court.world.member(2);
    String log =
        Court.indexFiles(wrong).stream().filter(f -> f.endsWith(".log")).findFirst().orElseThrow();
    byte[] before = wrong.disk().mount().readAll(log);
    List<Runnable> late = new ArrayList<>();
    court.courier =
        (reports, verdict) -> {
          if (verdict.node() == 2 && verdict.hashFrom() == 0 && late.isEmpty()) {
            late.add(() -> reports.submit(falsified(verdict)));
          } else {
            reports.submit(verdict);
          }
        };
    numberNewKeys();
    court.world.runFor(500);

    court.world.wires().cut(court.world.member(1), wrong);
    late.getFirst().run();
    court.world.runFor(100);
    court.world.wires().heal();

    court.verifyEveryCopyJudges(table);
    byte[] after = wrong.disk().mount().readAll(log);
    assertThat(Arrays.mismatch(before, after)).as("a new salt").isBetween(0, 3);
  }

  /** The third copy's answer never comes, and the other ranges' come after the tie has shown. */
  @ParameterizedTest
  @CsvSource({"2,false", "3,false", "2,true", "3,true"})
  void aTiedAnswerDoesNotWinByBeingRepeated(int wrong, boolean orderIsLost) {
    court.stream(table, 4000, 400);
    court.world.runFor(1000);
    long round = court.state().order().nextRound();
    long soon = court.world.nowMillis() + 1000;
    court.courier =
        (reports, verdict) -> {
          if (verdict.round() != round
              || court.world.nowMillis() > soon
              || verdict.hashFrom() != 0) {
            court.world.after(1000, () -> reports.submit(verdict));
          } else if (verdict.node() != 1) {
            Verdict sent = verdict.node() == wrong ? falsified(verdict) : verdict;
            court.world.after(verdict.node() == 2 ? 0 : 70, () -> reports.submit(sent));
          }
        };
    numberNewKeys();
    court.world.runFor(1900);
    if (orderIsLost) {
      court.world.wires().cut(court.world.member(1), court.world.member(wrong));
      court.world.after(350, court.world.wires()::heal);
    }

    court.verify();
    assertThat(court.state().order().excluded()).isEqualTo(court.losers());
  }

  private void numberNewKeys() {
    court.number(table, List.of(IntStream.range(0, 200).mapToObj(i -> "new" + i).toList()));
  }

  private static Verdict falsified(Verdict right) {
    return new Verdict(
        right.node(),
        right.round(),
        right.hashFrom(),
        right.hashTo(),
        right.rows(),
        RoaringBitmap.bitmapOf(0));
  }
}
