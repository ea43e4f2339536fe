# The feed expired after an old change of the properties

**Found by** a model-run tester, on version 0.5.0.

**How it showed.** A subscriber stored its revision, the properties were set, and a part was published after `gc-retention`. The subscriber got `expired`, although the feed shows no change of the properties.

**Cause.** That change advances the position, so the change index listed its segment like any other. The revision expired with that segment.

**Fix.** The change index marks the segments whose changes give the feed nothing, and keeps the position after which all its trimmed changes were such. Only a read that would be `expired` asks for the end of these changes, and continues there.

**Cost.** One more request to the leader before each `expired`.

**What remains** (`feed_expires_after_properties_across_leaders`). A change of the properties that takes two phases still expires the revision, as in a split table. Its shares are counted, and a listing may include them, so all shards and streams
would have to skip them alike. So does one in the same segment as an earlier change of parts.

**Tests.** `FeedAfterPropertiesTest` and `ChangeIndexTest`.
