package winnow.query.projection;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UnreadUpkeepTest {
  @Test
  void endlessWorkGetsItsShareAndIdleTimeIsNotSavedUp() {
    UnreadUpkeep upkeep = new UnreadUpkeep();
    upkeep.allow(0.4);
    long start = 86_400_000;
    upkeep.note(0, start, start);
    long workedMillis = 0;
    for (long now = start; now < start + 1_000_000; now += 250) {
      long millis = upkeep.isOverspent() ? 0 : 250;
      workedMillis += millis;
      upkeep.note(1000 * millis, now + 250, now + 250);
    }
    assertThat(workedMillis).isBetween(400_000L, 405_000L);
  }

  @Test
  void theLimitEndsWithTheLoad() {
    UnreadUpkeep upkeep = new UnreadUpkeep();
    upkeep.allow(0.4);
    upkeep.note(60_000_000, 5, 1000);
    upkeep.note(0, 5, 2000);
    assertThat(upkeep.isOverspent()).isTrue();
    upkeep.note(60_000_000, 5, 3000);
    assertThat(upkeep.isOverspent()).isFalse();
  }
}
