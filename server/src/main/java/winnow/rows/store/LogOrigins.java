package winnow.rows.store;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Disk;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.Bookmark;
import winnow.cluster.ledger.Ledger;

/**
 * Which history each log on this disk belongs to. An extent's id is the index of the entry that
 * opened it, so after the ledger has lost entries a log's name can fit another extent. The file
 * {@code origins}, an {@link Envelope}, has the bookmark of the first log of each leadership. Safe
 * from any thread.
 */
final class LogOrigins {
  record Stored(List<Bookmark> firstOfEachLeadership) {}

  private static final Logger LOG = LoggerFactory.getLogger(LogOrigins.class);
  private static final String FILE = "origins";
  private static final Envelope<Stored> FORMAT = new Envelope<>("log origins", 2, Stored.class);

  private final Disk disk;
  private final Ledger ledger;

  /** By extent: the leadership that opened it and those after it. */
  private final NavigableMap<Long, Long> leaderships = new TreeMap<>();

  private boolean saved;
  private long lastExtent = -1;

  /** Whether the next file may say otherwise than the last of some log that has been here. */
  private boolean recasts = true;

  private LogOrigins(Disk disk, Ledger ledger) {
    this.disk = disk;
    this.ledger = ledger;
  }

  /** Deletes the logs of extents that this history has never had. Call it before any is opened. */
  static LogOrigins sift(Disk disk, Ledger ledger) {
    NavigableMap<Long, Long> recorded = read(disk);
    List<Long> kept = new ArrayList<>();
    for (String name : disk.list(FileId.LOGS)) {
      FileId log = FileId.parse(FileId.LOGS, name);
      if (log == null) {
        continue;
      }
      Map.Entry<Long, Long> first = recorded.floorEntry(log.extent());
      if (log.extent() <= ledger.state().index()
          && (first == null || ledger.includes(new Bookmark(first.getValue(), log.extent())))) {
        kept.add(log.extent());
      } else {
        LOG.warn("{} follows from entries that the ledger has lost, and is deleted", log.path());
        disk.delete(log.path());
      }
    }
    LogOrigins origins = new LogOrigins(disk, ledger);
    kept.stream().sorted().map(ledger::bookmark).forEach(origins::add);
    return origins;
  }

  /** Call it before making the log of an extent whose opening this node has applied. */
  void note(long extent) {
    note(ledger.bookmark(extent));
  }

  /** Call it before making the log of the extent that this entry opened. */
  synchronized void note(Bookmark opening) {
    add(opening);
    if (!saved) {
      List<Bookmark> all = new ArrayList<>();
      leaderships.forEach((extent, leadership) -> all.add(new Bookmark(leadership, extent)));
      // A log that was deleted must not come back once the file no longer gives it away.
      if (recasts) {
        disk.syncFolder(FileId.LOGS);
      }
      disk.replace(FILE, FORMAT.seal(new Stored(all)));
      saved = true;
      recasts = false;
    }
  }

  /** Throws unless the log that is here was opened by this entry. */
  synchronized void require(Bookmark opening) {
    if (!has(opening)) {
      throw new WinnowException(
          SqlState.WRONG_STATE, "the log of extent " + opening.index() + " is of another history");
    }
  }

  private synchronized void add(Bookmark opening) {
    if (!has(opening)) {
      leaderships.put(opening.index(), opening.leadership());
      saved = false;
      recasts |= opening.index() <= lastExtent;
    }
    lastExtent = Math.max(lastExtent, opening.index());
  }

  private boolean has(Bookmark opening) {
    Map.Entry<Long, Long> first = leaderships.floorEntry(opening.index());
    return first != null && first.getValue() == opening.leadership();
  }

  private static NavigableMap<Long, Long> read(Disk disk) {
    NavigableMap<Long, Long> recorded = new TreeMap<>();
    try {
      if (disk.exists(FILE)) {
        FORMAT
            .open(disk.readAll(FILE))
            .firstOfEachLeadership
            .forEach(first -> recorded.put(first.index(), first.leadership()));
      }
    } catch (WinnowException | UncheckedIOException failure) {
      LOG.warn("{} cannot be read, and will be written anew: {}", FILE, failure.getMessage());
    }
    return recorded;
  }
}
