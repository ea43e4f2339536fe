#!/usr/bin/env python3
"""`deed fsck` fails with `unavailable` if a large table is exchanged during its first trace."""

from _fsck_transfers import check_fsck_beside_exchanges

check_fsck_beside_exchanges(are_exchanges_endless=False)
