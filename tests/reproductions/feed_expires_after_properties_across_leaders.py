"""FEED5: the feed is expired only if the next change is older than gc-retention.

This is feed_expires_without_change with a transaction that also sets the properties of a table with
another leader. With --control, the properties are set before the revision.
"""

from feed_expires_without_change import main

main(has_two_phases=True)
