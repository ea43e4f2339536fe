# A backup follower exited at the limit of views after a takeover

**Found by** a model's review of the limit on `--undo-period`, and reproduced by the model-run test `leads`, which opens the views of the earlier runs directly.

**How it showed.** A table of the backup had 10,000 views when its leader was killed. After the end of their original leases, `deed backup --follow` exited with `too_large`.

**Cause.** The command limits the undo period to 9,000 intervals. But a takeover extends each lease by up to 30 minutes (S66), and an interval below 1.8 s gives over 1,000 runs in that time.

**Fix.** A follower repeats a run that fails at this limit, since a lease ends by itself. The run has then changed no table. A single run still fails.

**Rejected.** A lower limit on the undo period would refuse commands that version 0.5.0 accepts, and every interval below 0.2 s. A run cannot release the extended views, since it cannot tell them from those of a reader that could not renew during the takeover.

**Cost.** The backup lags until the next view ends, by up to 30 minutes after a takeover. The follower prints the error meanwhile, and its metric shows the lag.

**Tests.** `test_follower_waits_at_the_view_limit_of_the_backup`, and the script.
