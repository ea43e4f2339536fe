#!/usr/bin/env python3
"""TX1: `deed repair` repeats a lost share that has only removed a part.

The transaction removes a part of "source", whose segments of it are lost, and puts a new one into
"target". Only the new part must exist. The control loses the segment of an unrelated publish.
"""

from _divided_transaction import check_repair_of_lost_share

check_repair_of_lost_share("source")
