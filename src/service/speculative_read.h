#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <utility>

#include "service/node_service.h"

namespace deed {

// Reads the version that a name probably has while its resolve waits for the proof. The caller gets
// those bytes only if the resolve returns that version. It must outlive the stream that it returns.
class SpeculativeRead {
 public:
  using PlanFunction = std::function<ReadPlan(const Part&)>;

  // See NodeService::OpenReadStream.
  SpeculativeRead(NodeService& service, std::shared_ptr<MemoryAccount> account,
                  std::chrono::milliseconds timeout)
      : service_(service), account_(std::move(account)), timeout_(timeout) {}

  // Call it before the resolve, or not at all.
  void Start(std::string namespace_name, std::string name, PlanFunction create_plan);

  // `part` is the result of the resolve, and `plan` is what `create_plan` returns for it.
  std::unique_ptr<ReadStream> OpenStream(const Part& part, ReadPlan plan);

 private:
  Task<> OpenGuessedStream(PartRequest request, PlanFunction create_plan);

  NodeService& service_;
  const std::shared_ptr<MemoryAccount> account_;
  const std::chrono::milliseconds timeout_;
  Part guessed_part_;
  std::unique_ptr<ReadStream> guessed_stream_;
  TaskScope tasks_{service_.runtime()};
};

}  // namespace deed
