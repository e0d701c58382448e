package winnow.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.Bookmark;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;

/**
 * Stands in for Raft: one sequence of committed commands, applied by the real state machine. It
 * commits only while some leader is connected to a majority of the members, changes leaders slowly,
 * and marks silent members down. Raft itself is tested on real Ratis servers.
 */
public final class Consensus {
  private static final long WATCH_MILLIS = 100;
  private static final int SILENT_WATCHES = 7;
  private static final int MAX_VOTERS = 9;

  private final World world;
  private final List<LedgerState> states = new ArrayList<>();

  /** For each entry, how often the history had gone back before it. */
  private final List<Long> leaderships = new ArrayList<>();

  private final List<BiConsumer<Command, LedgerState>> observers = new ArrayList<>();
  private final List<SimLedger> followers = new ArrayList<>();
  private final Map<Integer, SimNode> machines = new HashMap<>();
  private final Map<Integer, Integer> silence = new HashMap<>();
  private final Set<Integer> withholding = new HashSet<>();
  private LedgerState state = LedgerState.EMPTY;
  private @Nullable SimNode leader;
  private long leadership;
  private boolean marksReturns;
  private int leaderlessWatches;
  private long silenceMillis = SILENT_WATCHES * WATCH_MILLIS;
  private @Nullable Cluster votersOf;
  private List<SimNode> voters = List.of();

  Consensus(World world) {
    this.world = world;
    world.after(WATCH_MILLIS, this::watch);
  }

  /** The newest committed state. */
  public LedgerState state() {
    return state;
  }

  /** The last node elected, which may have failed since. */
  public @Nullable SimNode leader() {
    return leader;
  }

  /** Tells the observer of each command that takes effect, and of the state after it. */
  public void observe(BiConsumer<Command, LedgerState> observer) {
    observers.add(observer);
  }

  /** Commits a command at once, and returns its index. Throws what rejects it. */
  public long commit(Command command) {
    Command decoded = Codec.decode(Command.class, Codec.encode(Command.class, command));
    LedgerState before = state;
    long entry = states.size();
    state = state.at(entry);
    try {
      state = decoded.apply(state).following(before);
      observers.forEach(observer -> observer.accept(decoded, state));
      return entry;
    } finally {
      states.add(state);
      leaderships.add(leadership);
      followers.removeIf(follower -> !follower.isAlive());
      boolean quiet = state.index() < entry;
      Set<Integer> writers = quiet ? state.writersFrom(before.order().numbered()) : Set.of();
      for (SimLedger follower : followers) {
        if (!quiet || writers.contains(follower.self()) || follower.leads()) {
          follower.fetchSoon();
        }
      }
    }
  }

  /**
   * Loses the entries after this one. A node that has applied any of them must be stopped first.
   */
  public void goBackTo(long entry) {
    states.subList((int) entry + 1, states.size()).clear();
    leaderships.subList((int) entry + 1, leaderships.size()).clear();
    state = states.getLast();
    leadership++;
  }

  Bookmark bookmark(long entry) {
    return entry < 0 ? Bookmark.NONE : new Bookmark(leaderships.get((int) entry), entry);
  }

  /** The last entry, quiet or not. */
  public long position() {
    return states.size() - 1L;
  }

  int admit(Member.Place place, boolean awaitsActivation) {
    long identity = world.random().nextLong();
    commit(
        state.cluster().members().isEmpty()
            ? new MemberCommand.Found(
                1, world.random().nextLong(), Cluster.AUTOMATIC, identity, place)
            : new MemberCommand.Join(identity, place, awaitsActivation));
    int id = state.cluster().members().lastKey();
    SimNode machine =
        world.nodes().stream()
            .filter(n -> n.address().equals(place.link()))
            .findFirst()
            .orElseThrow();
    machines.put(id, machine);
    if (id == 1) {
      leader = machine;
    }
    return id;
  }

  @Nullable SimNode machineOf(int member) {
    return machines.get(member);
  }

  LedgerState stateAt(long index) {
    return states.get((int) index);
  }

  void follow(SimLedger follower) {
    followers.add(follower);
  }

  /** Whether this node can reach a leader that can commit. */
  boolean serves(SimNode node) {
    return leader != null && world.wires().connects(node, leader) && hasMajority(leader);
  }

  /** Whether no leader has been able to commit for so long. */
  boolean hasHadNoLeaderFor(long millis) {
    return leaderlessWatches * WATCH_MILLIS >= millis && (leader == null || !hasMajority(leader));
  }

  private boolean hasMajority(SimNode candidate) {
    if (!candidate.isResponsive()) {
      return false;
    }
    int votes = 0;
    for (SimNode voter : voters()) {
      votes += voter.isResponsive() && world.wires().connects(candidate, voter) ? 1 : 0;
    }
    return 2 * votes > voters.size();
  }

  private List<SimNode> voters() {
    if (votersOf != state.cluster()) {
      votersOf = state.cluster();
      voters =
          votersOf.members().values().stream()
              .filter(member -> member.phase() != Member.Phase.RETIRED)
              .filter(member -> member.phase() != Member.Phase.JOINING)
              .limit(MAX_VOTERS)
              .map(member -> Objects.requireNonNull(machines.get(member.id())))
              .toList();
    }
    return voters;
  }

  private void watch() {
    world.after(WATCH_MILLIS, this::watch);
    if (leader != null && hasMajority(leader)) {
      leaderlessWatches = 0;
      markSilentMembers(leader);
      handOverIfLagging(leader);
    } else if (++leaderlessWatches >= SILENT_WATCHES) {
      List<SimNode> able = voters().stream().filter(this::hasMajority).toList();
      if (!able.isEmpty()) {
        leader = able.get(world.random().nextInt(able.size()));
        silence.clear();
      }
    }
    followers.forEach(SimLedger::fetchSoon);
  }

  private void handOverIfLagging(SimNode current) {
    if (state.cluster().isSlow(current.id())) {
      leader =
          voters().stream()
              .filter(voter -> !state.cluster().lags(voter.id()) && hasMajority(voter))
              .findFirst()
              .orElse(current);
    }
  }

  /** Marks members that come back as restarting. Only {@link Services} take that mark away. */
  void markReturns() {
    marksReturns = true;
  }

  /** Sets how long a member is silent before it is marked down. */
  void setSilenceMillis(long millis) {
    silenceMillis = millis;
  }

  /** Has a member counted as down while it goes on running, like one whose disk hangs. */
  public void withholdSignsOfLife(int member) {
    withholding.add(member);
  }

  private void markSilentMembers(SimNode current) {
    List<MemberCommand> changes = new ArrayList<>();
    for (Member member : state.cluster().members().values()) {
      SimNode machine = machines.get(member.id());
      if (machine == null || member.phase() == Member.Phase.RETIRED) {
        continue;
      }
      // A node that runs only between two watches gives signs of life all the same.
      boolean ran =
          machine.isResponsive()
              || (machine.isRunning() && machine.host().wokeWithin(WATCH_MILLIS));
      boolean heard =
          !withholding.contains(member.id()) && ran && world.wires().connects(current, machine);
      int watches = heard ? 0 : silence.getOrDefault(member.id(), 0) + 1;
      silence.put(member.id(), watches);
      if (member.up() ? watches * WATCH_MILLIS >= silenceMillis : heard) {
        var change = new MemberCommand.SetUp(member.id(), heard);
        changes.addAll(
            marksReturns ? change.entries(state.cluster(), current.id()) : List.of(change));
      }
    }
    MemberCommand.Together.entries(changes, state).forEach(this::commit);
  }
}
