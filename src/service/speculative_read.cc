#include "service/speculative_read.h"

namespace deed {

void SpeculativeRead::Start(std::string namespace_name, std::string name,
                            PlanFunction create_plan) {
  tasks_.Spawn(
      OpenGuessedStream({std::move(namespace_name), std::move(name), std::nullopt, timeout_},
                        std::move(create_plan)));
}

std::unique_ptr<ReadStream> SpeculativeRead::OpenStream(const Part& part, ReadPlan plan) {
  tasks_.CancelAll();
  std::unique_ptr<ReadStream> stream = std::move(guessed_stream_);
  if (stream != nullptr && guessed_part_.info.version == part.info.version) {
    service_.runtime().Count<"service.speculative_reads">();
    return stream;
  }
  return service_.OpenReadStream(PartVersion::Of(part), plan, account_, timeout_);
}

Task<> SpeculativeRead::OpenGuessedStream(PartRequest request, PlanFunction create_plan) {
  Result<Part> part = co_await service_.GuessPart(std::move(request));
  if (part.ok()) {
    guessed_part_ = *std::move(part);
    guessed_stream_ = service_.OpenReadStream(PartVersion::Of(guessed_part_),
                                              create_plan(guessed_part_), account_, timeout_);
    guessed_stream_->ReadAhead();
  }
}

}  // namespace deed
