# Of two followers with different prefixes, one never ran

**Found by** the model-run tester `backups`.

**How it showed.** One worker led every run, and the other only helped it.

**Cause.** A helper postponed its own run by the interval, whatever the prefix of the run that it had helped. A leader whose run outlasted the interval also started the next one before any other worker polled.

**Fix.** Only a run of the worker's own prefix postpones it. A worker that is due while another prefix runs enters a queue in `.deed-backup`, and the others yield to its oldest entry.

**Cost.** A worker that is killed while it is in the queue delays the next run by `--worker-timeout`.

**Test.** `test_followers_of_other_prefixes_take_turns`, with a short and a long interval.
