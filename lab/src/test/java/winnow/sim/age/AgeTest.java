package winnow.sim.age;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The quick form of {@code winnow simulate age}. It compares counts, since times are noisy. */
class AgeTest {
  private static final int VOLUME = 32;
  private static final Life LIFE = new Life(60, 5, 4, 3, VOLUME, 1L << 40);

  @Test
  void tenYearsCostANodeNoMoreThanTwo() {
    Years years = new Years(LIFE, 1);
    int groups = years.state().cluster().seats().groups().size();
    List<Costs> ages = new ArrayList<>();
    for (int age : List.of(2, 5, 10)) {
      years.liveUntil(365 * age);
      ages.add(Costs.of(years, 1));
    }

    for (Costs costs : ages) {
      assertThat(costs.watermark()).isGreaterThan(1L << 40);
      assertThat(costs.segmentsInState()).isLessThan(3 * VOLUME * LIFE.tables());
      assertThat(costs.holderSets()).isEqualTo(groups);
      assertThat(costs.strayHolderSets()).isZero();
      assertThat(costs.backgroundFetches()).isZero();
      assertThat(costs.planFetches()).isBetween(1, 4);
    }
    Costs young = ages.getFirst();
    Costs old = ages.getLast();
    assertThat(old.replaced()).isEqualTo(521);
    assertThat(old.segments()).isGreaterThan(4 * young.segments());
    assertThat(old.placementGroups()).isLessThan(young.placementGroups() * 3 / 2);
    int mayGrow =
        64 * (old.volumes() - young.volumes()) + 128 * (old.replaced() - young.replaced());
    assertThat(old.snapshotBytes() - young.snapshotBytes()).isLessThan(mayGrow);
  }

  @Test
  void tablesThatCloseAndExpireCostNoMoreAfterTenYearsThanAfterOne() {
    Years years = new Years(new Life(60, 5, 4, 3, 8, 1L << 40).closing(), 1);
    years.liveUntil(364);
    Costs young = Costs.of(years, 1);
    years.liveUntil(3640);
    Costs old = Costs.of(years, 1);

    assertThat(old.segments()).isBetween(50, young.segments() * 11 / 10);
    assertThat(old.volumes()).isBetween(1, young.volumes() + 2);
    assertThat(old.placementGroups()).isLessThan(young.placementGroups() * 3 / 2);
    assertThat(old.strayHolderSets()).isZero();
    assertThat(old.backgroundFetches()).isZero();
    assertThat(old.snapshotBytes() - young.snapshotBytes())
        .isLessThan(128 * (old.replaced() - young.replaced()));
  }
}
