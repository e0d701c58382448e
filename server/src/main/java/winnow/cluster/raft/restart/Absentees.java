package winnow.cluster.raft.restart;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import winnow.base.host.Request;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;

/**
 * Whom a voter waits for, as it tells its operator.
 *
 * @param at the waiting node's SQL address
 * @param secrets its secrets folder, or empty
 * @param waitedMillis negative if it does not wait
 * @param enoughLogs whether giving the absent up would let the others go on
 */
public record Absentees(
    String at, String secrets, long waitedMillis, List<Absentee> absent, boolean enoughLogs) {
  /**
   * One of them.
   *
   * @param name a member's id, or the link address of a node that the voter's folder does not know
   */
  public record Absentee(String name, String description, Role role) {
    public Absentee(String name, String description) {
      this(name, description, Role.SURVEYED);
    }

    public static Absentee member(Cluster cluster, int id, Role role) {
      String description = "node " + id + " (" + sqlAddress(cluster, id) + ")";
      return new Absentee(Integer.toString(id), description, role);
    }
  }

  /** Why a node is awaited. */
  public enum Role {
    /** A restarted voter needs its answer. */
    SURVEYED,
    /** It is this voter's predecessor, and is named by its link address. */
    PREDECESSOR,
    /** It is one of two voters. See {@code PairWatch}. */
    PARTNER,
    /** It has answered, but cannot store what it was told. */
    FULL
  }

  /** With no names it only asks. Otherwise the answer tells who is still awaited afterwards. */
  public record GiveUp(List<String> names) implements Request<Absentees> {}

  /** An ordinary restart takes less, and is not worth a word. */
  public static final long NOTABLE_MILLIS = 3000;

  public static final long COMPLAINT_MILLIS = 15_000;

  public static final Absentees NONE = new Absentees("", "", -1, List.of(), true);

  public static String sqlAddress(Cluster cluster, int id) {
    Member member = cluster.member(id);
    return member == null ? "address unknown" : member.place().sql();
  }

  public boolean isNotable() {
    return waitedMillis >= NOTABLE_MILLIS;
  }

  public void requireAwaited(List<String> names) {
    for (String name : names) {
      if (absent.stream().noneMatch(one -> one.name.equals(name))) {
        throw new WinnowException(
            SqlState.WRONG_STATE,
            "this node does not wait for " + name + ", so nothing was given up",
            describe());
      }
    }
  }

  /** Without any address or folder, and so fit for anybody. */
  public String reason() {
    return reason(
        one ->
            one.name.matches("\\d+")
                ? "node " + one.name
                : one.role == Role.PREDECESSOR
                    ? "the process that ran this folder before"
                    : "an unknown node");
  }

  private String reason(Function<Absentee, String> naming) {
    if (absent.isEmpty()) {
      return "Waiting for newer disks: too many voters' logs are damaged, or lack entries that were committed.";
    }
    String names = absent.stream().map(naming).collect(joining(", "));
    return "Waiting for "
        + switch (role()) {
          case PARTNER -> names + ", since this node's log shows two voters, and both are needed.";
          case FULL -> names + " to write a small file.";
          case PREDECESSOR ->
              "the end of "
                  + names
                  + ", which may only be paused or cut off, and would serve beside this one.";
          case SURVEYED -> names + ", since this node cannot show that its log is current.";
        };
  }

  private Role role() {
    return absent.stream().anyMatch(one -> one.role == Role.PARTNER)
        ? Role.PARTNER
        : absent.getFirst().role;
  }

  public String describe() {
    return waitedMillis < 0
        ? "This node waits for no voter."
        : reason(Absentee::description) + " " + remedy();
  }

  private String remedy() {
    if (absent.isEmpty()) {
      return "Put the newest disks back. To give up what is lost, stop all nodes and start them once with --set ledger.accept_damage=1.";
    }
    String start = "Start " + (absent.size() == 1 ? "it" : "them");
    return switch (role()) {
      case PARTNER ->
          start
              + ". If the cluster has gone on without this node, as it does once this node is given"
              + " up, start the cluster's newer nodes or empty this node's folder. Only if it has not,"
              + " and the absent are gone for good or emptied, run "
              + giveUpCommand()
              + ".";
      case FULL -> "Free or mend their disks.";
      case PREDECESSOR -> "If it has ended for good, run " + giveUpCommand() + ".";
      case SURVEYED ->
          start
              + (enoughLogs ? "." : ": the logs at hand are too few or too old to go on with.")
              + " If that will never be possible, run "
              + giveUpCommand()
              + ", which loses any entry that only the absent have.";
    };
  }

  private String giveUpCommand() {
    Stream<String> options =
        secrets.isEmpty() ? Stream.of("--at", at) : Stream.of("--at", at, "--secrets", secrets);
    return Stream.concat(options, absent.stream().map(Absentee::name))
        .map(Absentees::forShell)
        .collect(joining(" ", "'winnow give-up ", "'"));
  }

  private static String forShell(String word) {
    return word.matches("[\\w./:-]+") ? word : '"' + word.replaceAll("[\"$`\\\\]", "\\\\$0") + '"';
  }
}
