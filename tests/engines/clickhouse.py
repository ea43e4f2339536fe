"""A ClickHouse process from the chdb package, and the table that the tests use."""

import json
import subprocess
import uuid

from engine_tools import NODE, PROGRAM_TIMEOUT_S, SCRIPT_DIRECTORY, create_program_environment

COLUMNS = """(
    id UInt64, day Date, category LowCardinality(String), amount Nullable(Int64),
    tags Array(UInt16), payload String
) ENGINE = MergeTree ORDER BY id"""

QUERIES = (
    "SELECT count(), sum(cityHash64(id, day, category, ifNull(amount, -1), tags, payload)) FROM {}",
    "SELECT category, count(), sum(amount), uniqExact(day) FROM {} GROUP BY 1 ORDER BY 1",
    "SELECT id, tags, hex(payload) FROM {} WHERE id BETWEEN 2990 AND 3010 ORDER BY id",
)


def format_disk_setting(aws_env, bucket, disk_type="s3"):
    return f"""disk = disk(
        type = {disk_type}, endpoint = '{aws_env["AWS_ENDPOINT_URL"]}/{bucket}/clickhouse/',
        region = '{aws_env["AWS_REGION"]}', use_environment_credentials = 0,
        access_key_id = '{aws_env["AWS_ACCESS_KEY_ID"]}',
        secret_access_key = '{aws_env["AWS_SECRET_ACCESS_KEY"]}')"""


class ClickHouse:
    def __init__(self, data_directory, aws_env):
        self.process = subprocess.Popen(
            [NODE, SCRIPT_DIRECTORY / "clickhouse_session.js", data_directory],
            env=create_program_environment(aws_env),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )

    def __enter__(self):
        self.execute("CREATE DATABASE IF NOT EXISTS db ENGINE = Atomic")
        return self

    def __exit__(self, exception_type, *_):
        try:
            if exception_type is None:
                self.process.communicate(timeout=PROGRAM_TIMEOUT_S)
                assert self.process.returncode == 0
        finally:
            self.process.kill()
            self.process.wait()

    def execute(self, statement):
        print(json.dumps(statement), file=self.process.stdin, flush=True)
        result = json.loads(self.process.stdout.readline())
        assert "error" not in result, result["error"]
        return result["output"]

    def create_table(self, table, *settings):
        self.execute(f"CREATE TABLE {table} {COLUMNS} SETTINGS {', '.join(settings)}")

    def attach_table(self, table, *settings):
        name = f"{table} UUID '{uuid.uuid4()}'"
        self.execute(f"ATTACH TABLE {name} {COLUMNS} SETTINGS {', '.join(settings)}")

    def insert_rows(self, table, first_id, row_count):
        """Each row depends on its id alone, and has 128 bytes that do not compress."""
        self.execute(f"""
            INSERT INTO {table} SELECT
                number, toDate('2024-01-01') + number % 90, concat('c', toString(number % 7)),
                if(number % 11 = 0, NULL, number % 1000), range(number % 5),
                concat(SHA512(toString(number)), SHA512(toString(-number - 1)))
            FROM numbers({first_id}, {row_count})""")

    def run_queries(self, table):
        return [self.execute(query.format(table)) for query in QUERIES]

    def list_parts(self, table):
        """Returns the name, the type and the directory of each active part."""
        output = self.execute(f"""
            SELECT name, part_type, path FROM system.parts
            WHERE active AND concat(database, '.', table) = '{table}' ORDER BY min_block_number""")
        return [tuple(line.split("\t")) for line in output.splitlines()]
