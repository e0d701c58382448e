package winnow.cluster.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Disk;
import winnow.base.host.LocalDisk;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.raft.log.CommitMark;
import winnow.cluster.raft.log.Lineage;
import winnow.cluster.raft.log.NodePaths;
import winnow.cluster.raft.membership.NodeIdentity;
import winnow.cluster.raft.restart.LastFolder;

/**
 * Lets only one of a sole voter's folder and its copies go on, as far as they can reach each other.
 * A folder notes its own path, and so tells a copy where it came from. Before the copy serves, it
 * leaves a mark in that folder, and another beside it, which stays if the folder is put back. It
 * does the same for the machine's {@link LastFolder}, since 0.7.0 notes no path.
 */
public final class SupersededFolder {
  private static final Logger LOG = LoggerFactory.getLogger(SupersededFolder.class);

  private static final String HOME = "ledger/home";
  private static final String MARK = "ledger/moved";
  private static final String MARK_BESIDE = ".moved";
  private static final Pattern LINE =
      Pattern.compile("member (\\S+) after (\\S+) moves at (.*) #\\w+\n", Pattern.DOTALL);

  /**
   * Where a member has served. A mark is the home of the copy that took over. The file is one line
   * of text, for operators to read, which earlier releases ignore.
   *
   * @param moves how often the member had changed folders by then
   */
  private record Home(long identity, long moves, String folder) {
    /** Null if there is none of this member. */
    static @Nullable Home read(Path file, long identity) {
      try {
        if (!Files.exists(file)) {
          return null;
        }
        String text = Files.readString(file);
        Matcher line = LINE.matcher(text);
        if (!line.matches()) {
          throw new IOException("it has another form");
        }
        Home home =
            new Home(Long.parseLong(line.group(1)), Long.parseLong(line.group(2)), line.group(3));
        if (!home.text().equals(text)) {
          throw new IOException("it fails its checksum");
        }
        return home.identity == identity ? home : null;
      } catch (IOException | NumberFormatException damage) {
        throw new WinnowException(
            SqlState.DATA_CORRUPTED,
            file + " cannot be read, and may say that a copy of this node's folder has taken over",
            "If none has, delete that file.",
            damage);
      }
    }

    /** Whether it is an operator's mark, which the copy that it was meant for replaces. */
    boolean isInWords() {
      return !folder.startsWith("/");
    }

    void write(Disk disk, String file) {
      disk.replace(file, text().getBytes(UTF_8));
    }

    private String text() {
      String line = "member " + identity + " after " + moves + " moves at " + folder;
      return line + " #" + Hashing.crc32c().hashString(line, UTF_8) + "\n";
    }
  }

  private final Disk disk;
  private final NodePaths paths;
  private final Path own;
  private final long identity;
  private final boolean isSoleVoter;
  private final long moves;

  /** The other folders that a sole voter is known to have served in. */
  private final List<Path> origins;

  /** As the folder had it before this start. */
  private final long committed;

  /** Null if the folder has noted its path. Otherwise it must not differ from its origin's. */
  private final Lineage.@Nullable Tip tip;

  SupersededFolder(Disk disk, NodePaths paths, NodeIdentity papers) {
    this.disk = disk;
    this.paths = paths;
    own = realPath(paths.data());
    identity = papers.identity();
    isSoleVoter = papers.cluster().voters().equals(List.of(papers.member()));
    Home last = isSoleVoter ? Home.read(own.resolve(HOME), identity) : noted(own, identity);
    moves = last == null ? 0 : last.moves;
    origins =
        Stream.concat(
                Stream.ofNullable(last).map(home -> Path.of(home.folder)),
                LastFolder.find(paths, identity).stream())
            .filter(folder -> isSoleVoter && !folder.equals(own))
            .distinct()
            .toList();
    committed = CommitMark.read(disk).index();
    tip = last == null ? papers.tip() : null;
  }

  /** Among several voters the others decide which folder is current, so damage does no harm. */
  private static @Nullable Home noted(Path folder, long identity) {
    try {
      return Home.read(folder.resolve(HOME), identity);
    } catch (WinnowException _) {
      return null;
    }
  }

  /** Marks a stopped node's folder for a copy that may not reach it. Returns the mark's file. */
  public static Path markMoved(Path folder, String destination) {
    Path old = realPath(folder);
    NodeIdentity papers = NodeIdentity.load(new LocalDisk(old));
    if (papers == null) {
      throw new WinnowException(SqlState.WRONG_STATE, folder + " is no node's folder");
    }
    Home last = noted(old, papers.identity());
    // Only a copy's own mark begins with a slash.
    String words = destination.replaceFirst("^/", "at /");
    new Home(papers.identity(), (last == null ? 0 : last.moves) + 1, words)
        .write(new LocalDisk(old), MARK);
    return old.resolve(MARK);
  }

  /** Throws if another folder has gone on as this member. */
  void refuse() {
    List<Path> marks =
        isSoleVoter
            ? Stream.concat(Stream.of(own), origins.stream())
                .flatMap(folder -> Stream.of(folder.resolve(MARK), beside(folder)))
                .toList()
            : List.of(own.resolve(MARK));
    for (Path file : marks) {
      Home mark = Home.read(file, identity);
      if (mark != null && (file.startsWith(own) || isOfAnotherCopy(mark))) {
        throw outOfDate(
            mark.folder,
            "delete it, and whichever of these exist: "
                + String.join(", ", marks.stream().map(Path::toString).toList()));
      }
    }
    for (Path origin : origins) {
      if (hasGoneOn(origin)) {
        throw outOfDate(origin.toString(), "rename its folder");
      }
    }
  }

  /** A mark that names this folder is from a start that ended before it served. */
  private boolean isOfAnotherCopy(Home mark) {
    return mark.moves > moves && !mark.isInWords() && !mark.folder.equals(own.toString());
  }

  private boolean hasGoneOn(Path origin) {
    NodeIdentity theirs = papersIn(origin);
    return theirs != null
        && (CommitMark.read(new LocalDisk(origin)).index() > committed
            || (tip != null && !tip.equals(theirs.tip())));
  }

  /** Call it once the ledger has accepted this folder, and before it serves. */
  void takeOver() {
    Home home = new Home(identity, moves + (origins.isEmpty() ? 0 : 1), own.toString());
    refuse();
    if (!origins.isEmpty()) {
      origins.forEach(origin -> mark(origin, home));
      // If both start at once, the other finds the mark, or this one finds the other's new entry.
      refuse();
      home.write(disk, HOME);
    } else if (!home.equals(noted(own, identity))) {
      tryTo("note this folder's path", () -> home.write(disk, HOME));
    }
    tryTo("link to this folder", () -> LastFolder.become(paths, identity));
  }

  private void mark(Path origin, Home home) {
    if (papersIn(origin) != null) {
      try {
        home.write(new LocalDisk(origin), MARK);
      } catch (UncheckedIOException | WinnowException failure) {
        throw new WinnowException(
            SqlState.WRONG_STATE,
            "the folder that this one was copied from, " + origin + ", cannot be marked as moved",
            "Started again, it would serve too. Make it writable, or delete or unmount it.",
            failure);
      }
    }
    Path file = beside(origin);
    Path parent = file.getParent();
    if (parent != null && Files.isDirectory(parent)) {
      tryTo("write " + file, () -> home.write(new LocalDisk(parent), "" + file.getFileName()));
    }
  }

  private static void tryTo(String what, Runnable write) {
    try {
      write.run();
    } catch (UncheckedIOException | WinnowException failure) {
      LOG.warn("Could not {}, which keeps an old copy from starting: {}", what, failure.toString());
    }
  }

  /** Null unless that is another folder of this member. */
  private @Nullable NodeIdentity papersIn(Path origin) {
    try {
      if (!Files.isDirectory(origin) || Files.isSameFile(origin, own)) {
        return null;
      }
      NodeIdentity theirs = NodeIdentity.load(new LocalDisk(origin));
      return theirs != null && theirs.identity() == identity ? theirs : null;
    } catch (IOException | UncheckedIOException | WinnowException failure) {
      LOG.warn("This member's earlier folder {} cannot be read: {}", origin, failure.toString());
      return null;
    }
  }

  private static WinnowException outOfDate(String copy, String remedy) {
    return new WinnowException(
        SqlState.WRONG_STATE,
        "this folder is out of date: its copy " + copy + " has gone on since",
        "Start that one. To give up all that it has stored, stop it and " + remedy + ".");
  }

  private static Path beside(Path folder) {
    return Path.of(folder + MARK_BESIDE);
  }

  private static Path realPath(Path folder) {
    try {
      return folder.toRealPath();
    } catch (IOException _) {
      return folder.toAbsolutePath().normalize();
    }
  }
}
