#!/usr/bin/env python3
"""MIG6, S104: a repeated import brings back no merged part.

As in recovery_after_discard_of_markers_duplicates_parts, but a run for another prefix updates the
backup between the repair and the recovery. With --control, no segment is lost.
"""

from _backup import run_main
from recovery_after_discard_of_markers_duplicates_parts import check_recovery

run_main(lambda: check_recovery(updates_other_prefix=True))
