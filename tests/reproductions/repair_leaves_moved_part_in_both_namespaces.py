#!/usr/bin/env python3
"""TX1: `deed repair --divide-transactions` undoes no share that has bound a part.

The transaction removes a part of "source", whose segments of it are lost, and puts a new one into
"target". Both parts then exist. The control loses the segment of an unrelated publish.
"""

from _divided_transaction import check_repair_of_lost_share

check_repair_of_lost_share("source")
