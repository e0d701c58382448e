package winnow.cluster.raft.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Disk;
import winnow.cluster.ledger.Cluster;

/**
 * The seeds that this folder has known as members' addresses. The ledger forgets an address when
 * its member moves, and a restart with the same options would take it for a stranger's.
 */
public final class KnownSeeds {
  private static final String FILE = "ledger/seeds";

  private final Disk disk;
  private final Roster roster;
  private final List<String> seeds;
  private List<String> saved = List.of();
  private @Nullable Cluster seen;

  public KnownSeeds(Disk disk, Roster roster, List<String> seeds) {
    this.disk = disk;
    this.roster = roster;
    this.seeds = seeds;
    if (disk.exists(FILE)) {
      saved = new String(disk.readAll(FILE), UTF_8).lines().toList();
      saved.forEach(roster::noteKnown);
    }
  }

  /** Does nothing unless the members have changed. */
  public void save() {
    if (roster.cluster() == seen) {
      return;
    }
    seen = roster.cluster();
    List<String> known = seeds.stream().filter(roster::hasKnown).toList();
    if (!saved.containsAll(known)) {
      List<String> all = Stream.concat(saved.stream(), known.stream()).distinct().toList();
      disk.replace(FILE, String.join("\n", all).getBytes(UTF_8));
      saved = all;
    }
  }
}
