package winnow.door.session.transaction;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import winnow.base.row.Table;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.DroppedSource;
import winnow.cluster.ledger.TableSources.Link;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.NameHistory;

/**
 * The copies whose source has given its name to a third table. The feeds have gone on there, so a
 * copy that takes the name must have that table's rows too.
 *
 * @param after the catalog with a transaction's changes
 */
record OvertakenCopies(Catalog before, Catalog after, List<Link> links) {
  /** Keeps the entry small. */
  private static final int MOST_CHANGES = 200;

  /**
   * For each that takes such a name, and has copied nothing from its holder, a link that says so.
   */
  List<Link> linksToHolders(Iterable<Long> changed) {
    List<Link> implied = new ArrayList<>();
    for (long id : changed) {
      Table copy = after.table(id);
      Table holder = copy == null ? null : Swaps.holderOf(before, copy.name());
      if (copy != null && holder != null && holder.id() != id && isOvertaken(copy, holder)) {
        implied.add(new Link(id, holder.id(), 0));
      }
    }
    return implied;
  }

  private boolean isOvertaken(Table copy, Table holder) {
    List<Long> sources =
        links.stream().filter(link -> link.copy() == copy.id()).map(Link::source).toList();
    return !sources.contains(holder.id())
        && (new DroppedSource(copy.id(), copy.name()).isKnownTo(before)
            || sources.stream().anyMatch(source -> names().hasMeant(copy.name(), source)));
  }

  /** Notes the names of the sources that are dropped, and forgets those that no copy needs. */
  List<CatalogCommand> upkeep() {
    Stream<CatalogCommand> spent =
        DroppedSource.all(before).stream().filter(this::isSpent).map(DroppedSource::removal);
    Stream<CatalogCommand> noted =
        links.stream().flatMap(this::droppedSources).distinct().map(DroppedSource::storing);
    return Stream.concat(noted, spent).limit(MOST_CHANGES).toList();
  }

  /** A table that was there before its source only took its rows, as from a staging table. */
  private Stream<DroppedSource> droppedSources(Link link) {
    Table source = before.table(link.source());
    Table copy = after.table(link.copy());
    if (source == null
        || copy == null
        || after.table(source.id()) != null
        || copy.id() < source.id()) {
      return Stream.empty();
    }
    return Stream.concat(Stream.of(source.name()), names().namesOf(source.id()))
        .map(name -> new DroppedSource(copy.id(), name))
        .filter(dropped -> !isSpent(dropped));
  }

  private boolean isSpent(DroppedSource dropped) {
    Table copy = after.table(dropped.copy());
    return copy == null || copy.name().equals(dropped.name());
  }

  private NameHistory names() {
    return before.objects().past().names();
  }
}
