package winnow.cluster.ledger;

import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import winnow.base.bucket.BucketAddress;

/**
 * The bucket that the cluster backs itself up to, and how far that has come. The bucket's own
 * checkpoints list what it holds, so this does not grow with the rows.
 *
 * @param id tells it from every earlier setting, also of the same bucket
 * @param keys null if each node has them in its environment
 * @param trouble with the checkpoint after the last
 * @param cold by table id. The segments that end at or below it are whole in the {@link
 *     #coldSource}, and their holders need keep only stubs.
 * @param former the storage before this one, until this one has had a checkpoint
 */
public record Storage(
    long id,
    BucketAddress address,
    @Nullable Keys keys,
    Saved last,
    @Nullable Trouble trouble,
    TreePMap<Long, Long> cold,
    @Nullable Predecessor former) {
  public static final int LEVEL = 4;

  /**
   * What is kept of a replaced storage.
   *
   * @param id changes with its keys
   */
  public record Predecessor(long id, BucketAddress address, @Nullable Keys keys, Saved last) {}

  public Storage(
      long id, BucketAddress address, @Nullable Keys keys, Saved last, @Nullable Trouble trouble) {
    this(id, address, keys, last, trouble, TreePMap.empty(), null);
  }

  /** Encrypted under the key of this name, which each node keeps in a file. */
  public record Keys(String keyName, String sealed) {}

  /**
   * A checkpoint that was written and read back.
   *
   * @param number 0 before the first
   * @param millis when it was cut, or before the first when the storage was set
   * @param chain is the same for a prefix's checkpoints, and for no other's
   */
  public record Saved(long number, long watermark, long millis, long chain) {
    public static Saved none(long nowMillis) {
      return new Saved(0, 0, nowMillis, 0);
    }
  }

  /**
   * Why the latest try failed.
   *
   * @param lasting whether the leader has stopped hoping that it passes by itself
   * @param isLoss whether the bucket lacks something that a restore would need
   */
  public record Trouble(String text, boolean lasting, boolean isLoss) {}

  /** Of a state that has one. */
  public static Storage in(LedgerState state) {
    return Objects.requireNonNull(state.storage());
  }

  public static long idIn(LedgerState state) {
    Storage storage = state.storage();
    return storage == null ? 0 : storage.id;
  }

  public long ageMillis(long nowMillis) {
    return Math.max(0, nowMillis - last.millis);
  }

  /** The number up to which a table's segments are cold, or 0. */
  public static long coldIn(LedgerState state, long table) {
    Storage storage = state.storage();
    return storage == null ? 0 : storage.cold.getOrDefault(table, 0L);
  }

  /**
   * The number up to which a table's segments may be stubs, since they have expired or are cold.
   */
  public static long stubsIn(LedgerState state, long table) {
    return Math.max(state.catalog().floorOf(table).freed(), coldIn(state, table));
  }

  /** Where cold rows are read. */
  public Storage coldSource() {
    return former == null
        ? this
        : new Storage(former.id, former.address, former.keys, former.last, null);
  }

  /** A checkpoint has every segment that was frozen at its cut, and so all that are cold. */
  Storage with(Saved saved) {
    return new Storage(id, address, keys, saved, null, cold, null);
  }

  /** Whether an object is known to be lost. Only a checkpoint that succeeds ends that. */
  public boolean hasLoss() {
    return trouble != null && trouble.isLoss();
  }

  /** Whether this is news, and may take the place of its trouble. */
  public boolean takes(Trouble later) {
    return !later.equals(trouble) && (later.isLoss() || !hasLoss());
  }

  Storage with(Trouble since) {
    return new Storage(id, address, keys, last, since, cold, former);
  }

  Storage withCold(TreePMap<Long, Long> changed) {
    return new Storage(id, address, keys, last, trouble, changed, former);
  }

  Storage withColdOf(LongPredicate tables) {
    return withCold(cold.minusAll(cold.keySet().stream().filter(id -> !tables.test(id)).toList()));
  }

  /** This one, not set yet, whose keys have been found to read an earlier one too. */
  public Storage lendingKeysTo(Storage source) {
    var renewed = new Predecessor(-id, source.address, keys, source.last);
    return new Storage(id, address, keys, last, trouble, cold, renewed);
  }

  /** This one in the place of another, whose cold rows stay where they are for now. */
  Storage succeeding(Storage old) {
    Storage source = old.coldSource();
    Storage reader =
        former != null && former.address.equals(source.address) ? coldSource() : source;
    Predecessor needed =
        source.last.number == 0 || continues(source)
            ? null
            : new Predecessor(reader.id, source.address, reader.keys, source.last);
    return new Storage(id, address, keys, last, trouble, old.cold, needed);
  }

  /**
   * Whether it has another's checkpoints. A new endpoint may be a copy, so it must show the last.
   */
  boolean continues(Storage other) {
    boolean showsLast =
        last.equals(other.last)
            || (last.number > other.last.number && last.watermark >= other.last.watermark);
    return address.url().equals(other.address.url())
        && last.number > 0
        && last.chain == other.last.chain
        && (isAt(other) || showsLast);
  }

  boolean isAt(Storage other) {
    return address.url().equals(other.address.url())
        && address.endpoint().equals(other.address.endpoint());
  }
}
