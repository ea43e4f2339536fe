"""Random faults of the nodes, the network and the store, and operators' commands beside the load.

The fault KIND is the method `inject_KIND`. Its parameters are a random node and a random duration.
"""

import asyncio
import contextlib
import http.client
import json
import random
import re
import signal
import subprocess
import time
import urllib.request

from _log import LogDeployment
from cache_damage import damage_cache_files
from cluster import (
    ENDPOINT,
    FIRST_GROUP_ID,
    PEER_PORT,
    STORE_PORT,
    ZONAL_BUCKETS,
    get_api_url,
    get_tls_context,
)
from network_cluster import run_script
from store_damage import select_object, send_store_request

BROWNOUT_FAULTS = (
    *("drop_reply", "reset_after_apply", "error_after_apply", "error_before_apply", "late_apply"),
    *("duplicate_apply", "spurious_412", "throttle", "delete_key_error"),
    *("read_error", "truncated_read", "short_list", "incomplete_list"),
)
DEFAULT_FAULTS = (
    "kill,kill,kill_two,kill_all,pause,pause,short_pauses,terminate,rolling,isolate,one_way,"
    "split_brain,store_cut,store_one_way,brownout,lost_replies,late_writes,throttle,store_stall,"
    "slow_store,peer_loss,gc_run"
)
DIRECTIONS = [("sport", "dport"), ("dport", "sport")]  # From a node, and to it.
UNREACHABLE_RULE = {"error_before_apply": 1, "read_error": 1}


def format_peer_cut(source_index, target_index):
    return f"meta skgid {FIRST_GROUP_ID + source_index} tcp dport {PEER_PORT + target_index} drop"


def list_peer_connections(process_id):
    """Returns the local and the remote port of each established peer connection of a process."""
    ports = f"{{0}} >= {PEER_PORT} and {{0}} < {PEER_PORT + 100}"
    selection = f"( {ports.format('sport')} ) or ( {ports.format('dport')} )"
    output = subprocess.check_output(["ss", "-Htnp", "state", "established", selection], text=True)
    return re.findall(rf":(\d+) +\S+:(\d+) .*pid={process_id},", output)


def get_node_status(index):
    try:
        url = f"{get_api_url(index)}/v1/status"
        with urllib.request.urlopen(url, timeout=0.3, context=get_tls_context()) as response:
            return json.load(response)
    except (OSError, http.client.HTTPException):
        return {}


def count_hot_shards(index):
    return sum(name.startswith("hot") for name in get_node_status(index).get("led_namespaces", []))


def set_emulator_rules(rules):
    request = urllib.request.Request(
        f"{ENDPOINT}/_emulator/faults", json.dumps(rules).encode(), method="PUT"
    )
    urllib.request.urlopen(request, timeout=60).read()


def delete_bucket(bucket, should_recreate):
    deployment = LogDeployment.__new__(LogDeployment)  # Only its bucket requests are used.
    deployment.endpoint = ENDPOINT
    deployment.delete_zonal_bucket(bucket)
    if should_recreate:
        deployment.create_zonal_bucket(bucket)


async def pause_process(process, duration_s):
    process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(duration_s)
    process.send_signal(signal.SIGCONT)


class FaultSchedule:
    def __init__(self, cluster):
        self.cluster, self.options = cluster, cluster.options
        self.random = random.Random(f"faults {self.options.seed}")
        self.indexes = range(self.options.nodes)
        self.store_rules, self.packet_rules = {}, {}
        self.store_rules_lock = asyncio.Lock()
        self.events, self.fsck_results, self.repair_results = [], [], []
        self.lost_bucket, self.is_store_restarting = None, False
        self.late_write_end_time = 0

    async def run_faults(self, end_time):
        tasks, interval_s = [], self.options.fault_interval_s
        await asyncio.sleep(3)
        while self.options.faults and time.time() < end_time - 3:
            tasks.append(
                asyncio.create_task(self.run_fault(self.random.choice(self.options.faults)))
            )
            await asyncio.sleep(min(self.random.expovariate(1 / interval_s), 3 * interval_s))
        await asyncio.gather(*tasks)

    async def run_fault(self, kind):
        index = await self.select_leader()
        if index in self.cluster.busy_indexes:
            return
        durations_s = [
            self.random.uniform(0.3, 2),
            self.random.uniform(1, self.options.max_fault_s),
        ]
        duration_s = self.random.choice(durations_s)
        self.events.append((round(time.time(), 3), kind, index, round(duration_s, 2)))
        await getattr(self, f"inject_{kind}")(index, duration_s)

    async def select_leader(self):
        """Prefers a node that leads many shards of the busy namespaces."""
        shard_counts = await asyncio.gather(
            *(asyncio.to_thread(count_hot_shards, index) for index in self.indexes)
        )
        return self.random.choices(self.indexes, [count + 0.3 for count in shard_counts])[0]

    def get_others(self, index):
        return [other for other in self.indexes if other != index]

    def get_free_others(self, index):
        return [other for other in self.get_others(index) if other not in self.cluster.busy_indexes]

    def select_verdict(self):
        return self.random.choice(["drop", "reject with tcp reset"])

    @contextlib.contextmanager
    def reserve_nodes(self, indexes):
        self.cluster.busy_indexes.update(indexes)
        yield indexes
        self.cluster.busy_indexes.difference_update(indexes)

    async def send_store_rules(self):
        async with self.store_rules_lock:
            rules = [rule for group in self.store_rules.values() for rule in group]
            await asyncio.to_thread(set_emulator_rules, rules)

    @contextlib.asynccontextmanager
    async def hold_store_rules(self, rules):
        self.store_rules[key := object()] = rules
        await self.send_store_rules()
        yield
        del self.store_rules[key]
        await self.send_store_rules()

    async def apply_store_rules(self, rules, duration_s):
        async with self.hold_store_rules(rules):
            await asyncio.sleep(duration_s)

    def load_packet_rules(self):
        lines = ["flush ruleset", "table inet faults {", "chain outgoing {"]
        lines.append("type filter hook output priority 0;")
        lines += [rule for group in self.packet_rules.values() for rule in group]
        run_script(["nft", "--file", "-"], [*lines, "}", "}"])

    async def apply_packet_rules(self, rules, duration_s):
        self.packet_rules[key := object()] = rules
        self.load_packet_rules()
        await asyncio.sleep(duration_s)
        del self.packet_rules[key]
        self.load_packet_rules()

    # Faults of node processes.

    async def kill_nodes(self, indexes, duration_s):
        with self.reserve_nodes(indexes):
            await asyncio.gather(
                *(
                    self.cluster.restart_node(index, signal.SIGKILL, duration_s / 3)
                    for index in indexes
                )
            )

    async def terminate_nodes(self, indexes):
        with self.reserve_nodes(indexes):
            for index in indexes:
                await self.cluster.restart_node(index, signal.SIGTERM, 0)

    async def inject_kill(self, index, duration_s):
        await self.kill_nodes([index], duration_s)

    async def inject_kill_two(self, index, duration_s):
        others = self.get_free_others(index)
        await self.kill_nodes([index, *self.random.sample(others, min(1, len(others)))], duration_s)

    async def inject_kill_all(self, index, duration_s):
        await self.kill_nodes([index, *self.get_free_others(index)], duration_s)

    async def inject_terminate(self, index, duration_s):
        await self.terminate_nodes([index])

    async def inject_rolling(self, index, duration_s):
        await self.terminate_nodes([index, *self.get_free_others(index)])

    async def inject_failed_handover(self, index, duration_s):
        """Stops a leader gracefully, and makes a receiver of its namespaces fail meanwhile."""

        async def fail_receiver(receiver_index):
            await asyncio.sleep(self.random.expovariate(1 / 0.15))
            kinds = ["kill", "pause", "log_read_errors", "late_writes", "store_one_way"]
            kind = self.random.choice(kinds)
            if receiver_index not in self.cluster.busy_indexes:
                self.events.append((round(time.time(), 3), kind, receiver_index, duration_s))
                await getattr(self, f"inject_{kind}")(receiver_index, duration_s)

        others = self.get_others(index)
        await asyncio.gather(
            self.terminate_nodes([index]),
            *map(fail_receiver, self.random.sample(others, len(others) // 2)),
        )

    async def inject_pause(self, index, duration_s):
        with self.reserve_nodes([index]):
            await pause_process(self.cluster.nodes[index], duration_s)

    async def inject_short_pauses(self, index, duration_s):
        with self.reserve_nodes([index]):
            for _ in range(6):
                await pause_process(self.cluster.nodes[index], self.random.uniform(0.1, 0.7))
                await asyncio.sleep(self.random.uniform(0.01, 0.3))

    async def limit_cpu_time(self, indexes, duration_s):
        """Lets each node run for 5 to 30% of the time, in slices of milliseconds, like a quota."""
        end_time, share = time.time() + duration_s, self.random.uniform(0.05, 0.3)

        async def throttle_process(process):
            while time.time() < end_time:
                period_s = random.uniform(0.03, 0.15)
                await pause_process(process, period_s * (1 - share))
                await asyncio.sleep(period_s * share)

        with self.reserve_nodes(indexes):
            await asyncio.gather(*(throttle_process(self.cluster.nodes[i]) for i in indexes))

    async def inject_cpu_quota(self, index, duration_s):
        await self.limit_cpu_time([index], duration_s * 2)

    async def inject_cpu_quota_all(self, index, duration_s):
        await self.limit_cpu_time([index, *self.get_free_others(index)], duration_s)

    async def inject_cache_damage(self, index, duration_s):
        await asyncio.to_thread(damage_cache_files, self.cluster.directory, index)

    async def inject_clock(self, index, duration_s):
        self.cluster.set_clock_offset(index, self.random.choice(self.options.clock_offsets))

    # Faults of the network.

    async def partition_nodes(self, side, duration_s):
        pairs = [(first, second) for first in side for second in self.indexes if second not in side]
        rules = [format_peer_cut(*ordered) for pair in pairs for ordered in (pair, pair[::-1])]
        await self.apply_packet_rules(rules, duration_s)

    async def inject_isolate(self, index, duration_s):
        await self.partition_nodes([index], duration_s)

    async def inject_split_brain(self, index, duration_s):
        others = self.get_others(index)
        await self.partition_nodes(
            [index, *self.random.sample(others, len(others) // 2)], duration_s
        )

    async def inject_one_way(self, index, duration_s):
        others, is_inbound = self.get_others(index), self.random.random() < 0.5
        rules = [
            format_peer_cut(other, index) if is_inbound else format_peer_cut(index, other)
            for other in self.random.sample(others, self.random.randint(1, len(others)))
        ]
        await self.apply_packet_rules(rules, duration_s)

    def format_connection_cuts(self, index, directions):
        """Returns rules for the current peer connections of a node. New ones are not affected."""
        return [
            f"tcp {local} {local_port} tcp {remote} {remote_port} drop"
            for local_port, remote_port in list_peer_connections(self.cluster.nodes[index].pid)
            for local, remote in directions
        ]

    async def inject_mute(self, index, duration_s):
        """Drops all that a node sends to its peers, whichever side has opened the connection."""
        rules = [format_peer_cut(index, other) for other in self.get_others(index)]
        await self.apply_packet_rules([*rules, f"tcp sport {PEER_PORT + index} drop"], duration_s)

    async def inject_dead_connections(self, index, duration_s):
        """Like a firewall that has lost its state, in one direction or in both."""
        directions = self.random.sample(DIRECTIONS, self.random.randint(1, 2))
        await self.apply_packet_rules(
            self.format_connection_cuts(index, directions), duration_s * 4
        )

    async def inject_power_loss(self, index, duration_s):
        """Kills a node so that its peers receive no FIN or RST on their connections to it."""
        rules = self.format_connection_cuts(index, DIRECTIONS)
        cuts = asyncio.create_task(self.apply_packet_rules(rules, duration_s * 2))
        with self.reserve_nodes([index]):  # Before any other fault can select the node.
            await asyncio.sleep(0)
            await self.cluster.restart_node(index, signal.SIGKILL, duration_s / 3)
        await cuts

    async def inject_peer_loss(self, index, duration_s):
        match = f"tcp dport {PEER_PORT}-{PEER_PORT + 99} numgen random mod 100 < 3"
        await self.apply_packet_rules([f"{match} {self.select_verdict()}"], duration_s)

    async def inject_store_cut(self, index, duration_s):
        match = f"meta skgid {FIRST_GROUP_ID + index} tcp dport {STORE_PORT}"
        await self.apply_packet_rules([f"{match} {self.select_verdict()}"], duration_s)

    async def inject_store_resets(self, index, duration_s):
        match = f"tcp sport {STORE_PORT} tcp flags & psh != 0 numgen random mod 100 < 5"
        await self.apply_packet_rules([f"{match} {self.select_verdict()}"], duration_s)

    # Faults of the store. All but the first two need the emulator.

    async def inject_store_stall(self, index, duration_s):
        await pause_process(self.cluster.store, duration_s / 2)

    async def inject_store_kill(self, index, duration_s):
        if self.cluster.store.poll() is None and not self.is_store_restarting:
            self.is_store_restarting = True
            self.cluster.store.kill()
            self.cluster.store.wait()
            await asyncio.to_thread(self.cluster.start_real_store)
            self.is_store_restarting = False

    async def inject_store_one_way(self, index, duration_s):
        rule = {"client": f"n{index}", "methods": ["PUT", "GET", "HEAD", "DELETE"]}
        rule[self.random.choice(["drop_reply", "error_after_apply"])] = 1
        await self.apply_store_rules([rule], duration_s)

    async def inject_brownout(self, index, duration_s):
        rule = dict.fromkeys(BROWNOUT_FAULTS, 0.02) | {"latency_multiplier": 2}
        await self.apply_store_rules([rule], duration_s * 2)

    async def fail_writes(self, key_prefix, duration_s):
        rule = {"key_prefix": key_prefix, "methods": ["PUT"], "late_apply_ms": 4000}
        rule[self.random.choice(["error_before_apply", "late_apply"])] = 1
        await self.apply_store_rules([rule], duration_s)

    async def inject_binding_outage(self, index, duration_s):
        await self.fail_writes("pool/namespaces/", duration_s)

    async def inject_marker_outage(self, index, duration_s):
        await self.fail_writes("pool/created/", duration_s)

    async def inject_collector_outage(self, index, duration_s):
        await self.fail_writes("pool/gc/", duration_s)

    async def inject_write_outage(self, index, duration_s):
        await self.fail_writes("pool/", duration_s)

    async def inject_log_read_errors(self, index, duration_s):
        rule = {"client": f"n{index}", "key_prefix": "pool/logs/", "read_error": 1}
        await self.apply_store_rules([rule], duration_s)

    async def inject_corrupt_reads(self, index, duration_s):
        await self.apply_store_rules([{"corrupt_read": 0.05}], duration_s)

    async def inject_lost_replies(self, index, duration_s):
        rule = {"error_after_apply": 0.15, "reset_after_apply": 0.1, "duplicate_apply": 0.1}
        await self.apply_store_rules([rule], duration_s)

    async def inject_late_writes(self, index, duration_s):
        rule = {"client": f"n{index}", "late_apply": self.random.choice([0.2, 1])}
        rule["late_apply_ms"] = self.random.choice([300, 3000, 15000])
        end_time = time.time() + duration_s + rule["late_apply_ms"] / 1000
        self.late_write_end_time = max(self.late_write_end_time, end_time)
        await self.apply_store_rules([rule], duration_s)

    async def inject_throttle(self, index, duration_s):
        rule = {"max_requests_per_second": self.random.choice([100, 400])}
        await self.apply_store_rules([rule], duration_s / 2)

    async def inject_slow_store(self, index, duration_s):
        await self.apply_store_rules(
            [{"client": f"n{index}", "latency_multiplier": 30}], duration_s
        )

    async def inject_missing_object(self, index, duration_s):
        """Kills the node while an object is missing, and then restores that object."""
        log_id = (await asyncio.to_thread(get_node_status, index)).get("log_id")
        if not log_id or index in self.cluster.busy_indexes:
            return
        with self.reserve_nodes([index]):
            objects = await asyncio.to_thread(select_object, log_id)
            for key in objects:
                self.events.append((round(time.time(), 3), "removed", index, key))
                self.cluster.permitted_errors.record_removal(key)
                await asyncio.to_thread(send_store_request, "DELETE", key)
            await self.cluster.restart_node(index, signal.SIGKILL, duration_s)
            for key, content in objects.items():
                await asyncio.to_thread(send_store_request, "PUT", key, content)
                self.cluster.permitted_errors.record_restoration(key)

    async def inject_zonal_bucket(self, index, duration_s):
        rules = []
        for bucket in self.random.sample(ZONAL_BUCKETS, self.random.choice([1, 1, 2])):
            client = {"client": f"n{index}"} if self.random.random() < 0.5 else {}
            rules.append({"bucket": bucket} | UNREACHABLE_RULE | client)
        await self.apply_store_rules(rules, duration_s)

    async def inject_zonal_loss(self, index, duration_s):
        """Deletes one bucket while no process can reach it. With an odd seed, it returns empty."""
        if self.lost_bucket is not None:
            return
        self.lost_bucket = self.random.choice(ZONAL_BUCKETS)
        client_names = ["command", *(f"n{other}" for other in self.indexes)]
        rule = {"bucket": self.lost_bucket} | UNREACHABLE_RULE
        rules = [rule | {"client": name} for name in client_names]
        async with self.hold_store_rules(rules):
            # DeleteBucket fails while a late write is in progress.
            await asyncio.sleep(max(0, self.late_write_end_time - time.time()) + 0.3)
            async with self.store_rules_lock:  # Other faults would also fail the deletion.
                await asyncio.to_thread(set_emulator_rules, rules)
                await asyncio.to_thread(delete_bucket, self.lost_bucket, self.options.seed % 2 == 1)

    # Commands of an operator.

    async def inject_zonal_switch(self, index, duration_s):
        arguments = self.random.choice([["disable"], ["enable", *ZONAL_BUCKETS]])
        await self.cluster.run_command("zonal", *arguments, timeout_s=20)

    async def inject_gc_run(self, index, duration_s):
        await self.cluster.run_command("gc", "run", timeout_s=20)

    async def inject_gc_erase(self, index, duration_s):
        flags = ["--end-undo", "--end-views", "--keep-uploads"]
        await self.cluster.run_command("gc", "erase", *flags, timeout_s=self.random.choice([2, 15]))

    async def inject_gc_pause(self, index, duration_s):
        await self.cluster.run_command("gc", "pause", timeout_s=20)
        await asyncio.sleep(duration_s)
        await self.cluster.run_command("gc", "resume", timeout_s=20)

    async def inject_repair(self, index, duration_s):
        flags = ["--verify-data", "--discard-lost", "--json"]
        self.repair_results.append(await self.cluster.run_command("repair", *flags, timeout_s=30))

    async def inject_rebuild_index(self, index, duration_s):
        await self.cluster.run_command("fsck", "--rebuild-index", timeout_s=30)

    async def inject_rotate_secret(self, index, duration_s):
        await self.cluster.run_command("rotate-secret", timeout_s=20)

    async def inject_fsck(self, index, duration_s):
        flags = ["--verify-data", "--json"]
        self.fsck_results.append(await self.cluster.run_command("fsck", *flags, timeout_s=60))
