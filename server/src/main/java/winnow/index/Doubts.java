package winnow.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.row.BytesColumn;

/** Rows whose fingerprints the index has, and the raw rows whose keys will settle them. */
public final class Doubts {
  /** Rows of one extent, by ascending offset. */
  public record Ask(long table, long extent, int[] offsets) {}

  /**
   * The answer to an {@link Ask}: no keys if its table was dropped.
   *
   * @param seqs the rows' numbers, for a look-up only
   */
  public record Keys(BytesColumn keys, long[] seqs) {}

  final Groups groups;
  final long[] seqs;
  final int[] groupOf;
  final int[] addressOf;
  int count;

  private final List<Ask> asks = new ArrayList<>();
  private int[] sorted = new int[0];
  private int[] askOf = new int[0];
  private int[] rowOf = new int[0];

  Doubts(Groups groups, int capacity) {
    this.groups = groups;
    seqs = new long[capacity];
    groupOf = new int[capacity];
    addressOf = new int[capacity];
  }

  public List<Ask> asks() {
    return asks;
  }

  /** The winner of a looked-up key, by its position among the keys that were nominated. */
  public @Nullable Winner winner(int position, long table, BytesColumn keys, List<Keys> answers) {
    int at = match(groupOf[position], table, keys, position, answers);
    if (at < 0) {
      return null;
    }
    Ask ask = asks.get(askOf[at]);
    return new Winner(answers.get(askOf[at]).seqs[rowOf[at]], ask.extent, ask.offsets[rowOf[at]]);
  }

  void add(long seq, int group, int address) {
    seqs[count] = seq;
    groupOf[count] = group;
    addressOf[count++] = address;
  }

  /** Works out the asks: for the doubted rows themselves, and for all of their groups' winners. */
  Doubts seal(Addresses addresses) {
    IntStream.Builder all = IntStream.builder();
    boolean[] listed = new boolean[groups.count()];
    for (int i = 0; i < count; i++) {
      if (addressOf[i] != 0) {
        all.add(addressOf[i]);
      }
      int group = groupOf[i];
      if (group != Groups.NONE && !listed[group]) {
        listed[group] = true;
        for (int link = groups.first(group); link != Groups.NONE; link = groups.next(link)) {
          all.add(groups.address(link));
        }
      }
    }
    sorted = all.build().toArray();
    Arrays.sort(sorted);
    int distinct = 0;
    for (int address : sorted) {
      if (distinct == 0 || sorted[distinct - 1] != address) {
        sorted[distinct++] = address;
      }
    }
    sorted = Arrays.copyOf(sorted, distinct);
    gatherByExtent(addresses);
    return this;
  }

  /** Whether a winner of the doubted row's group has its table and its full key bytes. */
  boolean repeats(int doubt, List<Keys> answers) {
    int at = Arrays.binarySearch(sorted, addressOf[doubt]);
    BytesColumn keys = answers.get(askOf[at]).keys;
    return keys.size() > 0
        && match(groupOf[doubt], asks.get(askOf[at]).table, keys, rowOf[at], answers) >= 0;
  }

  private int match(int group, long table, BytesColumn keys, int row, List<Keys> answers) {
    int link = group == Groups.NONE ? Groups.NONE : groups.first(group);
    for (; link != Groups.NONE; link = groups.next(link)) {
      int at = Arrays.binarySearch(sorted, groups.address(link));
      BytesColumn held = answers.get(askOf[at]).keys;
      if (asks.get(askOf[at]).table == table
          && held.size() > 0
          && Arrays.equals(
              keys.data(),
              keys.offsets()[row],
              keys.offsets()[row + 1],
              held.data(),
              held.offsets()[rowOf[at]],
              held.offsets()[rowOf[at] + 1])) {
        return at;
      }
    }
    return -1;
  }

  private void gatherByExtent(Addresses addresses) {
    askOf = new int[sorted.length];
    rowOf = new int[sorted.length];
    int[] offsets = new int[sorted.length];
    int[] sizes = new int[sorted.length];
    Map<Long, Integer> byExtent = new HashMap<>();
    List<Addresses.Window> firsts = new ArrayList<>();
    for (int at = 0; at < sorted.length; ) {
      Addresses.Window window = addresses.window(sorted[at]);
      int ask = byExtent.computeIfAbsent(window.extent(), _ -> firsts.size());
      if (ask == firsts.size()) {
        firsts.add(window);
      }
      for (int first = sorted[at];
          at < sorted.length && Addresses.shareWindow(first, sorted[at]);
          at++) {
        askOf[at] = ask;
        rowOf[at] = sizes[ask]++;
        offsets[at] = Addresses.offset(window, sorted[at]);
      }
    }
    for (Addresses.Window first : firsts) {
      asks.add(new Ask(first.table(), first.extent(), new int[sizes[asks.size()]]));
    }
    for (int at = 0; at < sorted.length; at++) {
      asks.get(askOf[at]).offsets[rowOf[at]] = offsets[at];
    }
  }
}
