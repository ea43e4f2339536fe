#!/usr/bin/env python3
"""The library stores an attribute value that is not UTF-8, and the HTTP API returns other bytes for
it (TX7).

With `--control`, the value is UTF-8.
"""

from _clients import IS_CONTROL, deedstore, fail_setup
from _deployment import Deployment, report_findings
from _library import compile_program, run_program

VALUE = "k\u00e9y".encode() if IS_CONTROL else b"k\xff\xfey"

with Deployment() as deployment:
    client = deedstore.Client(deployment.start_node("server-0")["url"])
    if failure := run_program(deployment, compile_program(deployment, __file__), VALUE):
        fail_setup(f"the commit failed: {failure}")
    try:
        value = client.resolve("events", "all_1_1_0").attributes.get("min_key")
    except deedstore.NotFoundError:
        value = None  # The library has rejected the value.
    value_bytes = value.encode(errors="surrogateescape") if isinstance(value, str) else value
    report_findings(
        [f"the library committed {VALUE!r}, and a resolve over HTTP returns {value_bytes!r}"]
        if value_bytes not in (None, VALUE)
        else [],
        "the value is rejected or unchanged",
    )
