#include "bench/volume/pool_seeder.h"

#include <algorithm>

#include "attempt/deleter.h"
#include "attempt/reader.h"
#include "attempt/resolver.h"
#include "gc/index_rebuild.h"
#include "pool/binding.h"
#include "pool/unloaded_directory.h"
#include "replica/marker_snapshot.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr uint64_t kFilesPerBatch = 2'000'000;
constexpr uint64_t kIndexEntriesPerBatch = IndexTuning().max_run_entry_count;
constexpr int kSeededRunCopyCount = 2;
constexpr uint64_t kPartAgeMs = 3'600'000;

std::string GetShareKey(uint64_t worker_index) { return fmt::format("seed/{}", worker_index); }

Task<Result<pb::CollectorState>> ReadUnusedState(PoolAccess& pool) {
  DEED_CO_ASSIGN_OR_RETURN(const auto state, co_await ReadRegister<pb::CollectorState>(
                                                 pool, kCollectorStateKey, kNoDeadline));
  if (state.value.announced_round() > 0 || state.value.has_index()) {
    co_return MakeError(StatusCode::kInvalidArgument,
                        "the pool has an index or a collector round; seed a new pool");
  }
  co_return state.value;
}

void AddIndexShare(const pb::IndexRoot& share, pb::IndexRoot& root) {
  root.mutable_base()->MergeFrom(share.base());
  pb::IndexRoot::Totals& totals = *root.mutable_totals();
  totals.set_object_count(totals.object_count() + share.totals().object_count());
  totals.set_object_bytes(totals.object_bytes() + share.totals().object_bytes());
  totals.set_referenced_bytes(totals.referenced_bytes() + share.totals().referenced_bytes());
}

IndexValue GetSingleReference(uint64_t size_bytes) {
  return {1, static_cast<int64_t>(size_bytes), static_cast<int64_t>(size_bytes)};
}

class ShareWriter {
 public:
  ShareWriter(PoolAccess& pool, const SeedOptions& options, pb::CollectorState state)
      : pool_(pool), options_(options), state_(std::move(state)) {}

  Task<Status> Run() {
    DEED_CO_RETURN_IF_ERROR(co_await WriteTables());
    std::ranges::sort(packs_, {}, &IndexEntry::object_id);
    DEED_CO_RETURN_IF_ERROR(co_await WriteIndexRuns(std::move(packs_)));
    const uint64_t first_index = GetShareStart(blobs_.blob_count, options_.worker_index);
    const uint64_t end_index = GetShareStart(blobs_.blob_count, options_.worker_index + 1);
    const auto write_batch = [&](size_t batch_index) {
      const uint64_t index = first_index + batch_index * kIndexEntriesPerBatch;
      return WriteBlobEntries(index, std::min(end_index, index + kIndexEntriesPerBatch));
    };
    DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(
        runtime_, (end_index - first_index + kIndexEntriesPerBatch - 1) / kIndexEntriesPerBatch,
        options_.job_count, write_batch));
    co_return co_await EnsureObject(pool_, GetShareKey(options_.worker_index),
                                    {ObjectKind::kIndexRoot, root_.SerializeAsString()},
                                    kNoDeadline);
  }

 private:
  struct Table {
    std::vector<CatalogRunPointer> runs;
    uint64_t batch_count = 0;  // Those that are stored.
  };

  uint64_t GetShareStart(uint64_t count, uint64_t worker_index) const {
    return static_cast<uint64_t>(static_cast<__uint128_t>(count) * worker_index /
                                 options_.worker_count);
  }

  Task<Status> WriteTables() {
    const uint64_t first_table = GetShareStart(layout_.table_count, options_.worker_index);
    std::vector<Table> tables(GetShareStart(layout_.table_count, options_.worker_index + 1) -
                              first_table);
    const uint64_t parts_per_batch =
        std::max<uint64_t>(1, kFilesPerBatch / layout_.blobs_per_part / layout_.files_per_blob);
    const uint64_t batch_count = (layout_.parts_per_table + parts_per_batch - 1) / parts_per_batch;
    const auto write_batch = [&](size_t index) -> Task<Status> {
      const uint64_t table_index = first_table + index / batch_count;
      Table& table = tables[index / batch_count];
      auto build = [layout = layout_, table_index, parts_per_batch, time_ms = commit_time_ms_,
                    first = index % batch_count * parts_per_batch] {
        return BuildSeededRuns(layout, table_index, first,
                               std::min(layout.parts_per_table, first + parts_per_batch), time_ms);
      };
      for (BuiltCatalogRun& run : co_await RunOnWorker(runtime_, std::move(build))) {
        DEED_CO_RETURN_IF_ERROR(co_await StoreRun(std::move(run), table));
      }
      co_return ++table.batch_count < batch_count
          ? Status()
          : co_await BindTable(GetSeededTableName(table_index), std::move(table.runs));
    };
    DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime_, tables.size() * batch_count,
                                                   options_.job_count, write_batch));
    co_return co_await RunInParallel(runtime_, directories_.size(), directories_.size(),
                                     [this](size_t index) { return ListTables(index); });
  }

  // The workers have disjoint ranges of pack ids, and so do their runs of the index.
  ObjectId CreatePackId() {
    AttemptId id = pool_.CreateAttemptId();
    const uint64_t range_size = UINT64_MAX / options_.worker_count;
    std::string prefix;
    AppendBigEndian(options_.worker_index * range_size + pool_.CreateUniqueId() % range_size,
                    sizeof(uint64_t), prefix);
    std::ranges::copy(prefix, id.bytes.begin());
    return ObjectId::ForPack(0, id);
  }

  Task<Status> StoreRun(BuiltCatalogRun built, Table& table) {
    const Cord payload(std::move(built.bytes));
    built.run.set_tier(1);
    const auto store_copy = [&](size_t /*index*/) {
      const ObjectId pack = CreatePackId();
      pb::Span& copy = *built.run.add_copies();
      copy.set_object_id(pack.encoded());
      copy.set_size(payload.size());
      copy.set_object_size(payload.size());
      copy.set_write_time_ms(commit_time_ms_);
      packs_.push_back({pack.encoded(), GetSingleReference(payload.size())});
      return EnsureObject(pool_, pack.ToKey(), {.kind = ObjectKind::kPack, .payload = payload},
                          kNoDeadline);
    };
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(runtime_, kSeededRunCopyCount, kSeededRunCopyCount, store_copy));
    table.runs.push_back(std::make_shared<pb::CatalogRun>(std::move(built.run)));
    co_return Status();
  }

  // Stores what the unloading of term 1 would have left (S36).
  Task<Status> BindTable(std::string name, std::vector<CatalogRunPointer> runs) {
    NamespaceSnapshot snapshot = NamespaceState().TakeSnapshot();
    snapshot.last_index = layout_.parts_per_table;
    snapshot.catalog_runs = std::move(runs);
    pb::Binding binding;
    binding.add_terms()->set_term(2);
    DEED_CO_RETURN_IF_ERROR(
        (co_await CreateRegister(pool_, GetBindingKey(name), binding, kNoDeadline)).status());
    DEED_CO_RETURN_IF_ERROR(
        (co_await CreateRegister(pool_, GetBindingMarkerKey(name),
                                 EncodeMarker(1, std::move(snapshot), size_t{1} << 20),
                                 kNoDeadline))
            .status());
    directories_.at(GetUnloadedDirectoryIndex(ShardId(name))).push_back(name);
    co_return Status();
  }

  Task<Status> ListTables(size_t directory_index) {
    const auto add_tables = [&](UnloadedEntryMap& entries) {
      for (const std::string& name : directories_.at(directory_index)) {
        entries[name].set_namespace_name(name);
        entries[name].set_term(1);
      }
      return !directories_.at(directory_index).empty();
    };
    co_return co_await UpdateUnloadedDirectory(pool_, directory_index, add_tables, kNoDeadline);
  }

  Task<Status> WriteBlobEntries(uint64_t first_index, uint64_t end_index) {
    auto list_entries = [blobs = blobs_, first_index, end_index] {
      std::vector<IndexEntry> entries;
      for (uint64_t index = first_index; index < end_index; ++index) {
        entries.push_back(
            {blobs.GetBlobId(index).encoded(), GetSingleReference(blobs.GetPayloadBytes())});
      }
      return entries;
    };
    co_return co_await WriteIndexRuns(co_await RunOnWorker(runtime_, std::move(list_entries)));
  }

  Task<Status> WriteIndexRuns(std::vector<IndexEntry> entries) {
    IndexRebuild rebuild(pool_, state_, blobs_.blob_count);
    DEED_CO_RETURN_IF_ERROR(co_await rebuild.Add(std::move(entries), kNoDeadline));
    DEED_CO_ASSIGN_OR_RETURN(const pb::IndexRoot share, co_await rebuild.Flush(kNoDeadline));
    AddIndexShare(share, root_);
    co_return Status();
  }

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const SeedOptions options_;
  const SeedLayout& layout_ = options_.layout;
  const SyntheticBlobLayout blobs_ = layout_.GetBlobLayout();
  const pb::CollectorState state_;
  const uint64_t commit_time_ms_ = runtime_.GetWallTimeMs() - kPartAgeMs;
  std::vector<IndexEntry> packs_;
  std::array<std::vector<std::string>, kUnloadedDirectoryCount> directories_;
  pb::IndexRoot root_;
};

}  // namespace

Task<Status> WriteSeedShare(PoolAccess& pool, SeedOptions options) {
  DEED_CO_ASSIGN_OR_RETURN(pb::CollectorState state, co_await ReadUnusedState(pool));
  ShareWriter writer(pool, options, std::move(state));
  co_return co_await writer.Run();
}

Task<Status> InstallSeededIndex(PoolAccess& pool, uint64_t worker_count) {
  DEED_CO_ASSIGN_OR_RETURN(pb::CollectorState state, co_await ReadUnusedState(pool));
  pb::IndexRoot root;
  std::vector<std::string> keys;
  for (uint64_t index = 0; index < worker_count; ++index) {
    DEED_CO_ASSIGN_OR_RETURN(
        const pb::IndexRoot share,
        co_await ReadMessage<pb::IndexRoot>(pool, keys.emplace_back(GetShareKey(index)),
                                            ObjectKind::kIndexRoot, kNoDeadline));
    AddIndexShare(share, root);
  }
  auto& runs = *root.mutable_base()->mutable_runs();
  std::sort(runs.pointer_begin(), runs.pointer_end(),
            [](const pb::Run* a, const pb::Run* b) { return a->lower_bound() < b->lower_bound(); });
  IndexRebuild rebuild(pool, std::move(state));
  rebuild.Continue(std::move(root));
  DEED_CO_RETURN_IF_ERROR(co_await rebuild.Install({}, kNoDeadline));
  co_return (co_await DeleteKeys(pool, std::move(keys), kNoDeadline)).status();
}

}  // namespace deed
