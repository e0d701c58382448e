# Open: `missing_copies` stays high after a restart under load

**Found by** the tester of the core, and again by the tester of the recorded history (models).

**How it showed.** With `store.volumeSegments` at 2 or 4, the count stayed high for up to 100 s or more, although every extent had its holders. A rolling restart waits for that number. By default it cleared within 12 s.

**Cause**, by reading. `Repair` sets or lowers its shortfall only when no volume awaits a check, and new volumes keep coming.

**Attempt.** Checking in passes. Its simulated test failed with and without that, perhaps because its throttled repair left copies really missing. Neither was kept, so there is no test.
