#!/usr/bin/env python3
"""A clone with added files commits a part with more than 800,000 extents.

The source has 786,432 extents, and the clone adds 20,000 small files. With --control, a concatenate
joins the same files.
"""

from _clients import IS_CONTROL, deedstore, require_committed
from _deployment import Deployment, report_findings


def main():
    with Deployment() as deployment:
        client = deedstore.Client(
            deployment.start_node("server")["url"], timeout_s=60, try_timeout_s=60
        )

        def join_parts(*names):
            return deedstore.Concatenate(
                "events", [deedstore.Source(name) for name in names], "log"
            )

        require_committed(client.publish("events", "log", {"data": b"x"}))
        for copy_count in [1] * 18 + [2]:
            names = [f"copy-{index}" for index in range(copy_count)]
            clones = [deedstore.Clone("events", "log", name) for name in names]
            require_committed(client.commit([*clones, join_parts("log", *names)]))
        files = {f"file-{index}": b"%d" % index for index in range(20_000)}
        mutations = (
            [deedstore.Put("events", "added", files), join_parts("log", "added")]
            if IS_CONTROL
            else [deedstore.Clone("events", "log", "derived", files=files)]
        )
        try:
            is_committed = isinstance(client.commit(mutations), deedstore.Committed)
        except deedstore.InvalidRequestError:
            is_committed = False
    report_findings(
        ["a part with 806,432 extents is committed"] if is_committed else [], "the part is rejected"
    )


if __name__ == "__main__":
    main()
