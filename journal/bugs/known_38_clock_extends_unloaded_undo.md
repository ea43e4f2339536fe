# A wrong clock extended the undo period of an unloaded namespace by its error

**Found by** the simulator, before release 0.3.0. Its check of views was then turned off for clock errors of 5 minutes or
more.

**How it showed.** Dropped parts stayed stored for as long as the clock was behind.

**Cause.** The waker used only its own clock. A leader that was woken restarted the period, as S67 requires, and then
unloaded the namespace again.

**Fix.** An entry is due by the faster of the node's and the store's clock, and is postponed by the slower. A leader keeps a
namespace loaded if either clock shows that a view ends within a pass of the waker, so its monotonic clock ends it. The
period restarts at most once. No fix can avoid that restart: a node cannot tell which of two clocks is wrong, and a period
must never be shortened.

**Cost.** While a server's clock is behind, it wakes the namespaces with due receipts once per pass.

**Test.** `UnloadedRetentionTest.ClockThatIsBehindExtendsTheUndoPeriodAtMostOnce`. The simulator checks the expiry of views
under any clock error again.
