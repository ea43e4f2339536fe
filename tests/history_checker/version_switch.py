"""Replaces the programs of an older release under load, as docs/operations.md describes."""

import asyncio
import random
import signal
import subprocess
import time

START_TIMEOUT_S = 60
SURVIVAL_S = 8  # How long a resumed older node gets requests before it is killed.


async def start_upgraded_node(cluster, index):
    """Repeats the start, which is refused while an older command still answers."""
    deadline = time.time() + START_TIMEOUT_S
    cluster.older_indexes.discard(index)
    while time.time() < deadline:
        process = cluster.start_node(index, subprocess.PIPE)
        if await asyncio.to_thread(process.stdout.readline):
            break
        if await asyncio.to_thread(process.wait) != 1:
            break
        await asyncio.sleep(0.5)
    cluster.busy_indexes.discard(index)  # The supervisor reports a node that has not started.


async def switch_programs(cluster, delay_s):
    """Stops, kills or pauses each older node. The paused ones resume after the upgrade."""
    await asyncio.sleep(delay_s)
    indexes = random.sample(range(len(cluster.nodes)), len(cluster.nodes))
    for index in indexes:
        while index in cluster.busy_indexes:
            await asyncio.sleep(0.01)
        cluster.busy_indexes.add(index)
    paused_count = cluster.options.paused_older_nodes
    paused_indexes, stopped_indexes = indexes[:paused_count], indexes[paused_count:]
    for index in paused_indexes:
        cluster.nodes[index].send_signal(signal.SIGSTOP)
    signal_numbers = [signal.SIGKILL, signal.SIGTERM]
    await asyncio.gather(
        *(cluster.stop_node(index, random.choice(signal_numbers)) for index in stopped_indexes)
    )

    cluster.upgrade_start_time = time.time()
    cluster.select_programs(cluster.options.bin_directory)
    await asyncio.gather(*(start_upgraded_node(cluster, index) for index in stopped_indexes))
    cluster.upgrade_end_time = time.time()

    for index in paused_indexes:
        cluster.nodes[index].send_signal(signal.SIGCONT)
        await asyncio.sleep(SURVIVAL_S)
        await cluster.stop_node(index, signal.SIGKILL)
        await start_upgraded_node(cluster, index)
    cluster.older_nodes_end_time = time.time()
