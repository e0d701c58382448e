package winnow.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.lab.promises.ExpiryRecord.KeptKey;
import winnow.lab.promises.ExpiryRecord.Totals;
import winnow.lab.promises.Findings.Promise;

class ExpiryRecordTest {
  private static final List<KeptKey> ROWS =
      List.of(new KeptKey(0, 7, false), new KeptKey(1, 8, false), new KeptKey(3, 7, true));

  private final Findings findings = new Findings();
  private final ExpiryRecord record = new ExpiryRecord(findings);

  @BeforeEach
  void expireTheFirstRow() {
    record.sent(new long[] {7, 8, 7});
    record.acknowledged(new long[] {7, 8, 7});
    record.sawWinner(7, 0, 1);
    record.expiring(1, 2).heldAt(3);
  }

  @Test
  void readsFromTheirOwnFloorPass() {
    record.sawTotals(new Totals(false, 0, 2, 2, 18));
    record.sawTotals(new Totals(false, 0, 4, 1, 11));
    record.judge(ROWS);
    assertThat(findings.broken()).isEmpty();
  }

  @Test
  void aResendThatWinsIsCaughtEvenIfItsWinnerLeftNoKey() {
    record.judge(List.of(new KeptKey(1, 8, false), new KeptKey(3, 7, false)));
    assertThat(findings.broken())
        .contains(Promise.NO_KEY_WINS_TWICE, Promise.ACKNOWLEDGED_ROWS_SURVIVE);
  }

  @ParameterizedTest
  @CsvSource({"0, 4, 2, 18", "0, 2, 1, 11"})
  void aReadFromAnotherFloorIsCaught(long from, long watermark, long count, long sum) {
    record.sawTotals(new Totals(false, from, watermark, count, sum));
    record.judge(ROWS);
    assertThat(findings.broken()).containsExactly(Promise.EXPIRY_IS_EXACT);
  }
}
