#include "sim/cluster/sim_node.h"

#include <memory>

#include "data/part_reader.h"
#include "data/upload_session.h"
#include "pool/pool_setup.h"

namespace deed::sim {

SimNode::SimNode(Scheduler& scheduler, ModelServer& server, ZonalBuckets& zonal_buckets,
                 Network& network, NodeConfig config)
    : config_(std::move(config)),
      network_(network),
      runtime_(scheduler, config_.runtime),
      model_store_(server, config_.address, config_.max_get_bytes),
      zonal_(pool_, zonal_buckets.CreateFactory(config_.address, &store_, config_.max_get_bytes)) {}

SimNode::~SimNode() {
  tasks_.CancelAll();
  runtime_.CancelOffloadedWork();
}

Task<Status> SimNode::Start() {
  const TimePoint deadline = runtime_.GetTime() + config_.options.open_timeout;
  DEED_CO_ASSIGN_OR_RETURN(const OpenedPool opened,
                           co_await OpenPool(pool_, config_.options, deadline));
  config_.encoder.pack_threshold_bytes = opened.settings.pack_threshold_bytes();
  config_.encoder.chunk_bytes = opened.settings.chunk_bytes();
  if (config_.options.mode != NodeMode::kReadOnly) {
    transport_.emplace(network_, runtime_, config_.address,
                       InterfaceOptions{config_.options.zone, config_.peer_bytes_per_second});
  }
  config_.tuning.placement.get_thread_cpu_time = [](Runtime& runtime) {
    return std::optional(dynamic_cast<SimRuntime&>(runtime).busy_time());
  };
  config_.tuning.placement.time_fixed_work = [](Runtime& runtime) {
    const TimePoint start_time = runtime.GetTime();
    dynamic_cast<SimRuntime&>(runtime).ChargeCpu(&CpuCosts::client_message);  // Also 25 us.
    return runtime.GetTime() - start_time;
  };
  core_.emplace(pool_, transport_ ? &*transport_ : nullptr, opened.settings, config_.options,
                config_.tuning);
  uploader_.emplace(pool_, core_->GetReferenceSource());
  if (config_.options.mode != NodeMode::kReadOnly) {
    reader_.SetDamagedBlobs(core_->GetReferenceSource().GetDamagedBlobs());
  }
  co_return co_await core_->Start(deadline);
}

Task<Result<Upload>> SimNode::StageFiles(FileMap files, Duration file_delay) {
  PartEncoder encoder(config_.encoder);
  const auto session = std::make_shared<UploadSession>(*uploader_);
  const auto start_transfers = [&] {
    for (UnhashedObject& object : encoder.TakeObjects()) {
      session->AddObject(std::move(object));
    }
  };
  for (const auto& [path, content] : files) {
    DEED_CO_RETURN_IF_ERROR(encoder.BeginFile(path));
    DEED_CO_RETURN_IF_ERROR(encoder.Append(content));
    start_transfers();
    co_await Sleep(runtime_, file_delay);
  }
  DEED_CO_ASSIGN_OR_RETURN(FinishedPart part, encoder.Finish());
  start_transfers();
  session->SetPart(std::move(part));
  co_return Upload(session);
}

Task<Result<Outcome>> SimNode::Publish(Put put, FileMap files, std::chrono::milliseconds timeout) {
  DEED_CO_ASSIGN_OR_RETURN(put.upload, co_await StageFiles(std::move(files)));
  co_return co_await core_->Commit({.mutations = {std::move(put)}, .timeout = timeout});
}

Task<Result<std::vector<std::string>>> SimNode::ReadRanges(Part part, std::vector<FileRange> ranges,
                                                           Duration timeout) {
  return ReadFileRanges(
      reader_,
      [this](PartRequest request, bool needs_reference) {
        return core_->Resolve(std::move(request), needs_reference);
      },
      PartVersion::Of(part), std::move(ranges), runtime_.GetTime() + timeout);
}

Task<Result<FileMap>> SimNode::ReadFiles(Part part, Duration timeout) {
  std::vector<FileRange> ranges;
  ranges.reserve(part.files.size());
  for (const FileInfo& file : part.files) {
    ranges.push_back({.path = file.path});
  }
  DEED_CO_ASSIGN_OR_RETURN(std::vector<std::string> contents,
                           co_await ReadRanges(part, ranges, timeout));
  FileMap files;
  for (size_t index = 0; index < ranges.size(); ++index) {
    files[ranges[index].path] = std::move(contents[index]);
  }
  co_return files;
}

Task<Result<FileMap>> SimNode::Fetch(PartRequest request) {
  DEED_CO_ASSIGN_OR_RETURN(Part part, co_await core_->Resolve(request));
  co_return co_await ReadFiles(std::move(part), request.timeout);
}

}  // namespace deed::sim
