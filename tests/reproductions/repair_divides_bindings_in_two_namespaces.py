#!/usr/bin/env python3
"""TX1: `deed repair --divide-transactions` divides a transaction that binds parts in two shards.

The transaction replaces a part of "source", whose segments of it are lost, and puts a new one into
"target". The old part then exists beside that one. The control loses an unrelated segment.
"""

from _divided_transaction import check_repair_of_lost_share

check_repair_of_lost_share("source", replaces_part=True)
