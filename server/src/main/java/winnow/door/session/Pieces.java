package winnow.door.session;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import winnow.base.row.Table;
import winnow.door.session.PendingRows.Chunk;

/**
 * Cuts a large transaction into pieces. Those up to any one hold the transaction's first rows, in
 * the order of its statements over all tables, and none ends inside a small statement. A piece ends
 * where a table's rows gain columns, since a write's rows all take the width of its widest.
 */
final class Pieces {
  static final long BYTES = 2 << 20;

  /** A small statement, with room for what its chunks take beyond their values. */
  private static final long UNDIVIDED_BYTES = RowCommit.ATOMIC_BYTES + (1 << 20);

  private record Placed(Table table, Chunk chunk) {}

  private final List<Placed> order = new ArrayList<>();
  private final Set<Long> wideningTurns = new HashSet<>();
  private final long keptBytes;
  private final int firstKept;
  private final boolean mixesTables;
  private long bytesLeft;
  private int next;

  /**
   * @param keptBytes the most that may be left for {@link #rest}
   */
  Pieces(Map<Table, List<Chunk>> tables, long keptBytes) {
    this.keptBytes = keptBytes;
    tables.forEach(
        (table, chunks) -> {
          chunks.forEach(chunk -> order.add(new Placed(table, chunk)));
          bytesLeft += RowCommit.bytes(chunks);
          for (int at = 1; at < chunks.size(); at++) {
            if (chunks.get(at).columns() > chunks.get(at - 1).columns()) {
              wideningTurns.add(chunks.get(at).turn());
            }
          }
        });
    order.sort(Comparator.comparingLong(placed -> placed.chunk.turn()));
    mixesTables =
        IntStream.range(1, order.size()).filter(this::changesTable).count()
            > PendingRows.MOST_PARTINGS;
    firstKept = firstWithFewNulls();
  }

  boolean hasNext() {
    return bytesLeft > keptBytes || next < firstKept;
  }

  Map<Table, List<Chunk>> next(long maxRows) {
    int start = next;
    long bytes = 0;
    long rows = 0;
    do {
      for (int end = undividedEnd(next); next < end; next++) {
        bytes += chunk(next).bytes();
        bytesLeft -= chunk(next).bytes();
        rows += chunk(next).rows();
      }
    } while (hasNext() && bytes < BYTES && rows < maxRows && !partsAt(next));
    return byTable(start, next);
  }

  /** The rows that no piece has taken. */
  Map<Table, List<Chunk>> rest() {
    return byTable(next, order.size());
  }

  private boolean partsAt(int at) {
    return (!mixesTables && changesTable(at)) || wideningTurns.contains(chunk(at).turn());
  }

  /** The first chunk from which the rest can be one write without very many added NULLs. */
  private int firstWithFewNulls() {
    Map<Long, Integer> widest = new HashMap<>();
    long addedBytes = 0;
    for (int at = order.size() - 1; at >= 0; at--) {
      Chunk chunk = chunk(at);
      addedBytes +=
          chunk.addedBytes(widest.merge(order.get(at).table.id(), chunk.columns(), Math::max));
      if (addedBytes > RowCommit.ATOMIC_BYTES) {
        return at + 1;
      }
    }
    return 0;
  }

  private int undividedEnd(int start) {
    int turnEnd = start + 1;
    while (turnEnd < order.size() && chunk(turnEnd).turn() == chunk(start).turn()) {
      turnEnd++;
    }
    // A piece that begins inside a statement begins inside a large one.
    if (chunk(start).continues()) {
      return turnEnd;
    }
    int end = turnEnd;
    for (long bytes = 0; end < order.size() && chunk(end).continues(); end++) {
      bytes += chunk(end).bytes();
      if (bytes > UNDIVIDED_BYTES) {
        return turnEnd;
      }
    }
    return end;
  }

  private Map<Table, List<Chunk>> byTable(int from, int to) {
    Map<Table, List<Chunk>> tables = new LinkedHashMap<>();
    for (Placed placed : order.subList(from, to)) {
      tables.computeIfAbsent(placed.table, _ -> new ArrayList<>()).add(placed.chunk);
    }
    return tables;
  }

  private boolean changesTable(int at) {
    return order.get(at).table.id() != order.get(at - 1).table.id();
  }

  private Chunk chunk(int at) {
    return order.get(at).chunk;
  }
}
