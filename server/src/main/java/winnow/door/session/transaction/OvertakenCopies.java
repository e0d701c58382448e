package winnow.door.session.transaction;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import winnow.base.row.Table;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.DroppedSource;
import winnow.cluster.ledger.TableSources.Link;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.NameHistory;
import winnow.cluster.ledger.catalog.Relations;

/**
 * The tables that have had a name which is now another's, and their copies. The feeds have gone on
 * in that other table, so one of these that takes the name must have its rows too.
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
      Table taker = after.table(id);
      Table holder = taker == null ? null : Swaps.holderOf(before, taker.name());
      if (taker == null || holder == null || holder.id() == id || isScratchName(taker, holder)) {
        continue;
      }
      String name = taker.name();
      List<Long> sources =
          links.stream().filter(link -> link.copy() == id).map(Link::source).toList();
      if (sources.contains(holder.id())) {
        continue;
      }
      if (names().hasMeant(name, id)) {
        implied.add(new Link(id, holder.id(), names().lostAt(name, id)));
      } else if (Stream.concat(Stream.of(id), sources.stream())
              .anyMatch(copy -> new DroppedSource(copy, name).isKnownTo(before))
          || sources.stream().anyMatch(source -> names().hasMeant(name, source))) {
        implied.add(new Link(id, holder.id(), 0));
      }
    }
    return implied;
  }

  /**
   * Whether the name only serves to prepare tables. Its holder was made under it, and has given it
   * up for the taker's name, or has left it to a new table.
   */
  private boolean isScratchName(Table taker, Table holder) {
    String was = Relations.name(before, taker.id());
    Table becomes = after.table(holder.id());
    return names().wasFirstGiven(taker.name(), holder.id())
        && becomes != null
        && (was == null || becomes.name().equals(was));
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
    Stream<String> inherited =
        DroppedSource.all(before).stream()
            .filter(earlier -> earlier.copy() == source.id())
            .map(DroppedSource::name);
    return Streams.concat(Stream.of(source.name()), names().namesOf(source.id()), inherited)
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
