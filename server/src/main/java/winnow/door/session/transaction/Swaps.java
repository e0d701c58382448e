package winnow.door.session.transaction;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.TableCopy;
import winnow.cluster.ledger.TableSources.Link;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.NameHistory;
import winnow.cluster.ledger.catalog.Relations;

/**
 * Finds the tables that a transaction's changes make give way to a copy, whichever transaction
 * filled that.
 *
 * @param after the catalog with the changes
 */
record Swaps(LedgerState before, Catalog after, List<Link> links) {
  /** Keeps the entry small. Others are left to the next change. */
  private static final int MOST_ENDED = 100;

  /** What the commit's entry must check. It throws if a copy lacks something already. */
  List<TableCopy> toCheck(List<TableCopy> checkedAnyway) {
    List<TableCopy> copies = new ArrayList<>();
    for (Link link : links) {
      Table source = before.catalog().table(link.source());
      Table successor = after.table(link.copy());
      if (source == null || successor == null) {
        continue;
      }
      boolean givesWay = givesWay(source, successor);
      if (givesWay && link.isInDoubt()) {
        throw otherWinners(source.name(), nameOfCopy(link));
      }
      Successor copied = Successor.copy(before, successor, source);
      if (takesName(source, successor)) {
        copied.requireMeaning();
      } else if (after.table(source.id()) == null && mayFollow(link, copied)) {
        copied.beforeRename().requireMeaning();
      }
      if (givesWay) {
        TableCopy copy = new TableCopy(source.id(), source.name(), link.watermark());
        if (checkedAnyway.contains(copy)) {
          continue;
        }
        String lack = copy.lack(before);
        if (lack != null) {
          // A link is stored before its rows, which may then have failed.
          boolean isEmpty =
              before.catalog().table(link.copy()) != null
                  && !new TableCopy(link.copy(), "", 0).hasLaterRows(before);
          throw new WinnowException(
              SqlState.WRONG_STATE,
              cannotGiveWay(source.name(), nameOfCopy(link)) + ", which lacks " + lack,
              "Stop the feeds, and add the rows with _seq >= %d to the copy. To go on without what it lacks, SET winnow.check_copies = off."
                  .formatted(isEmpty ? 0 : link.watermark()));
        }
        copies.add(copy);
      }
    }
    return copies;
  }

  /**
   * Checks the tables that get a name which another has or has had, if they can take its feeds. So
   * one that is filled only later, or by a client, keeps its meaning too.
   */
  void checkNewHolders(List<CatalogCommit.Step> steps) {
    Catalog catalog = before.catalog();
    for (long id : CatalogCommit.relations(steps)) {
      Table taker = after.table(id);
      String was = Objects.requireNonNullElse(Relations.name(catalog, id), "");
      // A table that is restored comes back as it was saved.
      if (taker == null || taker.name().equals(was) || was.startsWith(Restoration.WORKING_PREFIX)) {
        continue;
      }
      Table source = holderOf(catalog, taker.name());
      // DROP and CREATE make another table, unless that is a copy.
      boolean isAnother = source == null || (after.table(source.id()) == null && was.isEmpty());
      if (source != null && !isAnother && new Successor(taker, source).hasKeyColumns()) {
        new Successor(taker, source).requireMeaning();
      }
    }
  }

  /** The table that has a name, or else the one that had it last, if that still exists. */
  static @Nullable Table holderOf(Catalog catalog, String name) {
    Table holder = catalog.tables().get(name);
    return holder != null ? holder : lastHolder(catalog, name);
  }

  private static @Nullable Table lastHolder(Catalog catalog, String name) {
    return catalog
        .objects()
        .past()
        .names()
        .earlierTargets(name)
        .boxed()
        .reduce((_, later) -> later)
        .map(catalog::table)
        .orElse(null);
  }

  /** Checks a transaction's rows for tables that have their sources' names already. */
  static void checkRefills(LedgerState state, Collection<Link> added) {
    Catalog catalog = state.catalog();
    for (Link link : added) {
      Table source = catalog.table(link.source());
      Table copy = catalog.table(link.copy());
      if (source != null
          && copy != null
          && catalog.objects().past().names().hasMeant(copy.name(), source.id())) {
        if (link.isInDoubt()) {
          throw otherWinners(source.name(), copy.name());
        }
        Successor.copy(state, copy, source).requireMeaning();
      }
    }
  }

  private static WinnowException otherWinners(String source, @Nullable String copy) {
    return new WinnowException(
        SqlState.WRONG_STATE,
        cannotGiveWay(source, copy) + ", in which keys may have other winners",
        "Make a new copy, from the table itself with one row for each key, or from all of raw.%s with ORDER BY _seq."
                .formatted(Identifiers.quote(source))
            + " To go on with this one, SET winnow.check_copies = off.");
  }

  /** A copy that this transaction has made may be known only by the name that it takes. */
  private static String cannotGiveWay(String source, @Nullable String copy) {
    return "table \"%s\" cannot give way to its copy%s"
        .formatted(source, copy == null || copy.equals(source) ? "" : " \"" + copy + "\"");
  }

  /** The links that no later change needs. */
  List<Link> ended() {
    return links.stream()
        .filter(
            link -> {
              Table source = before.catalog().table(link.source());
              return source == null
                  || before.catalog().table(link.copy()) == null
                  || isReplaced(source, after.table(link.copy()));
            })
        .limit(MOST_ENDED)
        .toList();
  }

  private boolean isReplaced(Table source, @Nullable Table copy) {
    return copy != null
        && givesWay(source, copy)
        && (after.table(source.id()) == null
            || hadNameBeside(before.catalog(), source.id(), copy.name(), copy.id()));
  }

  /**
   * Whether a table has a name, or still had it when a copy was made. One that it had left by then
   * may be a name under which copies are only prepared.
   */
  static boolean hadNameBeside(Catalog catalog, long table, String name, long copy) {
    NameHistory names = catalog.objects().past().names();
    String copysName = Relations.name(catalog, copy);
    if (name.equals(Relations.name(catalog, table))) {
      return true;
    }
    if (copysName == null || !names.hasMeant(name, table)) {
      return false;
    }
    long made = names.namesOf(copy).mapToLong(its -> names.givenAt(its, copy)).min().orElse(0);
    return names.lostAt(name, table) > made;
  }

  /**
   * A copy takes a table's place by getting one of its names. A drop comes before that and cannot
   * be undone, so it counts too if the copy has the table's key columns.
   */
  private boolean givesWay(Table source, @Nullable Table copy) {
    if (copy == null) {
      return false;
    }
    return takesName(source, copy)
        || (after.table(source.id()) == null && new Successor(copy, source).hasKeyColumns());
  }

  /**
   * For a source that is dropped, after which nothing could be compared: whether its copy looks
   * meant to get its name. One that was there first only took its rows, as from a staging table.
   */
  private boolean mayFollow(Link link, Successor copied) {
    long copy = copied.table().id();
    return (copy > link.source()
            || before.catalog().objects().past().names().hasMeant(copied.source().name(), copy))
        && (copied.hasKeyColumns() || (!link.isInDoubt() && copied.hasShape()));
  }

  private boolean takesName(Table source, Table copy) {
    return !copy.name().equals(Relations.name(before.catalog(), copy.id()))
        && (copy.name().equals(source.name())
            || before.catalog().objects().past().names().hasMeant(copy.name(), source.id()));
  }

  private @Nullable String nameOfCopy(Link link) {
    String name = Relations.name(before.catalog(), link.copy());
    return name != null ? name : Relations.name(after, link.copy());
  }
}
