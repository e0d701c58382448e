package winnow.cluster.ledger;

import static java.util.Objects.requireNonNullElse;

import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.ClusterLevel;

/**
 * A release of Winnow.
 *
 * @param level the highest {@link Releases#level} at which it can run
 */
public record Release(String name, int level) {

  public static final Release OWN =
      new Release(
          requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "unreleased"),
          ClusterLevel.highest());

  /** Throws if it is too old for a cluster at that level. */
  public void requireFitFor(int clusterLevel) {
    if (clusterLevel > level) {
      throw new WinnowException(
          SqlState.NOT_SUPPORTED,
          "the cluster has been upgraded to level %d, and release %s has level %d"
              .formatted(clusterLevel, name, level),
          "Start this node with the release that the others run.");
    }
  }
}
