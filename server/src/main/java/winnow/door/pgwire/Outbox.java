package winnow.door.pgwire;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.door.session.RowPrinting;
import winnow.door.session.SessionQuery;
import winnow.door.session.backend.TransactionStatus;
import winnow.door.session.setting.Notice;
import winnow.door.session.socket.Pipe;

/** The messages for a client. They are sent when it waits for them, or when there are many. */
final class Outbox {
  private static final int FIRST_BYTES = 512;
  private static final int IDLE_BYTES = 2 << 10;

  /** A commit whose answer belongs at this position, less {@link #gone}, of the sink. */
  private record Held(long at, CompletableFuture<?> commit, String tag) {}

  private final Pipe pipe;
  private final ArrayDeque<Held> held = new ArrayDeque<>();

  /** How far the messages have moved toward the sink's start. */
  private long gone;

  private ByteSink sink = new ByteSink(FIRST_BYTES);

  /** Where the last whole message ends. A failure may have left part of another after it. */
  private int whole;

  private Runnable beforeLastRelease = () -> {};

  /** How much has left, of a flush that was canceled. */
  private int sent;

  Outbox(Pipe pipe) {
    this.pipe = pipe;
  }

  /** Begins a message, whose body the caller writes before {@link #end}. */
  ByteSink begin(char type) {
    sink.truncate(whole);
    sink.put(type);
    sink.putInt(0);
    return sink;
  }

  void end() {
    sink.setInt(whole + 1, sink.size() - whole - 1);
    whole = sink.size();
  }

  /** Ends the message only if it has a body. */
  void endUnlessEmpty() {
    if (sink.size() > whole + 1 + Integer.BYTES) {
      end();
    }
  }

  /** For a caller that writes whole messages itself. */
  RowPrinting.Target forMessages() {
    return new RowPrinting.Target(
        () -> {
          sink.truncate(whole);
          return sink;
        },
        () -> {
          whole = sink.size();
          flushIfFull();
        });
  }

  void signal(char type) {
    begin(type);
    end();
  }

  /**
   * Holds back all further messages until a commit is answered. Its tag, if any, or its error goes
   * first.
   */
  void hold(CompletableFuture<?> commit, String tag) {
    held.add(new Held(gone + whole, commit, tag));
    var _ = commit.whenComplete((_, _) -> pipe.wake());
  }

  /** Says what to do just before the last answer that was held back is sent. */
  void beforeLastRelease(Runnable action) {
    beforeLastRelease = action;
  }

  boolean isHolding() {
    return !held.isEmpty();
  }

  /** Sends what is held back as its commits are answered, until there is none or the test holds. */
  void releaseUntil(BooleanSupplier enough) {
    if (isHolding()) {
      flush();
    }
    while (isHolding() && !enough.getAsBoolean()) {
      pipe.awaitWake(() -> held.getFirst().commit.isDone() || enough.getAsBoolean());
      flush();
    }
  }

  /** For before a query, so that no acknowledgement waits until it ends. */
  void releaseAll() {
    releaseUntil(() -> false);
  }

  void flushIfFull() {
    if (pipe.isWorthSending(whole)) {
      flush();
      releaseUntil(() -> whole < Pipe.FULL_BYTES);
    }
  }

  /** Sends all that is not held back. */
  void flush() {
    answerHeld();
    int free = isHolding() ? (int) (held.getFirst().at - gone) : whole;
    if (free > 0) {
      while (sent < free) {
        pipe.awaitSent(whole);
        int length = Math.min(Pipe.MAX_WRITE_BYTES, free - sent);
        pipe.send(pipe.copy(sink.array(), sent, length));
        sent += length;
      }
      sent = 0;
      whole -= free;
      gone += free;
      if (whole == 0 && free > Pipe.MAX_WRITE_BYTES) {
        sink = new ByteSink(FIRST_BYTES);
      } else {
        System.arraycopy(sink.array(), free, sink.array(), 0, whole);
      }
    }
  }

  /** Puts the answers of the oldest commits, as far as they have come, in their places. */
  private void answerHeld() {
    if (!isHolding() || !held.getFirst().commit.isDone()) {
      return;
    }
    byte[] before = Arrays.copyOf(sink.array(), whole);
    int copied = 0;
    whole = 0;
    while (isHolding() && held.getFirst().commit.isDone()) {
      Held answered = held.removeFirst();
      int at = (int) (answered.at - gone);
      append(before, copied, at);
      copied = at;
      if (answered.commit.isCompletedExceptionally()) {
        error("ERROR", WinnowException.of(answered.commit.exceptionNow()));
      } else if (!answered.tag.isEmpty()) {
        complete(answered.tag);
      }
    }
    gone -= whole - copied;
    append(before, copied, before.length);
    if (!isHolding()) {
      beforeLastRelease.run();
    }
  }

  private void append(byte[] messages, int from, int to) {
    sink.truncate(whole);
    sink.put(messages, from, to - from);
    whole = sink.size();
  }

  void ready(TransactionStatus status) {
    begin('Z')
        .put(
            switch (status) {
              case IDLE -> 'I';
              case IN_TRANSACTION -> 'T';
              case FAILED -> 'E';
            });
    end();
    flush();
    if (whole == 0 && sink.array().length > IDLE_BYTES) {
      sink = new ByteSink(FIRST_BYTES);
    }
  }

  void complete(String tag) {
    begin(tag.isEmpty() ? 'I' : 'C');
    if (!tag.isEmpty()) {
      string(tag);
    }
    end();
  }

  void authentication(int step, String data) {
    begin('R').putInt(step);
    sink.putText(data);
    end();
  }

  void parameterStatus(String name, String value) {
    begin('S');
    string(name);
    string(value);
    end();
  }

  void parameterDescription(int[] oids) {
    begin('t').putShort(oids.length);
    for (int oid : oids) {
      sink.putInt(oid);
    }
    end();
  }

  /** RowDescription, or NoData for null. */
  void rowDescription(@Nullable List<Field> fields, boolean[] formats) {
    if (fields == null) {
      signal('n');
      return;
    }
    begin('T').putShort(fields.size());
    for (int column = 0; column < fields.size(); column++) {
      Field field = fields.get(column);
      string(field.name());
      sink.putInt(0);
      sink.putShort(0);
      sink.putInt(field.type().oid());
      sink.putShort(Oids.length(field.type()));
      sink.putInt(Oids.modifier(field.type()));
      sink.putShort(Body.isBinary(formats, column) ? 1 : 0);
    }
    end();
  }

  /** CopyInResponse or CopyOutResponse. */
  void copyResponse(char type, boolean binary, int width) {
    begin(type).put(binary ? 1 : 0);
    sink.putShort(width);
    for (int column = 0; column < width; column++) {
      sink.putShort(binary ? 1 : 0);
    }
    end();
  }

  void notice(Notice notice) {
    report('N', notice.severity(), notice.state(), notice.message());
    sink.put(0);
    end();
  }

  void error(String severity, WinnowException error) {
    report('E', severity, error.state(), error.getMessage());
    if (error.hint() != null) {
      field('H', error.hint());
    }
    if (error.getMessage().equals(SessionQuery.RESULT_CHANGED)) {
      // pgjdbc prepares the statement again only when it sees PostgreSQL's routine named.
      field('R', "RevalidateCachedQuery");
    }
    sink.put(0);
    end();
  }

  /** A text that ends with a zero byte, and so cannot hold one. */
  void string(String text) {
    sink.putText(text.replace('\0', '?'));
    sink.put(0);
  }

  private void report(char type, String severity, SqlState state, String message) {
    begin(type);
    field('S', severity);
    field('V', severity);
    field('C', state.code());
    field('M', message);
  }

  private void field(char code, String value) {
    sink.put(code);
    string(value);
  }
}
