package winnow.sim;

import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Member;

/** A simulated machine: an address and a disk, which outlive the processes that run on it. */
public final class SimNode {
  private static final int ZONES = 3;

  private final World world;
  private final Member.Place place;
  private SimDisk disk;
  private int id;
  private double slowness;
  private long linkMillis;

  private @Nullable SimHost host;
  private @Nullable SimLedger ledger;

  SimNode(World world, int position) {
    this.world = world;
    String name = "n" + position;
    this.place = new Member.Place(name + ":1", name + ":2", name + ":3", "z" + position % ZONES);
    this.disk = new SimDisk(world.random().split());
  }

  /** Its member id, which changes when it is wiped. */
  public int id() {
    return id;
  }

  /** How long its work takes, where 1 is a usual core. At 0, as at first, work takes no time. */
  double slowness() {
    return slowness;
  }

  void setSlowness(double changed) {
    slowness = changed;
  }

  /** How much longer each message to or from it takes. */
  long linkMillis() {
    return linkMillis;
  }

  public void setLinkMillis(long changed) {
    linkMillis = changed;
  }

  /** Pauses it again and again, for this long in all. */
  void stutter(long pauseMillis, long runMillis, long forMillis) {
    for (long at = 0; at < forMillis; at += pauseMillis + runMillis) {
      world.after(at, () -> pause(pauseMillis));
    }
  }

  public SimDisk disk() {
    return disk;
  }

  public boolean isRunning() {
    return host != null && host.isAlive();
  }

  /** Whether it is running and not paused. */
  public boolean isResponsive() {
    return host != null && host.isAlive() && !host.isPaused();
  }

  /** The host of the current or last process. */
  public SimHost host() {
    return Objects.requireNonNull(host);
  }

  public Ledger ledger() {
    return Objects.requireNonNull(ledger);
  }

  public void start() {
    if (isRunning()) {
      return;
    }
    SimHost started = new SimHost(world, this);
    SimLedger follower = new SimLedger(world, started);
    host = started;
    ledger = follower;
    try {
      started.run(() -> world.startServices(started, follower));
    } catch (UncheckedIOException unusableDisk) {
      if (!disk.isFailing()) {
        throw unusableDisk;
      }
      kill();
    }
  }

  /** Ends the process. What it wrote stays, synced or not. */
  public void kill() {
    host().end();
  }

  /** Cuts the power: the process ends, and what was not synced may be lost or torn. */
  public void crash() {
    kill();
    disk.losePower();
  }

  public void pause(long millis) {
    host().pause(millis);
  }

  /** Replaces the machine by an empty one, which joins as a new member when it starts. */
  public void wipe() {
    kill();
    disk = new SimDisk(world.random().split());
    join(false);
  }

  /** Ends the process and puts back a {@link SimDisk#copy} taken from this member. */
  public void restore(SimDisk older) {
    kill();
    disk = older.copy();
  }

  String address() {
    return place.link();
  }

  void join(boolean awaitsActivation) {
    id = world.consensus().admit(place, awaitsActivation);
  }

  @Override
  public String toString() {
    return "node " + id;
  }
}
