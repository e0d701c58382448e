package winnow.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.LocalDisk;
import winnow.base.host.Presence;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;

/**
 * What a founder remembers outside its data folder: that its cluster has other nodes, and where
 * some are. Neither an empty folder nor a copy from its first seconds can tell it that. The file
 * has the founder's link address, and then the others', one on each line.
 */
final class FoundingRecord {
  private static final Logger LOG = LoggerFactory.getLogger(FoundingRecord.class);
  private static final int MAX_OTHERS = 8;

  private final Path file;
  private final String link;
  private List<String> lines;
  private @Nullable Cluster noted;

  FoundingRecord(NodeConfig config) throws IOException {
    Path folder = config.folder().toAbsolutePath().normalize();
    file =
        config.secrets() != null
            ? config.secrets().foundingRecord().toAbsolutePath()
            : folder.resolveSibling(folder.getFileName() + ".founded");
    link = config.place().link();
    lines = Presence.exists(file) ? Files.readAllLines(file) : List.of();
  }

  Path file() {
    return file;
  }

  /** Nodes may share a secrets folder, or have copied it after the founding. */
  boolean isOwn() {
    return !lines.isEmpty() && lines.getFirst().equals(link);
  }

  boolean hasOthers() {
    return lines.size() > 1;
  }

  List<String> others() {
    return lines.stream().skip(1).toList();
  }

  /** Call it from one loop. */
  void note(Cluster cluster) {
    if (cluster == noted) {
      return;
    }
    noted = cluster;
    Stream<String> others =
        Stream.concat(cluster.active().stream(), cluster.joining().stream().filter(Member::up))
            .sorted(Comparator.comparing((Member member) -> !member.voter()))
            .map(member -> member.place().link())
            .filter(other -> !other.equals(link))
            .limit(MAX_OTHERS);
    List<String> now = Stream.concat(Stream.of(link), others.sorted()).toList();
    if (now.equals(lines) || (now.size() == 1 && lines.isEmpty())) {
      return;
    }
    lines = now;
    try {
      new LocalDisk(Objects.requireNonNull(file.getParent()))
          .replace(file.getFileName().toString(), (String.join("\n", now) + "\n").getBytes(UTF_8));
    } catch (UncheckedIOException failure) {
      LOG.warn("Could not write {}. Start this node with --join, and without --found", file);
    }
  }
}
