package winnow.cluster.ledger;

import java.util.List;
import org.pcollections.TreePVector;

/**
 * The latest {@link Stamp}s. Older ones are in pages on the voters' disks, so the state stays
 * small. Only the last stamp ever changes, and it answers for no time until another follows it.
 *
 * @param pages how many have left the state
 */
public record Timeline(long pages, List<Stamp> recent) {
  static final Timeline EMPTY = new Timeline(0, List.of());

  /** How long one stamp may go on taking in entries, and so the precision of all times. */
  public static final long GRAIN_MILLIS = 250;

  /** No later stamp can have an earlier time. */
  public long clockMillis() {
    return recent.isEmpty() ? Long.MIN_VALUE : recent.getLast().lastMillis();
  }

  Timeline afterCut(long wallMillis, long firstSeq, Order order, boolean joint) {
    long millis = Math.max(wallMillis, clockMillis());
    long endSeq = order.numbered();
    Stamp last = recent.isEmpty() ? null : recent.getLast();
    if (last == null
        || millis - last.firstMillis() >= GRAIN_MILLIS
        || last.endSeq() != firstSeq
        || joint
        || (last.joint() && endSeq > firstSeq)) {
      return plus(new Stamp(millis, millis, firstSeq, endSeq, order.watermark(), joint));
    }
    Stamp grown =
        new Stamp(
            last.firstMillis(), millis, last.firstSeq(), endSeq, order.watermark(), last.joint());
    return new Timeline(pages, TreePVector.from(recent).with(recent.size() - 1, grown));
  }

  Timeline plus(Stamp stamp) {
    return new Timeline(pages, TreePVector.from(recent).plus(stamp));
  }
}
