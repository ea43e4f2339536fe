"""Inserts, merges and moves rows with the Python client, and checks that each exists once.

It checks queries, views, the feed, exports, imports, restores and backups.
Commands are killed at random times and repeated.

Usage: row_workload.py NODE_COUNT DURATION_S OUTPUT_DIRECTORY FEATURES RETENTION_S
FEATURES is a list of these:
  backup, export, restore  the commands of that name
  workers                  shared and following backups, and their recovery
  keep_existing            restores into the table itself, beside its merges
  open_uploads, large      inserts through open uploads, and with files of 1 MiB
  exchange                 exchanges of tables, beside their writers
  wide                     18 namespaces instead of 4
"""

import collections
import itertools
import json
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from datetime import datetime
from pathlib import Path

from cluster import ENDPOINT, get_api_url, get_tls_context
from deedstore import (
    Client,
    Clone,
    Committed,
    Concatenate,
    DeedError,
    Drop,
    ExchangeNamespaces,
    Put,
    Remove,
    Rename,
    Snapshot,
    Source,
    Unresolved,
    create_operation_id,
)

output_directory, node_count, features = Path(sys.argv[3]), int(sys.argv[1]), sys.argv[4].split(",")
end_time = time.time() + float(sys.argv[2])
settle_time = end_time + 70
retention_s = float(sys.argv[5])
TABLE, GROUP = (
    "rows.table",
    [f"rows.group{index}" for index in range(18 if "wide" in features else 4)],
)
rows, violations, counts, serial = {}, [], collections.Counter(), itertools.count(1)
client_errors = []  # The parent process knows the faults, and so judges these.
sequences = {}  # By name. No name is bound twice, except by copies, which keep the sequence.
current_step = threading.local()


def forbid_expiry(start, duration_s):
    """States for how long the revisions and versions that this thread reads next must last."""
    current_step.start, current_step.valid_until = start, start + duration_s


def report_violation(promise, text, *details):
    violations.append((promise, text, time.time(), [repr(detail)[:1500] for detail in details]))


def create_client():
    return Client(
        [get_api_url(index) for index in random.sample(range(node_count), node_count)],
        ssl_context=get_tls_context(),
        timeout_s=random.choice([2, 10]),
        try_timeout_s=random.choice([0.3, 1, 3]),
    )


def commit_until_final(client, mutations, kind):
    operation_id = create_operation_id()
    outcome = client.commit(mutations, operation_id=operation_id)
    while isinstance(outcome, Unresolved) and time.time() < settle_time:
        counts["python unresolved"] += 1
        if random.random() < 0.2:
            outcome = client.abort_operation(outcome.namespace, operation_id)
        else:
            outcome = client.commit(mutations, operation_id=operation_id)
    counts[f"python {kind} {type(outcome).__name__}"] += 1
    counts["python operations"] += 1
    if isinstance(outcome, Unresolved):
        report_violation("REC1", "operation of the Python client did not settle", outcome)
    elif isinstance(outcome, Committed) and outcome.principal:  # Earlier backups keep no sequence.
        sequences.update({part.name: part.sequence for part in outcome.parts})
    return outcome


def check_sequences(text, sequences_by_name):
    for name, sequence in sequences_by_name.items():
        if sequence and name in sequences:
            counts[f"compared sequences of {text}"] += 1
            if sequence != sequences[name]:
                report_violation("ENG2", f"{text} changed a sequence", name, sequence)
                return


def check_rows(promise, text, content, start, end, is_table, *details):
    """Expects each row acknowledged before `start` once, and none refused or sent after `end`."""
    found = collections.Counter(content.decode().split())
    snapshot = dict(rows)
    problems = {
        "duplicate": [row for row, count in found.items() if count > 1],
        "missing": [
            row
            for row, record in snapshot.items()
            if record["is_table"] == is_table
            and record["acknowledged"] < start
            and row not in found
        ],
        "unexpected": [
            row
            for row in found
            if row not in snapshot or snapshot[row]["start"] > end or snapshot[row]["is_refused"]
        ],
    }
    counts[f"compared rows of {text}"] += 1
    if any(problems.values()):
        report_violation(
            promise,
            f"rows of {text} differ",
            {kind: (len(names), names[:5]) for kind, names in problems.items()},
            start,
            end,
            *details,
        )


def read_rows(client, parts):
    return b"".join(ranges[0] for ranges in client.read_parts(list(parts), ["rows"]))


def stage_open_upload(client, files):
    """Returns None if the node no longer has the upload, as after its restart."""
    try:
        with client.open_upload() as upload:
            for path, content in files.items():
                upload.write_file(path, iter([content[:1], content[1:]]))
            return upload.finish()
    except DeedError as error:
        if error.code != "not_found":
            raise
        counts["lost open uploads"] += 1
        return None


def insert_row(client):
    row, is_table = str(next(serial)), random.random() < 0.5
    record = rows[row] = {
        "start": time.time(),
        "acknowledged": float("inf"),
        "is_refused": False,
        "is_table": is_table,
    }
    files = {"rows": f"{row}\n".encode()} | (
        {"large": random.Random(random.randrange(9)).randbytes(40000)}
        if random.random() < 0.05
        else {}
    )
    if "large" in features and random.random() < 0.02:
        files["large"] = random.Random(random.randrange(9)).randbytes(1 << 20)
    if "open_uploads" in features and random.random() < 0.3:
        record["is_refused"] = True  # An upload saves nothing by itself.
        if (files := stage_open_upload(client, files)) is None:
            return
        record["is_refused"] = False
    outcome = commit_until_final(
        client, [Put(TABLE if is_table else random.choice(GROUP), f"p{row}", files)], "insert"
    )
    if isinstance(outcome, Committed):
        record["acknowledged"] = time.time()
    record["is_refused"] = not isinstance(outcome, (Committed, Unresolved))
    time.sleep(0.03)


def change_parts(client):
    namespace = TABLE if random.random() < 0.4 else random.choice(GROUP)
    target, name = TABLE if namespace == TABLE else random.choice(GROUP), f"m{next(serial)}"
    parts = list(client.list_parts(namespace))
    parts = random.sample(parts, min(len(parts), random.randint(2, 12)))
    if len(parts) < 2:
        time.sleep(0.03)
        return
    kind = random.choice(
        ["merge", "merge", "concatenate", "rename", "mutate"]
        + ["move_table"] * (namespace != target)
        + ["exchange"] * (namespace != target and "exchange" in features)
    )
    if kind == "merge":
        mutations = [Put(target, name, {"rows": read_rows(client, parts)})] + [
            Remove(namespace, part.name, if_version=part.version) for part in parts
        ]
    elif kind == "concatenate":
        mutations = [
            Concatenate(
                namespace, [Source(part.name) for part in parts[:3]], name, to_namespace=target
            )
        ]
    elif kind == "rename":
        mutations = [Rename(namespace, parts[0].name, name, to_namespace=target)]
    elif kind == "mutate":
        mutations = [
            Clone(
                namespace, parts[0].name, name, to_namespace=target, files={"column": name.encode()}
            ),
            Remove(namespace, parts[0].name),
        ]
    elif kind == "exchange":
        mutations = [ExchangeNamespaces(namespace, target)]
    else:  # Exchanges two tables that have concurrent writers.
        spare = "rows.spare"
        mutations = [
            mutation
            for source, destination in ((namespace, spare), (target, namespace), (spare, target))
            for mutation in (
                Snapshot(source, destination),
                Drop(source, permanent=random.random() < 0.7),
            )
        ]
    commit_until_final(client, mutations, kind)
    time.sleep(0.03)


def query_table(client):
    start = time.time()
    if random.random() < 0.5:
        parts = list(client.list_parts(TABLE, page_size=random.choice([7, 1000])))
        end = time.time()
        check_rows("PY7", "a query", read_rows(client, parts), start, end, True)
    else:
        with client.hold_view(TABLE, lease_s=20) as view:
            forbid_expiry(start, 20)
            end = time.time()
            time.sleep(random.uniform(0, 2))
            check_rows(
                "VIEW1",
                "a view",
                read_rows(client, client.list_parts(TABLE, revision=view.revision)),
                start,
                end,
                True,
            )
    time.sleep(0.2)


def follow_table(client):
    revision = client.get_revision(TABLE)
    parts = {part.name: part for part in client.list_parts(TABLE, revision=revision)}
    while time.time() < end_time:
        start = time.time()
        page = client.read_changes(TABLE, revision)
        for change in page.changes:
            for part in change.removed:
                if part.name not in parts or parts.pop(part.name).version != part.version:
                    report_violation("FEED2", "entry removes an unknown version", revision, change)
                    return
            parts |= {part.name: part for part in change.added}
        revision = page.revision
        if not page.changes:
            forbid_expiry(start, retention_s)
        # An empty answer proves that the replica has every acknowledged change.
        if not page.changes and random.random() < 0.3:
            check_rows(
                "FEED3",
                "a subscriber",
                read_rows(client, parts.values()),
                start,
                time.time(),
                True,
                revision,
            )
            time.sleep(0.1)


def get_command(*arguments, prefix="pool"):
    pool_options = ["--pool", f"s3://deed/{prefix}", "--endpoint", ENDPOINT]
    return [output_directory / "deed", *map(str, arguments), *pool_options]


def run_command(*arguments, prefix="pool", kill_after_s=60, input_bytes=None):
    """Returns the exit code, which is None after a kill, and both outputs."""
    start = time.time()
    try:
        result = subprocess.run(
            get_command(*arguments, prefix=prefix),
            capture_output=True,
            timeout=kill_after_s,
            input=input_bytes,
        )
    except subprocess.TimeoutExpired:
        counts[f"{arguments[0]} killed"] += 1
        return None, b"", ""
    errors = result.stderr.decode(errors="replace")
    counts[f"{arguments[0]} exit {result.returncode}"] += 1
    if result.returncode:
        with open(output_directory / "commands.log", "a") as log:
            print(time.time(), arguments, result.returncode, errors[-600:], file=log)
    text = f"deed {arguments[0]} exited with {result.returncode}"
    if result.returncode < 0:
        report_violation("error", text, arguments, errors[-800:])
    elif "corrupt" in errors:
        client_errors.append((text, "corrupt", errors, start, time.time()))
    return result.returncode, result.stdout, errors


def repeat_command(*arguments):
    """Kills and repeats the command. Returns its output, or None if it keeps failing."""
    for kill_after_s in (random.uniform(0.1, 0.7), random.uniform(0.2, 1.5), 30, 30):
        exit_code, output, _ = run_command(*arguments, "--json", kill_after_s=kill_after_s)
        if exit_code == 0:
            return json.loads(output)
        if time.time() > end_time + 5:
            break
    return None


def check_backup(text, start, end, prefix="backup"):
    for is_table, namespaces in ((True, [TABLE]), (False, GROUP)):
        results = [
            run_command("scan", namespace, "rows", prefix=prefix) for namespace in namespaces
        ]
        if all(result[0] == 0 for result in results):
            check_rows(
                "BAK1", text, b"".join(result[1] for result in results), start, end, is_table
            )
    exit_code, output, _ = run_command("ls", random.choice(GROUP), "--json", prefix=prefix)
    if exit_code == 0:
        parts = json.loads(output)["parts"]
        check_sequences(text, {part["name"]: part.get("sequence") for part in parts})


backup_state = {"earliest_instant": 0, "duration_s": 2}


def make_backup(_):
    start = time.time()
    exit_code, output, _ = run_command(
        "backup",
        "--to",
        "s3://deed/backup",
        "--prefix",
        "rows.",
        "--lease",
        "20",
        "--json",
        kill_after_s=random.choice([40, backup_state["duration_s"] * random.uniform(0.4, 1.1)]),
    )
    if exit_code == 0:
        earliest, latest = (
            datetime.fromisoformat(json.loads(output)[name]).timestamp()
            for name in ("earliest_instant", "latest_instant")
        )
        backup_state.update(earliest_instant=earliest, duration_s=time.time() - start)
        check_backup("a backup", earliest, latest + 0.001)
    elif (
        backup_state["earliest_instant"] and random.random() < 0.7
    ):  # The recovery of docs/backup.md.
        time.sleep(0.5)
        exit_code, output, _ = run_command(
            "ls", ".deed-backup", "--prefix", "pending/", "--json", prefix="backup"
        )
        exit_codes = [exit_code]
        for part in json.loads(output)["parts"] if exit_code == 0 else []:
            transaction = run_command(
                "cat", ".deed-backup", part["name"], "transaction.json", prefix="backup"
            )[1]
            exit_codes.append(
                run_command(
                    "transaction",
                    "-",
                    "--server-id",
                    "deed-backup-recovery",
                    prefix="backup",
                    input_bytes=transaction,
                )[0]
            )
        if set(exit_codes) <= {0, 3}:
            check_backup("a recovered backup", backup_state["earliest_instant"], time.time())


def start_worker(prefix, log_path):
    mode = random.choice([["--shared"], ["--follow", "--interval", 0.5]])
    options = ["--prefix", "rows.", "--lease", 20, "--undo-period", 60, "--worker-timeout", 2]
    command = get_command("backup", "--to", f"s3://deed/{prefix}", *mode, *options, "--json")
    with open(log_path, "ab") as log:
        return subprocess.Popen(command, stdout=log, stderr=log)


def disturb_workers(workers, prefix, log_path):
    """Kills, pauses and replaces the workers of a backup for some seconds."""
    stop_time = min(time.time() + random.uniform(8, 20), end_time)
    while time.time() < stop_time:
        time.sleep(random.uniform(0.5, 3))
        worker = workers[index := random.randrange(len(workers))]
        if worker.poll() is None and random.random() < 0.5:
            worker.send_signal(signal.SIGSTOP)
            time.sleep(random.uniform(0.5, 4))
            worker.send_signal(signal.SIGCONT)
        else:
            stop_worker(worker, log_path)
            workers[index] = start_worker(prefix, log_path)


def stop_worker(worker, log_path):
    worker.kill()
    counts[f"backup worker exit {worker.wait()}"] += 1
    if worker.returncode not in (0, 1, -signal.SIGKILL):
        report_violation("error", "a backup worker crashed", worker.returncode, log_path)


def share_backup(_):
    """Recovers a backup while its workers run. It must have the rows of every earlier report."""
    prefix = f"shared{next(serial)}"
    log_path = output_directory / f"{prefix}.log"
    workers = [start_worker(prefix, log_path) for _ in range(3)]
    try:
        disturb_workers(workers, prefix, log_path)
        instants = re.findall(r'"earliest_instant": ?"([^"]+)"', log_path.read_text())
        counts["reports of backup workers"] += len(instants)
        if instants and any(run_command("recover", prefix=prefix)[0] == 0 for _ in range(3)):
            start, end = datetime.fromisoformat(max(instants)).timestamp(), time.time()
            time.sleep(1)  # No worker may change the pool after its recovery.
            check_backup("a shared backup", start, end, prefix)
            exit_code, output, _ = run_command("fsck", "--verify-data", prefix=prefix)
            if exit_code == 1 and output:
                report_violation("DMG3", "fsck reported a problem in a backup", prefix, output)
    finally:
        for worker in workers:
            stop_worker(worker, log_path)


def restore_beside_merges(client):
    """No row is ever deleted, so each part that this binds is a duplicate, which queries find."""
    revision = client.get_revision(TABLE)
    names = [part.name for part in client.list_parts(TABLE, revision=revision)]
    prefix = random.choice(names) if names and random.random() < 0.7 else ""
    time.sleep(random.choice([0, 0.05, 0.5, 2]))
    try:
        client.restore(TABLE, TABLE, revision=revision, prefix=prefix, keep_existing=True)
        counts["restores beside merges"] += 1
    except DeedError as error:
        if error.code != "precondition_failed":
            raise
        counts["refused restores beside merges"] += 1


def check_copy(client, promise, text, namespace, start, end):
    forbid_expiry(time.time(), retention_s)
    parts = list(client.list_parts(namespace))
    check_rows(promise, text, read_rows(client, parts), start, end, True, namespace)
    check_sequences(text, {part.name: part.sequence for part in parts})
    client.commit([Drop(namespace, permanent=True)])


def export_and_import(client):
    directory, start = output_directory / f"export{next(serial)}", time.time()
    if repeat_command("export", TABLE, directory, "--lease", "60") is not None:
        end, namespace = time.time(), f"imported{next(serial)}"
        check_rows(
            "MIG4",
            "an export",
            b"".join(path.read_bytes() for path in directory.glob("*/rows")),
            start,
            end,
            True,
        )
        if repeat_command("import", namespace, directory) is not None:
            check_copy(client, "MIG1", "an import", namespace, start, end)
    shutil.rmtree(directory, ignore_errors=True)


def restore_table(client):
    start, namespace = time.time(), f"restored{next(serial)}"
    with client.hold_view(TABLE, lease_s=40) as view:
        forbid_expiry(start, 40)
        end = time.time()
        if random.random() < 0.5:
            client.restore(TABLE, namespace, revision=view.revision)
        elif (
            repeat_command("restore", TABLE, "--to", namespace, "--revision", view.revision) is None
        ):
            return
    check_copy(client, "VIEW6", "a restore", namespace, start, end)
    time.sleep(1)


def check_error(step_name, error):
    if error.code == "expired":
        if time.time() < current_step.valid_until:
            report_violation("RD3", f"{step_name} expired early", error, current_step.valid_until)
    elif error.code not in ("unavailable", "overloaded"):
        text = f"{step_name} raised {error.code}"
        client_errors.append((text, error.code, str(error), current_step.start, time.time()))


def run_steps(run_step, delay_s=0):
    client = create_client()
    time.sleep(delay_s)
    while time.time() < end_time:
        forbid_expiry(time.time(), retention_s)
        try:
            run_step(client)
        except DeedError as error:
            counts[f"python error {run_step.__name__} {error.code}"] += 1
            check_error(run_step.__name__, error)
            time.sleep(0.1)
        except Exception:
            report_violation(
                "error", f"{run_step.__name__} raised an exception", traceback.format_exc()[-1400:]
            )
            return
        if random.random() < 0.02:
            client.close()
            client = create_client()


steps = [(insert_row, 0)] * 4 + [(change_parts, 0)] * 4 + [(query_table, 1), (follow_table, 1)]
steps += [
    (step, 2)
    for name, step in (
        ("backup", make_backup),
        ("export", export_and_import),
        ("restore", restore_table),
        ("workers", share_backup),
        ("keep_existing", restore_beside_merges),
    )
    if name in features
]
threads = [threading.Thread(target=run_steps, args=arguments) for arguments in steps]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
final_client = Client(
    [get_api_url(index) for index in range(node_count)], ssl_context=get_tls_context(), timeout_s=70
)
for is_table, namespaces in ((True, [TABLE]), (False, GROUP)):
    check_rows(
        "B1",
        "the final state",
        b"".join(read_rows(final_client, final_client.list_parts(name)) for name in namespaces),
        time.time(),
        time.time(),
        is_table,
    )
(output_directory / "rows.json").write_text(
    json.dumps({"violations": violations, "errors": client_errors, "counts": counts})
)
