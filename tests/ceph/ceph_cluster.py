"""A private Ceph cluster on loopback: a monitor, an OSD in memory and RGW, with an empty bucket."""

import contextlib
import os
import subprocess
import uuid
from pathlib import Path

from cluster_access import find_free_ports
from harness import TIMEOUT_S, wait_until
from minio import ACCESS_KEY_ID, SECRET_ACCESS_KEY, LocalStore

CONFIGURATION = """
[global]
fsid = {fsid}
mon_host = v2:127.0.0.1:{monitor_port}
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
ms_bind_msgr1 = false
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
auth_allow_insecure_global_id_reclaim = false
ms_mon_client_mode = crc
keyring = {directory}/keyring
run_dir = {directory}
crash_dir = {directory}
admin_socket =
log_file = {directory}/$name.log
mon_cluster_log_file = {directory}/cluster.log
mon_data = {directory}/monitor
mon_data_avail_crit = 0
osd_data = {directory}/osd
osd_objectstore = memstore
memstore_device_bytes = 4294967296
osd_class_load_list = *
osd_class_default_list = *
osd_crush_chooseleaf_type = 0
osd_pool_default_size = 1
osd_pool_default_pg_num = 4
osd_pool_default_pgp_num = 4
rgw_data = {directory}
rgw_frontends = beast endpoint=127.0.0.1:{gateway_port}
rgw_thread_pool_size = 64
"""


@contextlib.contextmanager
def start_ceph(directory, bucket="deed"):
    """Yields a LocalStore that keeps its files under `directory`. Needs `./run test-ceph`."""
    directory = Path(directory).resolve() / "ceph"
    (directory / "osd").mkdir(parents=True)
    (directory / "keyring").touch()
    monitor_port, gateway_port = find_free_ports(2)
    fsid, osd_id = uuid.uuid4(), uuid.uuid4()
    configuration = directory / "ceph.conf"
    configuration.write_text(
        CONFIGURATION.format(
            fsid=fsid, directory=directory, monitor_port=monitor_port, gateway_port=gateway_port
        )
    )
    options = {"cwd": directory, "env": {"PATH": os.defpath}}

    def run_tool(program, *arguments):
        command = [program, "--conf", configuration, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, timeout=TIMEOUT_S, **options)
        assert result.returncode == 0, result.stderr

    with contextlib.ExitStack() as cleanup:

        def start_daemon(program, *arguments):
            log = cleanup.enter_context((directory / f"{program}.output").open("wb"))
            command = [program, "--conf", configuration, "--foreground", *arguments]
            process = subprocess.Popen(command, stdout=log, stderr=log, **options)
            cleanup.enter_context(process)
            cleanup.callback(process.kill)
            return process

        monitor_address = f"[v2:127.0.0.1:{monitor_port}]"
        run_tool("monmaptool", "--create", "--fsid", fsid, "--addv", "a", monitor_address, "map")
        run_tool("ceph-mon", "--id", "a", "--mkfs", "--monmap", "map")
        start_daemon("ceph-mon", "--id", "a")
        run_tool("ceph", "osd", "new", osd_id)
        run_tool("ceph-osd", "--id", "0", "--mkfs", "--osd-uuid", osd_id)
        start_daemon("ceph-osd", "--id", "0")
        keys = ("--access-key", ACCESS_KEY_ID, "--secret-key", SECRET_ACCESS_KEY)
        run_tool("radosgw-admin", "user", "create", "--uid=test", "--display-name=test", *keys)
        gateway = start_daemon("radosgw")
        store = LocalStore(f"http://127.0.0.1:{gateway_port}", bucket, ca_file=None)
        wait_until(lambda: gateway.poll() is not None or store.create_bucket().returncode == 0)
        assert gateway.poll() is None, (directory / "radosgw.output").read_text()
        yield store
