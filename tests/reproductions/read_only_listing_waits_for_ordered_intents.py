"""SH3: after a crash between the phases of two transactions, a read-only listing must not wait.

This is reads_wait_for_ordered_intents_after_crash with credentials that cannot write, so that the
command cannot give the table a leader. With --control, the transactions use different partitions.
"""

from reads_wait_for_ordered_intents_after_crash import main

main(is_read_only=True)
