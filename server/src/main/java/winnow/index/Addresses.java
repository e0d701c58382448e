package winnow.index;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Row ids in the 27 bits that an {@link Entry} has for a page: 15 for a window of an extent, and 12
 * for the row in it. That is room for 134 million rows. One extent's addresses ascend with its
 * offsets.
 */
final class Addresses {
  record Window(long table, long extent, int firstOffset) {}

  private static final int ROW_BITS = 12;
  private static final int ROW_MASK = (1 << ROW_BITS) - 1;

  private final List<Window> windows = new ArrayList<>();
  private final Map<Window, Integer> numbers = new HashMap<>();

  Addresses(List<Window> known) {
    known.forEach(this::numberOf);
  }

  synchronized List<Window> windows() {
    return List.copyOf(windows);
  }

  /** Puts the addresses of a piece's rows in the array. */
  synchronized void of(Piece piece, int[] into, int at) {
    int first = -1;
    int base = 0;
    for (int row = 0; row < piece.rows(); row++) {
      int offset = piece.offsets()[row];
      if ((offset & ~ROW_MASK) != first) {
        first = offset & ~ROW_MASK;
        base = numberOf(new Window(piece.table(), piece.extent(), first)) << ROW_BITS;
      }
      into[at + row] = base | (offset & ROW_MASK);
    }
  }

  synchronized Window window(int address) {
    return windows.get((address >>> ROW_BITS) - 1);
  }

  static boolean shareWindow(int address, int other) {
    return address >>> ROW_BITS == other >>> ROW_BITS;
  }

  static int offset(Window window, int address) {
    return window.firstOffset | (address & ROW_MASK);
  }

  private int numberOf(Window window) {
    Integer number = numbers.get(window);
    if (number == null) {
      if (windows.size() == Entry.MAX_PAGE >>> ROW_BITS) {
        throw new IllegalStateException("a fingerprint index has run out of addresses");
      }
      windows.add(window);
      number = windows.size();
      numbers.put(window, number);
    }
    return number;
  }
}
