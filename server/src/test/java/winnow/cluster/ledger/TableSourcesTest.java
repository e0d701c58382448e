package winnow.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import winnow.cluster.ledger.TableSources.Link;

class TableSourcesTest {
  @Test
  void aLinkThatAnotherConnectionStoresLaterClearsNoDoubt() {
    Link link = new Link(8, 7, 100);
    LedgerState founded =
        new MemberCommand.Found(1, 1, 0, 1, new Member.Place("a", "a", "a", ""))
            .apply(LedgerState.EMPTY);
    LedgerState state = link.storing().apply(link.doubted().storing().apply(founded));

    assertThat(TableSources.all(state.catalog())).containsExactly(link.doubted());
    assertThat(TableSources.all(link.removal().apply(state).catalog())).isEmpty();
  }
}
