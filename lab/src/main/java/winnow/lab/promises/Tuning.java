package winnow.lab.promises;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Draws the nodes' settings, so that a short run meets what otherwise takes hours or many nodes.
 */
final class Tuning {
  /** Each is used in about half of the runs. */
  private static final List<String> UNUSUAL =
      List.of(
          "index.fingerprintBits=18",
          "index.memoryBytes=1000000",
          "index.checkpointMillis=500",
          "ledger.snapshot_entries=300",
          "judge.directNodes=2",
          "judge.replaceAfterMillis=3000",
          "read.directNodes=2",
          "exchange.minRows=1000",
          "repair.downMillis=3000",
          "scrub.pauseMillis=1000",
          "store.openSegments=16");

  /** The same, but drawn last, so that adding one leaves a seed's other settings as they are. */
  private static final List<String> LATER =
      List.of(
          "balance.leastRows=1000",
          "query.fewGroups=100",
          "read.smallRows=500",
          "store.volumeSegments=2");

  private Tuning() {}

  /** The user's own settings come last, and replace any of the same name. */
  static List<String> draw(RandomGenerator random, long rate, List<String> own) {
    List<String> all = new ArrayList<>(UNUSUAL);
    all.removeIf(_ -> random.nextBoolean());
    all.add("extent.rows=" + Math.max(1000, random.nextInt(4) == 0 ? 2 * rate : rate / 4));
    LATER.stream().filter(_ -> random.nextBoolean()).forEach(all::add);
    all.removeIf(drawn -> own.stream().anyMatch(given -> name(given).equals(name(drawn))));
    all.addAll(own);
    return all;
  }

  private static String name(String setting) {
    return setting.split("=")[0];
  }
}
