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
      if (taker == null || holder == null || holder.id() == id) {
        continue;
      }
      String name = taker.name();
      List<Long> sources =
          links.stream().filter(link -> link.copy() == id).map(Link::source).toList();
      if (sources.contains(holder.id()) || isRetired(taker, holder)) {
        continue;
      }
      if (!names().hasMeant(name, id)) {
        if (isOvertaken(taker, holder, sources)) {
          implied.add(new Link(id, holder.id(), 0));
        }
      } else if (!stepsDown(taker, holder)) {
        implied.add(new Link(id, holder.id(), names().lostAt(name, id)));
      }
    }
    return implied;
  }

  /** Whether it only makes room for a third table, which gets its name. */
  private boolean isRetired(Table taker, Table holder) {
    String was = Relations.name(before, taker.id());
    Table heir = was == null ? null : after.tables().get(was);
    return heir != null && heir.id() != holder.id();
  }

  /** Under what may be a scratch name, a new table counts only through an earlier copy. */
  private boolean isOvertaken(Table taker, Table holder, List<Long> sources) {
    String name = taker.name();
    boolean isNew = Relations.name(before, taker.id()) == null;
    boolean mayBeScratch = isNew && names().wasFirstGiven(name, holder.id());
    if (!mayBeScratch
        && Stream.concat(Stream.of(taker.id()), sources.stream())
            .anyMatch(copy -> new DroppedSource(copy, name).isKnownTo(before))) {
      return true;
    }
    return sources.stream()
        .filter(source -> names().hasMeant(name, source))
        .anyMatch(
            source ->
                !mayBeScratch
                    || sources.stream()
                        .anyMatch(
                            copy ->
                                copy > source && Swaps.hadNameBeside(before, source, name, copy)));
  }

  /**
   * Whether it goes back to a name under which tables are only prepared: the holder was made under
   * that while it was free, and has one of the taker's names in exchange.
   */
  private boolean stepsDown(Table taker, Table holder) {
    String name = taker.name();
    Table becomes = after.table(holder.id());
    return becomes != null
        && names().hasMeant(becomes.name(), taker.id())
        && names().wasFirstGiven(name, holder.id())
        && names().givenAt(name, holder.id()) > names().lostAt(name, taker.id());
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
            .filter(its -> its.copy() == source.id())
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
