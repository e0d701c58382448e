package winnow.base.net;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;

/** Counts what a node's links carry. An answer counts under the kind of its request. */
final class Traffic {
  private record Sent(Counter messages, Counter bytes) {}

  private final ClassValue<Sent> sent;
  private final Counter received;
  private final Counter dialed;

  Traffic(MeterRegistry meters) {
    received = meters.counter("winnow.link.received.messages");
    dialed = meters.counter("winnow.link.dialed");
    sent =
        new ClassValue<>() {
          @Override
          protected Sent computeValue(Class<?> type) {
            String kind = type.getName().substring(type.getPackageName().length() + 1);
            return new Sent(
                meters.counter("winnow.link.sent.messages", "kind", kind.replace('$', '.')),
                meters.counter("winnow.link.sent.bytes", "kind", kind.replace('$', '.')));
          }
        };
  }

  ByteBuf sent(Class<?> kind, ByteBuf frame) {
    Sent counters = sent.get(kind);
    counters.messages.increment();
    counters.bytes.increment(frame.readableBytes());
    return frame;
  }

  void received() {
    received.increment();
  }

  void dialed() {
    dialed.increment();
  }
}
