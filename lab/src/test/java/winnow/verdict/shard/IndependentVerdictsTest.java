package winnow.verdict.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.verdict.index.HashRange;
import winnow.verdict.index.KeyPiece;

class IndependentVerdictsTest {
  @Test
  void aRoundIsJudgedFromItsKeysAloneEvenAfterItIsCovered() {
    Court court = new Court(1, 1);
    long table = court.createTable("t");
    List<String> keys = List.of("a", "a", "b");
    court.number(table, List.of(keys));
    court.verify();
    LedgerState state = court.state();
    Extent log =
        state.extents().unfrozen().values().stream()
            .filter(one -> one.rows() > 0)
            .findAny()
            .orElseThrow();
    KeyReader reader = new KeyReader(RawRows.withoutVerdicts(keys, log.seqs()));
    var slice = new Round.Slice(log.id(), table, 0, keys.size(), log.seqs().seqAt(0));
    var span = new Messages.Span(table, log.id(), log.key(), false, 0, state.watermark());

    var sent =
        reader.split(state, slice, 0, keys.size(), log, new KeyLayout(state.keyMap()), _ -> {});
    var chased =
        reader.readWithLosers(
            state, span, new HashRange(0, KeyMap.HASH_SPACE), Messages.ReadKeys.WHOLE);

    assertThat(sent).anyMatch(packs -> !packs.isEmpty());
    assertThat(chased.pieces().stream().mapToInt(KeyPiece::rows).sum()).isEqualTo(keys.size());
  }
}
