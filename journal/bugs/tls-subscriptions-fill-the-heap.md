# Many idle subscriptions filled a small node's heap

**Found** by a tester (a model) of clients.

**How it showed.** At about 130 subscriptions over TLS, a lone node of `256m` had 92 of its 96 MB live, and answered `57P03`.

**Cause.** Only messages were counted. By class histograms of 1 and 60 subscriptions, each also keeps 0.21 MB in plain text, and 0.48 MB with TLS.

**Fix.** `ClientRoom` prices a consumer and each of its connections, and all together may take a third of the heap. One without room is retried, counts as stalled, and gets a stand-in, as one that reaches no broker does. No offset moves meanwhile.

Kafka's own 3% would have allowed six subscriptions where a hundred work. Asking the heap itself would let a query's passing need keep a feed from starting.

**Cost.** A node of `256m` consumes about 150 subscriptions, or 70 with TLS. The third is a ceiling and no share, so a node that is near it has less for queries than their budget says. The price follows the topic's leaders when the consumer starts.

**Test.** `ManySubscriptionsTest`.
