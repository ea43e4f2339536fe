#!/usr/bin/env python3
"""docs/duckdb.md, Drops and restores: a table's reads fail until its import has finished.

A table is exported, and imported under another name while a READ_ONLY process counts its rows. The
import is killed once a count succeeds, and the rows are counted again. Each count must fail or be
complete. The link to the store has 100 Mbit/s. With --control, `deed restore` copies the table.
"""

import json
import subprocess
from pathlib import Path

from _deployment import BIN_DIRECTORY, Deployment, report_findings, send_request
from _duckdb_helpers import IS_CONTROL, DuckdbProcess, exit_with_setup_error

PART_COUNT = 12
PART_ROW_COUNT = 200_000
ROW_COUNT = PART_COUNT * PART_ROW_COUNT
LINK_BYTES_PER_SECOND = 12_500_000
COUNT_QUERY = "SELECT count(*) FROM imported"

findings = []
with Deployment() as deployment:
    deployment.endpoint = deployment.start_process(
        ["deed-emulator", "--listen", "127.0.0.1:0", "--latency", "s3"]
    )["endpoint"]
    writer = DuckdbProcess(deployment, "BACKGROUND_MERGES false")
    writer.run_sql("CREATE TABLE visits (page VARCHAR)")
    for _ in range(PART_COUNT):
        writer.run_sql(f"INSERT INTO visits SELECT uuid()::VARCHAR FROM range({PART_ROW_COUNT})")
    export_directory = Path(deployment.directory.name, "export")
    if deployment.run_command("export", "main.visits", export_directory).returncode != 0:
        exit_with_setup_error("the export failed")
    # The source pool has all chunks already, so the import goes into another one.
    prefix = "pool" if IS_CONTROL else "other-pool"
    DuckdbProcess(deployment, prefix=prefix)
    reader = DuckdbProcess(deployment, "READ_ONLY", prefix=prefix)
    arguments = ["import", "main.imported", export_directory]
    if IS_CONTROL:
        view = deployment.run_command("view", "open", "main.visits", "--json").stdout
        revision = json.loads(view)["revision"]
        arguments = ["restore", "main.visits", "--revision", revision, "--to", "main.imported"]
    rule = json.dumps({"client_bytes_per_second": LINK_BYTES_PER_SECOND})
    if send_request(deployment.endpoint, "PUT", "/_emulator/faults", rule)[0] not in (200, 204):
        exit_with_setup_error("the emulator refused the bandwidth limit")
    command = subprocess.Popen(
        [
            *(BIN_DIRECTORY / "deed", *arguments),
            *("--pool", f"s3://deed/{prefix}", "--endpoint", deployment.endpoint),
        ],
        env=deployment.environment,
        stdout=subprocess.DEVNULL,
    )
    deployment.processes.append(command)
    while isinstance(result := reader.try_sql(COUNT_QUERY), str) and command.poll() is None:
        pass
    if command.poll():
        exit_with_setup_error(f"the command exited with {command.returncode}")
    command.kill()
    command.wait()
    final_result = DuckdbProcess(deployment, prefix=prefix).try_sql(COUNT_QUERY)
    for description, rows in (("during the command", result), ("after its kill", final_result)):
        if not isinstance(rows, str) and rows != [[ROW_COUNT]]:
            findings.append(f"{description}, the table had {rows[0][0]} of {ROW_COUNT} rows")
report_findings(findings, "each count failed or was complete")
