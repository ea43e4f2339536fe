#include "sim/load_check.h"

#include <ranges>

#include "catalog/internal_parts.h"
#include "catalog/version.h"
#include "runtime/combinators.h"

namespace deed::sim {
namespace {

// Finding a receipt in a block decompresses a part of it.
constexpr double kMeanCheckedReceiptCount = 100;

bool HasExpectedUsage(const PartTable& table, const std::vector<PartPointer>& parts) {
  PartUsage expected;
  for (const PartPointer& part : parts) {
    expected.bound_count += IsInternalName(part->name()) ? 0 : 1;
    expected.retained_count += IsRetainedName(part->name()) ? 1 : 0;
    expected.content_bytes += IsFlushableName(part->name()) ? part->GetFields().content.size : 0;
  }
  const bool is_estimate =
      table.has_drops() ||
      std::ranges::any_of(table.runs().GetRuns(), [](const CatalogRunPointer& run) {
        return run->inheritance().is_narrowed();
      });
  const PartUsage usage = table.GetUsage();
  return usage.retained_count == expected.retained_count &&
         (is_estimate || (usage.bound_count == expected.bound_count &&
                          usage.content_bytes == expected.content_bytes));
}

}  // namespace

Task<> LoadCheck::CheckNamespace(std::string namespace_name, Duration timeout) {
  const std::vector<std::string> shard_names = context_.catalog.ListShards(namespace_name);
  namespace_name = context_.random.DrawElement(shard_names);
  std::unique_ptr<ReplicaLoader>& loader = loaders_[namespace_name];
  if (loader == nullptr || context_.random.DrawBool(0.2)) {
    loader = std::make_unique<ReplicaLoader>(node_.pool(), tails_, ShardId(namespace_name));
  }
  const NamespaceModel& model = context_.catalog.GetShard(namespace_name);
  const uint64_t min_horizon_ms = model.horizon_ms;
  const uint64_t min_index = model.version_indexes.empty() ? 0 : *model.version_indexes.rbegin();
  std::vector<OperationId> receipt_ids;
  for (const pb::Receipt& receipt : std::views::values(model.receipts)) {
    if (context_.random.DrawBool(kMeanCheckedReceiptCount /
                                 static_cast<double>(model.receipts.size()))) {
      receipt_ids.push_back({CopyBytes<16>(receipt.operation_id())});
    }
  }
  const int64_t start_ns = context_.reporter.TakeTimestamp();
  if (const Status status = co_await loader->Refresh(context_.GetTime() + timeout); !status.ok()) {
    context_.reporter.Check(IsTransient(status.code()), "S8: a load on {} failed: {}",
                            node_.address(), status.message());
    co_return;
  }
  node_.runtime().Count<"sim.checked_loads">();
  const NamespaceState& state = loader->state();
  const uint64_t horizon_ms = state.horizon().horizon_ms();
  context_.reporter.Check(min_horizon_ms <= horizon_ms && horizon_ms <= model.horizon_ms,
                          "S14: a load of {} has horizon {}; expected {} to {}", namespace_name,
                          horizon_ms, min_horizon_ms, model.horizon_ms);
  context_.reporter.Check(state.last_index() >= min_index,
                          "S12: a load of {} has version index {}; expected at least {}",
                          namespace_name, state.last_index(), min_index);
  const Status parts_status =
      co_await CheckParts(namespace_name, state, {start_ns, context_.reporter.TakeTimestamp()},
                          context_.GetTime() + timeout);
  const auto is_permitted = [&](const Status& status) {
    const auto is_missing_and_released = [&](const CatalogRunPointer& run) {
      const auto is_named = [&](int index) {
        return status.message().find(GetCopyKey(*run, index)) != std::string::npos;
      };
      return std::ranges::any_of(std::views::iota(0, run->copies_size()), is_named) &&
             context_.catalog.IsReleasedAfter(*run, start_ns);
    };
    return status.ok() || IsTransient(status.code()) ||
           (status.code() == StatusCode::kMissingObject &&
            std::ranges::any_of(state.part_table().runs().GetRuns(), is_missing_and_released));
  };
  context_.reporter.Check(is_permitted(parts_status), "S113: a catalog run of {} is unreadable: {}",
                          namespace_name, parts_status.message());
  for (const ReceiptRunPointer& run : state.receipts().runs().entries()) {
    const auto entry = model.receipt_run_end_times_ns.find(run->SerializeAsString());
    context_.reporter.Check(
        entry != model.receipt_run_end_times_ns.end() && entry->second > start_ns,
        "S8: a load of {} has a receipt run that was not current", namespace_name);
  }
  const TimePoint deadline = context_.GetTime() + timeout;
  const auto check = [&](size_t index) {
    return CheckReceipt(namespace_name, state, receipt_ids[index], deadline);
  };
  const Status status = co_await RunInParallel(node_.runtime(), receipt_ids.size(), 128, check);
  context_.reporter.Check(is_permitted(status),
                          "S32: a receipt run or a catalog run of {} is unreadable: {}",
                          namespace_name, status.message());
}

Task<Status> LoadCheck::CheckParts(const std::string& namespace_name, const NamespaceState& state,
                                   history::Interval interval, TimePoint deadline) {
  const PartTable& table = state.part_table();
  DEED_CO_ASSIGN_OR_RETURN(
      const std::vector<PartPointer> parts,
      co_await catalog_.ReadParts(table, {.includes_internal = true}, deadline));
  context_.reporter.Check(HasExpectedUsage(table, parts),
                          "S113: the totals of {} differ from its parts", namespace_name);
  const auto& end_times_ns = context_.catalog.GetShard(namespace_name).part_end_times_ns;
  VersionMap versions;
  for (const PartPointer& part : parts) {
    const std::string_view name = part->name();
    versions.emplace(name, FormatVersion(part->version()));
    const auto entry = end_times_ns.find(part->Decode().SerializeAsString());
    context_.reporter.Check(entry != end_times_ns.end() && entry->second > interval.start_ns,
                            "S8: a load has {}/{} with fields or locations that were not current",
                            namespace_name, name);
  }
  context_.reporter.Check(
      HasMatchingState(context_.catalog.GetShard(namespace_name), interval,
                       [&](const VersionMap& other) { return other == versions; }),
      "S8: {} loaded a state that {} had at no time during the load", node_.address(),
      namespace_name);
  co_return Status();
}

Task<Status> LoadCheck::CheckReceipt(const std::string& namespace_name, const NamespaceState& state,
                                     OperationId id, TimePoint deadline) {
  pb::Operation lookup;
  lookup.set_operation_id(std::string(ViewBytes(id.bytes)));
  OutcomeSearch search(lookup);
  std::optional<pb::Reply> reply = search.FindOutcome(state);
  for (; !reply; reply = search.FindOutcome(state)) {
    DEED_CO_RETURN_IF_ERROR(co_await receipts_.ReadPendingRuns(search, deadline));
    DEED_CO_RETURN_IF_ERROR(co_await catalog_.ReadMissingBlocks(search.blocks(), deadline));
  }
  const pb::Receipt& expected =
      context_.catalog.GetShard(namespace_name).receipts.at(GetCanonicalId(id));
  // A run may be collected after the load. StoreOracle checks each deletion.
  context_.reporter.Check(
      search.has_missing_run() ||
          (reply->receipt().has_slot()
               ? reply->receipt().SerializeAsString() == expected.SerializeAsString()
               : id.GetTimestampMs() < state.horizon().horizon_ms()),
      "S13: a load of {} lacks the receipt of operation {}, or has another", namespace_name,
      id.ToString());
  co_return Status();
}

}  // namespace deed::sim
