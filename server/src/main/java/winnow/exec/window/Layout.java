package winnow.exec.window;

import winnow.exec.vector.Order;
import winnow.row.Batch;

/** Sorted rows that make up whole partitions, and where their partitions and peer groups lie. */
final class Layout {
  final Batch rows;

  /** For each row, the first row of its partition, and the row after its last. */
  final int[] start;

  final int[] end;

  /** For each row, the number of its peer group, counted over all partitions. */
  final int[] peer;

  /** The first row of each peer group, and then the number of rows. */
  final int[] peerStart;

  Layout(Batch rows, Batch partitionKeys, Order partitions, Batch orderKeys, Order order) {
    int count = rows.rows();
    this.rows = rows;
    this.start = new int[count];
    this.end = new int[count];
    this.peer = new int[count];
    this.peerStart = new int[count + 1];
    int peers = 0;
    for (int row = 0; row < count; row++) {
      boolean opens =
          row == 0 || partitions.compare(partitionKeys, row - 1, partitionKeys, row) != 0;
      start[row] = opens ? row : start[row - 1];
      if (opens || order.compare(orderKeys, row - 1, orderKeys, row) != 0) {
        peerStart[peers++] = row;
      }
      peer[row] = peers - 1;
    }
    peerStart[peers] = count;
    for (int row = count - 1; row >= 0; row--) {
      end[row] = row + 1 < count && start[row + 1] == start[row] ? end[row + 1] : row + 1;
    }
  }

  int size() {
    return rows.rows();
  }
}
