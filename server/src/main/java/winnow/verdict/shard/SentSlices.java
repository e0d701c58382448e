package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import winnow.cluster.ledger.Round;
import winnow.verdict.shard.Messages.KeyReceipt;

/** Which corners this node has handed its slices of one round to, and what became of them. */
final class SentSlices {
  /** Keys that never arrive may be too large to send. Their shards then ask for them. */
  private static final int MOST_LOSSES = 4;

  /** One slice's keys for one column. */
  static final class Item {
    final int slice;
    final Addressees to;
    int corner;

    /** Whether it is on its way or has arrived, and is not still being read from the log. */
    private boolean sent;

    private boolean received;
    private boolean lost;
    private int losses;

    private Item(int slice, Addressees to) {
      this.slice = slice;
      this.to = to;
    }

    void sentTo(int node) {
      corner = node;
      sent = true;
    }
  }

  final Round round;
  final KeyLayout layout;
  private final List<Addressees> addressees;
  private final BitSet slices = new BitSet();
  private final List<Item> items = new ArrayList<>();

  SentSlices(Round round, KeyLayout layout, List<Addressees> addressees) {
    this.round = round;
    this.layout = layout;
    this.addressees = addressees;
  }

  boolean has(int slice) {
    return slices.get(slice);
  }

  /** Returns all the items of these slices, in place of any that they had. */
  List<Item> add(List<Integer> more) {
    List<Item> added = new ArrayList<>();
    for (int slice : more) {
      if (has(slice)) {
        items.removeIf(item -> item.slice == slice);
      }
      slices.set(slice);
      addressees.forEach(to -> added.add(new Item(slice, to)));
    }
    items.addAll(added);
    return added;
  }

  /** By corner, what has been sent and is not known to have been passed on. */
  Map<Integer, List<Item>> byCorner() {
    Map<Integer, List<Item>> byCorner = new TreeMap<>();
    for (Item item : items) {
      if (item.sent && !item.received) {
        byCorner.computeIfAbsent(item.corner, _ -> new ArrayList<>()).add(item);
      }
    }
    return byCorner;
  }

  /** Takes a corner's answer to a question that was sent after these items. */
  void check(List<Item> asked, KeyReceipt receipt) {
    for (Item item : asked) {
      item.lost = receipt.lacks(round.number(), item.slice);
      item.received = !item.lost && receipt.passedOn(round.number());
    }
  }

  /** Returns new items in place of those that were lost, or whose corner has failed them. */
  List<Item> renew(Predicate<Item> stranded) {
    List<Item> renewed = new ArrayList<>();
    items.replaceAll(
        item -> {
          if (!item.sent || !(item.lost ? item.losses < MOST_LOSSES : stranded.test(item))) {
            return item;
          }
          Item again = new Item(item.slice, item.to);
          again.losses = item.losses + (item.lost ? 1 : 0);
          renewed.add(again);
          return again;
        });
    return renewed;
  }
}
