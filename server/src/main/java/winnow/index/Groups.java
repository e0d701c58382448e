package winnow.index;

import java.util.Arrays;

/** Some distinct fingerprints, and for each a chain of the winners that have it. */
final class Groups {
  static final int NONE = -1;

  private final int[] slots;
  private final long[] fingerprints;
  private final int[] heads;
  private int count;
  private int[] addresses = new int[16];
  private int[] nexts = new int[16];
  private int links;

  Groups(int capacity) {
    int sparse = Math.clamp(64L * capacity, 1, 1 << 14);
    slots = new int[Integer.highestOneBit(Math.max(sparse, 4 * capacity))];
    fingerprints = new long[capacity];
    heads = new int[capacity];
    Arrays.fill(heads, NONE);
  }

  int count() {
    return count;
  }

  long fingerprint(int group) {
    return fingerprints[group];
  }

  int add(long fingerprint) {
    int slot = slot(fingerprint);
    if (slots[slot] == 0) {
      fingerprints[count] = fingerprint;
      slots[slot] = ++count;
    }
    return slots[slot] - 1;
  }

  int find(long fingerprint) {
    return slots[slot(fingerprint)] - 1;
  }

  void link(int group, int address) {
    if (links == addresses.length) {
      addresses = Arrays.copyOf(addresses, links * 2);
      nexts = Arrays.copyOf(nexts, links * 2);
    }
    addresses[links] = address;
    nexts[links] = heads[group];
    heads[group] = links++;
  }

  int first(int group) {
    return heads[group];
  }

  int next(int link) {
    return nexts[link];
  }

  int address(int link) {
    return addresses[link];
  }

  boolean has(int group, int address) {
    int link = first(group);
    while (link != NONE && address(link) != address) {
      link = next(link);
    }
    return link != NONE;
  }

  private int slot(long fingerprint) {
    int slot = (int) (fingerprint * 0x9E3779B97F4A7C15L >>> 40) & (slots.length - 1);
    while (slots[slot] != 0 && fingerprints[slots[slot] - 1] != fingerprint) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }
}
