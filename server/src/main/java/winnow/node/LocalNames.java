package winnow.node;

import java.nio.file.Path;
import winnow.base.net.Addresses;
import winnow.cluster.ledger.Member;

/**
 * The names that {@code winnow cluster} gives its nodes. They follow the ports, and have nothing to
 * do with member ids, which follow the order of joining.
 */
public final class LocalNames {
  /** Set on the nodes of a local cluster, to the node's folder. */
  public static final String PROPERTY = "winnow.node";

  private static final String PREFIX = "node-";

  private LocalNames() {}

  public static String of(int position) {
    return PREFIX + position;
  }

  /** Empty unless this process belongs to a local cluster. */
  static String of(Member member, Member self) {
    String folder = System.getProperty(PROPERTY);
    if (folder == null) {
      return "";
    }
    int own = Integer.parseInt(Path.of(folder).toFile().getName().substring(PREFIX.length()));
    return of(own + Addresses.port(member.place().sql()) - Addresses.port(self.place().sql()));
  }
}
