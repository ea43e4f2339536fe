#include "repair/loss_lists.h"

#include <algorithm>
#include <functional>
#include <string>
#include <tuple>
#include <utility>

#include "attempt/deleter.h"
#include "attempt/listing.h"
#include "attempt/reader.h"
#include "attempt/resolver.h"
#include "format/repair.pb.h"
#include "repair/lost_data.h"

namespace deed {
namespace {

constexpr const char* kLossDirectory = "losses/";
constexpr int kMaxLossesPerList = 4096;

auto GetLossKey(const RepairLoss& loss) {
  return std::tie(loss.namespace_name, loss.part_name, loss.part_version, loss.object_key,
                  loss.message);
}

bool IsLossListKey(std::string_view key) {
  key.remove_prefix(std::string_view(kLossDirectory).size());
  return key.size() == 2 * sizeof(AttemptId) && DecodeHex(key).has_value();
}

// Appends the losses of the list `key`, unless another repair has reported and deleted it.
Task<Status> ReadLossList(RepairContext& context, std::string key,
                          std::vector<RepairLoss>& losses) {
  const Result<pb::LossList> list = co_await ReadMessage<pb::LossList>(
      context.pool, key, ObjectKind::kLossList, context.GetDeadline());
  if (list.code() == StatusCode::kCorrupt) {
    losses.push_back({.object_key = key, .message = "the losses in this damaged list"});
  } else if (list.code() != StatusCode::kMissingObject) {
    DEED_CO_RETURN_IF_ERROR(list.status());
    for (const pb::LossList::Loss& loss : list->losses()) {
      losses.push_back({loss.namespace_name(), loss.part_name(), loss.part_version(),
                        loss.object_key(), loss.message()});
    }
  }
  co_return Status();
}

}  // namespace

void SortLosses(std::vector<RepairLoss>& losses) {
  std::ranges::sort(losses, {}, GetLossKey);
  losses.erase(std::ranges::unique(losses, {}, GetLossKey).begin(), losses.end());
}

Task<Status> AnnounceDiscards(RepairContext& context, std::vector<RepairLoss> losses) {
  pb::LossList list;
  for (RepairLoss& loss : losses) {
    loss = DescribeLoss(std::move(loss));
    pb::LossList::Loss& entry = *list.add_losses();
    entry.set_namespace_name(loss.namespace_name);
    entry.set_part_name(loss.part_name);
    entry.set_part_version(loss.part_version);
    entry.set_object_key(loss.object_key);
    entry.set_message(loss.message);
    if (list.losses_size() == kMaxLossesPerList || &loss == &losses.back()) {
      DEED_CO_RETURN_IF_ERROR(co_await EnsureObject(
          context.pool, kLossDirectory + EncodeHex(ViewBytes(context.pool.CreateAttemptId().bytes)),
          {ObjectKind::kLossList, list.SerializeAsString()}, context.GetDeadline()));
      list.Clear();
    }
  }
  if (context.options.on_discard) {
    std::ranges::for_each(losses, std::ref(context.options.on_discard));
  }
  co_return Status();
}

Task<Status> ReportEarlierLosses(RepairContext& context) {
  std::vector<std::string> keys;
  const auto add_key = [&](const ListedObject& object) {
    if (IsLossListKey(object.key)) {
      keys.push_back(object.key);
    }
  };
  DEED_CO_RETURN_IF_ERROR(co_await ListAllObjects(context.pool, {.prefix = kLossDirectory}, add_key,
                                                  context.fsck.timeout));
  std::vector<RepairLoss>& losses = context.report.earlier_losses;
  for (const std::string& key : keys) {
    DEED_CO_RETURN_IF_ERROR(co_await ReadLossList(context, key, losses));
  }
  SortLosses(losses);
  std::erase_if(losses, [&](const RepairLoss& loss) {
    return std::ranges::binary_search(context.report.losses, GetLossKey(loss), {}, GetLossKey);
  });
  if (keys.empty() || !context.options.discards_lost || context.options.is_dry_run) {
    co_return Status();
  }
  if (context.options.on_discard) {  // This process may be killed before it returns the report.
    std::ranges::for_each(losses, std::ref(context.options.on_discard));
  }
  // An error must not replace the report, since some of the lists may be deleted already.
  std::ignore = co_await DeleteKeys(context.pool, std::move(keys), context.GetDeadline());
  co_return Status();
}

}  // namespace deed
