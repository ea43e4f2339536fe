// Times a ReceiptTable at 40,000 operations a second, for ids of several ages.
#include <fmt/core.h>

#include <bit>
#include <ctime>
#include <random>
#include <vector>

#include "base/bytes.h"
#include "base/errors.h"
#include "catalog/receipt_table.h"

namespace deed {
namespace {

constexpr uint64_t kOperationsPerMs = 40;
constexpr uint64_t kOperationCount = 600'000;
constexpr uint64_t kRepeatCount = 20'000;

double GetCpuUs() { return static_cast<double>(std::clock()) * 1e6 / CLOCKS_PER_SEC; }

pb::Receipt CreateReceipt(const OperationId& id, uint64_t number, std::mt19937_64& random) {
  pb::Receipt receipt;
  receipt.set_operation_id(std::string(ViewBytes(id.bytes)));
  receipt.set_mutation_digest(random());
  receipt.set_content_digest(random());
  pb::Receipt::BoundName& bound = *receipt.add_bound_names();
  bound.set_name(fmt::format("all_{}_{}", random() % 300, number / 300));
  bound.mutable_version()->set_index(number);
  receipt.mutable_slot()->set_sequence(number / 500);
  receipt.mutable_slot()->set_attempt_id(fmt::format("{:016x}", number / 500 * 0x9e3779b97f4a7c15));
  return receipt;
}

void Measure(uint64_t max_age_ms) {
  std::mt19937_64 random(1);
  ReceiptTable table;
  std::vector<OperationId> ids;
  const double start_us = GetCpuUs();
  for (uint64_t number = 0; number < kOperationCount; ++number) {
    const uint64_t time_ms = max_age_ms + number / kOperationsPerMs - random() % max_age_ms;
    const auto bytes = std::bit_cast<std::array<uint8_t, 16>>(std::array{random(), random()});
    const OperationId& id = ids.emplace_back(OperationId::Create(time_ms, bytes));
    DEED_CHECK(!*table.Find(id) && table.Insert(CreateReceipt(id, number, random), {}).ok());
  }
  const double repeat_start_us = GetCpuUs();
  for (uint64_t count = 0; count < kRepeatCount; ++count) {
    DEED_CHECK(*table.Find(ids[random() % ids.size()]));
  }
  fmt::print(
      "ids up to {} ms old: {:.2f} us per new id, {:.2f} us per repeated id, {} bytes each\n",
      max_age_ms, (repeat_start_us - start_us) / kOperationCount,
      (GetCpuUs() - repeat_start_us) / kRepeatCount, table.unarchived_bytes() / kOperationCount);
}

}  // namespace
}  // namespace deed

int main() {
  for (const uint64_t max_age_ms : {5, 2000, 10'000}) {
    deed::Measure(max_age_ms);
  }
}
