"""RD1: a read never seals a log, also after a crash between the phases of two transactions.

This is reads_wait_for_ordered_intents_after_crash with a check of the warning that precedes a seal.
With --control, the transactions use different partitions.
"""

from reads_wait_for_ordered_intents_after_crash import main

main(forbids_seal=True)
