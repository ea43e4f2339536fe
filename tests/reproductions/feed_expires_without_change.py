#!/usr/bin/env python3
"""FEED5: the feed is expired only if the next change is older than gc-retention.

A subscriber stores its revision. The table's properties are then set, which the feed does not show.
After gc-retention, one part is published, and the subscriber continues at once. With --control,
the properties are set before the revision.
"""

import time

from _clients import IS_CONTROL, deedstore, require_committed, run_deed
from _deployment import Deployment, report_findings


def main(has_two_phases=False):
    with Deployment() as deployment:
        node = deployment.start_node("server", "--gc-retention", "2", "--gc-interval", "0.5")
        client = deedstore.Client(node["url"], token="")
        set_properties = [deedstore.SetProperties("events", {"schema": "2"})]
        if has_two_phases:
            other_node = deployment.start_node(
                "other", "--gc-retention", "2", "--gc-interval", "0.5"
            )
            other_client = deedstore.Client(other_node["url"], token="")
            require_committed(other_client.publish("totals", "first", {"data": b"1"}))
            set_properties.append(deedstore.SetProperties("totals", {"schema": "2"}))
        require_committed(client.publish("events", "first", {"data": b"1"}))
        if IS_CONTROL:
            require_committed(client.commit(set_properties))
        revision = client.get_revision("events")
        if not IS_CONTROL:
            require_committed(client.commit(set_properties))
        for index in range(15):
            time.sleep(1)
            require_committed(client.publish("other", f"part_{index}", {"data": b"1"}))
        require_committed(client.publish("events", "second", {"data": b"2"}))
        watch = run_deed(
            deployment, "watch", "events", "--once", "--after", revision, "--node", node["url"]
        )
    summary = f"deed watch exits with {watch.returncode}: {watch.stdout + watch.stderr}"
    report_findings([summary] * (b"added\tsecond" not in watch.stdout), summary)


if __name__ == "__main__":
    main()
