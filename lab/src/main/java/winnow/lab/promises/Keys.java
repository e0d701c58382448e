package winnow.lab.promises;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.random.RandomGenerator;
import winnow.lab.promises.Write.Form;

/** Draws the keys of writes, as numbers from 0. Shared by feeds. */
final class Keys {
  private static final int RACING_KEYS = 200;
  private static final int LATEST_IDS = 4;

  private final boolean rising;
  private final AtomicInteger used = new AtomicInteger();
  private final AtomicIntegerArray nextIdOfVenue = new AtomicIntegerArray(Write.VENUES);

  /**
   * Keys that race ahead soon make an index give up taking rising keys as new. With {@code rising}
   * none does, and each write counts on from its venue's greatest id.
   */
  Keys(boolean rising) {
    this.rising = rising;
  }

  /** About where the keys that have been used end. */
  int used() {
    return used.get();
  }

  int[] draw(RandomGenerator random, Form form, int rows) {
    int venue = rising ? venue(random, form) : 0;
    int[] chosen = new int[rows];
    for (int line = 0; line < rows; line++) {
      chosen[line] = rising ? nextRising(random, venue) : nextRacing(random);
    }
    return chosen;
  }

  /** Others would overtake a large write, so it has a venue to itself. */
  private static int venue(RandomGenerator random, Form form) {
    return form == Form.BULK ? 0 : random.nextInt(1, Write.VENUES);
  }

  private int nextRacing(RandomGenerator random) {
    return switch (random.nextInt(20)) {
      case 0 -> random.nextInt(used.get() + 1);
      // Keys that another feed is sending right now, or is about to.
      case 1, 2 -> Math.max(0, used.get() + random.nextInt(-RACING_KEYS, RACING_KEYS));
      default -> used.getAndIncrement();
    };
  }

  private int nextRising(RandomGenerator random, int venue) {
    int next = nextIdOfVenue.get(venue);
    int id =
        switch (random.nextInt(20)) {
          case 0 -> random.nextInt(next + 1);
          // A maximum that lags by a single key would let these win twice.
          case 1, 2 -> Math.max(0, next - 1 - random.nextInt(LATEST_IDS));
          default -> nextIdOfVenue.getAndIncrement(venue);
        };
    int key = id * Write.VENUES + venue;
    if (venue > 0) {
      used.accumulateAndGet(key, Math::max);
    }
    return key;
  }
}
