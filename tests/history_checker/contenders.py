"""Clients that race on a few names with conditional mutations.

Every removal states its version, so the checker knows the remover of each version.
"""

import random

from api_client import (
    get_path,
)
from min_revision_reads import start_reads_after_commit
from operations import commit_mutations


async def resolve_names(recorder, node):
    """Returns the versions of a few random names, with None for an absent one."""
    keys = [
        (random.choice(recorder.hot_namespaces[:2]), f"c/{random.randrange(8)}") for _ in range(3)
    ]
    keys, found = list(dict.fromkeys(keys)), {}
    for key in keys:
        reply = await recorder.client.send_request(
            recorder.select_node(node), "GET", get_path(key[0], "parts", key[1])
        )
        if reply.status in (200, 404):
            found[key] = reply.json.get("version")
            recorder.record_observation(
                "resolve",
                key[0],
                [key[1]],
                {key[1]: found[key]} if found[key] else {},
                reply.start,
                reply.end,
                reply.node,
            )
    return found


def generate_mutations(recorder, found):
    """Returns the mutations, the parts that they remove and those that they require."""
    mutations, removed, required = [], [], []
    while found:
        (namespace, name), version = found.popitem()
        mutation = {"namespace": namespace, "name": name} | (
            {"if_version": version} if version else {}
        )
        kind = random.choice(["put", "remove", "rename", "require"]) if version else "put"
        if kind == "rename":
            if not (absent := [key for key, other in found.items() if other is None]):
                continue
            del found[absent[0]]
            mutation |= {"to_namespace": absent[0][0], "to_name": absent[0][1]}
        mutations.append(
            mutation
            | {"type": kind}
            | ({"files": {"data": ((next(recorder.serial), 30),)}} if kind == "put" else {})
        )
        if version:
            (required if kind == "require" else removed).append((namespace, name, version))
        if random.random() < 0.4:
            break
    return mutations, removed, required


async def run_contender(recorder, node):
    while recorder.is_running():
        await recorder.wait_between_calls(0.02)
        mutations, removed, required = generate_mutations(
            recorder, await resolve_names(recorder, node)
        )
        if mutations:
            record = await commit_mutations(recorder, mutations, node)
            outcome = record["outcome"]
            if outcome["outcome"] == "committed":
                record.update(
                    removed=removed,
                    required=required,
                    added=[
                        (part["namespace"], part["name"], part["version"])
                        for part in outcome["parts"]
                    ],
                )
                start_reads_after_commit(recorder, record, [f"c/{random.randrange(8)}"], "c/")
            elif outcome["mutation_index"] is not None:
                mutation = mutations[outcome["mutation_index"]]
                is_target = outcome["reason"] == "already_exists" and "to_name" in mutation
                record["refusal"] = (
                    mutation["to_namespace" if is_target else "namespace"],
                    mutation["to_name" if is_target else "name"],
                    mutation.get("if_version"),
                )
