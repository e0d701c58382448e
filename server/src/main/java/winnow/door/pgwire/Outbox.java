package winnow.door.pgwire;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.door.session.Notice;
import winnow.door.session.Session;
import winnow.door.session.SessionQuery;
import winnow.door.session.door.Pipe;

/** The messages for a client. They are sent when it waits for them, or when there are many. */
final class Outbox {
  private static final int FIRST_BYTES = 512;
  private static final int IDLE_BYTES = 2 << 10;
  private static final int FULL_BYTES = 60 << 10;

  private final Pipe pipe;
  private ByteSink sink = new ByteSink(FIRST_BYTES);

  /** Where the last whole message ends. A failure may have left part of another after it. */
  private int whole;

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

  void signal(char type) {
    begin(type);
    end();
  }

  void flushIfFull() {
    if (whole >= FULL_BYTES) {
      flush();
    }
  }

  void flush() {
    if (whole > 0) {
      for (; sent < whole; sent += Pipe.MAX_WRITE_BYTES) {
        pipe.awaitSent();
        pipe.send(pipe.copy(sink.array(), sent, Math.min(Pipe.MAX_WRITE_BYTES, whole - sent)));
      }
      if (whole > Pipe.MAX_WRITE_BYTES) {
        sink = new ByteSink(FIRST_BYTES);
      }
      sent = 0;
      whole = 0;
    }
  }

  void ready(Session.Status status) {
    begin('Z')
        .put(
            switch (status) {
              case IDLE -> 'I';
              case IN_TRANSACTION -> 'T';
              case FAILED -> 'E';
            });
    end();
    flush();
    if (sink.array().length > IDLE_BYTES) {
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
