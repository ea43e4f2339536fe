# A repair listed a loss for the lost head of a retired log

**Found by** a damage seed before 0.3.0. It is the remainder of [known_23_false_losses.md](known_23_false_losses.md).

**How it showed.** A binding listed an empty term of a retired log, whose head was lost while its registration still existed. The repair listed
the collected slots as lost, and exited with 1.

**Cause.** Apart from the head, only the absence of the registration proved a retirement.

**Fix.** An index root lists the retired logs until a round finds their registrations deleted. The repair takes that list as proof.

**Cost.** Eight bytes in about two roots for each retired log. A root that version 0.3.0 writes has no such list.

**Test.** `LostRecordsTest.LostHeadOfARetiredLogWithItsRegistrationIsNoLoss`. The damage scenario no longer accepts such a loss.
