"""The nodes of release 0.3.0 are replaced one at a time, under load."""

import contextlib
import http.client
import itertools
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import DEED, create_files, create_operation_id, format_path, run_deed, wait_until
from pool_contents import assert_pool_has, list_parts, publish_parts

# An idle table is unloaded after 11 s, and the busy one is split.
OPTIONS = ("--gc-interval", "0.5", "--gc-retention", "1", "--split-load", "20", "--max-shards", "3")
WRITER_COUNT = 4
WRITE_INTERVAL_S = 0.05  # Keeps a listing within one page.


class Fleet:
    """Writers that retry each operation at the next node until it commits."""

    def __init__(self, nodes):
        self.nodes = nodes
        self.parts = {}
        self.is_stopped = threading.Event()

    def commit(self, node_index, send):
        headers = {"Idempotency-Key": create_operation_id()}
        node_indexes = itertools.count(node_index)

        def try_next_node():
            with contextlib.suppress(OSError, http.client.HTTPException):
                response = send(self.nodes[next(node_indexes) % len(self.nodes)], headers)
                return response.status not in (429, 503, 504) and response.expect(200)
            return False

        wait_until(try_next_node)

    def publish_and_rename(self, node_index, name):
        files = create_files(2, 100)
        self.commit(node_index, lambda node, headers: node.publish("busy", name, files, headers))
        rename = {"type": "rename", "namespace": "busy", "name": name, "to_name": name}
        rename["to_namespace"] = "renamed"
        self.commit(node_index + 1, lambda node, headers: node.commit(rename, headers=headers))
        self.parts["renamed", name] = files

    def run_writer(self, writer_index):
        for index in itertools.count():
            if self.is_stopped.wait(WRITE_INTERVAL_S):
                return
            self.publish_and_rename(index, f"part_{writer_index}_{index}")

    def check_all_nodes(self, writers):
        """Waits for further commits, and requires every node to list all acknowledged ones."""
        expected_count = len(self.parts) + 10 * len(self.nodes)
        wait_until(
            lambda: len(self.parts) >= expected_count or any(each.done() for each in writers)
        )
        for node in self.nodes:
            expected_names = {name for _, name in list(self.parts)}
            assert expected_names <= set(node.list_names("renamed"))


def sum_counter(nodes, name):
    return sum(node.get_status()["counters"].get(name, 0) for node in nodes)


def test_mixed_fleet_loses_nothing_and_its_pool_opens_whole(start_node, format_3_deed, environment):
    nodes = [start_node(format_3_deed, name, *OPTIONS) for name in "abc"]
    parts = publish_parts(nodes, "old")
    parts["dropped", "part"] = create_files()
    nodes[0].publish("dropped", "part", parts["dropped", "part"]).expect(200)
    drop = nodes[0].commit({"type": "drop", "namespace": "dropped"}).expect(200).json
    listing = list_parts(nodes[0])

    fleet = Fleet(nodes)
    with ThreadPoolExecutor(WRITER_COUNT) as executor, contextlib.ExitStack() as cleanup:
        cleanup.callback(fleet.is_stopped.set)
        writers = [executor.submit(fleet.run_writer, index) for index in range(WRITER_COUNT)]
        wait_until(lambda: sum_counter(nodes, "node.shards_unloaded") >= 4)
        wait_until(lambda: sum_counter(nodes, "shard.splits") > 0)
        for index, signal_number in enumerate([signal.SIGTERM, signal.SIGKILL, signal.SIGTERM]):
            old_node = nodes[index]
            old_node.kill(signal_number)
            peer_address = old_node.description["peer_address"]
            nodes[index] = start_node(DEED, old_node.server_id, *OPTIONS, peer_address=peer_address)
            assert listing.items() <= list_parts(nodes[index]).items()
            parts |= publish_parts(nodes, f"mixed_{index}")
            fleet.check_all_nodes(writers)
            # Each release reads what the other has written.
            for node, key in zip(itertools.cycle(nodes), parts.keys() - {("dropped", "part")}):
                assert node.read_part(*key) == parts[key]
    for writer in writers:
        writer.result()

    restore = {"to_namespace": "dropped", "before": drop["operation_id"]}
    nodes[0].request("POST", format_path("dropped", "restores"), restore).expect(200)
    parts |= {(".deed-restore", name): {} for name in nodes[0].list_names(".deed-restore")}
    run_deed("fsck", "--verify-data", env=environment, executable=format_3_deed)
    assert_pool_has(nodes[1], environment, parts | fleet.parts)
