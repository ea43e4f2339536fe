#!/usr/bin/env python3
"""SEQ3: a restore keeps the sequences of its source if they repeat none of the target.

A restore with `restart` of `source` into `events` is killed. The operator restores a later state of
`source` completely instead. Later they undo the removal of an old part of `events` with
`--prefix NAME --keep-existing --restart`. With --control, the first restore is not killed.
"""

import os

from _backup import (
    IS_CONTROL,
    OperatorDeployment,
    check_setup,
    commit_mutations,
    finish_command,
    list_parts,
    put_part,
    run_main,
)
from _backups_helpers import ReadDelayProxy, open_view, put_empty_parts
from _deployment import report_findings


def list_sequences(node, namespace):
    return {part["name"]: part["sequence"] for part in list_parts(node, namespace)}


def remove_part(node, namespace, name):
    removal = {"type": "remove", "namespace": namespace, "name": name}
    return commit_mutations(node, removal)["operation_id"]


def main():
    with OperatorDeployment() as deployment:
        node = deployment.start_node("server")
        put_empty_parts(node, "source", [f"a{index:03}" for index in range(1000)])
        put_part(node, "source", "z", {"data": os.urandom(8 << 20)})
        options = ("--to", "events", "--keep-existing", "--restart")
        selector = ("--before", remove_part(node, "source", "z"))
        store_endpoint, proxy = deployment.endpoint, ReadDelayProxy(deployment.endpoint)
        deployment.endpoint = proxy.url
        process = deployment.start_command("restore", "source", *selector, *options)
        deployment.endpoint = store_endpoint
        check_setup(proxy.arrival_event.wait(60), "the restore has not read z")
        if not IS_CONTROL:
            process.kill()
        proxy.release_event.set()
        finish_command(process)
        revision = open_view(deployment, "source")
        deployment.run_json("restore", "source", "--revision", revision, *options)
        put_empty_parts(node, "events", ["newest"])
        expected = list_sequences(node, "events")["a001"]
        selector = ("--before", remove_part(node, "events", "a001"), "--prefix", "a001")
        deployment.run_json("restore", "events", *selector, *options)
        actual = list_sequences(node, "events")["a001"]
    finding = f"a001 had the sequence {expected}, and has {actual} after the undo"
    report_findings([finding] * (actual != expected), "the undo has kept the sequence of a001")


run_main(main)
