package winnow.index;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.row.WinnowException;
import winnow.wire.Envelope;

/**
 * An index without a key log. Its entries are a fingerprint and a row's address, so it can only
 * {@link #nominate}. The caller fetches keys from the raw rows, with which it can {@link #decide}.
 */
public final class FingerprintIndex implements RivalIndex {
  /** The runs have every winner below {@code judged}, and may have later ones. */
  record Checkpoint(
      int bits, long salt, long judged, List<Run.Shape> runs, List<Addresses.Window> windows) {}

  private static final Envelope<Checkpoint> FORMAT =
      new Envelope<>("fingerprint-index", 1, Checkpoint.class);
  private static final int CHUNK_ROWS = 512;
  private static final int NOMINATED_KEYS = 64;
  private static final int TOUCHED_KEYS = 32;
  private static final int FETCHED_PAGES = 1024;

  private final IndexFiles files;
  private final int bits;
  private final long salt;
  private final Guard guard = new Guard();
  private final Runs runs;
  private final Addresses addresses;

  /** Held while the filter has fingerprints that no run or memtable has yet. */
  private final ReentrantLock turn = new ReentrantLock(true);

  private final ReentrantReadWriteLock searches = new ReentrantReadWriteLock();

  /** For each run, a number below which it and the runs before it have every winner. */
  private final Map<Run, Long> marks = new ConcurrentHashMap<>();

  private Filter.Size filterSize = Filter.Size.NONE;
  private volatile Budget budget;
  private volatile long judged;
  private volatile long checkpointed;
  private volatile long keys;
  private volatile boolean untidy = true;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that warm the cache.
  private long touched;

  private FingerprintIndex(IndexFiles files, Checkpoint from, long memoryBytes) {
    this.files = files;
    bits = from.bits;
    salt = from.salt;
    budget = new Budget(memoryBytes);
    addresses = new Addresses(from.windows);
    runs = new Runs(files, salt, budget);
    runs.open(from.runs, KeyLog.FIRST_PAGE);
    List<String> kept = new ArrayList<>(List.of(files.manifest()));
    for (Run run : runs.list()) {
      kept.add(run.name());
      marks.put(run, from.judged);
    }
    files.deleteIf(file -> !kept.contains(file));
    keys = from.runs.stream().mapToLong(Run.Shape::entries).sum();
    judged = from.judged;
    checkpointed = from.judged;
  }

  public static FingerprintIndex open(IndexFiles files, int bits, long memoryBytes, long salt) {
    if (files.disk().exists(files.manifest())) {
      return new FingerprintIndex(
          files, FORMAT.open(files.disk().readAll(files.manifest())), memoryBytes);
    }
    Checkpoint empty =
        new Checkpoint(Math.min(bits, Entry.FINGERPRINT_BITS), salt, 0, List.of(), List.of());
    FingerprintIndex index = new FingerprintIndex(files, empty, memoryBytes);
    index.tidy();
    return index;
  }

  /** Enters the rows whose fingerprints are new. The rest must be decided before any later row. */
  public Doubts nominate(List<Piece> pieces) {
    return inTurn(() -> sift(pieces));
  }

  /** The rows that may be the winners of keys with these hashes. */
  public Doubts nominate(long[] hashes) {
    Doubts doubts = new Doubts(new Groups(hashes.length), hashes.length);
    guard.locked(
        () -> {
          for (long hash : hashes) {
            long fingerprint = Entry.fingerprintOfHash(hash, bits);
            boolean passes = runs.filter().mayContain(fingerprint);
            doubts.add(0, passes ? doubts.groups.add(fingerprint) : Groups.NONE, 0);
          }
        });
    guard.unlocked(() -> search(doubts.groups));
    return doubts.seal(addresses);
  }

  /** Passes the losers in order, and enters the others. */
  public void decide(Doubts doubts, List<Doubts.Keys> answers, LongConsumer losers) {
    inTurn(
        () -> {
          for (int doubt = 0; doubt < doubts.count; doubt++) {
            if (doubts.repeats(doubt, answers)) {
              losers.accept(doubts.seqs[doubt]);
            } else {
              int group = doubts.groupOf[doubt];
              long entry = Entry.of(doubts.groups.fingerprint(group), doubts.addressOf[doubt]);
              doubts.groups.link(group, doubts.addressOf[doubt]);
              guard.locked(() -> runs.add(entry));
              count(1);
              makeRoom();
            }
          }
          return doubts;
        });
  }

  @Override
  public long judged() {
    return judged;
  }

  @Override
  public long keys() {
    return keys;
  }

  /** It cannot tell, so the keys of dropped tables are never shed. */
  @Override
  public Map<Long, Long> keysByTable() {
    return Map.of();
  }

  @Override
  public long logBytes() {
    return 0;
  }

  @Override
  public void limitMemory(long bytes) {
    if (bytes != budget.bytes()) {
      budget = new Budget(bytes);
      untidy = true;
    }
  }

  @Override
  public @Nullable WinnowException failure() {
    return guard.failure();
  }

  @Override
  public void advance(long seq) {
    guard.locked(() -> judged = Math.max(judged, seq));
  }

  @Override
  public boolean isUntidy() {
    return untidy;
  }

  @Override
  public boolean isAheadOfCheckpoint() {
    return guard.failure() == null && mark(guard.get(runs::worthKeeping).runs()) > checkpointed;
  }

  @Override
  public void tidy() {
    untidy = false;
    guard.unlocked(
        () -> {
          resizeFilter();
          merge();
        });
  }

  /** Blocks are checked when they are read, and not otherwise. */
  @Override
  public void scrub() {}

  @Override
  public void checkpoint() {
    List<Run> named = guard.get(runs::worthKeeping).runs();
    guard.unlocked(
        () -> {
          named.forEach(Run::sync);
          files.syncFolder();
          List<Run.Shape> shapes = named.stream().map(Run::shape).toList();
          Checkpoint made = new Checkpoint(bits, salt, mark(named), shapes, addresses.windows());
          files.disk().replace(files.manifest(), FORMAT.seal(made));
          checkpointed = made.judged;
        });
  }

  @Override
  public void close() {
    guard.always(
        () -> {
          guard.close();
          runs.close();
        });
  }

  private long mark(List<Run> prefix) {
    return prefix.isEmpty() ? 0 : marks.getOrDefault(prefix.getLast(), 0L);
  }

  private <T> T inTurn(Supplier<T> work) {
    turn.lock();
    try {
      return guard.watch(work);
    } finally {
      turn.unlock();
    }
  }

  private Doubts sift(List<Piece> pieces) {
    int rows = 0;
    for (Piece piece : pieces) {
      rows += piece.rows();
    }
    long[] hashes = new long[rows];
    int[] at = new int[rows];
    int base = 0;
    for (Piece piece : pieces) {
      addresses.of(piece, at, base);
      for (int row = 0; row < piece.rows(); row++) {
        hashes[base++] = Fingerprints.hashOf(piece, row);
      }
    }
    Doubts doubts = screen(hashes);
    search(doubts.groups);
    base = 0;
    for (Piece piece : pieces) {
      for (int row = 0; row < piece.rows(); makeRoom()) {
        int from = row;
        int first = base;
        row = guard.get(() -> enter(piece, from, first, hashes, at, doubts));
      }
      base += piece.rows();
    }
    return doubts.seal(addresses);
  }

  private Doubts screen(long[] hashes) {
    boolean[] passed = new boolean[hashes.length];
    for (int from = 0; from < hashes.length; from += CHUNK_ROWS) {
      int first = from;
      int end = Math.min(hashes.length, from + CHUNK_ROWS);
      guard.locked(() -> runs.filter().screen(hashes, first, end, bits, passed));
    }
    int passers = 0;
    for (boolean passes : passed) {
      passers += passes ? 1 : 0;
    }
    Groups groups = new Groups(passers);
    for (int row = 0; row < hashes.length; row++) {
      if (passed[row]) {
        groups.add(Entry.fingerprintOfHash(hashes[row], bits));
      }
    }
    return new Doubts(groups, passers);
  }

  /** Takes a chunk of a piece, or less if the memtable fills, and says where it stopped. */
  private int enter(Piece piece, int from, int base, long[] hashes, int[] at, Doubts doubts) {
    Groups groups = doubts.groups;
    int end = Math.min(piece.rows(), from + CHUNK_ROWS);
    int added = 0;
    int row = from;
    for (boolean room = true; room && row < end; row++) {
      long fingerprint = Entry.fingerprintOfHash(hashes[base + row], bits);
      int group = groups.find(fingerprint);
      if (group == Groups.NONE || groups.first(group) == Groups.NONE) {
        room = runs.add(Entry.of(fingerprint, at[base + row]));
        added++;
        if (group != Groups.NONE) {
          groups.link(group, at[base + row]);
        }
      } else if (!groups.has(group, at[base + row])) {
        doubts.add(piece.seq(row), group, at[base + row]);
      }
    }
    count(added);
    return row;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the judging thread writes it.
  private void count(int added) {
    keys += added;
  }

  /** Every run is searched, since no entry is known to be the key's until its row is read. */
  private void search(Groups groups) {
    if (groups.count() == 0) {
      return;
    }
    searches.readLock().lock();
    try {
      for (int from = 0; from < groups.count(); from += NOMINATED_KEYS) {
        Nominations found = new Nominations();
        int first = from;
        int end = Math.min(groups.count(), from + NOMINATED_KEYS);
        guard.locked(
            () -> {
              for (int group = first; group < end; group++) {
                touched += runs.memtable().touch(groups.fingerprint(group));
              }
              for (int group = first; group < end; group++) {
                runs.memtable().nominate(groups.fingerprint(group), group, found);
              }
            });
        link(found, groups);
      }
      for (Run run : guard.get(runs::list)) {
        search(run, groups);
      }
    } finally {
      searches.readLock().unlock();
    }
  }

  private void search(Run run, Groups groups) {
    boolean cold = run.isCold(groups.fingerprint(0));
    int ahead = cold ? FETCHED_PAGES : TOUCHED_KEYS;
    Run.Probe probe = run.new Probe(cold);
    Nominations found = new Nominations();
    for (int group = 0, started = 0; group < groups.count(); group++) {
      if (group % ahead == 0) {
        for (int end = Math.min(groups.count(), group + 2 * ahead); started < end; started++) {
          if (cold) {
            run.willRead(groups.fingerprint(started));
          } else {
            touched += run.touch(groups.fingerprint(started));
          }
        }
      }
      probe.nominate(groups.fingerprint(group), group, found);
      if ((group + 1) % NOMINATED_KEYS == 0) {
        link(found, groups);
        found = new Nominations();
      }
    }
    link(found, groups);
  }

  private static void link(Nominations found, Groups groups) {
    for (int i = 0, count = found.sort(); i < count; i++) {
      if (found.key(i) == Nominations.MANY) {
        throw new IllegalStateException("the fingerprints are too narrow for this many keys");
      }
      groups.link(found.key(i), found.page(i));
    }
  }

  private void makeRoom() {
    if (runs.memtable().isFull()) {
      Run run = runs.writeMemtable(guard.get(runs::takeId));
      marks.put(run, judged);
      guard.always(() -> runs.replaceMemtable(run, budget));
      untidy = true;
    }
  }

  private void resizeFilter() {
    Filter.Size wanted = budget.filterSize(filterSize, keys);
    for (int part = 0; part < Filter.PARTS && !wanted.equals(filterSize); part++) {
      Filter.Part built = new Filter.Part(wanted);
      List<Run> seen = guard.get(runs::list);
      for (Run run : seen) {
        built.addAll(run.entries(Filter.start(part), Filter.start(part + 1)));
      }
      int position = part;
      inTurn(
          () -> {
            guard.locked(() -> runs.install(position, built, seen.size()));
            return built;
          });
    }
    filterSize = wanted;
  }

  private void merge() {
    List<Run> seen = guard.get(runs::list);
    int first = budget.firstToMerge(seen, keys);
    if (first < 0) {
      return;
    }
    List<Run> inputs = seen.subList(first, seen.size());
    Run merged = runs.merge(guard.get(runs::takeId), inputs);
    marks.put(merged, mark(inputs));
    guard.always(() -> runs.replace(first, inputs.size(), merged));
    // A search that began before this may still be reading them.
    searches.writeLock().lock();
    searches.writeLock().unlock();
    inputs.forEach(Run::close);
    inputs.forEach(marks::remove);
    if (inputs.stream().anyMatch(Run::isSynced)) {
      checkpoint();
    }
    inputs.forEach(run -> files.disk().delete(run.name()));
  }
}
