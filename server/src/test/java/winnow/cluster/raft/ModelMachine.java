package winnow.cluster.raft;

import com.google.common.hash.Hasher;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import winnow.cluster.raft.log.Incarnations;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.LogStatus;
import winnow.cluster.raft.log.LogStatus.Trust;
import winnow.cluster.raft.log.Voters;
import winnow.cluster.raft.restart.SurveyRounds;
import winnow.cluster.raft.restart.Witnesses;

/** One machine of a {@link ModelCluster}: a voter's folder, its restart note and its process. */
final class ModelMachine implements Cloneable {
  enum Role {
    DOWN,
    SURVEYING,
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  /** The voters are given as a position in the scenario's list. */
  record Entry(int term, int voters) {}

  record Note(int own, Map<Integer, Integer> known, int term, LogEnd end, Witnesses witnesses) {}

  /** Of a machine's disk and memory, while its node was stopped. */
  record Snapshot(int term, List<Entry> log, Map<Integer, Integer> known, Note note) {}

  record Answer(LogStatus status, boolean leads, int incarnation) {}

  final int member;
  final String name;

  // The folder.
  int term;
  List<Entry> log = List.of();
  Map<Integer, Integer> known = Map.of();

  /** Whether the folder has since been copied to another machine. */
  boolean leftBehind;

  Note note;
  Snapshot saved;

  // The process.
  Role role = Role.DOWN;
  int own;
  boolean noted;

  /** Whether it is in the second survey, which tells the witnesses that the note is used. */
  boolean telling;

  /** The incarnation that it has announced, and takes once the first survey has ended. */
  int successor;

  // Whom it takes for the leader and for dead as it names witnesses, rightly or not.
  int presumedLeader;
  int suspect;

  LogEnd floor = LogEnd.EMPTY;
  Map<Integer, Answer> answers = Map.of();

  /** In a scenario with rounds it takes the place of {@link #answers}. */
  ModelSurveyor surveyor;

  /** A leader's acknowledged entries by follower, or a candidate's voters. */
  Map<Integer, Integer> backers = Map.of();

  int committed;

  ModelMachine(int member, String name) {
    this.member = member;
    this.name = name;
  }

  @Override
  public ModelMachine clone() {
    try {
      return (ModelMachine) super.clone();
    } catch (CloneNotSupportedException impossible) {
      throw new AssertionError(impossible);
    }
  }

  boolean runsRaft() {
    return role.compareTo(Role.FOLLOWER) >= 0;
  }

  boolean isCurrent() {
    return runsRaft() && end().reaches(floor);
  }

  LogEnd end() {
    return log.isEmpty() ? LogEnd.EMPTY : new LogEnd(log.getLast().term(), log.size() - 1);
  }

  Voters voters(List<Voters> scenario) {
    return log.isEmpty() ? Voters.NONE : scenario.get(log.getLast().voters());
  }

  LogStatus status(List<Voters> scenario) {
    Trust onDisk = log.isEmpty() ? Trust.INCOMPLETE : Trust.UNCHECKED;
    return new LogStatus(term, end(), voters(scenario), isCurrent() ? Trust.CURRENT : onDisk);
  }

  int knownOf(int other) {
    return known.getOrDefault(other, 0);
  }

  /** The highest successor that it knows a process of its own member to have announced. */
  int announced() {
    return knownOf(Incarnations.successorKey(member));
  }

  void learn(Map<Integer, Integer> heard) {
    heard.forEach(this::learn);
  }

  /** As in {@link Ballots#count} and {@link SurveyRounds}, news spoils an election or an answer. */
  void learn(int other, int incarnation) {
    if (incarnation <= knownOf(other)) {
      return;
    }
    if (role == Role.CANDIDATE && !ModelCluster.sameClaim(incarnation, knownOf(other))) {
      follow(term);
    }
    known = with(known, other, incarnation);
    answers = changed(answers, map -> map.remove(other));
  }

  void follow(int laterTerm) {
    term = laterTerm;
    role = Role.FOLLOWER;
    backers = Map.of();
    committed = 0;
  }

  void die() {
    follow(term);
    role = Role.DOWN;
    own = 0;
    noted = false;
    telling = false;
    successor = 0;
    presumedLeader = 0;
    suspect = 0;
    floor = LogEnd.EMPTY;
    answers = Map.of();
    surveyor = null;
  }

  void resume(Snapshot snapshot) {
    term = snapshot.term();
    log = snapshot.log();
    known = snapshot.known();
    note = snapshot.note();
  }

  static <V> Map<Integer, V> with(Map<Integer, V> map, int key, V value) {
    return changed(map, copy -> copy.put(key, value));
  }

  static <V> Map<Integer, V> changed(Map<Integer, V> map, Consumer<Map<Integer, V>> change) {
    Map<Integer, V> copy = new HashMap<>(map);
    change.accept(copy);
    return Map.copyOf(copy);
  }

  void describeTo(Hasher out, int members) {
    put(out, term, own, committed, role.name().charAt(0), log.size());
    out.putBoolean(leftBehind).putBoolean(noted).putBoolean(note == null);
    log.forEach(entry -> put(out, entry.term(), entry.voters()));
    put(out, floor.term(), floor.index());
    if (note != null) {
      put(out, note.own(), note.term(), note.end().term(), note.end().index());
      note.witnesses().members().forEach(out::putInt);
    }
    put(out.putBoolean(telling), successor, presumedLeader, suspect);
    if (saved != null) {
      ModelMachine resumed = new ModelMachine(member, name);
      resumed.resume(saved);
      resumed.describeTo(out, members);
    }
    for (int id = 1; id <= members; id++) {
      put(out, knownOf(id), backers.getOrDefault(id, -1));
      put(out, note == null ? 0 : note.known().getOrDefault(id, 0));
      Answer answer = answers.get(id);
      put(out, answer == null ? -1 : answer.incarnation());
      if (answer != null) {
        LogStatus told = answer.status();
        put(out, told.term(), told.end().term(), told.end().index(), told.trust().name().charAt(0));
        out.putBoolean(answer.leads()).putInt(told.voters().hashCode());
      }
    }
  }

  private static void put(Hasher out, long... smallNumbers) {
    for (long number : smallNumbers) {
      out.putShort((short) number);
    }
  }
}
