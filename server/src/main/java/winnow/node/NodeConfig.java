package winnow.node;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Settings;
import winnow.base.net.Addresses;
import winnow.base.net.Secrets;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Member;

/**
 * How a node was told to run. Its other ports lie at fixed distances from its SQL port.
 *
 * @param listen HOST:PORT for SQL
 * @param advertisedHost how other nodes and clients reach it
 * @param seeds SQL addresses of nodes to join through
 * @param founding F for the cluster it founds if its folder is empty, or nothing to join one
 */
public record NodeConfig(
    Path folder,
    String listen,
    String advertisedHost,
    List<String> seeds,
    String zone,
    OptionalInt founding,
    @Nullable Secrets secrets,
    Settings settings) {
  public static final int LINK_PORT_OFFSET = 1000;
  public static final int HTTP_PORT_OFFSET = 3000;

  public NodeConfig {
    InetSocketAddress address = Addresses.resolve(listen);
    if (address.isUnresolved()) {
      throw refusal("cannot resolve the host of " + listen, "Check --listen.");
    }
    if (secrets == null && !address.getAddress().isLoopbackAddress()) {
      throw refusal(
          "refusing to listen on " + listen + " without passwords and encrypted links",
          "Run 'winnow secrets DIR' once, copy DIR to every machine, and pass --secrets DIR.");
    }
    InetSocketAddress advertised = Addresses.resolve(Addresses.of(advertisedHost, 1));
    if (!advertised.isUnresolved() && advertised.getAddress().isAnyLocalAddress()) {
      throw refusal(
          "other nodes cannot reach this one at " + advertisedHost, "Pass --advertise HOST.");
    }
  }

  String listenAt(int portOffset) {
    return shift(listen, portOffset);
  }

  List<String> seedLinks() {
    return seeds.stream().map(seed -> shift(seed, LINK_PORT_OFFSET)).toList();
  }

  Member.Place place() {
    String sql = Addresses.of(advertisedHost, Addresses.port(listen));
    return new Member.Place(sql, shift(sql, LINK_PORT_OFFSET), shift(sql, HTTP_PORT_OFFSET), zone);
  }

  private static String shift(String address, int portOffset) {
    return Addresses.of(Addresses.host(address), Addresses.port(address) + portOffset);
  }

  private static WinnowException refusal(String message, String hint) {
    return new WinnowException(SqlState.INVALID_PARAMETER, message, hint);
  }
}
