package winnow.verdict.shard;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import winnow.cluster.ledger.Round;
import winnow.cluster.ledger.Routes;
import winnow.verdict.index.KeyPiece;
import winnow.verdict.shard.Messages.Consignment;
import winnow.verdict.shard.Messages.Part;

/**
 * Copies whose keys travel their first hop together: those of one column, or a single one.
 *
 * @param copiesByRange by a range's position in the key map, a bit for each node that has it
 */
record Addressees(int[] nodes, SortedMap<Integer, Long> copiesByRange) {
  static List<Addressees> of(KeyLayout layout, Routes routes) {
    Map<Integer, List<Integer>> columns = new TreeMap<>();
    for (int node : layout.rangesByNode().keySet()) {
      int column = routes.isDirect() ? -1 : routes.columnOf(node);
      columns.computeIfAbsent(column < 0 ? -node : column, _ -> new ArrayList<>()).add(node);
    }
    return columns.values().stream()
        .flatMap(column -> Lists.partition(column, Long.SIZE).stream())
        .map(nodes -> of(layout, nodes))
        .toList();
  }

  private static Addressees of(KeyLayout layout, List<Integer> nodes) {
    SortedMap<Integer, Long> copies = new TreeMap<>();
    for (int i = 0; i < nodes.size(); i++) {
      for (int range : layout.rangesByNode().getOrDefault(nodes.get(i), List.of())) {
        copies.merge(range, 1L << i, (some, more) -> some | more);
      }
    }
    return new Addressees(Ints.toArray(nodes), copies);
  }

  Consignment consign(Round round, int slice, List<List<KeyPiece>> byRange) {
    List<Part> parts = new ArrayList<>();
    copiesByRange.forEach(
        (range, copies) -> {
          for (KeyPiece piece : byRange.get(range)) {
            parts.add(new Part(round.keyMap().ranges().get(range).from(), copies, piece));
          }
        });
    return new Consignment(nodes, round.number(), slice, parts);
  }
}
