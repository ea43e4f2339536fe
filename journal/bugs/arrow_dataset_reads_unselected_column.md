# A pyarrow scan downloaded a large unselected column

**Found by** the model-run tester reports.

**How it showed.** A scan of two columns with 1 MiB downloaded nearly 120 MiB.

**Cause.** pyarrow joins two ranges across a hole of up to 8 KiB. The reader took the hole for a use of its column, and read that column ahead.

**Fix.** The dataset's scan options permit no hole.

**Test.** `DatasetTest.test_column_between_two_selected_ones_is_not_read`.
