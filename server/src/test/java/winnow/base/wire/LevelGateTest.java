package winnow.base.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import winnow.base.host.Message;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

class LevelGateTest {
  enum Side {
    BUY,
    CROSS
  }

  sealed interface Event permits Order, Pause {}

  record Order(long id, Side side, int quantity) implements Event {}

  record Pause() implements Event, Message {}

  @Test
  void aRecordIsWrittenWhileItsNewFieldIsNotSet() {
    Event order = new Order(7, Side.BUY, 0);
    assertThat(Codec.decode(Event.class, Codec.encode(Event.class, order))).isEqualTo(order);
  }

  @Test
  void aFieldConstantCaseOrMessageAboveTheClustersLevelIsNotWritten() {
    assertHeldBack("quantity", () -> Codec.encode(Event.class, new Order(7, Side.BUY, 1)));
    assertHeldBack("CROSS", () -> Codec.encode(Event.class, new Order(7, Side.CROSS, 0)));
    assertHeldBack("Pause", () -> Codec.encode(Event.class, new Pause()));
    assertHeldBack("Pause", () -> Codec.tagToSend(Pause.class));
  }

  private static void assertHeldBack(String name, ThrowingCallable write) {
    assertThatThrownBy(write)
        .hasMessageContainingAll(name, "needs level 200")
        .isInstanceOfSatisfying(
            WinnowException.class,
            error -> assertThat(error.state()).isEqualTo(SqlState.WRONG_STATE));
  }
}
