package winnow.cluster.ledger;

import winnow.cluster.ledger.catalog.Catalog;

/**
 * What the ledger knows against buckets, beyond one setting of its {@link Storage}. It is kept in
 * catalog properties.
 *
 * <ul>
 *   <li>{@code storage/lost/CHAIN}: what a chain of checkpoints lacks, until it has another.
 *   <li>{@code storage/distrusted}: the last entry that set a storage, or noted a loss.
 * </ul>
 */
public final class BucketLosses {
  private static final String PREFIX = "storage/";
  private static final String DISTRUSTED = PREFIX + "distrusted";

  private BucketLosses() {}

  public static boolean owns(String property) {
    return property.startsWith(PREFIX);
  }

  /** That a checkpoint which was cut with this catalog may still let rows expire. */
  public static Premise noneSince(Catalog catalog) {
    return Premise.property("the storage", DISTRUSTED, catalog.properties().get(DISTRUSTED));
  }

  static Catalog distrustedAt(Catalog catalog, long index) {
    return catalog.withProperty(DISTRUSTED, Long.toString(index));
  }

  static Catalog noted(Catalog catalog, Storage storage, Storage.Trouble loss) {
    return storage.last().number() == 0 ? catalog : catalog.withProperty(of(storage), loss.text());
  }

  static Catalog ended(Catalog catalog, Storage storage) {
    return storage.hasLoss() ? catalog.withProperty(of(storage), null) : catalog;
  }

  /** A storage that is being set, with the loss that its checkpoints are known to have. */
  static Storage recalling(Catalog catalog, Storage storage) {
    String text = catalog.properties().get(of(storage));
    return text == null ? storage : storage.with(new Storage.Trouble(text, true, true));
  }

  private static String of(Storage storage) {
    return PREFIX + "lost/" + storage.last().chain();
  }
}
