# A broker that came back with TLS ended every node

**Found** by a tester (a model) of clients.

**How it showed.** A broker was restarted with TLS on its plain port. Within seconds, all three nodes of `512m` that subscribed to it ended with `OutOfMemoryError`, and so did a sink's node. SASL without TLS did the same at the first contact with a TLS or HTTP port.

**Cause.** Kafka's consumer, producer and SASL login take an answer's first four bytes for its length, and allocate it. A TLS alert names 352 MB. Only `BrokerLink` had a bound, and only after its login. The other clients reconnect by themselves.

**Fix.** All three allocate from the library's constant `MemoryPool.NONE`. `AnswerLimit` takes its place, and refuses more than 4 MB or a 64th of the heap, whichever is larger. The client closes the connection and tries again. It costs a use of `sun.misc.Unsafe`, which the node's JVM already allows for its libraries.

| Other way | Why not |
|---|---|
| A setting | The clients have none. |
| Setting each client's `Selector` by reflection | The login does not use it, and the producer's thread runs before its constructor returns. |
| An `SSLEngine` that watches the frames, through `ssl.engine.factory.class` | It is public, but plain text would need an engine that only pretends, which is far more code. |
| Our own copy of `NetworkReceive` | It would depend on the order of the class path. |

A first try changed nothing: it wrote the constant before its interface was initialised.

**Test.** `AnswerLimitTest` runs each client against a listener that names 2 GB. It fails if a later library allocates elsewhere.
