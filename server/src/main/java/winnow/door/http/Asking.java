package winnow.door.http;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.host.MemoryPool;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.base.value.Texts;
import winnow.door.copy.ByteSource;
import winnow.door.copy.ClientMemory;
import winnow.door.copy.CopyOptions;
import winnow.door.copy.CopyWriter;
import winnow.door.copy.RowFormat;
import winnow.door.copy.Target;
import winnow.door.session.Argument;
import winnow.door.session.Portal;
import winnow.door.session.Result;
import winnow.door.session.RowPrinting;
import winnow.door.session.Session;
import winnow.door.session.backend.Backend;
import winnow.door.session.setting.Notice;
import winnow.door.session.syntax.Script;
import winnow.door.session.syntax.Statement;
import winnow.query.sql.syntax.Sql;

/** POST /query: one statement, answered as JSON or CSV. */
record Asking(Session session, Exchange exchange, ClientMemory memory, List<Notice> notices) {
  private static final int UNCOUNTED_BYTES = 16 << 10;
  private static final String CSV = "text/csv; charset=utf-8";
  private static final CopyOptions CSV_OPTIONS =
      CopyOptions.of(
          Map.of("format", List.of("csv"), "header", List.of(), "quoting", List.of("csv")));

  /** A JSON body. Numbers among the parameters keep their digits. */
  record Question(@Nullable String sql, @Nullable List<@Nullable String> parameters) {
    static final ObjectReader READER =
        JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build()
            .readerFor(Question.class);
  }

  void run() {
    try (MemoryPool.Claim claim = memory.kept().claim(UNCOUNTED_BYTES)) {
      ByteSink body = readBody(claim);
      if (ScriptRun.isWanted(exchange)) {
        new ScriptRun(session, exchange, notices).run(new Sql(body.array(), 0, body.size()));
        return;
      }
      if (!exchange.mediaType().equals(Json.TYPE)) {
        answer(new Sql(body.array(), 0, body.size()), List.of());
        return;
      }
      // The parser would read a malformed sequence as some character.
      Texts.countCharacters(body.array(), 0, body.size());
      Question question = Question.READER.readValue(body.array(), 0, body.size());
      if (question == null || question.sql() == null) {
        throw Exchange.badRequest("the body needs \"sql\"");
      }
      List<@Nullable String> values =
          question.parameters() == null ? List.of() : question.parameters();
      byte[] sql = Texts.utf8(question.sql());
      answer(
          new Sql(sql, 0, sql.length),
          values.stream().map(text -> text == null ? Argument.NULL : Argument.text(text)).toList());
    } catch (IOException malformed) {
      throw Exchange.unreadable(malformed);
    }
  }

  private ByteSink readBody(MemoryPool.Claim claim) {
    ByteSource in = exchange.body();
    ByteSink body = new ByteSink(0);
    byte[] part = new byte[2 << 10];
    for (int count = in.read(part, 0, part.length);
        count >= 0;
        count = in.read(part, 0, part.length)) {
      if (body.size() + count > Script.MAX_QUERY_BYTES) {
        throw Target.tooLarge("statement", Script.MAX_QUERY_BYTES);
      }
      claim.resize(body.size() + count);
      body.put(part, 0, count);
    }
    return body;
  }

  private void answer(Sql sql, List<Argument> arguments) {
    Backend.current().begin(Backend.shown(sql));
    Statement statement = Script.single(sql);
    if (!(statement instanceof Statement.Query
        || statement instanceof Statement.Insert
        || statement instanceof Statement.Definition
        || statement instanceof Statement.Show)) {
      throw new WinnowException(
          SqlState.NOT_SUPPORTED,
          "HTTP takes a query, an INSERT, SHOW or a definition",
          "Each request stands alone. Settings go in the URL, as in /query?winnow.as_of=5.");
    }
    try (Portal portal = session.start(statement, arguments)) {
      List<Field> fields = portal.fields();
      if (fields != null && exchange.header(HttpHeaderNames.ACCEPT).startsWith("text/csv")) {
        sendCsv(portal, fields);
      } else {
        sendJson(portal, fields);
      }
    }
  }

  private void sendCsv(Portal portal, List<Field> fields) {
    CopyWriter writer = new CopyWriter(CSV_OPTIONS, fields, session.variables().zone());
    writer.writeStart(exchange.out());
    portal.print(Long.MAX_VALUE, writer, writer, target(CSV));
    exchange.finish(HttpResponseStatus.OK, CSV);
  }

  private void sendJson(Portal portal, @Nullable List<Field> fields) {
    ByteSink out = exchange.out();
    if (fields == null) {
      session.sync();
      session.lingerUntilReadable();
      out.putText("{\"tag\":");
      Json.string(((Result.Done) portal.result()).tag(), out);
    } else {
      Json.columns(fields, out);
      out.putText(",\"rows\":[");
      writeRows(portal, fields);
      out.put(']');
    }
    Json.notices(notices, out);
    out.putText("}\n");
    exchange.finish(HttpResponseStatus.OK, Json.TYPE);
  }

  private void writeRows(Portal portal, List<Field> fields) {
    RowFormat arrays = Json.rows(fields, session.variables().zone());
    RowFormat afterCommas =
        batch -> {
          RowFormat.Printer printer = arrays.of(batch);
          return (row, out) -> {
            out.put(',');
            printer.write(row, out);
          };
        };
    portal.print(Long.MAX_VALUE, arrays, afterCommas, target(Json.TYPE));
  }

  private RowPrinting.Target target(String type) {
    return new RowPrinting.Target(exchange::out, () -> exchange.flushIfFull(type));
  }
}
