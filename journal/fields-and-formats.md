# One mapping for JSON, Avro, Protobuf and FIX

## The problem

A subscription took only flat JSON or CSV, and one new field rejected all of a producer's trades. Nodes and `winnow load` each had a JSON reader, with different rules.

## Choices

| Question | Chosen | Why not the other way |
|---|---|---|
| What a decoder gives | Text in slots, which COPY's readers then check | Typed values would need rules for each pair of a format's type and a column's. |
| How Avro and Protobuf are read | The libraries' decoders, steered by the map | Their generic objects hold every field, wanted or not. Avro's own skipping has no limit on depth or work. |
| `.proto` files | Wire's parser, which adds 3 MB | protobuf-java has none, and a registry gives text unless it is new enough to give descriptors. |
| A subscription's schema file | Its text is the option | A path would have to exist on every node, and would let SQL read a node's files. |
| RETRY REJECTED | A request in the catalog, with outcomes in `NAME_retried` | Run within its statement, it would end with its node. Without the outcomes, a second retry under another map could store a trade under two keys. |
| `start_offset latest` while no broker answers | Refused | An end that is found later lies past messages that were meant. |

Avro's reader takes a block that is cut short for the end of the file, so a load compares the last block's end with the file's size.

No real registry could be built from Maven Central alone. The tests' stand-in follows Redpanda's reference for `GET /schemas/ids/{id}`.
Both requests and their error codes agree with Confluent's reference, and messages from Confluent's Python serializers arrive exactly.

## Speed

Five million trades of five columns go into one node. The node, the client and the broker share three cores of a busy machine. Counts and sums were checked.

| From Kafka, one row a message | M rows/s: cold, then twice warm |
|---|---|
| CSV by COPY, for comparison | 1.24, 2.72, 3.22 |
| CSV | 0.63, 1.00, 1.33 |
| Avro | 0.86, 1.07, 0.99 |
| Protobuf | 0.95, 0.96, 0.93 |
| FIX | 0.60, 0.74, 0.79 |
| Nested JSON | 0.38, 0.50, 0.49 |

The aim was half of COPY's rate, and no format reaches it once warm. On each node, one thread fetches, decodes and awaits the acknowledgement in turn.

`winnow load` of Parquet took 9.1 s once values were written without making strings. It decoded each file twice, and checked on one thread.
Keeping the checked rows in a temporary file, and checking on several threads, together brought it to 6.7 and 7.7 s, Avro from 8.5 to 5.5 s,
and CSV from 7.3 to 6.2 s. The check alone takes 4.5 s of Parquet's time, and no row may be sent before it ends.
