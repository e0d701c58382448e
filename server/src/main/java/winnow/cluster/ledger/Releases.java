package winnow.cluster.ledger;

import org.pcollections.TreePMap;
import winnow.base.wire.ClusterLevel;

/**
 * Which releases the members run, and what they may use.
 *
 * @param level no node sends or stores what a release of this level could not read. It only rises.
 * @param announced by member id
 */
public record Releases(int level, TreePMap<Integer, Release> announced) {
  static final Releases NONE = new Releases(ClusterLevel.FIRST, TreePMap.empty());

  private static final Release UNKNOWN = new Release("", ClusterLevel.FIRST);

  /** It has no name until the member has announced one. */
  public Release of(int member) {
    return announced.getOrDefault(member, UNKNOWN);
  }

  Releases at(int changed) {
    return new Releases(changed, announced);
  }

  Releases with(int member, Release release) {
    return new Releases(level, announced.plus(member, release));
  }
}
