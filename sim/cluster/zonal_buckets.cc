#include "sim/cluster/zonal_buckets.h"

#include <algorithm>
#include <utility>

namespace deed::sim {
namespace {

// A client of one directory of a directory bucket, with the restrictions of its listings.
class DirectoryStore final : public ObjectStore {
 public:
  DirectoryStore(ModelServer& server, std::string client, uint64_t max_reply_bytes,
                 std::string directory, InterceptedStore* parent)
      : model_(server, std::move(client), max_reply_bytes),
        intercepted_(parent != nullptr ? parent->CreateSibling(model_) : nullptr),
        directory_(std::move(directory)) {}

  Task<Result<VersionToken>> Put(PutRequest request, TimePoint deadline) override {
    request.key.insert(0, directory_);
    return GetStore().Put(std::move(request), deadline);
  }
  Task<Result<GetReply>> Get(GetRequest request, TimePoint deadline) override {
    request.key.insert(0, directory_);
    return GetStore().Get(std::move(request), deadline);
  }
  uint64_t GetMaxReplyBytes() const override { return model_.GetMaxReplyBytes(); }

  Task<Result<ListReply>> List(ListRequest request, TimePoint deadline) override {
    DEED_CHECK(request.start_after.empty() && request.prefix.ends_with('/'));
    request.prefix.insert(0, directory_);
    DEED_CO_ASSIGN_OR_RETURN(ListReply page,
                             co_await GetStore().List(std::move(request), deadline));
    std::ranges::reverse(page.objects);
    for (ListedObject& object : page.objects) {
      object.key = RemoveSetDirectory(object.key);
    }
    co_return page;
  }

  Task<Result<std::vector<DeleteFailure>>> Delete(std::vector<std::string> keys,
                                                  TimePoint deadline) override {
    for (std::string& key : keys) {
      key.insert(0, directory_);
    }
    DEED_CO_ASSIGN_OR_RETURN(std::vector<DeleteFailure> failures,
                             co_await GetStore().Delete(std::move(keys), deadline));
    for (DeleteFailure& failure : failures) {
      failure.key = RemoveSetDirectory(failure.key);
    }
    co_return failures;
  }

  Task<Result<bool>> IsVersioningEnabled(TimePoint deadline) override {
    return model_.IsVersioningEnabled(deadline);
  }
  Task<Result<std::vector<LifecycleRule>>> ListDestructiveRules(TimePoint deadline) override {
    return model_.ListDestructiveRules(deadline);
  }

 private:
  ObjectStore& GetStore() {
    return intercepted_ != nullptr ? static_cast<ObjectStore&>(*intercepted_) : model_;
  }

  ModelStore model_;
  const std::unique_ptr<InterceptedStore> intercepted_;
  const std::string directory_;
};

}  // namespace

ZonalBuckets::ZonalBuckets(Runtime& runtime, const StoreModelOptions& standard) {
  StoreModelOptions options = standard;
  options.latency.read = kExpressLatency.read;
  options.latency.write = kExpressLatency.write;
  options.limits = {};
  for (size_t index = 0; index < kZonalBucketCount; ++index) {
    options.seed = SeededRandom(standard.seed, index + 1)();
    servers_.emplace_back(runtime, options);
  }
}

std::vector<std::string> ZonalBuckets::GetNames() {
  return {"logs--az0--x-s3", "logs--az1--x-s3", "logs--az2--x-s3"};
}

void ZonalBuckets::SetFaults(const std::vector<FaultSettings>& rules) {
  for (ModelServer& server : servers_) {
    server.SetFaults(rules);
  }
}

ZonalStore::StoreFactory ZonalBuckets::CreateFactory(std::string client, InterceptedStore* parent,
                                                     uint64_t max_reply_bytes) {
  return [=, this](const std::string& name,
                   const std::string& directory) -> Result<std::unique_ptr<ObjectStore>> {
    const std::vector<std::string> names = GetNames();
    const auto index = static_cast<size_t>(std::ranges::find(names, name) - names.begin());
    return {std::make_unique<DirectoryStore>(server(index), client, max_reply_bytes, directory,
                                             parent)};
  };
}

}  // namespace deed::sim
