"""Starts the clients of a run, and verifies the state that they leave."""

import asyncio
import random

from bulk_owners import BulkOwner, BulkTableOwner
from claim_checks import run_claim_holders
from contenders import run_contender
from copy_checks import CopyGroup
from engine_checks import EngineTable
from gateway_workload import ObjectOwner, run_lock_race
from id_races import run_id_races
from owners import Owner, TableOwner
from readers import run_command_reader, run_interrupted_client, run_reader
from recorder import get_versions
from subscribers import start_subscriber
from transfer_checks import TransferredTables


async def add_ballast(recorder):
    """Gives hot0 large manifests, so that splits take several steps and successors are partial."""
    owner = Owner(recorder, 0, ["hot0"], 0)
    owner.prefix = "ballast/"
    while not await owner.commit_checked(
        [
            {
                "type": "put",
                "namespace": "hot0",
                "name": "ballast/a/0",
                "files": recorder.generate_files(),
            }
        ]
    ):
        pass
    for _ in range(recorder.options.ballast // 200):
        await owner.commit_checked(
            [
                {
                    "type": "clone",
                    "namespace": "hot0",
                    "name": "ballast/a/0",
                    "to_name": f"o{random.randrange(recorder.options.owners)}x/"
                    f"{next(recorder.serial)}",
                    "attributes": {"pad": random.randbytes(7900).hex()},
                }
                for _ in range(200)
            ]
        )


def create_clients(recorder):
    options = recorder.options
    clients = [
        Owner(
            recorder,
            index,
            [
                recorder.hot_namespaces[int(random.random() ** 2 * options.hot)],
                random.choice(recorder.hot_namespaces + [f"own{index}", f"aown{index}"]),
            ],
            random.choice([0.002, 0.01, 0.05]) * options.delay_factor,
        ).run_client()
        for index in range(options.owners)
    ]
    clients += [
        Owner(
            recorder,
            options.owners + index,
            [f"cold{index}", f"cold{index}b"],
            0.05,
            options.retention + 11,
        ).run_client()
        for index in range(options.cold_owners)
    ]
    clients += [run_contender(recorder, recorder.select_node()) for _ in range(options.contenders)]
    clients += [
        run_reader(recorder, index % options.nodes, options.reader_delay)
        for index in range(options.readers)
    ]
    clients += [
        TableOwner(recorder, 10000 + index, [], 0.003).run_client()
        for index in range(options.tables)
    ]
    for index in range(options.bulk_owners):
        clients.append(BulkOwner(recorder, 20000 + index, ["hot0"], 0.02).run_client())
        clients.append(BulkTableOwner(recorder, 30000 + index, [], 0.003).run_client())
    clients += [run_command_reader(recorder) for _ in range(options.command_readers)]
    clients += [run_interrupted_client(recorder) for _ in range(options.interrupted_clients)]
    clients += [
        ObjectOwner(recorder, index).run_client() for index in range(options.gateway_owners)
    ]
    clients += [run_lock_race(recorder) for _ in range(min(1, options.gateway_owners))]
    clients += [run_id_races(recorder) for _ in range(options.id_racers)]
    clients += [CopyGroup(recorder, index).run_clients() for index in range(options.copy_groups)]
    clients += [
        EngineTable(recorder, index).run_clients() for index in range(options.engine_tables)
    ]
    clients += [run_claim_holders(recorder) for _ in range(min(1, options.engine_tables))]
    clients += [
        TransferredTables(recorder).run_clients() for _ in range(min(1, options.engine_tables))
    ]
    return clients


async def run_workload(recorder):
    recorder.pool_id = (await recorder.send_until_answered("GET", "/v1/status")).json["pool_id"]
    if recorder.options.ballast:
        await add_ballast(recorder)
    for namespace in recorder.hot_namespaces:
        start_subscriber(recorder, namespace, recorder.select_node(), 0.03)
        start_subscriber(recorder, namespace, None, random.choice([0.5, 3]))
    await asyncio.gather(*map(recorder.run_client, create_clients(recorder)))
    recorder.are_writers_done = True
    while recorder.background:
        await recorder.background.pop()
    await asyncio.gather(*recorder.subscribers)


def verify_listed_attributes(recorder):
    for key, attributes in recorder.listed_attributes:
        if part := recorder.parts.get(key):
            recorder.counts["compared listed attributes"] += 1
            if part.attributes != dict(attributes):
                recorder.report_violation("TX7", "listed attributes differ", key, attributes, part)


async def verify_final_state(recorder):
    verify_listed_attributes(recorder)
    for namespace in recorder.hot_namespaces:
        first, parts = await recorder.list_parts(namespace, limit=10000, is_required=True)
        recorder.record_observation(
            "listing", namespace, "", get_versions(parts), first.start, first.end, "final"
        )

    names, page = [], {"truncated": True}
    while page["truncated"]:
        page = (
            await recorder.send_until_answered(
                "GET", "/v1/namespaces", limit=97, start_after=names[-1] if names else None
            )
        ).json
        names += page["namespaces"]
    written = {
        part[0] for operation in recorder.operations.values() for part in operation.get("added", [])
    }
    if names != sorted(set(names)) or written - set(names):
        recorder.report_violation(
            "RD5", "listing of namespaces is wrong", sorted(written - set(names))[:5], names[:20]
        )

    async def verify_owner(prefix, namespaces, state):
        owner = Owner(recorder, 0, namespaces, 0)
        owner.prefix, owner.state = prefix, state
        for namespace in set(namespaces):
            await owner.check_listing(namespace, is_required=True)
        for key, part in list(state.items())[:60]:
            await recorder.verify_bytes(*key, part, float("inf"), "B1")

    await asyncio.gather(*(verify_owner(*arguments) for arguments in recorder.final_states))
