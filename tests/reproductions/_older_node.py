"""Starts a node of 0.3.0, from DEED_FORMAT_3_BIN_DIR. With --control, it starts this build."""

import os
import sys
from pathlib import Path

from _deployment import BIN_DIRECTORY
from _shards import fail_setup


def start_older_node(deployment, server_id):
    older_directory = Path(os.environ.get("DEED_FORMAT_3_BIN_DIR", "")).resolve()
    if not (older_directory / "deed").is_file():
        fail_setup("set DEED_FORMAT_3_BIN_DIR")
    program = (BIN_DIRECTORY if "--control" in sys.argv else older_directory) / "deed"
    options = ["--pool", "s3://deed/pool", "--endpoint", deployment.endpoint]
    options += ["--listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0"]
    return deployment.start_process([program, "node", "--server-id", server_id, *options])
