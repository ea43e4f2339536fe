// Converts results into the objects that the C interface returns.
#pragma once

#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

#include "c_api/c_inputs.h"

namespace deed::c_api {

// Owns a returned object, and the C++ result and the arrays into which that object points.
class OutputOwner {
 public:
  template <typename T>
  T& KeepValue(T value) {
    auto kept = std::make_shared<T>(std::move(value));
    values_.push_back(kept);
    return *kept;
  }

 private:
  std::vector<std::shared_ptr<void>> values_;
};

// deed_free finds the owner directly before the object.
template <typename Output>
struct OwnedOutput {
  OutputOwner* owner;
  Output output;
};

DeedNode CreateOutput(const std::unique_ptr<Node>& node, OutputOwner& owner);
DeedPartWriter CreateOutput(const std::unique_ptr<PartWriter>& writer, OutputOwner& owner);
DeedUpload CreateOutput(const Upload& upload, OutputOwner& owner);
DeedError CreateOutput(const Status& status, OutputOwner& owner);
DeedOutcome CreateOutput(const Outcome& outcome, OutputOwner& owner);
DeedPart CreateOutput(const Part& part, OutputOwner& owner);
DeedPartPage CreateOutput(const PartPage& page, OutputOwner& owner);
DeedChangePage CreateOutput(const ChangePage& page, OutputOwner& owner);
DeedProperties CreateOutput(const VersionedProperties& versioned, OutputOwner& owner);
DeedView CreateOutput(const View& view, OutputOwner& owner);
DeedOperationId FormatOperationId(const OperationId& id);

template <typename T>
auto* AllocateOutput(T value) {
  auto* owner = new OutputOwner;
  auto output = CreateOutput(owner->KeepValue(std::move(value)), *owner);
  using Owned = OwnedOutput<decltype(output)>;
  static_assert(offsetof(Owned, output) == sizeof(void*));
  return &owner->KeepValue(Owned{owner, output}).output;
}

inline DeedError* ReturnStatus(const Status& status) {
  return status.ok() ? nullptr : AllocateOutput(status);
}

template <typename T, typename Output>
DeedError* ReturnResult(Result<T> result, Output** output) {
  if (!result.ok()) {
    return ReturnStatus(result.status());
  }
  *output = AllocateOutput(*std::move(result));
  return nullptr;
}

}  // namespace deed::c_api
