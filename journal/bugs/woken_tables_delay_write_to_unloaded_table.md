# A write to an unloaded table waited for 10 s beside tables that were in use

**Found by** the model-run tester `leads`.

**How it showed.** With a small `buffer-limit`, a restarted node woke 100 tables that then stayed in use. The first write to one of them took 10.1 s.

**Cause.** `WokenShards` counted a shard that was in use, and so could not be evicted, for 10 s after its adoption.

**Fix.** It stops counting a shard once four passes of the unloader have each seen a new use. One transaction can appear as up to three. In the script, the slowest write takes 0.1 s.

**Test.** `WokenShardsTest.TablesThatStayInUseDelayNoAdoption`, and `tests/reproductions/woken_tables_delay_write_to_unloaded_table.py`.
