#!/usr/bin/env python3
"""SEQ3, SEQ4, BAK5: a pool can be backed up after a put with the largest permitted sequence.

With --control, the stated sequence is 2^53 instead of 2^60.
"""

import sys

from _backups_helpers import BACKUP_COMMAND, describe_result
from _deployment import Deployment, report_findings
from _library import compile_program, run_program
from _repair import require

with Deployment() as deployment:
    failure = run_program(deployment, compile_program(deployment, __file__), *sys.argv[1:])
    require(failure is None, f"the program failed: {failure}")
    result = deployment.run_command(*BACKUP_COMMAND)
summary = f"the backup of the pool ended with {describe_result(result)}"
report_findings([summary] * (result.returncode != 0), summary)
