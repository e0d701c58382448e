package winnow.cluster.raft;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;
import winnow.base.wire.Codec;

/** Brings a whole image to a node that is too far behind for its parent's recent entries. */
final class ImageTransfer {
  record Fetch() implements Request<byte[]> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  private record Encoded(long index, byte[] bytes) {}

  private static final long FETCH_MILLIS = 10_000;
  private static final long CACHE_MILLIS = 2000;

  private final Host host;
  private final Loop loop;
  private final Loop chores;
  private final History history;
  private @Nullable Encoded cached;
  private boolean fetching;

  /** An image can be megabytes, so it is encoded and decoded on the loop for chores. */
  ImageTransfer(Host host, Loop loop, Loop chores, History history) {
    this.host = host;
    this.loop = loop;
    this.chores = chores;
    this.history = history;
    host.network().serve(Fetch.class, loop, (_, _) -> encode(history.reach()));
  }

  void fetch(int from, Runnable onInstalled) {
    if (fetching) {
      return;
    }
    fetching = true;
    host.network()
        .call(from, new Fetch(), FETCH_MILLIS)
        .thenApplyAsync(bytes -> Codec.decode(Image.class, bytes), chores)
        .whenComplete(
            (image, _) ->
                loop.execute(
                    () -> {
                      fetching = false;
                      if (image != null) {
                        history.install(image);
                        onInstalled.run();
                      }
                    }));
  }

  private CompletableFuture<byte[]> encode(long reach) {
    return chores.submit(
        () -> {
          if (cached == null || cached.index() < reach) {
            Image image = history.image();
            cached = new Encoded(image.index(), Codec.encode(Image.class, image));
            chores.after(CACHE_MILLIS, () -> cached = null);
          }
          return cached.bytes();
        });
  }
}
