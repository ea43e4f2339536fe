#include "runtime/counters.h"

namespace deed {
namespace {

std::vector<const char*>& GetRegisteredNames() {
  // Never destroyed, because a node may run while the host program exits.
  static auto* const kNames = new std::vector<const char*>();
  return *kNames;
}

}  // namespace

size_t RegisterCounter(const char* name) {
  GetRegisteredNames().push_back(name);
  return GetRegisteredNames().size() - 1;
}

Counters::Counters() : values_(GetRegisteredNames().size()) {}

std::map<std::string, uint64_t> Counters::GetAll() const {
  std::map<std::string, uint64_t> values_by_name;
  for (size_t index = 0; index < values_.size(); ++index) {
    values_by_name[GetRegisteredNames()[index]] = values_[index];
  }
  return values_by_name;
}

}  // namespace deed
