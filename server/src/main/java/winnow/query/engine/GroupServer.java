package winnow.query.engine;

import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.base.row.Batch;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.query.engine.kept.GroupMerge;
import winnow.query.engine.kept.GroupMessages;
import winnow.query.engine.kept.GroupPositions;
import winnow.query.engine.kept.GroupRun;
import winnow.query.engine.kept.KeptLayout;
import winnow.query.engine.kept.RunStack;
import winnow.query.exec.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.read.Fragment;

/** Answers coordinators from the groups that this node keeps. */
final class GroupServer {
  /** A read that is not used for so long is closed. Its coordinator can open another. */
  private static final long IDLE_MILLIS = 60_000;

  private record OpenRead(
      KeptLayout layout,
      RunStack.Pinned pinned,
      GroupMessages.Open asked,
      long[] ranges,
      long usedMillis) {}

  private final Host host;
  private final Ledger ledger;
  private final KeeperWork work;
  private final GroupKeeping keeping;
  private final Counter opened;
  private final Map<Long, OpenRead> reads = new ConcurrentHashMap<>();

  /** It starts at random, so that no read of an earlier process is taken for one of these. */
  private final AtomicLong lastRead;

  private GroupServer(Host host, Queries.Shared shared) {
    this.host = host;
    ledger = shared.ledger();
    work = new KeeperWork(shared);
    keeping = new GroupKeeping(host, shared, work);
    opened = host.meters().counter("winnow.query.groups.reads");
    lastRead = new AtomicLong(host.random().nextLong());
  }

  static void start(Host host, Queries.Shared shared) {
    GroupServer server = new GroupServer(host, shared);
    Loop loop = host.loop("groups");
    Network network = host.network();
    network.serve(
        GroupMessages.Open.class,
        loop,
        (_, open) -> KeeperWork.inBackground(() -> server.open(open)));
    network.serve(
        GroupMessages.Fetch.class,
        loop,
        (_, fetch) -> KeeperWork.inBackground(() -> server.fetch(fetch)));
    network.serve(
        GroupMessages.Measure.class,
        loop,
        (_, _) ->
            KeeperWork.inBackground(() -> new GroupMessages.Measured(server.keeping.describe())));
    network.listen(GroupMessages.Close.class, loop, (_, close) -> server.close(close.read()));
    loop.every(IDLE_MILLIS, server::closeIdle);
    server.keeping.start(loop);
  }

  private GroupMessages.Opened open(GroupMessages.Open open) {
    KeptGroups groups = keeping.find(open);
    if (groups == null || open.wanted() == null) {
      throw new WinnowException(SqlState.UNAVAILABLE, "this node does not keep those groups");
    }
    long wanted = open.page().bindings().watermark();
    KeptRows.stateAt(ledger, wanted);
    try (RunStack.Pinned pinned = groups.pin(open)) {
      opened.increment();
      long[] ranges = open.wanted().ranges(pinned.runs());
      OpenRead read = new OpenRead(groups.layout(), pinned, open, ranges, host.nowMillis());
      long[] ends = GroupRun.pageEnds(pinned.runs(), ranges);
      if (ends.length == 1) {
        List<Batch> rows = page(read, ranges);
        if (rows.stream().mapToLong(Vectors::heapBytes).sum() <= GroupMessages.SMALL_PAGE_BYTES) {
          return new GroupMessages.Opened(pinned.watermark(), rows, 0, new long[0]);
        }
      }
      long id = lastRead.incrementAndGet();
      reads.put(id, used(read));
      return new GroupMessages.Opened(pinned.watermark(), List.of(), id, ends);
    }
  }

  /** The same read with its runs pinned once more. */
  private OpenRead used(OpenRead read) {
    read.pinned.runs().forEach(GroupRun::retain);
    return new OpenRead(read.layout, read.pinned, read.asked, read.ranges, host.nowMillis());
  }

  private GroupMessages.Fetched fetch(GroupMessages.Fetch fetch) {
    OpenRead read = reads.computeIfPresent(fetch.read(), (_, open) -> used(open));
    if (read == null) {
      throw new WinnowException(SqlState.UNAVAILABLE, "the read of kept groups has been closed");
    }
    try (RunStack.Pinned _ = read.pinned) {
      return new GroupMessages.Fetched(
          page(read, GroupPositions.within(read.ranges, fetch.from(), fetch.to())));
    }
  }

  private List<Batch> page(OpenRead read, long[] ranges) {
    Fragment page = read.asked.page();
    return work.run(
        KeeperWork.Sort.PAGE,
        page.bindings(),
        query -> {
          Batch merged =
              new GroupMerge(read.layout, query.execution()).read(read.pinned.runs(), ranges);
          return Pulled.all(query.execution().run(page.plan(), _ -> Streams.of(merged)));
        });
  }

  private void close(long id) {
    OpenRead read = reads.remove(id);
    if (read != null) {
      read.pinned.close();
    }
  }

  private void closeIdle() {
    reads.forEach(
        (id, read) -> {
          if (host.nowMillis() - read.usedMillis >= IDLE_MILLIS) {
            close(id);
          }
        });
  }
}
