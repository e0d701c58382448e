package winnow.node.rehearsal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Type;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import winnow.base.host.Loop;
import winnow.base.host.Message;
import winnow.base.host.Network;
import winnow.base.host.Patience;
import winnow.base.host.Request;
import winnow.base.net.Handlers;
import winnow.base.wire.Codec;

/**
 * Links between members of one process, which lose nothing. They encode and decode as real ones do.
 *
 * @param members their handlers, from member 1 on
 * @param wire stands in for the links' thread
 */
public record MemoryNetwork(int self, List<Handlers> members, Loop wire, Patience patience)
    implements Network {
  @Override
  public void send(int node, Message message) {
    var _ = carry(node, message);
  }

  @Override
  @SuppressWarnings("unchecked") // The request's class fixes the answer's.
  public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMillis) {
    Type answerType = Handlers.answerType(request.getClass());
    return carry(node, request)
        .thenApply(answer -> (R) Codec.read(encode(answerType, answer), answerType));
  }

  private CompletableFuture<Object> carry(int node, Message message) {
    ByteBuf bytes = encode(message.getClass(), message);
    return wire.submit(() -> Codec.read(bytes, message.getClass()))
        .thenCompose(copy -> members.get(node - 1).deliver(self, copy).thenApply(a -> (Object) a));
  }

  private static ByteBuf encode(Type type, Object value) {
    ByteBuf bytes = Unpooled.buffer();
    Codec.write(bytes, type, value);
    return bytes;
  }

  @Override
  public <R> CompletableFuture<R> call(String address, Request<R> request, long timeoutMillis) {
    throw new UnsupportedOperationException("these members have no addresses");
  }

  @Override
  public <M extends Message> void listen(Class<M> type, Executor on, Listener<M> listener) {
    members.get(self - 1).listen(type, on, listener);
  }

  @Override
  public <R, Q extends Request<R>> void serve(Class<Q> type, Executor on, Handler<Q, R> handler) {
    members.get(self - 1).serve(type, on, handler);
  }

  @Override
  public boolean suspects(int node) {
    return false;
  }

  @Override
  public boolean isBroken(int node) {
    return false;
  }

  @Override
  public void identify(long clusterId, int member, Directory directory) {
    throw new UnsupportedOperationException("these members are known from the start");
  }
}
