# One misread key reached all copies

**How it showed.** In the simulator, with five healthy nodes, the holder that sent a slice took one key for another. A resend of the key then won again, and a row with the other key was excluded. No alarm was raised.

**Cause.** One holder reads a slice for all copies, so their agreement said nothing about that reading. 0.7.0 listed this as a fault of a lone copy, although the silence of its siblings played no part.
Rebuilds and catch-ups had the same gap, and so had each copy between unpacking a key and sealing its block, or between reading an entry and sealing its run.

**Fix.** [Sums of keys](../key-sums.md), checked at each step.

**Tests.** `MisreadKeysTest` spoils a key at each step in the simulator, and `KeySumsTest` inside one index. Three known bugs of `LoneCopyTest` are plain tests now.
Their fault used to change the stored rows of all holders for a second, which the rows' checksums rule out. It now spoils one reading.
