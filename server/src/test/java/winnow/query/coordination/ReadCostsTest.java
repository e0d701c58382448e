package winnow.query.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import winnow.query.exec.memory.Ticket;
import winnow.query.read.ScanCoordinator;
import winnow.query.read.ScanStats;
import winnow.query.schedule.WorkKind;

class ReadCostsTest {
  private static final long ROWS = 20_000_000;

  private final ReadCosts costs = new ReadCosts();

  @Test
  void anAggregateThatWasGivenUpEarlyDoesNotMakeItsKindQuick() {
    assertThat(sizeAfter(10_000, false, true)).isEqualTo(Ticket.Size.LARGE);
    assertThat(sizeAfter(10_000, true, true)).isEqualTo(Ticket.Size.QUICK);
  }

  @Test
  void anAggregateThatWasGivenUpLateShowsThatItsKindIsNoLongerQuick() {
    assertThat(sizeAfter(10_000, true, true)).isEqualTo(Ticket.Size.QUICK);
    assertThat(sizeAfter(5_000_000, false, true)).isEqualTo(Ticket.Size.LARGE);
  }

  @Test
  void aReadThatWantsOnlyItsFirstRowsIsQuickIfThoseWere() {
    assertThat(sizeAfter(10_000, false, false)).isEqualTo(Ticket.Size.QUICK);
  }

  private Ticket.Size sizeAfter(long micros, boolean isComplete, boolean needsAllRows) {
    ScanStats scanned = new ScanStats(0, 0, 0, 0, 0, 0, micros);
    costs.note(
        WorkKind.OTHER,
        ROWS,
        new ScanCoordinator.Progress(scanned, 1, 0, isComplete),
        needsAllRows);
    return costs.sizeOf(WorkKind.OTHER, ROWS, 3);
  }
}
