package winnow.query.exec.window;

/** Where the partition and the peer group of each row of one page lie. */
final class WindowLayout {
  final Pages pages;
  final WindowPage page;

  /** For each row, the first row of its partition, and the row after its last. */
  final long[] start;

  final long[] end;

  /** For each row, the number of its peer group, and of the first in its partition. */
  final long[] peer;

  final long[] firstPeer;

  WindowLayout(Pages pages, WindowPage page) {
    this.pages = pages;
    this.page = page;
    this.start = new long[page.size()];
    this.end = new long[page.size()];
    this.peer = new long[page.size()];
    this.firstPeer = new long[page.size()];
    for (int row = 0, number = pages.partitionOf(page.first()); row < size(); number++) {
      Pages.Partition partition = pages.partition(number);
      long next = pages.partition(number + 1).row();
      for (; row < size() && position(row) < next; row++) {
        start[row] = partition.row();
        end[row] = next;
        firstPeer[row] = partition.peer();
      }
    }
    for (int row : page.peerStarts()) {
      peer[row] = 1;
    }
    peer[0] += page.firstPeer() - 1;
    for (int row = 1; row < peer.length; row++) {
      peer[row] += peer[row - 1];
    }
  }

  int size() {
    return page.size();
  }

  /** A row's number among those of all pages. */
  long position(int row) {
    return page.first() + row;
  }

  /** For each row, the row this far after it, within or just after its partition. */
  long[] rowsAhead(long step) {
    long[] rows = new long[size()];
    for (int row = 0; row < rows.length; row++) {
      rows[row] = Math.min(Math.max(position(row) + step, start[row]), end[row]);
    }
    return rows;
  }

  /** As {@link #rowsAhead}, for the start of the peer group this far after the row's own. */
  long[] peersAhead(long step) {
    long[] rows = pages.startsOfPeers(peer, step);
    for (int row = 0; row < rows.length; row++) {
      rows[row] = Math.min(Math.max(rows[row], start[row]), end[row]);
    }
    return rows;
  }
}
