package winnow.cluster.ledger.old;

import com.google.common.collect.Maps;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.pcollections.TreePMap;
import winnow.base.row.SeqMap;
import winnow.base.wire.Former;
import winnow.base.wire.OldFormat;
import winnow.cluster.ledger.Barriers;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Extents;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Order;
import winnow.cluster.ledger.Seats;
import winnow.cluster.ledger.Timeline;
import winnow.cluster.ledger.WatermarkObservation;
import winnow.cluster.ledger.catalog.Catalog;

/** The forms in which earlier releases stored parts of the ledger. Each ends with its number. */
final class OldForms {
  private static final String ANNEX_PROPERTY = "annex/1";
  private static final OldFormat<Annex> ANNEX = new OldFormat<>("annex", 1, Annex.class);

  private OldForms() {}

  /** Up to 0.5.0. From 0.4.0 on, a catalog property holds its {@link Annex}. */
  record LedgerState1(
      long index, Cluster cluster, Catalog catalog, Extents extents, Order order, KeyMap keyMap)
      implements Former<LedgerState> {
    @Override
    public LedgerState current() {
      String text = catalog.properties().get(ANNEX_PROPERTY);
      Annex annex =
          text == null
              ? new Annex(LedgerState.EMPTY.barriers(), LedgerState.EMPTY.timeline())
              : ANNEX.decode(Base64.getDecoder().decode(text));
      Catalog rest = catalog.withProperty(ANNEX_PROPERTY, null);
      return new LedgerState(
          index,
          cluster,
          rest,
          extents,
          order,
          keyMap,
          annex.barriers,
          annex.timeline,
          LedgerState.EMPTY.releases(),
          LedgerState.EMPTY.learnt(),
          LedgerState.EMPTY.viewSlices(),
          null,
          TreePMap.empty());
    }
  }

  record Annex(Barriers barriers, Timeline timeline) {}

  /** Up to 0.3.0. */
  record Cluster1(long id, long hashSeed, int chosenTolerance, TreePMap<Integer, Member> members)
      implements Former<Cluster> {
    @Override
    public Cluster current() {
      return new Cluster(id, hashSeed, chosenTolerance, members, Seats.NONE);
    }
  }

  /** Up to 0.5.0. */
  record Cluster2(Cluster1 rest, Seats seats) implements Former<Cluster> {
    @Override
    public Cluster current() {
      return rest.current().with(seats);
    }
  }

  /** Up to 0.3.0. */
  record Extents1(TreePMap<Long, Extent> unfrozen, Map<Long, Map<Long, Untimed>> frozen)
      implements Former<Extents> {
    @Override
    public Extents current() {
      return new Extents(
          unfrozen,
          Maps.transformValues(frozen, table -> Maps.transformValues(table, Untimed::segment)));
    }
  }

  record Untimed(
      long id,
      List<Integer> holders,
      int rows,
      int losers,
      long firstSeq,
      long endSeq,
      long checksum) {
    Frozen segment() {
      return new Frozen(id, holders, rows, losers, firstSeq, endSeq, checksum);
    }
  }

  record SeqMap1(int[] ends, long[] firstSeqs) implements Former<SeqMap> {
    @Override
    public SeqMap current() {
      return SeqMap.fromRuns(new SeqMap.Runs(ends, firstSeqs));
    }
  }

  /** Of 0.4.0. */
  record WatermarkObservation1(long watermark, long sinceMillis, long nowMillis)
      implements Former<WatermarkObservation> {
    @Override
    public WatermarkObservation current() {
      return new WatermarkObservation(watermark, sinceMillis, nowMillis);
    }
  }

  /** Of 0.5.0. */
  record WatermarkObservation2(WatermarkObservation1 rest, long stoodMillis)
      implements Former<WatermarkObservation> {
    @Override
    public WatermarkObservation current() {
      return new WatermarkObservation(
          rest.watermark, rest.sinceMillis, rest.nowMillis, stoodMillis);
    }
  }
}
