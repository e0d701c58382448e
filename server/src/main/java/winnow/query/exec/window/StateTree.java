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
    for (int node = leaves - 1; node > 0; node--) {
      calculator.combine(firstGroup + node, firstGroup + 2 * node);
      calculator.combine(firstGroup + node, firstGroup + 2 * node + 1);
    }
  }

  /** Merges leaves {@code [from, to)} into a group, in their order. */
  void addTo(int group, int from, int to) {
    addNodes(group, from + leaves, to + leaves);
  }

  private void addNodes(int group, int low, int high) {
    if (low < high) {
      if (low % 2 == 1) {
        calculator.combine(group, firstGroup + low);
      }
      addNodes(group, (low + 1) / 2, high / 2);
      if (high % 2 == 1) {
        calculator.combine(group, firstGroup + high - 1);
      }
    }
  }
}
