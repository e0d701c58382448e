package winnow.query.projection;

import com.google.common.cache.Cache;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import winnow.query.exec.memory.QueryTask;

/**
 * The bounds of one search, in layers of neighbouring runs. Each layer adds its highest ordinary
 * share to every cell, so many layers decide nothing. Surveying several runs as one layer mends
 * that, at a fraction of the cost of adding up their groups.
 */
final class BoundLayers {
  /** By its first run. */
  record Key(Object run, long from, long to, TopOrder order) {}

  /** The runs are their identities. */
  record Layer(List<Object> runs, ScoreBounds bounds) {}

  private final Cache<Key, Layer> known;
  private final List<GroupRun> runs;
  private final long from;
  private final long to;
  private final TopOrder order;
  private final List<Layer> layers = new ArrayList<>();

  /** Of the groups at positions {@code [from, to)}. */
  BoundLayers(Cache<Key, Layer> known, List<GroupRun> runs, long from, long to, TopOrder order) {
    this.known = known;
    this.runs = runs;
    this.from = from;
    this.to = to;
    this.order = order;
    List<Object> all = GroupRun.identities(runs);
    for (int first = 0; first < runs.size(); first += layers.getLast().runs.size()) {
      Layer layer = known.getIfPresent(new Key(all.get(first), from, to, order));
      boolean fits = layer != null && Collections.indexOfSubList(all, layer.runs) == first;
      layers.add(layer != null && fits ? layer : survey(runs.subList(first, first + 1)));
    }
  }

  private Layer survey(List<GroupRun> some) {
    Layer layer = new Layer(GroupRun.identities(some), BoundsSurvey.of(some, from, to, order));
    known.put(new Key(some.getFirst().identity(), from, to, order), layer);
    return layer;
  }

  ScoreBounds sum() {
    ScoreBounds all = new ScoreBounds(0);
    // The small ones come first, so that the cells of a large one are copied few times.
    for (Layer layer : layers.reversed()) {
      all = all.with(layer.bounds, order.adds());
      QueryTask.footprint().add(3 * all.sizeBytes());
    }
    return all;
  }

  /**
   * Makes one layer of those that save the most for their size, and says whether any have so few
   * blocks. Their runs must be stored alike, since a layer lasts only as long as its
   * shortest-lived.
   */
  boolean fuse(long mostBlocks) {
    int[] starts = new int[layers.size() + 1];
    for (int i = 0; i < layers.size(); i++) {
      starts[i + 1] = starts[i] + layers.get(i).runs.size();
    }
    int bestFirst = 0;
    int bestEnd = 0;
    double leastCost = Double.MAX_VALUE;
    for (int first = 0; first < layers.size(); first++) {
      for (int last = first + 1;
          last < layers.size() && runs.get(starts[last]).isStoredLike(runs.get(starts[first]));
          last++) {
        long blocks =
            GroupRun.blocksWithin(runs.subList(starts[first], starts[last + 1]), from, to);
        double cost = (double) blocks / (last - first);
        if (blocks <= mostBlocks && cost <= leastCost) {
          leastCost = cost;
          bestFirst = first;
          bestEnd = last + 1;
        }
      }
    }
    if (bestEnd > 0) {
      Layer fused = survey(runs.subList(starts[bestFirst], starts[bestEnd]));
      layers.subList(bestFirst, bestEnd).clear();
      layers.add(bestFirst, fused);
    }
    return bestEnd > 0;
  }
}
