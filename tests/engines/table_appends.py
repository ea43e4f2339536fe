"""Concurrent appends to one Delta Lake or Lance table while the store loses replies."""

import functools
import json
from concurrent.futures import ThreadPoolExecutor

from engine_tools import CLIENT_PYTHON, LANCE_PYTHON, SCRIPT_DIRECTORY, run_program

PYTHONS = {"delta": CLIENT_PYTHON, "lance": LANCE_PYTHON}
APPENDS_PER_WRITER = 20
# Each of these hides the success of a write that the store has applied.
LOST_REPLIES = {"reset_after_apply": 0.1, "error_after_apply": 0.1, "duplicate_apply": 0.1}


def run_table_worker(table_format, uri, env, *arguments):
    command = (PYTHONS[table_format], SCRIPT_DIRECTORY / "table_worker.py", table_format, uri)
    return json.loads(run_program(env, *command, *arguments).stdout)


def run_appends(cluster, table_format, uri, writer_envs):
    """Returns the errors by row id, the stored ids and the number of stored appends."""
    run_worker = functools.partial(run_table_worker, table_format, uri)

    def append_rows(index):
        return run_worker(
            writer_envs[index], "append", index * APPENDS_PER_WRITER, APPENDS_PER_WRITER
        )

    run_worker(writer_envs[0], "create")
    cluster.set_faults(**LOST_REPLIES)
    errors = {}
    with ThreadPoolExecutor(len(writer_envs)) as executor:
        for writer_errors in executor.map(append_rows, range(len(writer_envs))):
            errors |= {int(row_id): error for row_id, error in writer_errors.items()}
    cluster.set_faults()
    table = run_worker(writer_envs[-1], "read")
    return errors, table["ids"], table["append_count"]
