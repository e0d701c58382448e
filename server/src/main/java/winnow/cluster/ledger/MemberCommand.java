package winnow.cluster.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.OldRows;

/** Changes to the membership. */
public sealed interface MemberCommand extends Command {
  /**
   * The first entry. The founder becomes member 1, and the cluster begins at its release's level.
   */
  record Found(
      long clusterId, long hashSeed, int tolerance, long identity, Member.Place place, int level)
      implements MemberCommand {
    public Found(long clusterId, long hashSeed, int tolerance, long identity, Member.Place place) {
      this(clusterId, hashSeed, tolerance, identity, place, Release.OWN.level());
    }

    @Override
    public LedgerState apply(LedgerState state) {
      if (!state.cluster().members().isEmpty()) {
        return state;
      }
      Member founder = new Member(1, identity, place, Member.Phase.ACTIVE, true, true, true);
      LedgerState begun =
          level < OldRows.LEVEL ? state : OldRowsEvidence.noted(OldRows.allBelow(0), state);
      return begun
          .with(
              new Cluster(clusterId, hashSeed, tolerance, TreePMap.empty(), Seats.NONE)
                  .with(founder))
          .with(state.releases().at(Math.max(level, state.releases().level())))
          .with(KeyMap.allOn(founder.id(), state.index()));
    }
  }

  /**
   * Adds a member, and retires the one that had its address. It is active at once if that one was,
   * so that a replacement never lowers F.
   *
   * @param awaitsActivation whether it is otherwise only joining, until {@link Activate}
   */
  record Join(long identity, Member.Place place, boolean awaitsActivation)
      implements MemberCommand {
    /** The level from which members can be joining. */
    public static final int LEVEL_OF_ACTIVATION = 3;

    /** Of a member that is active at once. */
    public Join(long identity, Member.Place place) {
      this(identity, place, false);
    }

    @Override
    public LedgerState apply(LedgerState state) {
      Cluster cluster = state.cluster();
      if (cluster.members().values().stream().anyMatch(m -> m.identity() == identity)) {
        return state;
      }
      boolean isActive = !awaitsActivation;
      for (Member old : cluster.members().values()) {
        if (old.place().link().equals(place.link())) {
          isActive |= old.phase() == Member.Phase.ACTIVE;
          cluster = cluster.with(old.in(Member.Phase.RETIRED));
        }
      }
      int id = cluster.members().lastKey() + 1;
      Member.Phase phase = isActive ? Member.Phase.ACTIVE : Member.Phase.JOINING;
      return state.with(cluster.with(new Member(id, identity, place, phase, true, true, false)));
    }
  }

  /** A joining member serves, and its disk works. One that is draining by now goes on doing so. */
  record Activate(int member) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Member joined = find(state, member);
      return joined.phase() == Member.Phase.JOINING
          ? put(state, joined.in(Member.Phase.ACTIVE))
          : state;
    }
  }

  /** Retires a newcomer, provided that it has not come back since the proposer looked. */
  record RetireNewcomer(int member) implements MemberCommand {
    public static final int LEVEL = 4;

    @Override
    public LedgerState apply(LedgerState state) {
      Member newcomer = find(state, member);
      return newcomer.isFailedNewcomer() ? put(state, newcomer.in(Member.Phase.RETIRED)) : state;
    }
  }

  /** A member has come back, with its disk, at other addresses or in another zone. */
  record Move(int member, Member.Place place) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return put(state, find(state, member).at(place));
    }
  }

  record SetUp(int member, boolean up) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return put(state, find(state, member).withUp(up));
    }

    /**
     * The entries that make this change. A member that comes back is behind, and may still be
     * starting, so it is restarting until it says that it has caught up. The leader is not behind.
     */
    public List<MemberCommand> entries(Cluster cluster, int leader) {
      return up && member != leader && !cluster.isRestarting(member) && cluster.mayGoRound(member)
          ? List.of(new SetRestarting(member, true), this)
          : List.of(this);
    }
  }

  /**
   * Changes that would each be an entry, of which one that is rejected changes nothing. Every entry
   * that changes a member has all nodes plan their routes and holders anew, so a zone takes one.
   */
  record Together(List<MemberCommand> changes) implements MemberCommand {
    private static final int LEVEL = 4;

    /** As few entries as the cluster's level allows. */
    public static List<MemberCommand> entries(List<MemberCommand> changes, LedgerState state) {
      return changes.size() > 1 && state.releases().level() >= LEVEL
          ? List.of(new Together(changes))
          : changes;
    }

    @Override
    public LedgerState apply(LedgerState state) {
      LedgerState next = state;
      for (MemberCommand change : changes) {
        next = unlessRejected(change, next);
      }
      return next;
    }

    private static LedgerState unlessRejected(MemberCommand change, LedgerState state) {
      try {
        return change.apply(state);
      } catch (WinnowException _) {
        return state;
      }
    }
  }

  record SetWritable(int member, boolean writable) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return put(state, find(state, member).withWritable(writable));
    }
  }

  record SetDiskBroken(int member, boolean broken) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return put(state, find(state, member).withDiskBroken(broken));
    }
  }

  record SetLack(int member, Member.@Nullable Lack lack) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return put(state, find(state, member).withLack(lack));
    }
  }

  record SetHeap(int member, long bytes) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return put(state, find(state, member).withHeap(bytes));
    }
  }

  /** Marks a member as lagging, or with no cause takes the mark away. */
  record SetLagging(int member, Member.@Nullable LagCause cause) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      if (cause != null && !state.cluster().mayMark(member, cause)) {
        throw new WinnowException(SqlState.WRONG_STATE, "too many nodes lag already");
      }
      return put(state, find(state, member).withLagging(cause));
    }
  }

  /** Marks a member that is about to stop or is just back, until it has caught up again. */
  record SetRestarting(int member, boolean restarting) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      if (restarting && !state.cluster().mayGoRound(member)) {
        throw new WinnowException(SqlState.WRONG_STATE, "too few nodes are left to take over");
      }
      return put(state, find(state, member).withRestarting(restarting));
    }
  }

  record SetPhase(int member, Member.Phase phase) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      LedgerState next = put(state, find(state, member).in(phase));
      if (next.cluster().active().isEmpty()) {
        throw new WinnowException(
            SqlState.WRONG_STATE,
            "node " + member + " is the last active node",
            "Add another node first.");
      }
      return next;
    }
  }

  /**
   * A change that is rejected if it would retire an extent's last holder. Several may be proposed
   * at once, so only the ledger can tell. Stored entries without this check must replay without it.
   */
  record SparingLastCopies(MemberCommand change) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      LedgerState next = change.apply(state);
      LastCopies.require(state, next.cluster());
      return next;
    }
  }

  /**
   * A change that relies on the keepers for the rows of whomever it retires, as {@link OtherCopies}
   * has found. It is rejected if one of them has been retired since, or they do not hold them all.
   */
  record RelyingOn(List<Integer> keepers, MemberCommand change) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      LedgerState next = change.apply(state);
      LastCopies.require(state, next.cluster(), keepers);
      return next;
    }
  }

  /** Ends a drain, provided that nothing has been put on the member since the proposer looked. */
  record RetireDrained(int member) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      if (!isDue(state)) {
        throw new WinnowException(SqlState.WRONG_STATE, "node " + member + " is not drained");
      }
      return put(state, find(state, member).in(Member.Phase.RETIRED));
    }

    /**
     * Whether the member is draining, and holds no vote, key range or rows. Extents that it only
     * writes do not count, since its clients would keep opening more.
     */
    public boolean isDue(LedgerState state) {
      Member drained = find(state, member);
      return drained.phase() == Member.Phase.DRAINING
          && !drained.voter()
          && !judges(state.keyMap())
          && state.order().uncovered().stream().noneMatch(round -> judges(round.keyMap()))
          && state.extents().unfrozen().values().stream()
              .noneMatch(e -> e.holders().contains(member))
          && state.extents().holderSets().stream().noneMatch(set -> set.holders().contains(member));
    }

    private boolean judges(KeyMap map) {
      return map.ranges().stream().anyMatch(range -> range.copies().contains(member));
    }
  }

  /** Records who votes. Raft's own configuration decides that, and this follows it. */
  record SetVoters(List<Integer> voters) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Cluster cluster = state.cluster();
      for (Member member : cluster.members().values()) {
        if (member.voter() != voters.contains(member.id())) {
          cluster = cluster.with(member.withVote(!member.voter()));
        }
      }
      return state.with(cluster);
    }
  }

  /**
   * Chooses F.
   *
   * @param tolerance from 0 up, or {@link Cluster#AUTOMATIC}
   */
  record SetTolerance(int tolerance) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      if (tolerance < 0 && tolerance != Cluster.AUTOMATIC) {
        throw new WinnowException(
            SqlState.INVALID_PARAMETER, "the number of nodes to tolerate cannot be negative");
      }
      Cluster old = state.cluster();
      return state.with(
          new Cluster(old.id(), old.hashSeed(), tolerance, old.members(), old.seats()));
    }
  }

  /** Replaces the holder groups, if they are still those that the proposer saw. */
  record Reseat(Seats from, Seats to) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      if (!state.cluster().seats().equals(from)) {
        throw new WinnowException(SqlState.WRONG_STATE, "the holder groups have changed");
      }
      return state.with(state.cluster().with(to));
    }
  }

  private static Member find(LedgerState state, int id) {
    Member member = state.cluster().member(id);
    if (member == null || member.phase() == Member.Phase.RETIRED) {
      throw new WinnowException(SqlState.UNDEFINED_OBJECT, "node " + id + " is not a member");
    }
    return member;
  }

  private static LedgerState put(LedgerState state, Member member) {
    return state.with(state.cluster().with(member));
  }
}
