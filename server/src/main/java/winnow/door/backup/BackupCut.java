package winnow.door.backup;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.pcollections.TreePMap;
import winnow.base.row.Table;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.CatalogItem;
import winnow.cluster.ledger.catalog.CatalogObjects;
import winnow.cluster.ledger.catalog.OldCatalog;

/**
 * All that a backup holds besides rows: the catalog as it was when exactly the rows below the
 * watermark had been numbered.
 *
 * @param cluster the id of the cluster whose sequence numbers these are
 * @param properties the change log and the like. Up to 0.5.0 they held what {@code items} does.
 * @param hasPasswords false if the role that made it may not see them
 * @param subscriptions their names, since they are not saved
 * @param stampPages how many pages of the timeline come before {@code laterStamps}
 * @param items views, roles, grants and the past of all names
 * @param sinks their names, since they are not saved
 * @param level its cluster's, or 0 below {@link #FIRST_NAMED_LEVEL}. Earlier releases refuse the
 *     field, and so never meet what no schema shows them, such as a table's new option.
 */
public record BackupCut(
    long cluster,
    long watermark,
    List<Table> tables,
    Map<String, String> properties,
    boolean hasPasswords,
    List<String> subscriptions,
    long stampPages,
    SavedStamps laterStamps,
    List<CatalogItem> items,
    List<String> sinks,
    int level) {
  public static final Envelope<BackupCut> FORMAT = new Envelope<>("backup cut", 2, BackupCut.class);

  static final int FIRST_NAMED_LEVEL = 4;

  private static final Pattern WORKING_NAME =
      Pattern.compile(Restoration.WORKING_PREFIX + "[0-9a-f]{32}_[0-9a-f]{16}");

  /** Such a table may show expired keys as rows of NULLs, so no backup may save it. */
  public static boolean isUnfinished(Table table) {
    return WORKING_NAME.matcher(table.name()).matches();
  }

  BackupCut with(Map<String, String> otherProperties, List<CatalogItem> others) {
    return new BackupCut(
        cluster,
        watermark,
        tables,
        otherProperties,
        hasPasswords,
        subscriptions,
        stampPages,
        laterStamps,
        others,
        sinks,
        level);
  }

  BackupCut without(Predicate<Table> unwanted) {
    return new BackupCut(
        cluster,
        watermark,
        tables.stream().filter(unwanted.negate()).toList(),
        properties,
        hasPasswords,
        subscriptions,
        stampPages,
        laterStamps,
        items,
        sinks,
        level);
  }

  public Catalog catalog() {
    return OldCatalog.converted(
        new Catalog(
                0, TreePMap.from(Maps.uniqueIndex(tables, Table::name)), TreePMap.from(properties))
            .with(CatalogObjects.NONE.withAll(items)));
  }

  private boolean isBefore060() {
    return items.isEmpty();
  }

  /** What a restore adds to its properties, since releases before 0.6.0 cut within rounds too. */
  public Map<String, String> endProperties() {
    List<Stamp> stamps = laterStamps.stamps();
    return isBefore060() && !stamps.isEmpty()
        ? Restoration.ofEndWithinRound(stamps.getLast())
        : Map.of();
  }

  /**
   * What tells a restore of this cut from that of any other. One from before 0.6.0 keeps its name,
   * so that an interrupted restore can go on after an upgrade.
   */
  public String name() {
    var format = isBefore060() ? new Envelope<>(FORMAT.name(), 1, BackupCut.class) : FORMAT;
    return Hashing.sha256().hashBytes(format.seal(this)).toString();
  }
}
