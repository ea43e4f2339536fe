#!/usr/bin/env python3
"""B1, UPG1: after the upgrade, nothing names or recovers the parts that a join of 0.5.0 has hidden.

`deed fsck` must report them, and `deed repair` must copy exactly those into `.deed-lost`. With
--control, release 0.5.0 hides none.
"""

from _hidden_parts import run_hidden_part_trials

run_hidden_part_trials()
