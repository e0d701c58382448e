package winnow.cluster.raft.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Disk;
import winnow.base.host.DiskFile;

/**
 * Where Ratis keeps its files. Ratis syncs the content of its log and metadata but never a folder,
 * nor a snapshot that it receives, so that is done here.
 */
public record RaftFolder(Disk disk, Path nodeFolder) {
  /** The network keeps clusters apart, so all use one group id. */
  public static final UUID GROUP = new UUID(0, 1);

  public static final String ROOT = "ledger/raft";
  public static final String LOG = ROOT + "/" + GROUP + "/current";
  public static final String SNAPSHOTS = ROOT + "/" + GROUP + "/sm";
  public static final String INCOMING = ROOT + "/" + GROUP + "/tmp";
  static final String CONFIGURATION = LOG + "/raft-meta.conf";
  private static final String METADATA = LOG + "/raft-meta";
  private static final String OWN_TERM = ROOT + "/" + GROUP + "/term";
  private static final String INCOMPLETE = "ledger/raft.incomplete";
  private static final Pattern TERM = Pattern.compile("^term=(\\d{1,12})$", Pattern.MULTILINE);

  public boolean exists() {
    return disk.exists(ROOT);
  }

  public Path path(String name) {
    return nodeFolder.resolve(name);
  }

  /** Whether the log is known to lack something that it once had. This outlives a restart. */
  boolean isIncomplete() {
    return disk.exists(INCOMPLETE);
  }

  void markIncomplete() {
    disk.replace(INCOMPLETE, new byte[0]);
  }

  public void markComplete() {
    if (disk.surelyExists(INCOMPLETE)) {
      disk.delete(INCOMPLETE);
      disk.syncFolder("ledger");
    }
  }

  /** None if neither record of it can be read. */
  OptionalLong term() {
    return termIn(OWN_TERM, METADATA);
  }

  /** The term that Ratis has managed to record. */
  public OptionalLong ratisTerm() {
    return termIn(METADATA);
  }

  private OptionalLong termIn(String... files) {
    return Stream.of(files)
        .filter(disk::exists)
        .map(file -> TERM.matcher(new String(disk.readAll(file), StandardCharsets.ISO_8859_1)))
        .filter(Matcher::find)
        .mapToLong(term -> Long.parseLong(term.group(1)))
        .max();
  }

  /**
   * Ratis's own record cannot be relied on: it does not sync the rename, and on a full disk it puts
   * an empty file in the place of the old one.
   */
  public void keepTerm(long term) {
    disk.replace(OWN_TERM, ("term=" + term + "\n").getBytes(StandardCharsets.US_ASCII));
  }

  /** Makes Ratis start in this term with its vote already given, to itself. */
  public void spendVote(long term, int self) {
    String properties = "term=" + term + "\nvotedFor=" + self + "\n";
    disk.replace(METADATA, properties.getBytes(StandardCharsets.US_ASCII));
  }

  List<String> logFiles() {
    return disk.list(LOG);
  }

  /** The file that takes new entries. Ratis renames it when it begins another. */
  public @Nullable String openLogFile() {
    List<String> open = logFiles().stream().filter(f -> f.startsWith("log_inprogress")).toList();
    return open.size() == 1 ? LOG + "/" + open.getFirst() : null;
  }

  public void syncLogFolder() {
    disk.syncFolder(LOG);
  }

  /** Syncs a file, or a folder and all that is in it. */
  public void syncTree(String name) {
    if (Files.isDirectory(path(name))) {
      disk.list(name).forEach(child -> syncTree(name + "/" + child));
      disk.syncFolder(name);
    } else if (disk.exists(name)) {
      try (DiskFile file = disk.open(name)) {
        file.sync();
      }
    }
  }

  public void syncSnapshotFolder() {
    disk.syncFolder(SNAPSHOTS);
    disk.syncFolder(ROOT + "/" + GROUP);
  }

  public void makeSnapshotFolder() {
    try {
      Files.createDirectories(path(SNAPSHOTS));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    syncSnapshotFolder();
  }

  public void discard() {
    markIncomplete();
    deleteTree(ROOT);
    disk.syncFolder("ledger");
  }

  public void deleteTree(String name) {
    if (Files.isDirectory(path(name))) {
      disk.list(name).forEach(child -> deleteTree(name + "/" + child));
    }
    disk.delete(name);
  }
}
