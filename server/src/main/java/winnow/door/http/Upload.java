package winnow.door.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import winnow.base.row.Batches;
import winnow.door.copy.ClientMemory;
import winnow.door.message.FieldRows;
import winnow.door.session.Session;

/** POST /tables/NAME/rows: the body is one statement's rows. */
record Upload(Session session, Exchange exchange, ClientMemory memory) {
  /** Stores the rows. The options are those of {@link BodyRows}. */
  void run(String table, Map<String, List<String>> options, Map<String, String> mapping) {
    BodyRows body =
        new BodyRows(exchange.mediaType(), options, mapping, session.variables().zone(), memory);
    AtomicReference<FieldRows> read = new AtomicReference<>();
    long rows =
        session.load(
            "POST",
            table,
            List.of(),
            target -> {
              Batches batches =
                  body.read(exchange.body(), body.isJson() ? session.withSpelling(target) : target);
              if (batches instanceof FieldRows fields) {
                read.set(fields);
              }
              return batches;
            });
    String leftOut =
        mapping.containsKey("where") && read.get() != null
            ? ",\"left_out\":" + read.get().leftOut()
            : "";
    session.sync();
    session.lingerUntilReadable();
    exchange.out().putText("{\"rows\":" + rows + leftOut + "}\n");
    exchange.finish(HttpResponseStatus.OK, Json.TYPE);
  }
}
