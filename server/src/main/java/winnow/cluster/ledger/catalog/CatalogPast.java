package winnow.cluster.ledger.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * What the names of tables, views and columns have meant. {@link NameChanges} adds to it, and
 * {@link PastNames} reads it.
 *
 * @param lastChange from this watermark on, every name that is in use means what it does today
 * @param relations by id; only of those that exist
 * @param oldRows null below its level
 */
public record CatalogPast(
    long lastChange,
    NameHistory names,
    TreePMap<Long, RelationPast> relations,
    @Nullable OldRows oldRows) {
  public static final CatalogPast NONE =
      new CatalogPast(0, NameHistory.NONE, TreePMap.empty(), null);

  public RelationPast of(long relation) {
    return relations.getOrDefault(relation, RelationPast.NONE);
  }

  public CatalogPast changedAt(long watermark) {
    return new CatalogPast(Math.max(lastChange, watermark), names, relations, oldRows);
  }

  public CatalogPast with(NameHistory changed) {
    return new CatalogPast(lastChange, changed, relations, oldRows);
  }

  public CatalogPast with(OldRows noted) {
    return new CatalogPast(lastChange, names, relations, noted);
  }

  public CatalogPast with(long relation, RelationPast changed) {
    return new CatalogPast(
        lastChange,
        names,
        changed.equals(RelationPast.NONE)
            ? relations.minus(relation)
            : relations.plus(relation, changed),
        oldRows);
  }

  /** Whether it shows how a relation got its first name, and so has all of its past. */
  public boolean hasBirthOf(long relation) {
    long firstFrom = Long.MAX_VALUE;
    boolean shown = false;
    for (List<NameHistory.Meaning> meanings : names.byName().values()) {
      for (int at = 0; at < meanings.size(); at++) {
        NameHistory.Meaning one = meanings.get(at);
        if (one.target() == relation && one.from() < firstFrom) {
          firstFrom = one.from();
          // What 0.5.0 marked is a first meaning that begins where the relation can first be read.
          shown =
              firstFrom == 0 ? one.isOpen() : at > 0 || firstFrom != of(relation).firstWatermark();
        }
      }
    }
    return shown;
  }
}
