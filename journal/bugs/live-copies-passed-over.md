# A copy decided alone although its siblings were alive

**Found by** a reading of `AbsentCopies` (a model). No release had that code.

**How it showed.** In the simulator, a lone verdict counted at once if the leader's calls to the other copies failed for a moment. It also counted after half a second if two nodes of three did not respond.

**Cause.** A failed call was taken for the reply that a copy cannot answer. And only lateness, but not silence, was limited to half of the nodes.

**Fix.** A failed call only begins a silence, which any reply ends. Silence excuses at most half of the nodes, since no promise asks for progress without more.

**Test.** `AbsentCopiesTest`. Three of its five cases failed without the fix.

**Cost.** If all of a range's other copies are killed together, the watermark stands for about 0.6 s more.

**Still open.** Time still excuses a minority. Take five nodes, of which two hold a range's other copies. In one history they are paused for good, and in another for 6 s.
The leader sees the same for 5 s, and promise 5 makes it go on in the first. So it must in the second too. The same holds for nodes that respond, but whose verdicts never come.
The half second was kept because an election can use up much of the 5 s first. Longer limits were not tried.
