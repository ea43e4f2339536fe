#!/usr/bin/env python3
"""TX1: after `deed repair --divide-transactions`, a transaction is applied in one namespace only.

The transaction removes a part of "source", and puts a new one into "target", whose segments of it
are lost. The repair must undo the removal. The control loses the segment of an unrelated publish.
"""

from _divided_transaction import check_repair_of_lost_share

check_repair_of_lost_share("target")
