package winnow.cluster.raft.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Disk;
import winnow.cluster.raft.log.LogStatus.Trust;

/**
 * Cuts a stopped voter's files down to a whole snapshot and a gap-free log after it. What remains
 * is like an older copy of the disk, which the {@code RecoveryPoint} makes safe.
 *
 * <p>Reading writes nothing, so a voter whose disk is full can still tell the others what it has.
 */
public final class Salvage {
  record Segment(String file, long first, long last) {
    boolean isOpen() {
      return last == Long.MAX_VALUE;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);
  private static final Pattern SEGMENT = Pattern.compile("log_(?:(\\d+)-(\\d+)|inprogress_(\\d+))");

  private static final String DRAFT = RaftFolder.INCOMING + "/segment";

  private final RaftFolder folder;
  private final Disk disk;
  private final CommitMark mark;
  private final List<Runnable> repairs = new ArrayList<>();
  private final List<String> losses = new ArrayList<>();
  private long term;
  private LogEnd snapshotEnd = LogEnd.EMPTY;
  private LogEnd end = LogEnd.EMPTY;
  private @Nullable LogEntryProto configuration;

  private Salvage(RaftFolder folder) {
    this.folder = folder;
    this.disk = folder.disk();
    this.mark = CommitMark.read(disk);
  }

  public static Salvage read(RaftFolder folder) {
    Salvage salvage = new Salvage(folder);
    salvage.plan();
    return salvage;
  }

  /** What the voter has once its files are mended. */
  public LogStatus status() {
    return new LogStatus(
        Math.max(term, end.term()),
        end,
        configuration == null ? Voters.NONE : Peers.voters(configuration.getConfigurationEntry()),
        losses.isEmpty() && !folder.isIncomplete() ? Trust.UNCHECKED : Trust.INCOMPLETE);
  }

  /** Call it once at most. After a failure, read the files again. */
  public void mend() {
    if (!losses.isEmpty()) {
      LOG.warn("This voter's Raft files are damaged, and it has lost {}", losses);
      folder.markIncomplete();
    }
    folder.deleteTree(RaftFolder.INCOMING);
    repairs.forEach(Runnable::run);
    // What a killed process wrote may still be only in memory, yet Ratis will count it as flushed.
    folder.syncTree(RaftFolder.ROOT);
  }

  /**
   * Writes a snapshot and deletes the older ones, so that the next {@link #mend} drops the log up
   * to it. It does nothing unless the files are whole, and their voters were settled by then.
   *
   * @param image as of the committed entry {@code applied}, or of a later one
   */
  public void supersede(LogEnd applied, Image image) {
    if (losses.isEmpty() && configuration != null && configuration.getIndex() <= applied.index()) {
      Snapshots snapshots = new Snapshots(folder);
      snapshots.write(applied, new Snapshots.Content(configuration.toByteArray(), image));
      snapshots.list().stream()
          .filter(old -> old.index() < applied.index())
          .forEach(old -> disk.delete(Snapshots.file(old)));
    }
  }

  private void plan() {
    OptionalLong recorded = folder.term();
    if (recorded.isEmpty()) {
      losses.add("its term");
    }
    term = recorded.orElse(0);
    List<LogEnd> damaged = openSnapshot();
    salvageLog();
    for (LogEnd snapshot : damaged) {
      if (!end.reaches(snapshot)) {
        losses.add("a snapshot");
      }
      delete(Snapshots.file(snapshot));
    }
    if (end.index() < mark.index()) {
      losses.add("committed entries up to " + mark.index());
      delete(CommitMark.FILE);
    }
  }

  /** Finds the newest whole snapshot, and returns the damaged ones after it. */
  private List<LogEnd> openSnapshot() {
    Snapshots snapshots = new Snapshots(folder);
    List<LogEnd> newestFirst = snapshots.list().reversed();
    // Ratis's own record of the configuration has no checksum, so it is written afresh.
    delete(RaftFolder.CONFIGURATION);
    for (int i = 0; i < newestFirst.size(); i++) {
      Snapshots.Content content = snapshots.readIfWhole(newestFirst.get(i));
      if (content != null) {
        snapshotEnd = newestFirst.get(i);
        end = snapshotEnd;
        configuration = content.configurationEntry();
        byte[] entry = content.configuration();
        repairs.add(() -> disk.replace(RaftFolder.CONFIGURATION, entry));
        return newestFirst.subList(0, i);
      }
    }
    return newestFirst;
  }

  private void salvageLog() {
    List<Segment> segments = segments(folder);
    boolean cut = false;
    for (int i = 0; i < segments.size(); i++) {
      Segment segment = segments.get(i);
      if (cut || segment.last() <= snapshotEnd.index()) {
        delete(segment.file());
      } else {
        cut = !salvage(segment, i + 1 < segments.size() ? segments.get(i + 1) : null);
      }
    }
  }

  /** Returns whether the log goes on after this segment. */
  private boolean salvage(Segment segment, @Nullable Segment next) {
    boolean first = end.equals(snapshotEnd);
    if (first ? segment.first() > end.index() + 1 : segment.first() != end.index() + 1) {
      losses.add("the entries after " + end.index());
      delete(segment.file());
      return false;
    }
    byte[] bytes = disk.readAll(segment.file());
    SegmentScan scan = SegmentScan.of(bytes, segment.first(), segment.last());
    long last = segment.first() + scan.entries().size() - 1;
    long reached = Math.max(last, snapshotEnd.index());
    boolean whole =
        segment.isOpen()
            ? (mark.exact() || !scan.holed()) && (next == null || next.first() == reached + 1)
            : last == segment.last();
    if (!whole) {
      losses.add("the entries after " + reached);
    }
    if (last <= snapshotEnd.index() || scan.entries().isEmpty()) {
      delete(segment.file());
      return whole;
    }
    if (scan.entries().stream().anyMatch(this::contradictsSnapshot)) {
      delete(segment.file());
      return false;
    }
    scan.entries().forEach(this::keep);
    if (segment.isOpen() || scan.validBytes() < bytes.length) {
      // Written anew, since after a failed sync the kernel may show bytes that it will never write.
      repairs.add(() -> disk.replace(DRAFT, Arrays.copyOf(bytes, scan.validBytes())));
      repairs.add(() -> disk.rename(DRAFT, segment.file()));
    }
    String name = RaftFolder.LOG + "/log_" + segment.first() + "-" + last;
    if (!name.equals(segment.file())) {
      repairs.add(() -> disk.rename(segment.file(), name));
    }
    return whole;
  }

  /** An uncommitted tail that a received snapshot made obsolete. */
  private boolean contradictsSnapshot(LogEntryProto entry) {
    return entry.getIndex() == snapshotEnd.index() && entry.getTerm() != snapshotEnd.term();
  }

  private void keep(LogEntryProto entry) {
    if (entry.getIndex() > snapshotEnd.index()) {
      end = new LogEnd(entry.getTerm(), entry.getIndex());
      configuration = entry.hasConfigurationEntry() ? entry : configuration;
    }
  }

  static List<Segment> segments(RaftFolder folder) {
    return folder.logFiles().stream()
        .map(SEGMENT::matcher)
        .filter(Matcher::matches)
        .map(Salvage::segment)
        .sorted(Comparator.comparingLong(Segment::first))
        .toList();
  }

  private static Segment segment(Matcher name) {
    String file = RaftFolder.LOG + "/" + name.group();
    return name.group(3) != null
        ? new Segment(file, Long.parseLong(name.group(3)), Long.MAX_VALUE)
        : new Segment(file, Long.parseLong(name.group(1)), Long.parseLong(name.group(2)));
  }

  private void delete(String file) {
    repairs.add(() -> disk.delete(file));
  }
}
