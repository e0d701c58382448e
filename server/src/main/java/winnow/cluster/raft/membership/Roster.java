package winnow.cluster.raft.membership;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Network;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;
import winnow.cluster.raft.log.Incarnations;

/**
 * The newest that this node has heard of the members, from its papers, its peers or its history. It
 * serves to find them, also while the ledger cannot be read. Safe from any thread.
 */
public final class Roster implements Network.Directory {
  private final int self;
  private final String ownLink;
  private final String secrets;
  private final CompletableFuture<Void> evicted = new CompletableFuture<>();

  /** Addresses that members gave themselves, and that the ledger does not show yet. */
  private final Map<Integer, String> announced = new ConcurrentHashMap<>();

  /** The members that have themselves told this process where they are, since the ledger did. */
  private final Set<Integer> introduced = new HashSet<>();

  private final Set<Integer> replaced = ConcurrentHashMap.newKeySet();
  private final Set<String> knownLinks = ConcurrentHashMap.newKeySet();
  private volatile Cluster cluster;
  private final Incarnations incarnations;
  private long index;
  private long committed = -1;

  public Roster(NodeIdentity papers, String link, @Nullable Path secrets) {
    this.secrets = secrets == null ? "" : secrets.toAbsolutePath().toString();
    self = papers.member();
    ownLink = link;
    incarnations = new Incarnations(self);
    cluster = papers.cluster();
    index = papers.index();
    noteLinks(cluster);
    announce(self, link);
  }

  public int self() {
    return self;
  }

  /** The folder with which an operator can call this node, or empty if none is needed. */
  public String secrets() {
    return secrets;
  }

  public Cluster cluster() {
    return cluster;
  }

  /** An index that is known to have been committed. */
  public synchronized long index() {
    return Math.max(index, committed);
  }

  public synchronized void noteCommitted(long atIndex) {
    committed = Math.max(committed, atIndex);
  }

  public synchronized Welcome welcome(int member) {
    return new Welcome(member, index, cluster, Map.copyOf(announced));
  }

  public synchronized void learn(long atIndex, Cluster seen) {
    if (atIndex > index && !seen.members().isEmpty()) {
      index = atIndex;
      if (seen != cluster) {
        Cluster before = cluster;
        noteLinks(seen);
        cluster = seen;
        announced.keySet().removeIf(id -> id != self && !link(before, id).equals(link(seen, id)));
        introduced.removeIf(id -> !link(before, id).equals(link(seen, id)));
      }
    }
  }

  /**
   * Takes over what another node knows, except moves from where a member no longer is. Nor does its
   * word undo a member's own, or an earlier process could get back the place that it has lost.
   */
  public synchronized void learn(Welcome other) {
    learn(other.index(), other.cluster());
    other
        .announced()
        .forEach(
            (member, link) -> {
              if (member != self
                  && !introduced.contains(member)
                  && link(other.cluster(), member).equals(link(cluster, member))) {
                announce(member, link);
              }
            });
  }

  private void noteLinks(Cluster shown) {
    shown.members().values().forEach(member -> noteKnown(member.place().link()));
  }

  void noteKnown(String link) {
    knownLinks.add(link);
  }

  /** Whether this node has ever seen the ledger show a member at that address. */
  public boolean hasKnown(String link) {
    return knownLinks.contains(link);
  }

  /** False if the member's address is no longer the one that was looked at. */
  synchronized boolean move(int member, Optional<String> from, String link) {
    if (member != self && addressOf(member).equals(from)) {
      announce(member, link);
      introduced.add(member);
    }
    return addressOf(member).equals(Optional.of(link));
  }

  /** Whether the caller is that member. One that knows the ledger better is believed. */
  public synchronized boolean admits(int member, AddressClaim.Caller caller) {
    if (addressOf(member).isEmpty() || (caller.index() > index && !announced.containsKey(member))) {
      announce(member, caller.link());
    }
    return addressOf(member).equals(Optional.of(caller.link()));
  }

  public synchronized AddressClaim.Caller caller() {
    return new AddressClaim.Caller(
        ownLink, link(cluster, self).equals(Optional.of(ownLink)) ? index : -1);
  }

  public Incarnations incarnations() {
    return incarnations;
  }

  /** Ends this process's membership if the failure says that another process has it. */
  public void evictIfTaken(@Nullable Throwable failure) {
    if (failure != null && AddressClaim.isTaken(failure)) {
      evicted.completeExceptionally(WinnowException.of(failure));
    }
  }

  /** Only ever fails. */
  public CompletableFuture<Void> evicted() {
    return evicted;
  }

  private void announce(int member, String link) {
    if (link(cluster, member).equals(Optional.of(link))) {
      announced.remove(member);
    } else {
      announced.put(member, link);
    }
  }

  /** A node with an empty disk is at this address, so whoever was there is gone. */
  public void noteNewcomer(String link, long identity) {
    cluster.members().values().stream()
        .filter(
            member ->
                member.identity() != identity && addressOf(member.id()).equals(Optional.of(link)))
        .forEach(member -> replaced.add(member.id()));
  }

  /** The members whose address a node with an empty disk has taken, now or before a restart. */
  public Set<Integer> replaced() {
    Set<Integer> gone = new HashSet<>(replaced);
    Set<Optional<String>> taken = new HashSet<>();
    for (Member member : cluster.members().descendingMap().values()) {
      if (!taken.add(addressOf(member.id())) && member.phase() == Member.Phase.RETIRED) {
        gone.add(member.id());
      }
    }
    return gone;
  }

  /** Every other member that might answer. */
  public NavigableSet<Integer> others() {
    NavigableSet<Integer> ids = new TreeSet<>(announced.keySet());
    cluster.unretired().forEach(member -> ids.add(member.id()));
    ids.remove(self);
    return ids;
  }

  @Override
  public Optional<String> addressOf(int node) {
    return Optional.ofNullable(announced.get(node)).or(() -> link(cluster, node));
  }

  @Override
  public boolean isDown(int node) {
    Member member = cluster.member(node);
    return member != null && !member.up();
  }

  @Override
  public boolean isJustBack(int node) {
    Cluster known = cluster;
    return known.isUp(node) && known.isRestarting(node);
  }

  private static Optional<String> link(Cluster cluster, int node) {
    return Optional.ofNullable(cluster.member(node)).map(member -> member.place().link());
  }
}
