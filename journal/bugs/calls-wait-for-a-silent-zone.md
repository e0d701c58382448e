# Heavy feeds waited for seconds after their zone's loss was known

**Found by** a developer (a model) in the simulator, while tracing [a lost zone on 431 machines](../catching-up-after-a-lost-zone.md). No row was lost, and no answer was wrong.

**How it showed.** Above 32 nodes, a large append took 4.5 s although all its holders were sound. In another seed the watermark stood for 5.4 s on idle cores.

**Cause.** A holder answers a chain by a message along the overlay. If that turned at a corner in the lost zone, nobody sent it again, and the writer waited for the chain's deadline.
Likewise, a call that was open when its node's zone was found silent waited for its timeout, or for the ledger's mark.

**Fix.** `SilentZones` fails the open calls to such a zone. From level 4 on, a holder's answer is itself a call, and goes again if that fails.

**Tests.** `SilentZonesTest.callsToItFailOnceItIsFoundSilent` and `HeavyFeedTest.itsChainsGoRoundALostZone…`.
