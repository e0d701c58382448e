package winnow.door.bucket;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import winnow.base.bucket.ObjectStore;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;

/**
 * The end of the list of all that a bucket holds. A checkpoint has the last page in itself, and
 * each page names the one before, so the list grows without ever being written again.
 *
 * @param before the hash of that page, or empty
 */
public record ItemPage(String before, List<SavedItem> items) {
  static final ItemPage NONE = new ItemPage("", List.of());
  static final Envelope<ItemPage> FORMAT = new Envelope<>("bucket page", 1, ItemPage.class);

  /** Blocks while it reads the earlier pages. The oldest item comes first. */
  public List<SavedItem> readAll(ObjectStore bucket) {
    List<SavedItem> all = new ArrayList<>(items.reversed());
    for (ItemPage page = this; !page.before.isEmpty(); ) {
      page = FORMAT.open(WinnowException.await(HashedObjects.PAGES.read(bucket, page.before)));
      all.addAll(page.items.reversed());
    }
    return all.reversed();
  }

  /** The last page after more items, and the sealed pages of this size that they have filled. */
  record Grown(ItemPage last, List<byte[]> filled) {}

  Grown plus(List<SavedItem> more, int pageItems) {
    List<SavedItem> all = new ArrayList<>(items);
    all.addAll(more);
    int whole = all.size() - all.size() % pageItems;
    List<byte[]> filled = new ArrayList<>();
    String hash = before;
    for (List<SavedItem> some : Lists.partition(all.subList(0, whole), pageItems)) {
      filled.add(FORMAT.seal(new ItemPage(hash, some)));
      hash = HashedObjects.hashOf(filled.getLast());
    }
    return new Grown(new ItemPage(hash, List.copyOf(all.subList(whole, all.size()))), filled);
  }
}
