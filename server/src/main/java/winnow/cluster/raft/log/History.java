package winnow.cluster.raft.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.Release;

/**
 * The committed entries that this node has applied, whether its own Raft server or a relay brought
 * them first. It takes nothing more once it meets a history that contradicts its own.
 *
 * <p>One loop changes it. {@link #image}, {@link #shared} and {@link #isContradicted} are safe from
 * any thread.
 */
public final class History {
  private static final int MAX_RECENT_ENTRIES = 8192;

  private final long maxRecentBytes;
  private final Consumer<Image> onAdvance;
  private final Deque<LedgerEntry> recent = new ArrayDeque<>();
  private long recentBytes;
  private volatile Image image = Image.EMPTY;
  private volatile Image shared = Image.EMPTY;
  private Set<Integer> writers = new TreeSet<>();
  private volatile boolean contradicted;
  private volatile long term;

  public History(long maxRecentBytes, Consumer<Image> onAdvance) {
    this.maxRecentBytes = maxRecentBytes;
    this.onAdvance = onAdvance;
  }

  public Image image() {
    return image;
  }

  public long index() {
    return image.index();
  }

  /** The last image whose entry was not quiet, and so goes to every node at once. */
  public Image shared() {
    return shared;
  }

  /** The writers whose rows quiet entries have numbered, since the last call or shared entry. */
  public Set<Integer> takeWriters() {
    Set<Integer> taken = writers;
    writers = new TreeSet<>();
    return taken;
  }

  /** Of the last entry that was applied singly. Safe from any thread. */
  public long term() {
    return term;
  }

  public boolean isContradicted() {
    return contradicted;
  }

  /** Applies the next entry, checks an earlier one against this history, and ignores a later. */
  public void offer(LedgerEntry entry) {
    if (contradicted || entry.index() > index() + 1) {
      return;
    }
    LedgerEntry.Content content = entry.content();
    if (entry.index() <= index()) {
      if (content != null) {
        require(new Lineage.Tip(content.leadership().id(), entry.index()));
      }
    } else if (content == null) {
      advance(entry, image.at(entry.index()));
    } else if (continuesHere(content.leadership())) {
      advance(entry, ClusterLevel.applying(() -> image.apply(entry.index(), content)));
    } else {
      contradicted = true;
    }
  }

  private boolean continuesHere(Leadership leadership) {
    Lineage.Tip tip = image.lineage().tip();
    return leadership.id() == tip.leadership() || leadership.follows().equals(tip);
  }

  /** Skips ahead to a snapshot, or checks an earlier one against this history. */
  public void install(Image other) {
    adoptLevel(other);
    if (other.index() <= index()) {
      require(other.lineage().tip());
    } else if (!other.lineage().contains(image.lineage().tip())) {
      contradicted = true;
    } else if (!contradicted) {
      recent.clear();
      recentBytes = 0;
      shared = other;
      image = other;
      onAdvance.accept(other);
    }
  }

  /** Checks an entry that is known to be committed, and not to lie ahead. Safe from any thread. */
  public void require(Lineage.Tip tip) {
    if (!image.lineage().contains(tip)) {
      contradicted = true;
    }
  }

  /** The earliest index from which {@link #after} can continue. */
  public long reach() {
    return index() - recent.size();
  }

  public List<LedgerEntry> after(long index) {
    List<LedgerEntry> newestFirst = new ArrayList<>();
    Iterator<LedgerEntry> entries = recent.descendingIterator();
    for (long next = index(); next > index; next--) {
      newestFirst.add(entries.next());
    }
    return newestFirst.reversed();
  }

  private static void adoptLevel(Image committed) {
    int level = committed.state().releases().level();
    Release.OWN.requireFitFor(level);
    ClusterLevel.reached(level);
  }

  private void advance(LedgerEntry entry, Image next) {
    adoptLevel(next);
    term = entry.term();
    recent.addLast(entry);
    recentBytes += entry.bytes().length;
    while (recent.size() > MAX_RECENT_ENTRIES
        || (recentBytes > maxRecentBytes && recent.size() > 1)) {
      recentBytes -= recent.removeFirst().bytes().length;
    }
    if (next.state().index() == entry.index()) {
      shared = next;
      writers.clear();
    } else {
      writers.addAll(next.state().writersFrom(image.state().order().numbered()));
    }
    image = next;
    onAdvance.accept(next);
  }
}
