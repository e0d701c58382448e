package winnow.rows.store;

import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Callbacks;
import winnow.base.host.DiskCalls;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskRoom;
import winnow.base.host.DiskRoom.Use;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Setting;
import winnow.base.host.Shortage;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Member.Lack;
import winnow.cluster.ledger.MemberCommand;

/**
 * Decides whether this node takes new copies, and keeps the ledger told. It stops while some space
 * is left, because the ledger and the key index share the disk. Safe from any thread.
 */
public final class DiskHealth {
  private static final Logger LOG = LoggerFactory.getLogger(DiskHealth.class);
  private static final long CHECK_MILLIS = 1_000;
  private static final long PROBE_AFTER_MILLIS = 10_000;

  private static final int PROBE_BYTES = 4096;
  private static final long SLOW_APPEND_MILLIS = 100;
  private static final int APPENDS_REMEMBERED = 8;

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;
  private final DiskRoom room;
  private final DiskRoom.Refusal refusedCopy;
  private volatile boolean full;
  private volatile boolean failing;
  private volatile boolean restoring;
  private volatile long failedMillis;
  private volatile long usualAppendMillis;
  private volatile long lastAppendMillis;

  /** How many probes in a row have failed although there was space. */
  private long failedProbes;

  private boolean proposing;

  private DiskHealth(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    this.loop = host.loop("disk-health");
    this.room = host.room();
    this.refusedCopy = room.new Refusal();
  }

  static DiskHealth start(Host host, Ledger ledger) {
    DiskHealth health = new DiskHealth(host, ledger);
    health.measure();
    health.loop.every(CHECK_MILLIS, health::check);
    host.disk()
        .calls()
        .ifPresent(calls -> host.loop("disk-watch").every(CHECK_MILLIS, () -> health.watch(calls)));
    return health;
  }

  /** For files of rows. It also refuses while the disk is failing. */
  public DiskClaim claim(Use use) {
    return bytes -> reserve(use, bytes);
  }

  private void reserve(Use use, long bytes) {
    update(() -> room.noteWritten(bytes));
    boolean allowed = room.allows(use);
    if (!allowed && use == Use.COPY) {
      // With a margin, or the drafts that are now given up would seem to make room.
      refusedCopy.note(use, room.keptBytes(use) / 3, host.nowMillis());
    }
    if (!allowed || failing) {
      throw new WinnowException(
          SqlState.IO_ERROR,
          "the disk of node " + ledger.self() + (allowed ? " is failing" : " is full"));
    }
  }

  public DiskRoom room() {
    return room;
  }

  /** Notes that an append which arrived then is now durable. A lost update does no harm. */
  void appended(long arrivalMillis) {
    long now = host.nowMillis();
    long usual = usualAppendMillis;
    usualAppendMillis = usual + (now - arrivalMillis - usual) / APPENDS_REMEMBERED;
    lastAppendMillis = now;
  }

  /** Whether feeds are waiting for this node's disk or cores, so that copying should give way. */
  boolean delaysFeeds() {
    return usualAppendMillis >= SLOW_APPEND_MILLIS
        && host.nowMillis() - lastAppendMillis < CHECK_MILLIS;
  }

  /** Says that a write or an fsync failed. A shortage is not the disk's fault. */
  public void failed(RuntimeException failure) {
    if (Shortage.caused(failure)) {
      LOG.warn("A write has to be tried again: {}", failure.getMessage());
      return;
    }
    failedMillis = host.nowMillis();
    if (!failing) {
      failing = true;
      LOG.error("Taking no rows until the disk works again", failure);
      loop.execute(this::publish);
    }
  }

  /** Says whether the node is fetching rows that it should have had when it started. */
  public void setRestoring(boolean lacksRows) {
    restoring = lacksRows;
    loop.execute(this::publish);
  }

  /** Whether it has room for rows, and has just taken a synced write. */
  public boolean works() {
    if (full || failing) {
      return false;
    }
    try {
      probe();
      return true;
    } catch (UncheckedIOException failure) {
      failed(failure);
      return false;
    }
  }

  private void probe() {
    String file = Draft.FOLDER + "/probe";
    host.disk().replace(file, new byte[PROBE_BYTES]);
    host.disk().delete(file);
  }

  private void measure() {
    update(room::measure);
  }

  private void update(Runnable measuring) {
    try {
      measuring.run();
      boolean nowFull = !room.allows(Use.ROWS);
      if (nowFull && !full) {
        LOG.error(
            "Taking no rows until {} MB of the disk are free", room.keptBytes(Use.ROWS) >> 20);
        loop.execute(this::check);
      }
      full = nowFull;
    } catch (UncheckedIOException failure) {
      failed(failure);
    }
  }

  private void check() {
    if (failing && host.nowMillis() - failedMillis >= PROBE_AFTER_MILLIS) {
      try {
        probe();
        failing = false;
        failedProbes = 0;
        LOG.info("The disk works again");
      } catch (UncheckedIOException failure) {
        failedProbes = full || ExtentFiles.isLackOfSpace(failure) ? 0 : failedProbes + 1;
        failed(failure);
      }
    }
    measure();
    publish();
  }

  /** On a loop that never waits for the disk. One that seems hung still takes rows. */
  private void watch(DiskCalls calls) {
    boolean wasHung = calls.seemHung();
    calls.look();
    boolean nowHung = calls.seemHung();
    if (nowHung && !wasHung) {
      LOG.error(
          "The disk has not answered a call for {} s",
          DiskCalls.LOOKS_UNTIL_HUNG * CHECK_MILLIS / 1000);
    } else if (wasHung && !nowHung) {
      LOG.info("The disk answers again");
    }
  }

  private void publish() {
    Member self = ledger.state().cluster().member(ledger.self());
    boolean writable = !full && !failing && !restoring;
    Lack lack = lack();
    boolean broken =
        failedProbes * PROBE_AFTER_MILLIS > host.settings().getLong(Setting.REPAIR_DOWN_MILLIS);
    if (proposing || self == null || self.phase() == Member.Phase.RETIRED) {
      return;
    }
    if (self.diskBroken() != broken) {
      propose(new MemberCommand.SetDiskBroken(self.id(), broken));
    } else if (self.lack() != lack) {
      propose(new MemberCommand.SetLack(self.id(), lack));
    } else if (self.writable() != writable) {
      propose(new MemberCommand.SetWritable(self.id(), writable));
    }
  }

  private @Nullable Lack lack() {
    if (full) {
      if (failing || !room.allows(Use.MARKER)) {
        return Lack.ANYTHING;
      }
      return room.allows(Use.KEYS) ? Lack.ROWS : Lack.KEYS;
    }
    if (!room.allows(Use.COPY) || refusedCopy.stands(host.nowMillis())) {
      return Lack.COPIES;
    }
    return room.refusesKeyRanges(host.nowMillis()) ? Lack.KEY_RANGES : null;
  }

  private void propose(MemberCommand change) {
    proposing = true;
    Callbacks.on(
        loop,
        ledger.propose(change),
        _ -> {
          proposing = false;
          publish();
        },
        _ -> proposing = false);
  }
}
