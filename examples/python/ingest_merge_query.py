"""Ingests three parts into an empty table, merges them into one, and sums a column."""

import argparse
import sys

from deedstore import Client, Committed, Outcome, Put, Refused, Remove, SetProperties, Unresolved

COLUMN_PATH = "value.txt"  # One integer per line.


def exit_unless_committed(outcome: Outcome) -> None:
    match outcome:
        case Committed():
            return
        case Refused():
            sys.exit(f"refused: {outcome.message}")
        case Unresolved():  # The client has already retried on every node, with one operation id.
            sys.exit(f"operation {outcome.operation_id} is unresolved: {outcome.message}")


def create_table(client: Client, table: str) -> None:
    """The partition, which ends at "_", is the shard key. So a merge never spans shards."""
    properties = SetProperties(table, shard_key_delimiter="_", overwrite=True)
    exit_unless_committed(client.commit([properties]))


def ingest_parts(client: Client, table: str) -> None:
    for block in range(1, 4):
        column = "".join(f"{(block - 1) * 100 + row}\n" for row in range(1, 101)).encode()
        outcome = client.publish(table, f"all_{block}_{block}_0", {COLUMN_PATH: column})
        exit_unless_committed(outcome)


def merge_parts(client: Client, table: str) -> None:
    """One transaction replaces the sources, so a query sees each row exactly once."""
    sources = list(client.list_parts(table))
    column = b"".join(client.read_file(part, COLUMN_PATH) for part in sources)
    removals = [Remove(table, part.name, if_version=part.version) for part in sources]
    exit_unless_committed(
        client.commit([*removals, Put(table, "all_1_3_1", {COLUMN_PATH: column}, background=True)])
    )


def print_sum(client: Client, table: str) -> None:
    parts = list(client.list_parts(table))
    total = sum(int(line) for part in parts for line in client.read_file(part, COLUMN_PATH).split())
    print(f"part_count={len(parts)} sum={total}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("namespace")
    parser.add_argument("urls", nargs="+", metavar="node_url")
    arguments = parser.parse_args()
    with Client(arguments.urls) as client:
        create_table(client, arguments.namespace)
        ingest_parts(client, arguments.namespace)
        print_sum(client, arguments.namespace)
        merge_parts(client, arguments.namespace)
        print_sum(client, arguments.namespace)


if __name__ == "__main__":
    main()
