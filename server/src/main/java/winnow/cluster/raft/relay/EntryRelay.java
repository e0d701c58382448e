package winnow.cluster.raft.relay;

import io.micrometer.core.instrument.Counter;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import winnow.base.host.DiskCalls;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Message;
import winnow.base.host.Network;
import winnow.cluster.raft.log.History;
import winnow.cluster.raft.log.LedgerEntry;
import winnow.cluster.raft.membership.Roster;

/**
 * Passes committed entries down the relay tree, and signs of life up it. A committed entry is the
 * same whoever brings it, so the tree's shape affects only speed. A quiet entry goes only toward
 * the writers of its rows. Other nodes get it with the next entry or pulse. Runs on the ledger's
 * loop.
 */
public final class EntryRelay {
  /**
   * Sent on every beat, to go on getting entries.
   *
   * @param rewind whether entries after {@code applied} went missing
   * @param alive the sender and those below it that were heard of since its last beat, so far as
   *     they hear the leader. Only a parent that brings pulses is told of others, so that word of a
   *     dead node cannot go round a cycle.
   * @param gone those of a relay's row whose links to it have broken
   */
  record Follow(long applied, boolean rewind, int[] alive, int[] gone) implements Message {
    Follow(long applied, boolean rewind, int... alive) {
      this(applied, rewind, alive, new int[0]);
    }
  }

  /**
   * @param pulse none if the sender does not hear the leader
   * @param after the index before the first of the entries
   * @param reach the earliest index from which the sender could continue
   */
  record Push(
      @Nullable Pulse pulse, List<Integer> path, long after, long reach, List<LedgerEntry> entries)
      implements Message {}

  /** Where proposals and reads go next. */
  public record Route(long term, int leader, int parent) {
    public static final Route NONE = new Route(-1, Network.NOBODY, Network.NOBODY);
  }

  private static final class Child {
    long sent;
    long needed = -1;
    long heardAtMillis;
    Pulse told = Pulse.NONE;
  }

  private static final long CHILD_MILLIS = 6 * Pulse.BEAT_MILLIS;

  private static final int LARGE_BEATS = 3;

  private final Host host;
  private final Loop loop;
  private final int self;
  private final Roster roster;
  private final History history;
  private final ImageTransfer images;
  private final IntConsumer onAlive;
  private final IntConsumer onGone;
  private final Upstream upstream;
  private final RandomGenerator random;
  private final Counter pushes;
  private final SortedMap<Integer, Child> children = new TreeMap<>();
  private final TreeSet<Integer> alive = new TreeSet<>();
  private RelayTree tree;

  /** When the preferred parent last said that it, too, hears no leader. */
  private long relayHeardAtMillis = Long.MIN_VALUE / 2;

  private boolean rewound;
  private boolean flushDue;
  private long beats;
  private long servedAtMillis;
  private @Nullable RelayTree led;

  public EntryRelay(
      Host host,
      Loop loop,
      Roster roster,
      History history,
      ImageTransfer images,
      IntConsumer onAlive,
      IntConsumer onGone,
      Runnable afterPush) {
    this.host = host;
    this.loop = loop;
    this.self = roster.self();
    this.roster = roster;
    this.history = history;
    this.images = images;
    this.onAlive = onAlive;
    this.onGone = onGone;
    upstream = new Upstream(self, host.network()::suspects, host.patience());
    random = host.random();
    pushes = host.meters().counter("winnow.ledger.pushes");
    tree = new RelayTree(roster.cluster(), host.settings());
    host.network().listen(Follow.class, loop, this::onFollow);
    host.network()
        .listen(
            Push.class,
            loop,
            (from, push) -> {
              onPush(from, push);
              afterPush.run();
            });
  }

  public Route route() {
    return new Route(upstream.pulse().term(), upstream.leader(now()), upstream.parent());
  }

  /** The leader's beat. It does not wait for new children to find it. */
  public void lead(long term) {
    if (upstream.parent() != self || upstream.pulse().term() != term || led != tree()) {
      led = tree();
      tree().childrenOfLeader(self).forEach(node -> child(node, history.index()));
    }
    if (isBeatDue() || upstream.parent() != self || upstream.pulse().term() != term) {
      upstream.lead(term, now());
    }
    dropSilentChildren();
    flush();
  }

  /** Every other node's beat. */
  public void follow() {
    if (upstream.parent() == self) {
      upstream.resign();
    }
    // A new relay does not wait for its row to find it.
    if (led != tree()) {
      led = tree();
      tree().charges(self).forEach(node -> child(node, history.index()));
      flush();
    }
    if (!isBeatDue()) {
      return;
    }
    dropSilentChildren();
    boolean fed = upstream.isFed(now());
    int[] own = withholdsSignsOfLife() ? new int[0] : new int[] {self};
    Arrays.stream(own).forEach(alive::add);
    int[] below = alive.stream().mapToInt(Integer::intValue).toArray();
    alive.clear();
    rewound = false;
    int preferred = preferredParent();
    // While a new leader is chosen, a relay that still answers is as good as any.
    boolean patient =
        upstream.leader(now()) != Network.NOBODY
            && preferred != upstream.pulse().leader()
            && now() - relayHeardAtMillis <= upstream.freshMillis();
    if (fed || patient) {
      servedAtMillis = now();
    }
    int other = fed ? upstream.parent() : patient ? Network.NOBODY : anyOther();
    int[] gone =
        tree().charges(self).stream()
            .mapToInt(Integer::intValue)
            .filter(host.network()::isBroken)
            .toArray();
    send(other, new Follow(history.index(), false, fed ? below : new int[0], gone));
    if (preferred != other) {
      send(preferred, new Follow(history.index(), false, fed ? own : new int[0]));
    }
  }

  /**
   * A node whose disk has stopped lets itself be marked down, since repairs and reads would wait
   * for it. It still gets entries. A leader that hears no majority marks nobody, so disks that all
   * stop leave F + 1 nodes up. With F = 0 nobody could stand in for it.
   */
  public boolean withholdsSignsOfLife() {
    return host.disk().calls().filter(DiskCalls::seemDead).isPresent()
        && roster.cluster().tolerance() > 0;
  }

  /** Hundreds of nodes that are given longer need not tell each other so often that they live. */
  private boolean isBeatDue() {
    return beats++ % (host.patience().isLargeCluster() ? LARGE_BEATS : 1) == 0;
  }

  /** The leader has asked after this node, and so shown where entries can be had. */
  public void foundBy(int leader) {
    if (!upstream.isFed(now())) {
      rewind(leader);
    }
  }

  /** Sends each child what it has not been sent, once the entries that are queued are in. */
  public void flush() {
    if (!flushDue && !children.isEmpty()) {
      flushDue = true;
      loop.execute(
          () -> {
            flushDue = false;
            for (int writer : history.takeWriters()) {
              hurry(writer);
              hurry(tree().parentOf(writer, upstream.pulse().leader()));
            }
            children.forEach((node, child) -> flush(node, child, false));
          });
    }
  }

  private void hurry(int node) {
    Child child = children.get(node);
    if (child != null) {
      child.needed = history.index();
    }
  }

  /** A child that has just asked is answered even if there is no leader to tell of. */
  private void flush(int node, Child child, boolean asked) {
    boolean useful = upstream.isFed(now()) && !history.isContradicted();
    Pulse pulse = useful ? upstream.pulse() : null;
    long needed = asked ? history.index() : Math.max(child.needed, history.shared().index());
    if (child.sent >= needed && (pulse == null ? !asked : pulse.equals(child.told))) {
      return;
    }
    boolean inReach = child.sent >= history.reach() && child.sent <= history.index();
    long after = inReach ? child.sent : history.index();
    pushes.increment();
    send(node, new Push(pulse, upstream.path(), after, history.reach(), history.after(after)));
    child.sent = Math.max(child.sent, history.index());
    child.told = pulse == null ? child.told : pulse;
  }

  private void onFollow(int from, Follow follow) {
    Child child = child(from, follow.applied());
    if (follow.rewind()) {
      child.sent = follow.applied();
    }
    for (int node : follow.alive()) {
      onAlive.accept(node);
      if (upstream.parent() != self) {
        alive.add(node);
      }
    }
    Arrays.stream(follow.gone()).forEach(onGone);
    flush(from, child, true);
  }

  private void onPush(int from, Push push) {
    Pulse pulse = push.pulse();
    if (pulse != null) {
      int preferred = tree().parentOf(self, pulse.leader());
      upstream.hear(pulse, push.path(), preferred, now());
    } else if (from == preferredParent()) {
      relayHeardAtMillis = now();
    }
    if (history.isContradicted()) {
      return;
    }
    if (push.after() <= history.index()) {
      push.entries().forEach(history::offer);
    } else if (push.reach() > history.index()) {
      images.fetch(from, () -> rewind(from));
    } else if (!rewound) {
      rewound = true;
      rewind(from);
    }
    flush();
  }

  private void rewind(int parent) {
    send(parent, new Follow(history.index(), true));
  }

  private Child child(int node, long applied) {
    Child child = children.get(node);
    if (child == null) {
      child = new Child();
      child.sent = applied;
      children.put(node, child);
    }
    child.heardAtMillis = now();
    return child;
  }

  private void dropSilentChildren() {
    children
        .values()
        .removeIf(child -> now() - child.heardAtMillis > host.patience().millis(CHILD_MILLIS));
  }

  private int preferredParent() {
    return tree().parentOf(self, upstream.pulse().leader());
  }

  /**
   * Only the leader's own children turn to the voters, so that their load does not depend on how
   * many nodes have lost their relay. The others try one stand-in after another.
   */
  private int anyOther() {
    if (!tree().followsLeader(self)) {
      List<Integer> standIns =
          tree().standIns(self).stream().filter(node -> !host.network().suspects(node)).toList();
      if (!standIns.isEmpty()) {
        return standIns.get(
            (int) ((now() - servedAtMillis) / upstream.freshMillis() % standIns.size()));
      }
    }
    // The voters that this node knows may all be out of reach.
    int odds = host.patience().isLargeCluster() ? 32 : 4;
    List<Integer> others =
        random.nextInt(odds) == 0
            ? List.copyOf(roster.others())
            : roster.cluster().voters().stream().filter(id -> id != self).toList();
    return others.isEmpty() ? Network.NOBODY : others.get(random.nextInt(others.size()));
  }

  private RelayTree tree() {
    if (tree.cluster() != roster.cluster()) {
      tree = new RelayTree(roster.cluster(), host.settings());
    }
    return tree;
  }

  private long now() {
    return host.patience().awakeMillis();
  }

  private void send(int node, Message message) {
    if (node != Network.NOBODY && node != self) {
      host.network().send(node, message);
    }
  }
}
