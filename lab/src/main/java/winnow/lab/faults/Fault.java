package winnow.lab.faults;

/** What can go wrong. Each strikes one node or the largest minority, unless it says otherwise. */
public enum Fault {
  KILL,
  PAUSE,
  POWER_LOSS,
  /** Each victim is cut off from all its peers, but not from its clients. */
  ISOLATE,
  /** The victims reach each other, and nobody else. */
  SPLIT,
  /** The victims hear nothing. */
  DEAF,
  /** Nobody hears the victims. */
  MUTE,
  /** Each victim is cut off from some of its peers. */
  PARTIAL,
  /** The victims hear the leader late, so other nodes ask them about entries that they lack. */
  LAG,
  /** Every connection between nodes breaks, again and again. */
  RESET,
  WIPE,
  /** The victims come back with an older copy of their disks. */
  RESTORE,
  /** A restored node first meets only the nodes that missed what it forgot. */
  STALE_VOTE,
  FLIP_BITS,
  DELETE_FILES,
  SLOW_DISK,
  FULL_DISK,
  FAILED_SYNC,
  CLOCK_JUMP,
  ROLLING_RESTART,
  /** Two nodes join. */
  GROW,
  /** A node is drained and removed. */
  SHRINK,
  /** A majority is killed. */
  NO_MAJORITY,
  KILL_ALL,
  POWER_LOSS_ALL,
  /** Crashes, power losses, pauses and cuts of any nodes, on top of each other. */
  CHAOS,
  /** Connections that others open to the leader are dropped, and those that it opens stay. */
  INBOUND,
  /** The leader is paused while every disk is full. */
  FULL_ELECTION,
  /** All stop. A restored voter and those that fell behind start long before the newest. */
  FORK,
  /** All stop. The first member starts first, emptied and with {@code --found}. */
  REFOUND,
  /** F falls and rises, and nodes join and drain, during cuts, kills and restores within F. */
  VOTER_CHANGE,
  /** The victims are slow in one way of {@link Slowness}, and the next time in another. */
  SLOW_NODE,
  /** All stop, and every copy of the key index is deleted. */
  LOSE_INDEX,
  /** The nodes of a zone reach each other, and nobody else. */
  CUT_ZONE,
  PAUSE_ZONE,
  /** The nodes of a zone are killed and emptied, and start again only when the fault ends. */
  DESTROY_ZONE,
  /** One node reaches only its own zone for a while, and then that zone is destroyed. */
  STRAND,
  /** The victims are told to stop, and have ended. */
  STOP,
  /** The victims' links to all peers are held up for 700 ms of every 1,400. */
  FLAP,
  /** Six nodes are drained at once, or as many as leave three. They then join again together. */
  RESIZE;

  /** Whether its victims are the nodes of one zone, however many those are. */
  public boolean strikesZone() {
    return this == CUT_ZONE || this == PAUSE_ZONE || destroysZone();
  }

  boolean destroysZone() {
    return this == DESTROY_ZONE || this == STRAND;
  }

  /** Whether rows must be readable within five seconds during it too. */
  public boolean excusesNoDelay() {
    return this == SLOW_NODE;
  }

  /** Whether no call through a node that it spares should take long. */
  public boolean isOrdinary() {
    return switch (this) {
      case KILL, PAUSE, ISOLATE, STOP, FLAP, GROW, SHRINK, RESIZE -> true;
      default -> strikesZone() && this != STRAND;
    };
  }

  /** Whether a majority is left to serve. */
  public boolean sparesMajority() {
    return !leavesNoMajority() && !mayStopAll() && this != STALE_VOTE && this != FULL_ELECTION;
  }

  /** Whether the nodes that run must refuse, since they may lack what was acknowledged. */
  public boolean leavesNoMajority() {
    return this == NO_MAJORITY || this == FORK || this == REFOUND;
  }

  /** Whether no node at all may be there to take a connection. */
  public boolean mayStopAll() {
    return switch (this) {
      case KILL_ALL, POWER_LOSS_ALL, LOSE_INDEX, CHAOS, FORK, REFOUND -> true;
      default -> false;
    };
  }

  /** Whether a victim may rightly stop by itself. */
  boolean harmsDisk() {
    return this == FLIP_BITS || this == DELETE_FILES || this == FULL_DISK || this == FAILED_SYNC;
  }
}
