#!/usr/bin/env python3
"""After a fork, every process uses the one staged copy of an Upload, so all commits but the first
are refused.

With --control, threads share the Upload instead of forked processes.
"""

import multiprocessing
import threading

from _clients import IS_CONTROL, deedstore
from _deployment import Deployment, report_findings


def main():
    with Deployment() as deployment:
        client = deedstore.Client(deployment.start_node("server")["url"])
        upload = client.stage({"data": b"shared bytes"})
        context = multiprocessing.get_context("fork")
        outcomes = context.SimpleQueue()

        def commit_upload(name):
            outcomes.put((name, client.commit([deedstore.Put("events", name, upload)])))

        findings = []
        for index in range(3):
            worker = (threading.Thread if IS_CONTROL else context.Process)(
                target=commit_upload, args=(f"part-{index}",)
            )
            worker.start()
            worker.join()
            name, outcome = outcomes.get()
            if not isinstance(outcome, deedstore.Committed):
                findings.append(
                    f"the commit of {name} is {type(outcome).__name__} with {outcome.reason}"
                )
    report_findings(findings, "all three commits of the Upload are Committed")


if __name__ == "__main__":
    main()
