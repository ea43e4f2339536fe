#pragma once

#include <string>
#include <utility>
#include <vector>

#include "store/object_store.h"

namespace deed {

// Forwards each request to another store, and counts it under `Name`.
template <CounterName Name>
class CountingStore final : public ObjectStore {
 public:
  CountingStore(Runtime& runtime, ObjectStore& store) : runtime_(runtime), store_(store) {}

  Task<Result<VersionToken>> Put(PutRequest request, TimePoint deadline) override {
    return CountRequest().Put(std::move(request), deadline);
  }
  Task<Result<GetReply>> Get(GetRequest request, TimePoint deadline) override {
    return CountRequest().Get(std::move(request), deadline);
  }
  uint64_t GetMaxReplyBytes() const override { return store_.GetMaxReplyBytes(); }
  Task<Result<ListReply>> List(ListRequest request, TimePoint deadline) override {
    return CountRequest().List(std::move(request), deadline);
  }
  Task<Result<std::vector<DeleteFailure>>> Delete(std::vector<std::string> keys,
                                                  TimePoint deadline) override {
    return CountRequest().Delete(std::move(keys), deadline);
  }
  Task<Result<bool>> IsVersioningEnabled(TimePoint deadline) override {
    return CountRequest().IsVersioningEnabled(deadline);
  }
  Task<Result<std::vector<LifecycleRule>>> ListDestructiveRules(TimePoint deadline) override {
    return CountRequest().ListDestructiveRules(deadline);
  }
  Task<Result<bool>> RejectsWrongChecksum(BodyChecksum checksum, std::string key,
                                          TimePoint deadline) override {
    return CountRequest().RejectsWrongChecksum(checksum, std::move(key), deadline);
  }

 private:
  ObjectStore& CountRequest() {
    runtime_.Count<Name>();
    return store_;
  }

  Runtime& runtime_;
  ObjectStore& store_;
};

}  // namespace deed
