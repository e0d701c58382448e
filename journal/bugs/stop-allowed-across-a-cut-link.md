# A stop was allowed while the other two sites could not reach each other

**Found by** the operator's-tools tester (a model).

**How it showed.** With b cut from c, `--may-stop-zone a` said yes when asked in a. After the stop nobody served.

**Cause.** The check counted those that the asked node could reach.

**Fix.** For `sys.stops`, each node tries the voters, and names those and any others that it cannot reach. Each node that stays must find all that service takes among the rest.
Both new fields are hints, so this works beside 0.6.0, whose nodes name nobody. Recent failures alone would not do, since idle followers need not call each other.

**Test.** `CommandsUnderFaultsTest.aNodeMayNotStopWhileTheOtherTwoCannotReachEachOther` and `ZoneHealthTest.onlyAnEndOfACutLinkMayStop`.

**Cost.** One call from each node to each voter for an answer, and a second more while a link is cut.
