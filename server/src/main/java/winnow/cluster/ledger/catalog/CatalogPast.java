package winnow.cluster.ledger.catalog;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * What the names of tables, views and columns have meant. {@link NameChanges} adds to it, and
 * {@link PastNames} reads it.
 *
 * @param lastChange from this watermark on, every name that is in use means what it does today
 * @param relations by id; only of those that exist
 * @param oldRows null below its level
 * @param forgotten null until a name has left {@code names}
 */
public record CatalogPast(
    long lastChange,
    NameHistory names,
    TreePMap<Long, RelationPast> relations,
    @Nullable OldRows oldRows,
    @Nullable ForgottenNames forgotten) {
  public static final CatalogPast NONE =
      new CatalogPast(0, NameHistory.NONE, TreePMap.empty(), null, null);

  /** How many of the names that only dropped relations have had are sure to stay exact. */
  private static final int KEPT_FREED_NAMES = 4096;

  public RelationPast of(long relation) {
    return relations.getOrDefault(relation, RelationPast.NONE);
  }

  public CatalogPast changedAt(long watermark) {
    return new CatalogPast(Math.max(lastChange, watermark), names, relations, oldRows, forgotten);
  }

  public CatalogPast with(NameHistory changed) {
    return new CatalogPast(lastChange, changed, relations, oldRows, forgotten);
  }

  public CatalogPast with(OldRows noted) {
    return new CatalogPast(lastChange, names, relations, noted, forgotten);
  }

  public CatalogPast with(long relation, RelationPast changed) {
    return new CatalogPast(
        lastChange,
        names,
        changed.equals(RelationPast.NONE)
            ? relations.minus(relation)
            : relations.plus(relation, changed),
        oldRows,
        forgotten);
  }

  CatalogPast with(ForgottenNames changed) {
    return new CatalogPast(lastChange, names, relations, oldRows, changed);
  }

  /** If the name may have been forgotten, its history is back: it meant something that is gone. */
  CatalogPast recalling(String name) {
    return forgotten != null && !names.byName().containsKey(name) && forgotten.mayHave(name)
        ? with(names.freed(name, NameHistory.GONE, forgotten.until()))
        : this;
  }

  /** Without all but the latest of the names that nothing in the catalog has had. */
  CatalogPast withoutOldFreedNames(Catalog catalog) {
    List<String> old =
        names.byName().keySet().stream()
            .filter(name -> Relations.id(catalog, name) == null)
            .filter(name -> names.isSpent(name, id -> Relations.name(catalog, id) != null))
            .sorted(Comparator.comparingLong(names::freedAt).reversed())
            .skip(KEPT_FREED_NAMES)
            .toList();
    if (old.isEmpty()) {
      return this;
    }
    ForgottenNames earlier = Objects.requireNonNullElse(forgotten, ForgottenNames.NONE);
    return with(new NameHistory(names.byName().minusAll(old)))
        .with(earlier.plus(old, names.freedAt(old.getFirst())));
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
