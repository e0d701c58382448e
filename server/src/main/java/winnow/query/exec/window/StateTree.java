package winnow.query.exec.window;

import winnow.query.exec.aggregate.Calculator;

/**
 * A tree of partial states over some leaves, from which the state of any run of leaves is put
 * together in a few steps. It lives in a calculator's groups, from one on.
 */
record StateTree(Calculator calculator, int firstGroup, int leaves) {
  /** The group that holds a leaf's state. */
  int leaf(int number) {
    return firstGroup + leaves + number;
  }

  /** Computes the inner nodes, once the leaves are filled. */
  void build() {
    for (int node = 2 * leaves - 1; node > 1; node--) {
      calculator.combine(firstGroup + node / 2, firstGroup + node);
    }
  }

  /** Merges leaves {@code [from, to)} into a group. */
  void addTo(int group, int from, int to) {
    for (int low = from + leaves, high = to + leaves; low < high; low /= 2, high /= 2) {
      if (low % 2 == 1) {
        calculator.combine(group, firstGroup + low++);
      }
      if (high % 2 == 1) {
        calculator.combine(group, firstGroup + --high);
      }
    }
  }
}
