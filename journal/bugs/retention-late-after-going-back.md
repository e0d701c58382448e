# Retention stood still after a return to 0.6.0 and a second upgrade

**Found by** the record tester (a model), in the fix for [wrong clocks](wrong-clock-expires-a-table.md). No release had it.

**How it showed.** Three nodes were upgraded, went back to 0.6.0 for 70 s, and were upgraded again. Rows reached 122 s under a retention of 60 s, although an admin had confirmed the time.

**Cause.** A leader of 0.6.0 leaves the count of the time standing. A node that followed any leader took it that all time since that count [had been watched](confirm-time-expires-fresh-rows.md).
As the leader it then booked the gap as a jump of the clocks, which no confirmation makes up for.

**Fix.** Following a leader that has announced 0.6.0 shows nothing. The gap is booked as a stop, so it still counts only once an admin has confirmed the time.

**Designs that were dropped.** Waiting until the stored count moves: without a rule that takes a minute, in which slow clocks that are put right would pass for a stop again.
Carrying the count on to the last stamp: that is the clocks' word alone.

**Cost.** As at the first upgrade, slow clocks that are put right just as a leader of 0.6.0 hands over pass for a stop.
The gap's start is known only to within the time for which the new leader had run since its upgrade. So the rows from that much time after the last count can expire late by as much.

**Test.** None now: the check went [with level 1](../level-1.md), since no node follows a leader of 0.6.0.
