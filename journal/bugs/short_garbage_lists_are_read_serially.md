# The collector read the short lists of a marker one at a time

**How it showed.** In seed 701025 at commit 4d569109, the final erasure timed out after 600 s, although rounds committed throughout.

**Cause.** That seed's runs of the index have very few entries, so its markers had thousands of lists. The deletion read one list at a time, and each step of an erasure
deletes all due markers. With the default of 131,072 entries for a run, a marker has few lists, so no real pool should have met this.

**Fix.** The lists of one delete request are read in at most 32 round trips. The seed then ends after 93 virtual seconds instead of 618. Fewer than 32 lists are still read
one at a time, which kept the runs of 26 of the first 30 seeds unchanged.

**Test.** `ReclamationTest.ShortListsOfAMarkerAreReadConcurrently`.
