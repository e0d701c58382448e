package winnow.cluster.raft;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.net.Addresses;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Member;
import winnow.cluster.raft.membership.AddressClaim;
import winnow.cluster.raft.restart.Absentees;
import winnow.cluster.raft.restart.Absentees.Absentee;

/**
 * The process that last ran a sole voter's folder, at another address. It needs nobody's answer, so
 * nobody can displace it as {@link AddressClaim} does, and its silence may be a pause or a cut. Its
 * successor therefore waits until another node answers there, or an operator gives it up. Only on
 * the same machine can it see for itself that the process has ended.
 */
public final class Predecessor {
  private static final Logger LOG = LoggerFactory.getLogger(Predecessor.class);
  private static final int CONNECT_MILLIS = 1000;
  private static final long RETRY_MILLIS = 200;

  private final Host host;
  private final Member member;
  private final Member.Place here;
  private final String secrets;
  private final long begunAtMillis;
  private volatile boolean gone;

  public Predecessor(Host host, Member member, Member.Place here, String secrets) {
    this.secrets = secrets;
    this.host = host;
    this.member = member;
    this.here = here;
    begunAtMillis = host.nowMillis();
  }

  public boolean isGone() {
    return gone;
  }

  /** For the thread that starts the node. Throws if the earlier process answers. */
  public void awaitEnd() {
    String link = member.place().link();
    long complainAtMillis = begunAtMillis + Absentees.NOTABLE_MILLIS;
    int ownPort = Addresses.port(here.link());
    while (!gone && !Addresses.isVacantHere(link, ownPort, CONNECT_MILLIS)) {
      CompletableFuture<Boolean> answered =
          AddressClaim.requireVacant(host, member, link, here.link());
      if (WinnowException.await(answered)) {
        break;
      }
      if (host.nowMillis() >= complainAtMillis) {
        complainAtMillis = host.nowMillis() + Absentees.COMPLAINT_MILLIS;
        LOG.warn("{}", absentees().describe());
      }
      MemberAdmission.pause(RETRY_MILLIS);
    }
    gone = true;
  }

  /** Takes an operator's {@link Absentees.GiveUp}. */
  public Absentees obey(List<String> names) {
    absentees().requireAwaited(names);
    if (names.isEmpty()) {
      return absentees();
    }
    LOG.warn("On an operator's word, the process at {} has ended", member.place().sql());
    gone = true;
    return Absentees.NONE;
  }

  private Absentees absentees() {
    String description = "the process that ran this folder at " + member.place().sql();
    return new Absentees(
        here.sql(),
        secrets,
        host.nowMillis() - begunAtMillis,
        List.of(new Absentee(member.place().link(), description, Absentees.Role.PREDECESSOR)),
        true);
  }
}
