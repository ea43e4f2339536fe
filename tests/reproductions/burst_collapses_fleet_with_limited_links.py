#!/usr/bin/env python3
"""After 20 s at three times its load, a fleet with 180 Mbit/s per machine no longer carries that
load.

Needs 14 cores and 12 GiB, and takes 180 s.
"""

from _recovery import (
    IS_CONTROL,
    create_limited_fleet,
    enter_network_namespace,
    report_collapse,
    start_reference_load,
)

enter_network_namespace()
with create_limited_fleet(180) as fleet:
    start_reference_load(fleet, 140, *([] if IS_CONTROL else ["--rate-change", 30, 20, 3]))
    report_collapse(fleet, "the burst", 50)
