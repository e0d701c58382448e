package winnow.rows.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import winnow.base.host.Disk;
import winnow.base.host.DiskFile;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;
import winnow.base.host.Shortage;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.Archive;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.SegmentList;
import winnow.cluster.ledger.Volume;
import winnow.cluster.ledger.Volumes;

/**
 * The volumes on this node's disk: {@code volumes/TABLE-NUMBER-CHECKSUM.vol}, each an {@link
 * Envelope} of a {@link SegmentList}. Safe from any thread; calls may block on the disk.
 */
public final class VolumeFiles {
  /** Asks a node to keep a list that an entry is about to name. It answers once that is durable. */
  record Keep(long table, int number, SegmentList list) implements Request<Boolean> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  private static final String FOLDER = "volumes";
  private static final Pattern NAME =
      Pattern.compile("(\\d{1,18})-(\\d{1,9})-[0-9a-f]{16}\\.vol.*");
  private static final Envelope<SegmentList> FORMAT =
      new Envelope<>("volume", 1, SegmentList.class);

  private final Disk disk;
  private final Set<Volume> damaged = ConcurrentHashMap.newKeySet();

  public VolumeFiles(Disk disk) {
    this.disk = disk;
  }

  /** On a loop of its own, since reads wait for it. */
  void serve(Host host) {
    Loop loop = host.loop("volumes");
    host.network()
        .serve(
            Volumes.Ask.class, loop, (_, ask) -> completedFuture(read(ask.volume(), disk::open)));
    host.network()
        .serve(
            Keep.class,
            loop,
            (_, keep) -> {
              write(keep.table, keep.number, keep.list);
              return completedFuture(true);
            });
  }

  /** Returns once the list is durable and has been read back. */
  public synchronized void write(long table, int number, SegmentList list) {
    long checksum = list.checksum();
    disk.replace(path(table, number, checksum), FORMAT.seal(list));
    read(path(table, number, checksum), checksum, disk::openUncached);
    damaged.removeIf(volume -> volume.checksum() == checksum);
  }

  /** Whether it is here, and not known to be damaged. */
  boolean hasSound(Volume volume) {
    return !damaged.contains(volume) && disk.surelyExists(path(volume));
  }

  /** Reads it through, from the disk itself. */
  boolean scrub(Volume volume) {
    try {
      read(volume, disk::openUncached);
      damaged.remove(volume);
      return true;
    } catch (WinnowException _) {
      return false;
    }
  }

  /**
   * Deletes the lists that no entry can name any more, and those of placement groups that this node
   * neither holds nor is fetching.
   */
  synchronized void sweep(LedgerState state, Predicate<Volume> needed) {
    for (String name : disk.list(FOLDER)) {
      Matcher parts = NAME.matcher(name);
      if (parts.matches()) {
        long table = Long.parseLong(parts.group(1));
        int number = Integer.parseInt(parts.group(2));
        Archive archive = state.extents().archiveOf(table);
        Volume volume = archive.volume(number);
        String path = FOLDER + "/" + name;
        boolean kept =
            number < archive.nextNumber()
                ? volume != null && path.equals(path(volume)) && needed.test(volume)
                : table > state.index()
                    || (state.catalog().table(table) != null
                        && !listsRemovedStub(state, table, path));
        if (!kept) {
          disk.delete(path);
        }
      }
    }
  }

  /** For a list that no entry has named yet. If so, none ever will. */
  private boolean listsRemovedStub(LedgerState state, long table, String path) {
    if (state.extents().archiveOf(table).removed().segments() == 0) {
      return false;
    }
    try {
      SegmentList list = FORMAT.open(disk.readAll(path));
      return IntStream.range(0, list.size())
          .mapToLong(list::id)
          .anyMatch(id -> id <= state.index() && Holding.find(state, table, id) == null);
    } catch (WinnowException unreadable) {
      return false;
    }
  }

  private SegmentList read(Volume volume, Function<String, DiskFile> open) {
    try {
      return read(path(volume), volume.checksum(), open);
    } catch (WinnowException | UncheckedIOException failure) {
      if (Shortage.caused(failure)) {
        throw WinnowException.of(failure);
      }
      if (disk.surelyExists(path(volume))) {
        damaged.add(volume);
      }
      throw new WinnowException(
          SqlState.DATA_CORRUPTED, "cannot read " + path(volume), null, failure);
    }
  }

  private static SegmentList read(String path, long checksum, Function<String, DiskFile> open) {
    SegmentList list;
    try (DiskFile file = open.apply(path)) {
      list = FORMAT.open(file.readAll());
    }
    if (list.checksum() != checksum) {
      throw new WinnowException(SqlState.DATA_CORRUPTED, path + " holds another list");
    }
    return list;
  }

  private static String path(Volume volume) {
    return path(volume.table(), volume.number(), volume.checksum());
  }

  private static String path(long table, int number, long checksum) {
    return FOLDER
        + "/"
        + table
        + "-"
        + number
        + "-"
        + HexFormat.of().toHexDigits(checksum)
        + ".vol";
  }
}
