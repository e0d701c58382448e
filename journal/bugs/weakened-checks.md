# Checks that had been weakened, or were missing

Reviewed by the fixer of stalls (a model), each against its promise.

| Check | Verdict | Change |
|---|---|---|
| The oracle's `as_of` | Too weak: it compared at whatever watermark Winnow named. | It works the watermark out from its own statements. |
| `PINNED_WATERMARKS_HOLD` | As strict as the manual: never higher, never below a watermark that was seen, always the same, and splitting no statement. | None |
| `SEQUENCE_HAS_NO_GAPS` | Too weak: a table's first name, and a replacement with rows, could each spend a number. | Only a used name given again without rows may. |
| `QueriesTest` and `ManySegmentsTest` read only at real watermarks | Enough, since the oracle asks for any number. | None |
| The overload gate | The 80% is sound: if the first step is not held, the best rate is below the overload's. But it ignored the time from acknowledged to readable. | It fails at 5 s. The recorded runs on 150 nodes would have. |
| The benchmark counts `_differs` on a sample of feeds | Weaker. Winners and losers are still counted whole, and the oracle and `ExchangeTest` check every row's `_differs` at small sizes. | None: the whole count [took minutes](../overload.md). |
| `SketchTest`'s 7% | No promise is about the upper bound, which only costs a second scan more groups. Answers rest on the lower one, which is exact. | The upper bound is now that of the format: 1/128, or 1/16 for counters that travel as bytes. |
| `QueriesTest`'s wide text | As strict: the old case now has to give the right answer, and a larger one is refused. | None |
| `WindowTest`, now `CreditTest` | Nothing checked the manual's 1.5 s. | A test at three steady speeds |
| `TransactionTest` | The changed case is stricter: a failed commit must leave the old table. Which line the reviewer meant is not recorded. | None |
| `verify` under spilling | Missing | `VerifyTest.anAuditThatSpills…`. It still trusts the engine's grouping. |
| `KafkaTest` starts both nodes again | The lost case is an open bug, which `HealthyMajorityTest` shows. | None |
| `ClientsTest` skips clients that are not installed | `./check` installs them where there is micromamba, and says so where there is not. But CI could pass without them. | CI sets `-DallClients`, under which a missing client fails its test. |
| `WholeClusterTest`'s one failure; the planted bugs that timing can hide | Not looked into | None |

## Fixes that had no test

Each test failed with its fix taken out.

| Fix | Test |
|---|---|
| The bound on a relay's page | `RelayTest.aRelaysPageOfGroups…`: 1.36 MB without it, over all the memory for pages |
| The rehearsal's end | `RehearsalTest.aTaskThatRunsWhenTheRehearsalEnds…` |
| Sending keys again when a zone is marked down | `LostMessagesTest.keysThatWereLostWithAZone…`: 3.8 s without it. That one slow round does not lengthen the wait has no test. |
| A cancel that overtakes its stage | `WorkerTest` |

## A test that passed by its seed

`SmallStatementsTest.aSingleRowDoesNotLingerBehindBatches` wanted single rows to be acknowledged 2 ms sooner, on average, than statements of 50. After the fixes of 0.5.0 it failed. Over
eight seeds the gap was 1.5 ms on 0.4.0 and 1.7 ms afterwards, and on 0.4.0 only three of them passed. So nothing had become slower. The test now makes cuts rare, and asks that the single row
makes the batch's cut while the larger statement misses it. It passes at eight seeds, and fails at all eight when a few rows no longer count as impatient.
