package winnow.judge;

import java.util.Locale;

/** How shards judge, as {@code -Dwinnow.judge.design} says. It must be the same on every node. */
enum Design {
  /** Every copy holds full keys, and probes for itself. */
  KEYS,
  /** Every copy holds fingerprints, and confirms them from the raw rows. */
  FINGERPRINTS,
  /** One copy probes. The others take its rulings, and have no filter. */
  ONE,
  /** As {@link #ONE}, but every copy keeps its filter, ready to take over. */
  WARM;

  static final Design CHOSEN =
      valueOf(System.getProperty("winnow.judge.design", "keys").toUpperCase(Locale.ROOT));
}
