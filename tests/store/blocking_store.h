#pragma once

#include <gmock/gmock.h>

#include <memory>
#include <string>
#include <vector>

#include "store/s3_store.h"
#include "tests/net/test_support.h"

namespace deed {

// The S3 client on its own EventLoop, with blocking calls. Ignores the user's AWS configuration.
class BlockingStore {
 public:
  explicit BlockingStore(const StoreOptions& options) {
    const StoreConfig config = GetValue(ResolveStoreConfig(options, [](std::string_view name) {
      return name == "AWS_EC2_METADATA_DISABLED" ? "true" : "";
    }));
    loop_.RunBlocking([&]() -> Task<> {
      store_ = GetValue(CreateResolvedS3Store(loop_, config));
      co_return;
    });
  }

  ~BlockingStore() {
    loop_.RunBlocking([&]() -> Task<> {
      store_.reset();
      co_return;
    });
  }

  // Returns the result of the Task that `call(loop, store, deadline)` returns.
  template <typename Call>
  auto Run(Call call, Duration timeout = kTestTimeout) {
    return loop_.RunBlocking([&] { return call(loop_, *store_, loop_.GetTime() + timeout); });
  }

  Result<VersionToken> Put(PutRequest request) { return RunMethod(&ObjectStore::Put, request); }
  Result<GetReply> Get(GetRequest request) { return RunMethod(&ObjectStore::Get, request); }
  Result<ListReply> List(ListRequest request) { return RunMethod(&ObjectStore::List, request); }
  Result<std::vector<DeleteFailure>> Delete(std::vector<std::string> keys) {
    return RunMethod(&ObjectStore::Delete, keys);
  }
  Result<bool> IsVersioningEnabled() { return RunMethod(&ObjectStore::IsVersioningEnabled); }
  Result<std::vector<LifecycleRule>> ListDestructiveRules() {
    return RunMethod(&ObjectStore::ListDestructiveRules);
  }

  uint64_t ReadCounter(const std::string& name) {
    return loop_.RunBlocking([&]() -> Task<uint64_t> { co_return GetCounter(loop_, name); });
  }

 private:
  template <typename Reply, typename... Parameters>
  Reply RunMethod(Task<Reply> (ObjectStore::*method)(Parameters...), const auto&... arguments) {
    return Run([&](EventLoop&, ObjectStore& store, TimePoint deadline) {
      return (store.*method)(arguments..., deadline);
    });
  }

  EventLoop loop_;
  std::unique_ptr<ObjectStore> store_;
};

}  // namespace deed
