package winnow.base.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Message;
import winnow.base.host.Network;
import winnow.base.host.Request;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.Codec;

/** Who on this node takes which message, whatever carried it here. */
public final class Handlers {
  private static final ClassValue<Type> ANSWER_TYPES =
      new ClassValue<>() {
        @Override
        protected Type computeValue(Class<?> request) {
          Type found = findAnswerType(request);
          if (found == null) {
            throw new IllegalArgumentException(request + " does not say what answers it");
          }
          return found;
        }
      };

  private interface Taker {
    CompletableFuture<?> take(int from, Object message, Runnable onBegin);
  }

  private record Entry(Class<?> type, Taker taker) {}

  private final Map<Integer, Entry> byTag = new ConcurrentHashMap<>();

  /** The {@code R} of a class that implements {@code Request<R>}. */
  public static Type answerType(Class<?> request) {
    return ANSWER_TYPES.get(request);
  }

  public static byte[] encode(Type type, Object value) {
    ByteBuf out = Unpooled.buffer();
    Codec.write(out, type, value);
    return ByteBufUtil.getBytes(out);
  }

  @SuppressWarnings("unchecked") // The request's class fixes the answer's.
  public static <R> R decodeAnswer(Request<R> request, byte[] answer) {
    return (R) Codec.read(Unpooled.wrappedBuffer(answer), answerType(request.getClass()));
  }

  public <M extends Message> void listen(Class<M> type, Executor on, Network.Listener<M> listener) {
    add(
        type,
        (from, message, onBegin) -> {
          on.execute(
              () -> {
                onBegin.run();
                listener.receive(from, type.cast(message));
              });
          return CompletableFuture.completedFuture(true);
        });
  }

  public <R, Q extends Request<R>> void serve(
      Class<Q> type, Executor on, Network.Handler<Q, R> handler) {
    add(
        type,
        (from, request, onBegin) ->
            CompletableFuture.supplyAsync(
                    () -> {
                      onBegin.run();
                      return handler.answer(from, type.cast(request));
                    },
                    on)
                .thenCompose(answer -> answer.thenApply(value -> (Object) value)));
  }

  /** The message class with this tag. Raises UNAVAILABLE if nothing takes it yet. */
  public Class<?> typeOf(int tag) {
    return entry(tag).type;
  }

  /** Hands a message to its taker. For a request, the result is the answer. */
  public CompletableFuture<?> deliver(int from, Object message) {
    return deliver(from, message, () -> {});
  }

  /** The task runs when the message has left its taker's queue. */
  CompletableFuture<?> deliver(int from, Object message, Runnable onBegin) {
    try {
      return entry(Codec.tag(message.getClass())).taker.take(from, message, onBegin);
    } catch (RuntimeException refused) {
      return CompletableFuture.failedFuture(refused);
    }
  }

  private Entry entry(int tag) {
    Entry entry = byTag.get(tag);
    if (entry == null) {
      throw new WinnowException(SqlState.UNAVAILABLE, "the node is still starting");
    }
    return entry;
  }

  private void add(Class<?> type, Taker taker) {
    if (type.isSealed()) {
      for (Class<?> subtype : type.getPermittedSubclasses()) {
        add(subtype, taker);
      }
    } else if (byTag.putIfAbsent(Codec.tag(type), new Entry(type, taker)) != null) {
      throw new IllegalStateException(type + " is taken already");
    }
  }

  private static @Nullable Type findAnswerType(Class<?> type) {
    for (Type parent : type.getGenericInterfaces()) {
      Type found = null;
      if (parent instanceof ParameterizedType generic && generic.getRawType() == Request.class) {
        found = generic.getActualTypeArguments()[0];
      } else if (parent instanceof Class<?> plain) {
        found = findAnswerType(plain);
      }
      if (found != null) {
        return found;
      }
    }
    return null;
  }
}
