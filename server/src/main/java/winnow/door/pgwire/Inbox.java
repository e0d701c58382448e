package winnow.door.pgwire;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.host.MemoryPool;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;
import winnow.door.copy.ClientMemory;
import winnow.door.copy.ReaderMemory;
import winnow.door.session.Sessions;
import winnow.door.session.socket.Pipe;
import winnow.door.session.spool.Spool;

/** Cuts a client's bytes into messages. A canceled wait loses no byte, so the framing survives. */
final class Inbox implements AutoCloseable {
  /** A message up to this long is not counted against the node's memory. */
  static final int SMALL_BYTES = 16 << 10;

  private static final long IN_THE_WAY_MILLIS = 1000;
  private static final int MAX_STARTUP_BYTES = 10_000;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private final Pipe pipe;
  private final Sessions node;
  private final long maxMessageBytes;
  private final byte[] header = new byte[HEADER_BYTES];
  private int headerBytes;
  private @Nullable ByteBuf buffer;
  private Runnable beforeWaiting = () -> {};
  private int unread;
  private boolean movedBody;
  private MemoryPool.@Nullable Claim claim;

  Inbox(Pipe pipe, Sessions node, long maxMessageBytes) {
    this.pipe = pipe;
    this.node = node;
    this.maxMessageBytes = maxMessageBytes;
  }

  /** Says what to do before more bytes are taken, which may wait for the client. */
  void beforeWaiting(Runnable action) {
    beforeWaiting = action;
  }

  boolean hasInput() {
    return buffer != null || pipe.hasInput();
  }

  /** A message of the kind that opens a connection, which has no type. */
  Body startup() {
    byte[] length = new byte[Integer.BYTES];
    unread = length.length;
    fill(length, length.length);
    unread = Bytes.getInt(length, 0) - Integer.BYTES;
    return loginBody();
  }

  /** The current message's body, from a client that has not logged in. */
  Body loginBody() {
    if (unread < 0 || unread > MAX_STARTUP_BYTES) {
      throw Body.violation("invalid length of startup packet");
    }
    return body();
  }

  /** Skips what is left of the current message, and returns the type of the next. */
  int next(long idleMillis) {
    releaseBody();
    while (unread > 0) {
      ByteBuf skipped = buffer(pipe.stallMillis());
      int count = Math.min(unread, skipped.readableBytes());
      skipped.skipBytes(count);
      unread -= count;
      releaseIfEmpty(skipped);
    }
    while (headerBytes < HEADER_BYTES) {
      long limit = headerBytes == 0 ? idleMillis : pipe.stallMillis();
      headerBytes += receive(header, headerBytes, HEADER_BYTES - headerBytes, limit);
    }
    headerBytes = 0;
    int length = Bytes.getInt(header, 1);
    if (length < Integer.BYTES) {
      // Where the next message begins is unknown, so this one has no valid type.
      return -1;
    }
    unread = length - Integer.BYTES;
    return header[0];
  }

  /** The type of the next message, which stays unread. The current one has no bytes left. */
  int peek() {
    while (headerBytes == 0) {
      headerBytes = receive(header, 0, 1, pipe.stallMillis());
    }
    return header[0];
  }

  int unread() {
    return unread;
  }

  /** Reads some of the current message, which has bytes left. */
  int read(byte[] into, int from, int length) {
    int count = receive(into, from, Math.min(length, unread), pipe.stallMillis());
    unread -= count;
    return count;
  }

  /** The current message's whole body, in an array of its own. */
  Body body() {
    int length = unread;
    if (length > maxMessageBytes) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED,
          "statement is larger than the limit of " + maxMessageBytes + " bytes",
          "Send fewer rows at a time, or use COPY, which has no limit.");
    }
    if (length > SMALL_BYTES) {
      claim = node.memory().waiting().claim(0);
      if (!claim.tryResize(length)) {
        return node.canSpareDisk(length) ? spooledBody(length) : unspooledBody(length);
      }
    }
    byte[] bytes = newBody(length);
    fill(bytes, length);
    return new Body(bytes, 0, length);
  }

  private static byte[] newBody(int length) {
    if (length > SMALL_BYTES) {
      ReaderMemory.awaitHeap(length);
    }
    return new byte[length];
  }

  /**
   * The last of the disk is for rows, which cannot wait while they hold memory. So this takes
   * memory that others wait for, and a sender that stalls loses it.
   */
  private Body unspooledBody(int length) {
    MemoryPool pool = node.memory().statements();
    claim = pool.claim(0);
    claim.resize(length);
    byte[] bytes = newBody(length);
    while (unread > 0) {
      beforeWaiting.run();
      for (long silent = 0;
          buffer == null && !pipe.awaitNews(IN_THE_WAY_MILLIS);
          silent += IN_THE_WAY_MILLIS) {
        if (pool.isAwaited() || silent >= pipe.stallMillis()) {
          releaseBody();
          throw new WinnowException(
              SqlState.OUT_OF_MEMORY,
              "the statement stopped arriving, and its memory is needed",
              "Send it again, or use another node. This one's disk is nearly full.");
        }
      }
      read(bytes, length - unread, unread);
    }
    return new Body(bytes, 0, length);
  }

  /** Takes memory only once the message is whole, so that a stalled sender holds none. */
  private Body spooledBody(int length) {
    try (Spool spool = node.newSpool()) {
      List<Spool.Piece> pieces = new ArrayList<>();
      byte[] part = new byte[SMALL_BYTES];
      while (unread > 0) {
        int count = Math.min(unread, part.length);
        fill(part, count);
        pieces.add(spool.write(part, count));
      }
      claim = node.memory().statements().claim(0);
      claim.resize(length);
      byte[] bytes = newBody(length);
      for (Spool.Piece piece : pieces) {
        spool.read(piece, bytes, (int) piece.position());
      }
      return new Body(bytes, 0, length);
    }
  }

  /** For the body of a query, which may run for long, and must not hold what feeds wait for. */
  void moveBodyToQueries() {
    if (claim != null && !movedBody) {
      MemoryPool.Claim moved = node.memory().keepForQuery(claim.heldBytes());
      claim.close();
      claim = moved;
      movedBody = true;
    }
  }

  /**
   * Hands over the memory of a body that stays in use.
   *
   * @param smallBytes what to count if the body was too small to have a claim
   */
  MemoryPool.Claim keepBody(long smallBytes, boolean feeds) {
    MemoryPool.Claim kept = claim;
    claim = null;
    ClientMemory memory = node.memory();
    return kept != null
        ? kept
        : feeds ? memory.keepForFeed(smallBytes) : memory.keepForQuery(smallBytes);
  }

  void releaseBody() {
    movedBody = false;
    if (claim != null) {
      claim.close();
      claim = null;
    }
  }

  private void fill(byte[] into, int length) {
    for (int at = 0; at < length; ) {
      at += read(into, at, length - at);
    }
  }

  private int receive(byte[] into, int from, int length, long limitMillis) {
    ByteBuf source = buffer(limitMillis);
    int count = Math.min(length, source.readableBytes());
    source.readBytes(into, from, count);
    releaseIfEmpty(source);
    return count;
  }

  private ByteBuf buffer(long limitMillis) {
    if (buffer == null) {
      beforeWaiting.run();
      buffer = (ByteBuf) pipe.take(limitMillis, unread);
    }
    return buffer;
  }

  private void releaseIfEmpty(ByteBuf source) {
    if (!source.isReadable()) {
      source.release();
      buffer = null;
    }
  }

  @Override
  public void close() {
    releaseBody();
    if (buffer != null) {
      buffer.release();
      buffer = null;
    }
  }
}
