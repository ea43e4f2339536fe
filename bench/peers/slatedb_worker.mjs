// The SlateDB worker. peer_runs.py documents the request and the events.
import { randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import { readdirSync, readFileSync, writeSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { crc32 } from "node:zlib";
import * as slatedb from "../../.tools/slatedb/node_modules/@slatedb/uniffi/index.js";

const MAX_PART_BYTES = 4 << 20;
const MAX_RETRY_COUNT = 10;
const RANDOM_BYTES = randomBytes(2 * MAX_PART_BYTES);
const request = JSON.parse(readFileSync(process.argv[2], "utf8"));

const getUnixSeconds = () => (performance.timeOrigin + performance.now()) / 1000;
const emitEvent = (fields) => writeSync(1, `${JSON.stringify(fields)}\n`);

function openDatabase() {
  const settings = slatedb.Settings.default();
  for (const [name, value] of Object.entries(request.settings)) {
    settings.set(name, JSON.stringify(value));
  }
  const builder = new slatedb.DbBuilder(request.table, slatedb.ObjectStore.from_env(undefined));
  builder.with_settings(settings);
  if (request.is_tuned) {
    builder.with_db_cache_disabled();
    builder.with_sst_block_size(slatedb.SstBlockSize.Block64Kib);
  }
  return builder.build();
}

function createFiles(fileSizes) {
  return fileSizes.map((size) => {
    const offset = randomInt(MAX_PART_BYTES);
    return RANDOM_BYTES.subarray(offset, offset + size);
  });
}

/** Writes one atomic batch with a key per file, and resolves when it is durable. */
async function writePart(database, name, files) {
  const batch = new slatedb.WriteBatch();
  files.forEach((file, index) => batch.put(Buffer.from(`${name}/${index}`), file));
  try {
    await database.write(batch);
  } finally {
    batch.dispose();
  }
}

async function runOpenLoop() {
  // A writer that another one fences while it opens reports that error for each part.
  let database = openDatabase();
  await database.catch(() => {});
  // An error closes the database. Puts are idempotent, so the tuned writer reopens it and retries.
  const writeWithRetries = async (name, files, retryCount) => {
    const usedDatabase = database;
    try {
      await writePart(await usedDatabase, name, files);
    } catch (error) {
      if (retryCount === 0) throw error;
      if (database === usedDatabase) database = openDatabase();
      await writeWithRetries(name, files, retryCount - 1);
    }
  };
  emitEvent({ event: "ready" });
  const startTime = Number(await once(process.stdin, "data"));
  const writes = [];
  for (const { name, offset_s, file_sizes } of request.parts) {
    const start = startTime + offset_s;
    if (start > getUnixSeconds()) await sleep((start - getUnixSeconds()) * 1000);
    const files = createFiles(file_sizes);
    emitEvent({ event: "started", name, start, crc: files.reduce((c, file) => crc32(file, c), 0) });
    const emitEnd = (error) => emitEvent({ event: "ended", name, end: getUnixSeconds(), error });
    const write = writeWithRetries(name, files, request.is_tuned ? MAX_RETRY_COUNT : 0);
    writes.push(write.then(() => null, String).then(emitEnd));
  }
  await Promise.all(writes);
}

async function readParts() {
  const database = await openDatabase();
  const iterator = await database.scan_with_options(
    { start_inclusive: true, end_inclusive: true },
    {
      durability_filter: slatedb.DurabilityLevel.Remote,
      dirty: false,
      read_ahead_bytes: 8 << 20,
      cache_blocks: false,
      max_fetch_tasks: 4,
    },
  );
  const checksums = new Map();
  for (let row = await iterator.next(); row; row = await iterator.next()) {
    const [name] = Buffer.from(row.key).toString().split("/");
    checksums.set(name, crc32(row.value, checksums.get(name) ?? 0));
  }
  checksums.forEach((crc, name) => emitEvent({ event: "stored", name, crc }));
}

/** Returns the CPU time of the process, and of Node's threads, which run the binding and V8. */
function getCpuSeconds() {
  const { user, system } = process.cpuUsage();
  const nodeTicks = readdirSync("/proc/self/task")
    .map((id) => readFileSync(`/proc/self/task/${id}/stat`, "utf8").split(" "))
    .filter((fields) => fields[1] === "(node)")
    .reduce((sum, fields) => sum + Number(fields[13]) + Number(fields[14]), 0);
  return { all: (user + system) / 1e6, node: nodeTicks / 100 };
}

async function runClosedLoop() {
  const database = await openDatabase();
  const latencies = [];
  const parts = request.parts.values(); // All callers share this iterator.
  const runCaller = async () => {
    for (const { name, file_sizes } of parts) {
      const start = performance.now();
      await writePart(database, name, createFiles(file_sizes));
      latencies.push(performance.now() - start);
    }
  };
  const [startTime, startCpu] = [getUnixSeconds(), getCpuSeconds()];
  await Promise.all(Array.from({ length: request.concurrency }, runCaller));
  const [endTime, endCpu] = [getUnixSeconds(), getCpuSeconds()];
  latencies.sort((left, right) => left - right);
  emitEvent({
    parts_per_second: latencies.length / (endTime - startTime),
    parts_per_cpu_second: latencies.length / (endCpu.all - startCpu.all),
    binding_share: (endCpu.node - startCpu.node) / (endCpu.all - startCpu.all),
    p50_ms: latencies[Math.floor(latencies.length * 0.5)],
    p99_ms: latencies[Math.floor(latencies.length * 0.99)],
  });
}

// The first writer creates the database, so "create" has nothing to do.
const actions = { create() {}, write: runOpenLoop, read: readParts, saturate: runClosedLoop };
await actions[request.action]();
process.exit(0); // No shutdown: the read-back must find only what was durable.
