package winnow.base.wire;

import winnow.base.wire.schema.Section;

/** Holds back those lines of one section that the {@link ClusterLevel} does not allow yet. */
final class LevelGate {
  private final Section section;
  private final int highest;

  LevelGate(Section section) {
    this.section = section;
    highest = section.lines().stream().mapToInt(Section.Line::since).max().orElse(0);
  }

  /** Throws unless what has this number may be written. */
  void pass(int number) {
    int level = ClusterLevel.current();
    Section.Line line = highest > level ? section.line(number) : null;
    if (line != null && line.since() > level) {
      throw ClusterLevel.refusal(
          "%s of %s needs level %d, and the cluster is at level %d"
              .formatted(line.name(), section.name(), line.since(), level),
          "Upgrade every node, and run ALTER CLUSTER FINALIZE UPGRADE.");
    }
  }
}
