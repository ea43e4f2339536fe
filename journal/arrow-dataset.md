# A pyarrow dataset on the Python client

## Problem

The manual's recipe read one part after another on the calling thread, with one round trip for each column chunk. It avoided pyarrow's threads, because they could abort the process at its exit.

## Options

| Option | Result |
|---|---|
| Read whole parts into memory, and make fragments of the buffers | It needs no Python callback, but reads every column, and the table must fit in memory. Not built. |
| pyarrow's `S3FileSystem` on the gateway | It has no common revision, and serves only parts of one file. It took 2.46 s for 48 small parts. |
| A Python file system with read-ahead in each column | Chosen. It took 1.06 s for those parts, and plain S3 took 1.70 s. |

The file system cannot know which columns a scan selects. So it loads the footers of up to 256 parts in one request, and divides each column of these parts into batches of 4 MiB.
A read of one batch starts the following ones. The segments of a file cover all its bytes whatever its footer says, so a wrong footer costs only time.

[The last section](#scan-times) has the measurements. Files with one large row group miss the target of plain S3's speed by a factor of two. The cause was not profiled. Those 200 MB are
copied three times under the GIL, and the node reads them with about five times as many GETs as pyarrow does.

## The exit of the process

The first version aborted in 2 of 20 processes that exited directly after `to_table`. With an unfinished iterator of batches, 18 of 20 aborted or hung. An exit handler now waits until pyarrow has released
all files and buffers, for at most 2 s. After that, 360 of 360 processes exited normally, in three kinds of scan. That is no proof: a thread that stays descheduled for those 2 s can still abort the process.

## Scan times

`tests/engines/measure.py parquet` scans three of eight columns on the emulator's `s3` model. These are the medians of three runs with empty caches, including the view and the listing,
on a 32-core AMD EPYC machine with a load average of about 48.

| Parts | This dataset | pyarrow on plain S3 |
|---|---|---|
| 48 of 2.6 MB | 1.06 s | 1.70 s |
| 8 of 63 MB, with 8 row groups each | 1.13 s | 1.25 s |
| 8 of 67 MB, with one row group each | 1.37 s | 0.67 s |
