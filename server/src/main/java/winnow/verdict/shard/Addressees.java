package winnow.verdict.shard;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import winnow.cluster.ledger.Round;
import winnow.cluster.overlay.Routes;
import winnow.verdict.shard.Messages.Consignment;
import winnow.verdict.shard.Messages.Part;

/**
 * Copies whose keys travel their first hop together: those of one column, or a single one.
 *
 * @param copiesByCrew by a crew's position in the layout, a bit for each node that is in it
 */
record Addressees(int[] nodes, SortedMap<Integer, Long> copiesByCrew) {
  static List<Addressees> of(KeyLayout layout, Routes routes) {
    Map<Integer, List<Integer>> crewsByNode = new TreeMap<>();
    for (int crew = 0; crew < layout.crews().size(); crew++) {
      for (int node : layout.crews().get(crew).nodes()) {
        crewsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(crew);
      }
    }
    Map<Integer, List<Integer>> columns = new TreeMap<>();
    for (int node : crewsByNode.keySet()) {
      int column = routes.isDirect() ? -1 : routes.columnOf(node);
      columns.computeIfAbsent(column < 0 ? -node : column, _ -> new ArrayList<>()).add(node);
    }
    return columns.values().stream()
        .flatMap(column -> Lists.partition(column, Long.SIZE).stream())
        .map(nodes -> of(crewsByNode, nodes))
        .toList();
  }

  private static Addressees of(Map<Integer, List<Integer>> crewsByNode, List<Integer> nodes) {
    SortedMap<Integer, Long> copies = new TreeMap<>();
    for (int i = 0; i < nodes.size(); i++) {
      for (int crew : crewsByNode.getOrDefault(nodes.get(i), List.of())) {
        copies.merge(crew, 1L << i, (some, more) -> some | more);
      }
    }
    return new Addressees(Ints.toArray(nodes), copies);
  }

  Consignment consign(Round round, int slice, List<List<Part>> byCrew) {
    List<Part> parts = new ArrayList<>();
    copiesByCrew.forEach(
        (crew, copies) -> byCrew.get(crew).forEach(part -> parts.add(part.to(copies))));
    return new Consignment(nodes, round.number(), slice, parts, false);
  }

  Consignment withhold(Round round, int slice) {
    return new Consignment(nodes, round.number(), slice, List.of(), true);
  }
}
