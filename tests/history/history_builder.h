// A short notation for histories. Operation n binds version "vn", with manifest "m" + content.
#pragma once

#include <fmt/core.h>

#include <string>
#include <vector>

#include "history/checker.h"

namespace deed::history {

inline OperationId CreateId(uint64_t number) { return OperationId::Create(number, {}); }

inline Mutation CreatePut(std::string name, uint64_t content = 1) {
  return {.namespace_name = "t", .name = std::move(name), .content = ContentDigest{content}};
}

inline Mutation CreateOverwrite(std::string name, uint64_t content = 1) {
  Mutation mutation = CreatePut(std::move(name), content);
  mutation.is_overwrite = true;
  return mutation;
}

inline Mutation CreateMutation(MutationType type, std::string name = "", std::string to_name = "") {
  return {
      .type = type, .namespace_name = "t", .name = std::move(name), .to_name = std::move(to_name)};
}

inline Mutation AddIfVersion(Mutation mutation, std::string version) {
  mutation.if_version = std::move(version);
  return mutation;
}

inline OperationTry CreateUnresolved(uint64_t number, Interval interval,
                                     std::vector<Mutation> mutations) {
  return {.interval = interval,
          .operation_id = CreateId(number),
          .server_id = "s0",
          .mutations = std::move(mutations)};
}

inline OperationTry CreateCommitted(uint64_t number, Interval interval,
                                    std::vector<Mutation> mutations) {
  OperationTry call = CreateUnresolved(number, interval, std::move(mutations));
  call.outcome = Outcome::kCommitted;
  for (const Mutation& mutation : call.mutations) {
    if (mutation.type == MutationType::kPut || !mutation.to_name.empty()) {
      call.versions.push_back(fmt::format("v{}{}", number, std::string(call.versions.size(), '+')));
    }
  }
  return call;
}

inline OperationTry CreateRefused(uint64_t number, Interval interval,
                                  std::vector<Mutation> mutations, std::string reason) {
  OperationTry call = CreateUnresolved(number, interval, std::move(mutations));
  call.outcome = Outcome::kRefused;
  call.reason = std::move(reason);
  return call;
}

inline ObservedPart CreatePart(std::string name, uint64_t number, uint64_t content = 1) {
  return {std::move(name), fmt::format("v{}", number), "s0", CreateId(number),
          fmt::format("m{}", content)};
}

inline Resolve CreateFound(Interval interval, const ObservedPart& part) {
  return {interval, "t", part.name, part};
}

inline Resolve CreateAbsent(Interval interval, std::string name) {
  return {interval, "t", std::move(name), std::nullopt};
}

inline Listing CreateListing(Interval interval, std::vector<ObservedPart> parts,
                             std::string namespace_name = "t") {
  return {
      .interval = interval, .namespace_name = std::move(namespace_name), .parts = std::move(parts)};
}

inline CheckReport CheckEvents(const std::vector<Event>& events) {
  Checker checker;
  for (const Event& event : events) {
    checker.Add(event);
  }
  return checker.Finish();
}

}  // namespace deed::history
