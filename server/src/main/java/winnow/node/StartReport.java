package winnow.node;

import com.google.common.base.Suppliers;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Network;
import winnow.base.net.Addresses;
import winnow.base.net.CertificateWatch;
import winnow.cluster.raft.RaftLedger;
import winnow.cluster.raft.restart.Absentees;
import winnow.door.http.WaitingRoom;
import winnow.door.session.socket.Door;
import winnow.door.session.socket.PausedReaders;

/** Says on the HTTP port what a node waits for, until it is closed for the real door. */
final class StartReport {
  interface Start {
    RaftLedger run() throws IOException;
  }

  /** The text names no address or folder. */
  private record Reason(String label, String text) {}

  private static final long ASK_MILLIS = 500;
  private static final String DOOR = "starting";

  private final Host host;
  private final @Nullable CertificateWatch certificates;
  private final long begunAtMillis;
  private final Supplier<Reason> reason;
  private final Door door;
  private volatile boolean hasLedger;

  StartReport(NodeConfig config, Host host, @Nullable CertificateWatch certificates) {
    this.host = host;
    this.certificates = certificates;
    begunAtMillis = host.nowMillis();
    reason = Suppliers.memoizeWithExpiration(this::findReason, Duration.ofMillis(2 * ASK_MILLIS));
    WaitingRoom room =
        new WaitingRoom(
            certificates == null ? null : certificates.credentials().forAcceptingClients(),
            () -> reason.get().text(),
            this::metrics);
    var address = Addresses.resolve(config.listenAt(NodeConfig.HTTP_PORT_OFFSET));
    door = new Door(host, DOOR, 1, address, certificates != null, new PausedReaders(host), room);
  }

  /** Closes the report if the start fails. */
  RaftLedger during(Start start) throws IOException {
    try {
      RaftLedger ledger = start.run();
      hasLedger = true;
      return ledger;
    } catch (IOException | RuntimeException failure) {
      close();
      throw failure;
    }
  }

  private Reason findReason() {
    if (hasLedger) {
      return new Reason("files", "Opening this node's files.");
    }
    int self = RaftLedger.memberOn(host.disk());
    if (self == Network.NOBODY) {
      return new Reason("join", "Waiting to become a member of a cluster.");
    }
    Absentees awaited =
        host.network()
            .call(self, new Absentees.GiveUp(List.of()), ASK_MILLIS)
            .exceptionally(_ -> Absentees.NONE)
            .join();
    return awaited.waitedMillis() < 0
        ? new Reason("ledger", "Waiting to read the ledger, which needs a majority of the voters.")
        : new Reason("voters", awaited.reason());
  }

  private String metrics() {
    try {
      PrometheusMeterRegistry meters = MeterHelp.registry();
      Gauge.builder("winnow.start.waited.seconds", () -> (host.nowMillis() - begunAtMillis) / 1000)
          .tag("reason", reason.get().label())
          .register(meters);
      Gauge.builder("winnow.ledger.current", () -> hasLedger ? 1 : 0).register(meters);
      if (certificates != null) {
        certificates.measure(meters);
      }
      return meters.scrape();
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  void close() {
    door.close();
    host.meters()
        .find("winnow.client.connections")
        .tag("door", DOOR)
        .meters()
        .forEach(host.meters()::remove);
  }
}
