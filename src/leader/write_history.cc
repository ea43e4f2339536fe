#include "leader/write_history.h"

#include <algorithm>
#include <string>

#include "base/name_hash.h"

namespace deed {
namespace {

bool IsWrittenName(const pb::Scope& scope, const std::string& name) {
  return !std::ranges::binary_search(scope.shared_names(), name);
}

}  // namespace

void WriteHistory::RecordWrite(const pb::Scope& scope) {
  if (!is_started()) {
    return;
  }
  if (!scope.prefixes().empty()) {
    min_count_ = ++count_;
    return;
  }
  for (const std::string& name : scope.names()) {
    if (IsWrittenName(scope, name)) {
      name_hashes_.resize(std::min(count_ + 1, kMaxNameCount));
      name_hashes_[count_++ % kMaxNameCount] = HashName(name);
    }
  }
  min_count_ = std::max(min_count_, count_ - std::min(count_, kMaxNameCount));
}

bool WriteHistory::MayHaveWriteSince(uint64_t count, const pb::Scope& scope) const {
  if (count == count_) {
    return false;
  }
  if (count < min_count_ || count > count_ || !scope.prefixes().empty()) {
    return true;
  }
  std::vector<uint32_t> scope_hashes;
  for (const std::string& name : scope.names()) {
    if (IsWrittenName(scope, name)) {
      scope_hashes.push_back(HashName(name));
    }
  }
  std::ranges::sort(scope_hashes);
  for (; count < count_; ++count) {
    if (std::ranges::binary_search(scope_hashes, name_hashes_[count % kMaxNameCount])) {
      return true;
    }
  }
  return false;
}

pb::Scope GetWrittenScope(const pb::Scope& scope) {
  pb::Scope written;
  *written.mutable_prefixes() = scope.prefixes();
  for (const std::string& name : scope.names()) {
    if (IsWrittenName(scope, name)) {
      written.add_names(name);
    }
  }
  return written;
}

}  // namespace deed
