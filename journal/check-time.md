# Where the time of the checks goes

`./check` took 24 minutes on 32 cores, and there was nothing shorter. On 6 cores its parts took hardly longer, so most cores stood idle:

| Part, on 6 cores | JVMs | Time |
|---|---|---|
| Compiling with Error Prone | | 80 s, against 23 s without |
| The server's tests, most of which wait for elections | 4 | About 5 minutes. The longest class takes 3. |
| The lab's tests | 5 | About 7.5 minutes. The longest class takes 3.4. |
| The classes that run alone | 1 | 8 minutes, of which the simulator's 300 seeds take under 40 s |

These ran one after another, and a fixed range of ports for each JVM allowed only four.

| Option | Outcome |
|---|---|
| Reserve a port by binding the UDP port of its number | Kept. Every process sees it, and a killed one leaves nothing behind. |
| Run the lint, the console and both modules side by side | Kept, from 16 cores on. The server's tests get cores of their own, since their elections have real timeouts. |
| Run the classes that measure time side by side, each JVM bound to 8 cores | Kept. With fewer cores a node would not rehearse, and the tests would cover less. They still share the disk. |
| SQL cases on a node inside the test's JVM | Kept. 21 classes took 65 s in one JVM, and the shortest 1 s. The node has the budgets of one of `768m`, but tests of a full heap keep their processes. |
| Only the quick compiler for the quick check | Not kept. It saved a third of the processor time, but `ExecutorTest` took 29 s for 16, and a test of deep nesting overflowed its stack. |

The quick check lists the classes that it leaves out, so that a new test is in it unless someone says otherwise.

## Back to about half an hour

With 0.8.0's tests it took 38 minutes. `HistoriesTest` began late and ran for 871 s, so the lab's step ended with that one class, while the server's eight cores had been idle for a quarter of an hour. The lint had the machine to itself for 287 s before that.

The two longest classes were split, and the lint, the console and the simulations now follow the server's tests on their cores. Together that gave 27 minutes: 997 s for the lab's clusters, and 567 for the classes that run alone. The changes were not timed apart.
A second run took 33 minutes, with 1,369 s for the clusters, on a host that withheld four times as much of the cores. So half an hour is not certain.

One run had failed in `OracleTest`, with a statement timeout while its tables were loaded. PostgreSQL's limit of one second, which is meant to drop dear generated queries, also covered the load and its `ANALYZE`. It now covers only those queries.
Both servers word that error alike, so it is not proved that it was PostgreSQL's. Winnow's limit of 20 s stays.
