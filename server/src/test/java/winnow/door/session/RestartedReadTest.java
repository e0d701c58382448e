package winnow.door.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import winnow.base.row.Batches;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

class RestartedReadTest {
  private int starts;

  private static Batches dropped() {
    throw new WinnowException(SqlState.UNDEFINED_TABLE, "the table has been dropped");
  }

  @Test
  void aTableThatIsReplacedWhileAReadStartsIsReadAnew() {
    Batches none = () -> null;

    assertThat(new RestartedRead(() -> ++starts < 3 ? dropped() : none, () -> true).next())
        .isNull();
    assertThat(starts).isEqualTo(3);
  }

  @Test
  void aTableThatIsReplacedEveryTimeIsAConflictAndOneThatIsGoneIsMissing() {
    Batches lost = () -> dropped().next();

    assertThatThrownBy(() -> new RestartedRead(() -> lost, () -> true).next())
        .matches(failure -> WinnowException.of(failure).state().code().equals("40001"));
    assertThatThrownBy(
            () -> new RestartedRead(() -> ++starts == 1 ? lost : dropped(), () -> true).next())
        .matches(failure -> WinnowException.of(failure).state().equals(SqlState.UNDEFINED_TABLE));
  }
}
