package winnow.base.net;

import com.google.common.hash.HashCode;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.row.WinnowException;

/**
 * Keeps a node's {@link Credentials} as its secrets folder has them, as long as those are sound.
 */
public final class CertificateWatch {
  private static final Logger LOG = LoggerFactory.getLogger(CertificateWatch.class);
  private static final long LOOK_MILLIS = 1000;

  private final Secrets secrets;
  private final List<String> hosts;
  private final Credentials credentials;
  private HashCode used;
  private HashCode lastSeen;
  private volatile String refusal = "";

  /** Fails unless the folder is sound now. See {@link Secrets#issue} for the hosts. */
  public CertificateWatch(Secrets secrets, List<String> hosts)
      throws IOException, GeneralSecurityException {
    this.secrets = secrets;
    this.hosts = hosts;
    used = secrets.digest();
    lastSeen = used;
    credentials = secrets.issue(hosts);
  }

  public Credentials credentials() {
    return credentials;
  }

  public void start(Host host) {
    measure(host.meters());
    host.loop("certificates").every(LOOK_MILLIS, this::look);
  }

  public void measure(MeterRegistry meters) {
    String expiry = "winnow.certificate.expiry.timestamp.seconds";
    Gauge.builder(expiry, () -> credentials.inUse().expiry().getEpochSecond())
        .tag("of", "node")
        .register(meters);
    Gauge.builder(
            expiry, () -> CertificateSet.endOf(credentials.inUse().authority()).getEpochSecond())
        .tag("of", "authority")
        .register(meters);
    Gauge.builder("winnow.certificate.refused", () -> refusal.isEmpty() ? 0 : 1).register(meters);
  }

  /** Files count once two looks agree, since half of a bundle can be a sound one. */
  void look() {
    HashCode seen = secrets.digest();
    if (seen.equals(used)) {
      refusal = "";
    } else if (seen.equals(lastSeen)) {
      adopt(seen);
    }
    lastSeen = seen;
  }

  private void adopt(HashCode seen) {
    try {
      CertificateSet next = secrets.certificates(hosts);
      if (secrets.digest().equals(seen)) {
        credentials.use(next);
        used = seen;
        refusal = "";
        LOG.info(
            "New connections use the certificates now in {}, valid until {}",
            secrets.folder(),
            next.expiry());
      }
    } catch (WinnowException unsound) {
      refuse(unsound.getMessage());
    } catch (IOException | GeneralSecurityException | RuntimeException unreadable) {
      // Parsers throw all kinds, and no file may stop a node that serves.
      refuse(unreadable.toString());
    }
  }

  private void refuse(String reason) {
    if (!reason.equals(refusal)) {
      LOG.warn(
          "The changed certificates are refused, and the earlier ones stay in use: {}", reason);
    }
    refusal = reason;
  }

  /** Why the folder's files are not in use, or empty. */
  String refusal() {
    return refusal;
  }
}
