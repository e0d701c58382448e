package winnow.cluster.raft.relay;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.Codec;
import winnow.cluster.raft.log.History;
import winnow.cluster.raft.log.Image;

/**
 * Brings a whole image to a node that is too far behind for its parent's recent entries. It goes in
 * pieces, so that neither a message's size nor one timeout limits the state. Images are encoded and
 * decoded on the loop for chores.
 */
public final class ImageTransfer {
  /**
   * Asks for one piece.
   *
   * @param copy as the first piece named it; for that one, {@link #ANY}
   */
  record Fetch(long copy, int offset) implements Request<Piece> {
    static final long ANY = 0;

    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /**
   * Part of an encoded image.
   *
   * @param copy names the encoding, which another process may make differently of the same image
   */
  public record Piece(long copy, int totalBytes, byte[] bytes) {}

  private static final class Encoded {
    final long copy;
    final byte[] bytes;
    long usedAtMillis;

    Encoded(long copy, byte[] bytes) {
      this.copy = copy;
      this.bytes = bytes;
    }
  }

  static final int PIECE_BYTES = 1 << 20;
  private static final long PIECE_MILLIS = 10_000;

  /** The one that newcomers get, and the one before it for those still fetching that. */
  private static final int KEPT = 2;

  private final Host host;
  private final Loop loop;
  private final Loop chores;
  private final History history;

  /** By the image's index. Only the loop for chores uses it. */
  private final NavigableMap<Long, Encoded> encoded = new TreeMap<>();

  private boolean fetching;

  public ImageTransfer(Host host, Loop loop, Loop chores, History history) {
    this.host = host;
    this.loop = loop;
    this.chores = chores;
    this.history = history;
    host.network()
        .serve(
            Fetch.class,
            loop,
            (_, fetch) -> {
              long reach = history.reach();
              return chores.submit(() -> cut(fetch, reach));
            });
  }

  /** After a failure the caller's next push starts it over. */
  public void fetch(int from, Runnable onInstalled) {
    if (fetching) {
      return;
    }
    fetching = true;
    gather(from, new Fetch(Fetch.ANY, 0), null)
        .thenApplyAsync(this::decode, chores)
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

  /** A later release's image stops the node, as its entries would. Fetching again cannot help. */
  private Image decode(byte[] bytes) {
    try {
      return Codec.decode(Image.class, bytes);
    } catch (WinnowException unreadable) {
      if (unreadable.state().equals(SqlState.NOT_SUPPORTED)) {
        loop.execute(
            () -> {
              throw unreadable;
            });
      }
      throw unreadable;
    }
  }

  private CompletableFuture<byte[]> gather(int from, Fetch fetch, byte @Nullable [] soFar) {
    return host.network()
        .call(from, fetch, host.patience().millis(PIECE_MILLIS))
        .thenComposeAsync(
            piece -> {
              byte[] whole = soFar != null ? soFar : new byte[piece.totalBytes()];
              System.arraycopy(piece.bytes(), 0, whole, fetch.offset(), piece.bytes().length);
              int next = fetch.offset() + piece.bytes().length;
              return next == whole.length
                  ? CompletableFuture.completedFuture(whole)
                  : gather(from, new Fetch(piece.copy(), next), whole);
            },
            chores);
  }

  private Piece cut(Fetch fetch, long reach) {
    Encoded image = fetch.copy() == Fetch.ANY ? encodeIfBefore(reach) : find(fetch.copy());
    image.usedAtMillis = host.nowMillis();
    chores.after(PIECE_MILLIS, this::dropUnused);
    int end = (int) Math.min(image.bytes.length, (long) fetch.offset() + PIECE_BYTES);
    return new Piece(
        image.copy, image.bytes.length, Arrays.copyOfRange(image.bytes, fetch.offset(), end));
  }

  private Encoded encodeIfBefore(long reach) {
    Map.Entry<Long, Encoded> latest = encoded.lastEntry();
    if (latest != null && latest.getKey() >= reach) {
      return latest.getValue();
    }
    if (encoded.size() == KEPT) {
      encoded.pollFirstEntry();
    }
    Image image = history.image();
    Encoded fresh =
        new Encoded(host.random().nextLong(1, Long.MAX_VALUE), Codec.encode(Image.class, image));
    encoded.put(image.index(), fresh);
    return fresh;
  }

  private Encoded find(long copy) {
    return encoded.values().stream()
        .filter(image -> image.copy == copy)
        .findAny()
        .orElseThrow(() -> new WinnowException(SqlState.UNAVAILABLE, "that image is outdated"));
  }

  private void dropUnused() {
    encoded.values().removeIf(image -> host.nowMillis() - image.usedAtMillis >= PIECE_MILLIS);
  }
}
