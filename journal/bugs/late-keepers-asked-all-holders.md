# Keepers that were late each asked all holders, which made the others late too

**Found by** [the run on 431 machines](../climbing-to-full-size.md#what-stands-in-the-way). In its first rush, split steps fell from 273 to 19 a second, and holders turned down 1,100 reads a second.

**Cause.** A splitter knew an interval only by its exact ends, and for 6 s. So a slice could share its reads only while it knew every watermark since its last run, which was 5 s. There were three more ways out of the split steps, and overload opens each for all slices at once:
a failed step, a lag of 67 million numbers, and 3 s without a reader, as when all readers wait for another slice.

**Fix.** A splitter puts an answer together from the intervals that it has, and keeps them for a minute. A step that fails for a reason that can pass is tried again. A slice stays with the splitters for as long as readers would wait for it, and for a minute after the last one. [The design's page](../split-steps.md#late-keepers) has the options.

**Tests.** `LateKeeperTest`: `keepersThatAreFurtherBehindDoSoToo`, `aSliceThatAloneIsFarBehind…`, `slicesWhoseStepsAllFail…` and `slicesWhoseReadersPause…`. Also `SplitMemoryTest`.

**Cost.** A splitter holds up to an eighth of the queries' memory for a minute in place of 6 s. If three splitters in a row hang while they seem up and the holders are well, their slices turn to the holders after about a minute in place of 20 s.
