#include "server/stage_encoding.h"

namespace deed {

Json EncodeStages(const StageHistograms& stages) {
  Json result = Json::object();
  for (const auto& [name, histogram] : stages.GetAll()) {
    Json& buckets = result[name] = Json::array();
    for (size_t index = 0; index < histogram.bucket_counts.size(); ++index) {
      if (const uint64_t count = histogram.bucket_counts[index]; count > 0) {
        buckets.push_back(Json::array({StageHistogram::GetUpperBoundUs(index), count}));
      }
    }
  }
  return result;
}

}  // namespace deed
