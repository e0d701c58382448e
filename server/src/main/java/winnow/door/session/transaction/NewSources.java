package winnow.door.session.transaction;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.TableSources;
import winnow.cluster.ledger.TableSources.Link;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.NameHistory;
import winnow.query.engine.QueryEngine;
import winnow.query.rewrite.KeptWinners;

/**
 * What a transaction adds to the {@link TableSources}.
 *
 * @param links by their names
 */
record NewSources(TreePMap<String, Link> links) {
  static final NewSources NONE = new NewSources(TreePMap.empty());

  /**
   * After a query's rows have gone into a table. The first such query of a source sets the copy's
   * watermark. A later one raises it only if it has all rows that came between: the second half of
   * a copy by venue does not make up for what has reached the first.
   *
   * <p>A query that is not shown to keep a source's winners puts the link in doubt for good.
   *
   * @param wholeFrom from which number on the query gave all rows of its only source
   */
  NewSources afterCopy(
      Table target, QueryEngine.Prepared query, long wholeFrom, long watermark, Catalog catalog) {
    long copy = target.id();
    Set<Long> sources = query.tables();
    KeptWinners kept = query.keptWinners();
    List<Link> continued =
        over(TableSources.of(catalog, copy)).stream()
            .filter(old -> old.copy() == copy && sources.contains(old.source()))
            .filter(old -> wholeFrom <= old.watermark())
            .toList();
    boolean catchesUp = continued.stream().anyMatch(old -> hasLaterColumns(target, old, catalog));
    boolean skipsWinners = kept.replays() && wholeFrom > 0 && continued.isEmpty();
    Map<String, Link> made = new HashMap<>();
    for (long read : sources) {
      List<Link> reached = new ArrayList<>(List.of(new Link(copy, read, watermark)));
      for (Link earlier : over(TableSources.of(catalog, read))) {
        if (earlier.copy() == read && read != copy) {
          reached.add(new Link(copy, earlier.source(), Math.min(watermark, earlier.watermark())));
        }
      }
      if (skipsWinners || !kept.tables().contains(read) || padsKeys(target, catalog.table(read))) {
        reached.replaceAll(Link::doubted);
      }
      for (Link link : reached) {
        boolean isFirst = !links.containsKey(link.name()) && !link.isKnownTo(catalog);
        if (link.source() != copy && (isFirst || catchesUp || link.isInDoubt())) {
          Link own = links.getOrDefault(link.name(), link);
          made.merge(link.name(), later(own, link), NewSources::later);
        }
      }
    }
    return new NewSources(links.plusAll(made));
  }

  /**
   * Refuses a {@code *} that goes into a copy by position, if its source's columns may have moved
   * since the copy was made. Rows with values in their neighbours' places would win for good.
   */
  void requireUnshifted(Table copy, QueryEngine.Prepared query, Catalog catalog) {
    List<String> given = namesOf(query.fields());
    List<String> filled = namesOf(copy.visible().fields());
    if (Collections.indexOfSubList(filled, given) == 0) {
      return;
    }
    boolean crosses =
        IntStream.range(0, given.size())
            .anyMatch(at -> filled.contains(given.get(at)) && filled.indexOf(given.get(at)) != at);
    for (long id : query.tables()) {
      Table source = catalog.table(id);
      if (source == null
          || Collections.indexOfSubList(given, namesOf(source.visible().fields())) < 0) {
        continue;
      }
      Link link = new Link(copy.id(), id, 0);
      boolean hasFilled = links.containsKey(link.name()) || link.isKnownTo(catalog);
      if (source.hasDroppedColumn()
          ? crosses || hasFilled
          : crosses && hasFilled && hasRenamed(source, catalog)) {
        throw new WinnowException(
            SqlState.WRONG_STATE,
            "the columns of \"%s\" have changed, and may no longer line up with those of \"%s\""
                .formatted(source.name(), copy.name()),
            "Name the columns that they go into, after INSERT INTO.");
      }
    }
  }

  private static boolean hasRenamed(Table source, Catalog catalog) {
    NameHistory names = catalog.objects().past().of(source.id()).columns();
    return source.fields().stream()
        .anyMatch(field -> names.earlierTargets(field.name()).findAny().isPresent());
  }

  private static List<String> namesOf(List<Field> fields) {
    return fields.stream().map(Field::name).toList();
  }

  /** Stored links, as the transaction leaves them, and with all of its own. */
  List<Link> over(List<Link> stored) {
    Map<String, Link> all = new TreeMap<>(links);
    stored.forEach(link -> all.merge(link.name(), link, NewSources::later));
    return List.copyOf(all.values());
  }

  /** To store before the rows or with them, so that no failure leaves a copy without its link. */
  List<Link> unknownTo(Catalog catalog) {
    return links.values().stream().filter(link -> !link.isKnownTo(catalog)).toList();
  }

  /** To store after the rows, so that no failure leaves a link that claims too much. */
  List<Link> raising(Catalog catalog) {
    return links.values().stream()
        .filter(
            link ->
                TableSources.of(catalog, link.copy()).stream()
                    .anyMatch(
                        old -> old.source() == link.source() && !later(old, link).equals(old)))
        .toList();
  }

  /**
   * Whether keys that differ in their trailing spaces may become one, as 'a' and 'a ' do in char.
   */
  private static boolean padsKeys(Table copy, @Nullable Table source) {
    return source != null
        && keyKinds(copy).filter(Kind.CHAR::equals).count()
            > keyKinds(source).filter(Kind.CHAR::equals).count()
        && keyKinds(source).anyMatch(kind -> kind == Kind.TEXT || kind == Kind.VARCHAR);
  }

  private static Stream<Kind> keyKinds(Table table) {
    return table.key().stream().map(at -> table.fields().get(at).type().kind());
  }

  /** A raised link no longer tells of the columns that its source has gained or renamed since. */
  private static boolean hasLaterColumns(Table copy, Link link, Catalog catalog) {
    Table source = catalog.table(link.source());
    return source == null
        || !catalog.objects().past().of(source.id()).columns().hasGivenAnyAfter(link.watermark())
        || namesOf(copy.visible().fields()).stream()
            .filter(name -> source.indexOf(name) >= 0)
            .toList()
            .equals(namesOf(source.visible().fields()));
  }

  private static Link later(Link one, Link other) {
    if (one.isInDoubt() || other.isInDoubt()) {
      return one.doubted();
    }
    return one.watermark() >= other.watermark() ? one : other;
  }
}
