package winnow.index;

import java.util.Arrays;

/** The blocks of the key log that one fingerprint nominates, named by their first pages. */
final class Pages {
  private int[] pages = new int[8];
  private int count;

  void clear() {
    count = 0;
  }

  void add(int page) {
    if (count == pages.length) {
      pages = Arrays.copyOf(pages, count * 2);
    }
    pages[count++] = page;
  }

  int count() {
    return count;
  }

  int get(int index) {
    return pages[index];
  }
}
