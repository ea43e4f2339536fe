"""Snapshots delay the writes of their sources only briefly, whatever else their transaction does.

This is snapshots_of_one_transaction_block_writes with a transaction that also sets the properties
of one copy. With --control, each mutation has a transaction of its own.
"""

from snapshots_of_one_transaction_block_writes import main

main(sets_properties=True)
