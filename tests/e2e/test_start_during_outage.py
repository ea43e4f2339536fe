"""A node that starts during an outage of the store waits for its end."""

from concurrent.futures import ThreadPoolExecutor

from harness import run_node, wait_until

# Each warning takes 3 s, so these outlast the default timeout of the other commands.
WARNING_COUNT = 11


def test_node_serves_after_an_outage_during_its_start(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.set_faults(error_before_apply=1, read_error=1)
    log_path = tmp_path / "node.log"
    log_path.touch()

    def publish_through_new_node():
        arguments = ["--server-id", "late", "--listen", "127.0.0.1:0"]
        with run_node(log_path, *arguments, env=cluster.env) as node:
            node.publish("db.events", "part", {"f": b"1"}).expect(200)

    with ThreadPoolExecutor() as executor:
        publication = executor.submit(publish_through_new_node)
        try:
            for count in range(1, WARNING_COUNT + 1):
                wait_until(
                    lambda count=count: (
                        publication.done()
                        or log_path.read_text().count("waiting for the store") >= count
                    ),
                    f"warning {count}",
                )
        finally:
            cluster.set_faults()
        publication.result()
