package winnow.door.session.transaction;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.TableCopy;
import winnow.cluster.ledger.TableSources;
import winnow.cluster.ledger.TableSources.Link;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.cluster.ledger.catalog.NameHistory;
import winnow.query.engine.QueryEngine;
import winnow.query.rewrite.KeptWinners;

/**
 * What a transaction adds to the {@link TableSources}.
 *
 * @param changes by their links' names, in order
 */
record NewSources(TreePMap<String, List<LinkChange>> changes) {
  static final NewSources NONE = new NewSources(TreePMap.empty());

  /**
   * After a query's rows have gone into a table. A copy's watermark is the lowest of its parts. A
   * query raises it only if it has all rows that came between: the second half of a copy by venue
   * does not make up for what has reached the first.
   *
   * <p>A query that is not shown to keep a source's winners puts the link in doubt for good.
   *
   * @param wholeFrom from which number on the query gave all rows of its only source
   * @param state the one in which it began
   */
  NewSources afterCopy(
      Table target, QueryEngine.Prepared query, long wholeFrom, long watermark, LedgerState state) {
    Catalog catalog = state.catalog();
    long copy = target.id();
    Set<Long> sources = query.tables();
    KeptWinners kept = query.keptWinners();
    Map<Long, Link> own = new HashMap<>();
    linksOf(copy, catalog).forEach(link -> own.put(link.source(), link));
    List<Link> continued =
        own.values().stream()
            .filter(old -> sources.contains(old.source()) && wholeFrom <= old.watermark())
            .toList();
    boolean catchesUp = continued.stream().anyMatch(old -> hasLaterColumns(target, old, catalog));
    boolean skipsWinners = kept.replays() && wholeFrom > 0 && continued.isEmpty();
    NewSources all = this;
    for (long read : sources) {
      List<Link> reached = new ArrayList<>(List.of(new Link(copy, read, watermark)));
      reached.addAll(read == copy ? List.of() : inherited(copy, read, watermark, state));
      if (skipsWinners || !kept.tables().contains(read) || padsKeys(target, catalog.table(read))) {
        reached.replaceAll(Link::doubted);
      }
      for (Link link : reached) {
        Link old = own.get(link.source());
        Link direct = own.get(read);
        long from = LinkChange.PART;
        if (catchesUp && old != null && direct != null) {
          // It brings an earlier source's rows only if the table has caught up since its last read.
          boolean bringsRows = link.watermark() >= direct.watermark();
          from = link.source() == read ? wholeFrom : bringsRows ? old.watermark() : from;
        }
        all = link.source() == copy ? all : all.with(new LinkChange(link, from));
      }
    }
    return all;
  }

  /** The table that was read may have caught up by rows which came too late for the read. */
  private List<Link> inherited(long copy, long read, long watermark, LedgerState state) {
    boolean isOutdated =
        watermark < state.watermark() && new TableCopy(read, "", watermark).hasLaterRows(state);
    long highest = isOutdated ? 0 : watermark;
    return linksOf(read, state.catalog()).stream()
        .map(link -> new Link(copy, link.source(), Math.min(highest, link.watermark())))
        .toList();
  }

  private List<Link> linksOf(long copy, Catalog catalog) {
    return over(TableSources.of(catalog, copy)).stream()
        .filter(link -> link.copy() == copy)
        .toList();
  }

  private NewSources with(LinkChange change) {
    String name = change.read().name();
    List<LinkChange> earlier = changes.getOrDefault(name, List.of());
    // A transaction of many such statements reads at one watermark.
    return !earlier.isEmpty() && earlier.getLast().equals(change)
        ? this
        : new NewSources(
            changes.plus(name, Stream.concat(earlier.stream(), Stream.of(change)).toList()));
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
      boolean hasFilled = changes.containsKey(link.name()) || link.storedIn(catalog) != null;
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
    Map<String, Link> all = new TreeMap<>();
    stored.forEach(link -> all.put(link.name(), link));
    changes.forEach(
        (name, some) -> some.forEach(change -> all.put(name, change.apply(all.get(name)))));
    return List.copyOf(all.values());
  }

  /** The links that must change before the rows are stored, or with them. */
  List<Link> lowered(Catalog catalog) {
    return changed(catalog, LinkChange::lower);
  }

  /** Those that may change once the rows are stored. */
  List<Link> raised(Catalog catalog) {
    // A link that the transaction's own swap has ended stays so.
    return changed(catalog, LinkChange::apply).stream()
        .filter(link -> link.storedIn(catalog) != null)
        .toList();
  }

  private List<Link> changed(Catalog catalog, BiFunction<LinkChange, @Nullable Link, Link> step) {
    List<Link> changed = new ArrayList<>();
    for (List<LinkChange> some : changes.values()) {
      Link stored = some.getFirst().read().storedIn(catalog);
      Link link = step.apply(some.getFirst(), stored);
      for (LinkChange change : some.subList(1, some.size())) {
        link = step.apply(change, link);
      }
      if (!link.equals(stored)) {
        changed.add(link);
      }
    }
    return changed;
  }

  /** Stores some of its links. If another connection changes one meanwhile, it starts from that. */
  static void store(Ledger ledger, Function<Catalog, List<Link>> links) {
    Catalog seen = ledger.state().catalog();
    for (Link link : links.apply(seen)) {
      try {
        WinnowException.await(
            ledger.propose(
                new Command.Provided(List.of(link.unchangedSince(seen)), link.storing())));
      } catch (WinnowException failure) {
        if (!failure.state().equals(Conflicts.CONFLICT)) {
          throw failure;
        }
        WinnowException.await(ledger.read());
        store(ledger, links);
        return;
      }
    }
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
}
