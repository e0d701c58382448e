package winnow.rows.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;

class AdmissionTest {
  private static final long HEAVY = 1;
  private static final long LIGHT = 2;

  private static final int SCALE = 40;
  private static final Table TABLE =
      new Table(1, "t", List.of(new Field("k", Type.TEXT, true)), List.of(0));

  private final Admission admission = new Admission(1000 * SCALE);

  @Test
  void nothingIsAdmittedWhileTheWindowIsFull() {
    admission.offer(statement(HEAVY, 1, 1500));
    admission.offer(statement(HEAVY, 2, 10));
    PendingWrite first = admission.poll(0);
    assertThat(admission.poll(0)).isNull();
    first.parts().forEach(admission::release);
    assertThat(admission.poll(0).rows()).isEqualTo(2);
  }

  @Test
  void aLightFeedPassesTheBacklogOfAHeavyOneAndEachKeepsItsOrder() {
    for (int i = 1; i <= 4; i++) {
      admission.offer(statement(HEAVY, i, 1000));
    }
    PendingWrite first = admission.poll(0);
    admission.offer(statement(LIGHT, 11, 100));
    admission.offer(statement(LIGHT, 12, 100));
    first.parts().forEach(admission::release);
    List<Integer> order = new ArrayList<>();
    for (PendingWrite next = admission.poll(0); next != null; next = admission.poll(0)) {
      order.add(next.rows());
      next.parts().forEach(admission::release);
    }
    assertThat(order).containsExactly(11, 12, 2, 3, 4);
  }

  @Test
  void aBurstIsAdmittedWholeUnlessRowsWereLatelyNumberedLate() {
    Admission wide = new Admission(48 << 20);
    assertThat(admitBurst(wide, 0, 600)).isEqualTo(20);
    assertThat(admitBurst(wide, 60_000, 2_000)).isEqualTo(20);
    assertThat(admitBurst(wide, 120_000, 400)).isEqualTo(7);
    assertThat(admitBurst(wide, 180_000, 400)).isEqualTo(18);
    assertThat(admitBurst(wide, 240_000, 400)).isEqualTo(20);
  }

  @Test
  void slowRoundsNarrowTheWindowOnlyIfRowsQueueForThemOrForTheirHolders() {
    Admission large = new Admission(48 << 20);
    large.startNarrow(true);
    List<Integer> admitted = new ArrayList<>();
    for (int burst = 0; burst < 6; burst++) {
      admitted.add(admitBurst(large, burst * 60_000L, 3_000, 100, false));
    }
    assertThat(admitted).containsExactly(1, 4, 16, 20, 20, 20);

    admitBurst(large, 400_000, 3_000, 2_000, false);
    assertThat(admitBurst(large, 500_000, 3_000, 2_000, false)).isLessThanOrEqualTo(10);
    admitted.clear();
    for (int burst = 10; burst < 13; burst++) {
      admitted.add(admitBurst(large, burst * 60_000L, 3_000, 100, true));
    }
    assertThat(admitted).containsExactly(5, 2, 1);
  }

  @Test
  void oneStandstillLeavesALargeClustersWriterHalfOfWhatItHadUnderWay() {
    Admission large = new Admission(48 << 20);
    large.startNarrow(true);
    for (int burst = 0; burst < 6; burst++) {
      admitBurst(large, burst * 1_000L, 400, 100, false);
    }

    assertThat(admitBurst(large, 10_000, 8_000, 100, true)).isEqualTo(20);

    assertThat(admitBurst(large, 18_000, 400, 100, false)).isEqualTo(10);
  }

  @Test
  void aBrakedFloodGoesOnSlowlyAndALightFeedPassesIt() {
    Admission wide = new Admission(48 << 20);
    wide.brake(true);
    for (int feed = 10; feed < 30; feed++) {
      wide.offer(statement(feed, 1, 2_000_000 / SCALE));
    }
    long cost = 0;
    for (long now = 0; now <= 1_000; now++) {
      PendingWrite next = wide.poll(now);
      cost += next == null ? 0 : next.cost();
    }
    wide.offer(statement(LIGHT, 1, 10));

    assertThat(cost - 1_000 * Admission.BRAKED_COST_PER_MILLI).isBetween(0L, 4_000_000L);
    assertThat(wide.poll(1_000).feed()).isEqualTo(LIGHT);
    assertThat(wide.isFlooded(1_000)).isTrue();
    assertThat(wide.isFlooded(2_000)).isFalse();
  }

  private static int admitBurst(Admission admission, long nowMillis, long numberingMillis) {
    return admitBurst(admission, nowMillis, numberingMillis, 0, true);
  }

  /** Offers 40 MB in 20 pieces, numbers those that are admitted at once, and counts them. */
  private static int admitBurst(
      Admission admission,
      long nowMillis,
      long numberingMillis,
      long durableMillis,
      boolean rationed) {
    for (int piece = 0; piece < 20; piece++) {
      admission.offer(statement(HEAVY, 1, 2_000_000 / SCALE));
    }
    List<PendingWrite> admitted =
        Stream.generate(() -> admission.poll(nowMillis)).takeWhile(Objects::nonNull).toList();
    for (PendingWrite write : admitted) {
      write.parts().forEach(admission::release);
      admission.learn(write, durableMillis, rationed, nowMillis + numberingMillis);
    }
    admission.withdraw(TABLE.id());
    return admitted.size();
  }

  /** A write of this many rows, which its first row's length brings to about this cost. */
  private static PendingWrite statement(long feed, int rows, int cost) {
    String[] values = new String[rows];
    Arrays.fill(values, "");
    values[0] = "x".repeat(cost * SCALE);
    RowWrite.Part part = RowWrite.Part.of(TABLE, Batch.of(BytesColumn.of(values)));
    return new PendingWrite(
        new RowWrite(feed, List.of(part), false, null, RowWrite.Permit.ALWAYS), 0);
  }
}
