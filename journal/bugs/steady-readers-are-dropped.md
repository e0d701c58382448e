# Clients that read slowly but steadily were dropped

**Found by** a tester of the clients (a model).

**How it showed.** Twelve clients read sorted answers at 100 kB a second from a node of `512m`. Six got `53200`, for having read nothing for 5 s. 0.7.0 has it too.

**Cause.** A write that had not finished in 5 s counted as a client that reads nothing. But Linux calls a full socket writable only once a third of its buffer is free, which was over a megabyte.

**Fix.** While a write waits, `WriteProgress` offers the socket the rest twice a second. Any byte that leaves starts both the 5 s and `client.stall_millis` anew. A smaller buffer for all sockets was not chosen, since it would slow distant clients.

**What is left.** At 20 kB a second, six of the twelve were still dropped. The likely cause is that the client's system opens its window only after 100 KB or so, and until then sends what it would for a client that has stopped.
For the same reason the node cannot see a client read a `FETCH` that has wholly left. The manual now says so.

**Test.** `SlowClientsTest.aSlowButSteadyReader…`.
