package winnow.ledger;

import org.pcollections.TreePMap;
import winnow.row.SqlState;
import winnow.row.WinnowException;

/** Changes to the membership. */
public sealed interface MemberCommand extends Command {
  /** The first entry. The founder becomes member 1. */
  record Found(long clusterId, long hashSeed, int tolerance, long identity, Member.Place place)
      implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      if (!state.cluster().members().isEmpty()) {
        return state;
      }
      Member founder = new Member(1, identity, place, Member.Phase.ACTIVE, true, true, true);
      return state
          .with(new Cluster(clusterId, hashSeed, tolerance, TreePMap.empty()).with(founder))
          .with(KeyMap.allOn(founder.id(), state.index()));
    }
  }

  /** Adds a member, and retires the one that had its address. */
  record Join(long identity, Member.Place place) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Cluster cluster = state.cluster();
      if (cluster.members().values().stream().anyMatch(m -> m.identity() == identity)) {
        return state;
      }
      for (Member old : cluster.members().values()) {
        if (old.place().link().equals(place.link())) {
          cluster = cluster.with(inPhase(old, Member.Phase.RETIRED));
        }
      }
      int id = cluster.members().lastKey() + 1;
      return state.with(
          cluster.with(new Member(id, identity, place, Member.Phase.ACTIVE, true, true, false)));
    }
  }

  record SetUp(int member, boolean up) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Member m = find(state, member);
      return put(
          state,
          new Member(m.id(), m.identity(), m.place(), m.phase(), up, m.writable(), m.voter()));
    }
  }

  record SetWritable(int member, boolean writable) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      Member m = find(state, member);
      return put(
          state,
          new Member(m.id(), m.identity(), m.place(), m.phase(), m.up(), writable, m.voter()));
    }
  }

  record SetPhase(int member, Member.Phase phase) implements MemberCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return put(state, inPhase(find(state, member), phase));
    }
  }

  private static Member inPhase(Member m, Member.Phase phase) {
    return new Member(m.id(), m.identity(), m.place(), phase, m.up(), m.writable(), m.voter());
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
