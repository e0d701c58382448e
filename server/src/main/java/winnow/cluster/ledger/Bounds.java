package winnow.cluster.ledger;

import winnow.cluster.ledger.catalog.TimeSpan;

/** What some segments' ids, sequence numbers and winners' times lie within. */
public record Bounds(long firstId, long lastId, long firstSeq, long endSeq, TimeSpan times) {
  static Bounds of(Frozen segment) {
    return new Bounds(
        segment.id(), segment.id(), segment.firstSeq(), segment.endSeq(), segment.times());
  }

  Bounds plus(Bounds other) {
    return new Bounds(
        Math.min(firstId, other.firstId),
        Math.max(lastId, other.lastId),
        Math.min(firstSeq, other.firstSeq),
        Math.max(endSeq, other.endSeq),
        times.plus(other.times));
  }

  boolean spans(long id) {
    return firstId <= id && id <= lastId;
  }

  boolean overlaps(long from, long to) {
    return firstSeq < to && from < endSeq && from < to;
  }
}
