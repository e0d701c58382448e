package winnow.rows.ingest;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Callbacks;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.LedgerState;
import winnow.rows.ingest.LargeWrite.Portion;

/**
 * An extent that holds rows of one {@link LargeWrite} and no others, so that nobody waits behind
 * them. They are never reported by themselves. Until the write commits, the ledger knows of no rows
 * in it, and forgets it if it is closed.
 */
final class PrivateExtent implements Replication.Listener {
  private static final long UNOPENED = -1;
  private static final long RETRY_MILLIS = 50;

  /** Hears what happens to a write's extents. */
  interface Owner {
    /** It can take rows. */
    void opened();

    /** More rows are durable. */
    void progressed();

    /** Something failed that another try may mend. */
    void hindered(String obstacle);

    /** The rows cannot be read. */
    void refuse(WinnowException cause);
  }

  private final WriterContext context;
  private final Owner owner;
  private final List<Portion> portions;

  /** For each portion that has been asked for: its blocks, from their reading to their sending. */
  private final List<@Nullable List<byte[]>> read = new ArrayList<>();

  private List<Integer> holders = List.of();
  private @Nullable Replication replication;
  private long id = UNOPENED;
  private long openNotBeforeMillis;
  private boolean opening;
  private boolean stopped;
  private boolean lost;
  private int sent;
  private int durable;
  private int durableRows;

  /**
   * @param portions of one table and width
   * @param again whether another extent has failed to take them
   */
  PrivateExtent(WriterContext context, Owner owner, List<Portion> portions, boolean again) {
    this.context = context;
    this.owner = owner;
    this.portions = new ArrayList<>(portions);
    openNotBeforeMillis = context.host().nowMillis() + (again ? RETRY_MILLIS : 0);
  }

  long id() {
    return id;
  }

  Table table() {
    return portions.getFirst().table();
  }

  List<Portion> portions() {
    return portions;
  }

  int durableRows() {
    return durableRows;
  }

  boolean isDurable() {
    return durable == portions.size() && !lost;
  }

  /** Whether it waits for the ledger, its holders or the rows, and not only for its turn. */
  boolean isUnderWay() {
    return id == UNOPENED || durable < read.size();
  }

  long unreadCost() {
    return cost(read.size(), portions.size());
  }

  /** Whether this open extent is, or may turn out to be, this one. */
  boolean claims(Extent extent) {
    return opening
        ? extent.table() == table().id() && extent.writer() == context.ledger().self()
        : extent.id() == id && !lost;
  }

  /** Has the ledger open it, unless that is done or under way. False if holders are too few. */
  boolean open() {
    if (id != UNOPENED || opening || context.host().nowMillis() < openNotBeforeMillis) {
      return true;
    }
    holders = context.holders().choose(context.limits().rows());
    opening = !holders.isEmpty();
    if (opening) {
      var open = new ExtentCommand.Open(table().id(), context.ledger().self(), holders);
      Callbacks.on(context.loop(), context.ledger().propose(open), this::opened, this::notOpened);
    }
    return opening;
  }

  private void opened(long index) {
    opening = false;
    id = index;
    replication = new Replication(context, table().id(), id, holders, false, this);
    owner.opened();
  }

  private void notOpened(WinnowException failure) {
    opening = false;
    openNotBeforeMillis = context.host().nowMillis() + RETRY_MILLIS;
    owner.hindered(failure.getMessage());
  }

  /** Begins to read and send its next portion, and says whether there was one. */
  boolean sendNext() {
    int next = read.size();
    if (id == UNOPENED || stopped || next == portions.size()) {
      return false;
    }
    read.add(null);
    context.admission().lend(cost(next, next + 1));
    Callbacks.on(
        context.loop(),
        portions.get(next).blocks().get(),
        blocks -> send(next, blocks),
        failure -> {
          if (!stopped) {
            owner.refuse(failure);
          }
        });
    return true;
  }

  private void send(int portion, List<byte[]> blocks) {
    if (!stopped) {
      read.set(portion, blocks);
      while (sent < read.size() && read.get(sent) != null) {
        requireNonNull(read.set(sent++, null)).forEach(requireNonNull(replication)::add);
      }
      requireNonNull(replication).flush();
    }
  }

  @Override
  public void durable(int rows) {
    int before = durable;
    while (durable < sent && durableRows + portions.get(durable).rows() <= rows) {
      durableRows += portions.get(durable++).rows();
    }
    context.admission().takeBack(cost(before, durable));
    if (durable > before) {
      owner.progressed();
    }
  }

  /** What is durable stays, since sending it again would make a slow holder's load greater. */
  @Override
  public void failed(int holder, String reason) {
    stop();
    owner.hindered("node " + holder + " failed: " + reason);
  }

  /**
   * Looks for holders that lag, and gives it up if its rows may not be committed where they are.
   */
  void check(LedgerState state) {
    if (replication != null && !lost) {
      replication.blameLaggards();
      if (Extent.hasClosed(state, id) || !context.holders().areEnough(holders)) {
        close();
      } else if (!stopped && context.holders().lagsNeedlessly(holders)) {
        // A lagging holder's copies count, so only the rest of the rows move.
        stop();
      }
    }
  }

  /** Voids any commit that names it, unless that comes first. The writer's sweep insists. */
  void close() {
    stop();
    if (!lost) {
      lost = true;
      var _ = context.ledger().propose(new ExtentCommand.Close(id));
    }
  }

  /** Sends nothing more. */
  void stop() {
    if (!stopped) {
      stopped = true;
      context.admission().takeBack(cost(durable, read.size()));
      read.subList(durable, read.size()).clear();
      if (replication != null) {
        replication.stop();
      }
    }
  }

  /** Takes back the portions that need another extent. If that is all of them, it has ended. */
  List<Portion> withdraw() {
    if (!stopped) {
      return List.of();
    }
    List<Portion> tail = portions.subList(lost ? 0 : durable, portions.size());
    List<Portion> withdrawn = List.copyOf(tail);
    tail.clear();
    return withdrawn;
  }

  private long cost(int from, int to) {
    long cost = 0;
    for (int at = from; at < to; at++) {
      cost += Math.max(LargeWrites.LEAST_PORTION_COST, portions.get(at).bytes());
    }
    return cost;
  }
}
