// Measures the data path of the library. docs/library.md has the commands and the results.
#include <fmt/core.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <cstring>

#include "base/errors.h"
#include "data/part_encoder.h"
#include "deed/node.h"
#include "tests/data/test_files.h"

namespace deed {
namespace {

template <typename Function>
Result<double> MeasureSeconds(Function function) {
  const auto start_time = std::chrono::steady_clock::now();
  DEED_RETURN_IF_ERROR(function());
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

Status EncodePart(const TestFiles& files) {
  const PoolSettings settings;
  PartEncoder encoder({settings.pack_threshold_bytes, settings.chunk_bytes});
  for (const auto& [path, content] : files) {
    DEED_RETURN_IF_ERROR(encoder.BeginFile(path));
    DEED_RETURN_IF_ERROR(encoder.Append(content));
  }
  return encoder.Finish().status();
}

Status HashFiles(const TestFiles& files) {
  for (const auto& [path, content] : files) {
    ComputeSha256(content);
  }
  return {};
}

Status MeasureEncoder(const std::vector<uint64_t>& file_sizes, uint64_t part_count) {
  const TestFiles files = GenerateFiles(file_sizes);
  const uint64_t part_size = std::reduce(file_sizes.begin(), file_sizes.end());
  for (const auto& [name, process] : {std::pair("encode", &EncodePart), {"SHA-256", &HashFiles}}) {
    DEED_ASSIGN_OR_RETURN(const double seconds, MeasureSeconds([&]() -> Status {
                            for (uint64_t index = 0; index < part_count; ++index) {
                              DEED_RETURN_IF_ERROR(process(files));
                            }
                            return {};
                          }));
    const double rate = static_cast<double>(part_count) / seconds;
    fmt::print("{}, {} files, {} bytes: {:.0f} parts/s, {:.2f} GB/s\n", name, files.size(),
               part_size, rate, rate * static_cast<double>(part_size) / 1e9);
  }
  return {};
}

// A file of any size whose MiBs differ only in their first bytes.
class SyntheticFile {
 public:
  explicit SyntheticFile(uint64_t seed) : bytes_(GenerateContent(kMiB, seed)) {}

  std::string_view GetNextMebibyte() {
    std::memcpy(bytes_.data(), &++index_, sizeof(index_));
    return bytes_;
  }

 private:
  std::string bytes_;
  uint64_t index_ = 0;
};

Status PublishFile(Node& node, const std::string& name, uint64_t seed, uint64_t size_mib) {
  SyntheticFile file(seed);
  const std::unique_ptr<PartWriter> writer = node.CreatePartWriter();
  DEED_RETURN_IF_ERROR(writer->BeginFile("data"));
  for (uint64_t index = 0; index < size_mib; ++index) {
    DEED_RETURN_IF_ERROR(writer->Append(file.GetNextMebibyte()));
  }
  DEED_ASSIGN_OR_RETURN(const Upload upload, writer->Finish());
  DEED_ASSIGN_OR_RETURN(const Outcome outcome, node.Commit({{Put{"benchmark", name, upload}}}));
  return outcome.kind == OutcomeKind::kCommitted
             ? Status()
             : Status(StatusCode::kUnavailable, outcome.message);
}

Status VerifyFile(Node& node, const std::string& name, uint64_t seed, uint64_t size_mib) {
  SyntheticFile file(seed);
  DEED_ASSIGN_OR_RETURN(const Part part, node.Resolve({"benchmark", name}));
  uint64_t equal_mib = 0;
  DEED_RETURN_IF_ERROR(node.ReadStream(part, {"data"}, [&](std::string_view piece) {
    for (size_t offset = 0; offset < piece.size(); offset += kMiB) {
      equal_mib += piece.substr(offset, kMiB) == file.GetNextMebibyte() ? 1 : 0;
    }
    return Status();
  }));
  return equal_mib == size_mib ? Status() : Status(StatusCode::kCorrupt, "the content differs");
}

Status MeasureLargePart(uint64_t size_mib, uint64_t buffer_mib) {
  DEED_ASSIGN_OR_RETURN(const auto node, Node::Open({.server_id = "benchmark",
                                                     .buffer_limit_bytes = buffer_mib * kMiB}));
  const std::string name = node->CreateOperationId().ToString();
  const uint64_t seed = std::hash<std::string>()(name);
  for (const auto& [step, run] : {std::pair("publish", &PublishFile), {"read", &VerifyFile}}) {
    DEED_ASSIGN_OR_RETURN(const double seconds,
                          MeasureSeconds([&] { return run(*node, name, seed, size_mib); }));
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::print("{} {} MiB: {:.2f} GB/s, peak resident memory {} MiB\n", step, size_mib,
               static_cast<double>(size_mib * kMiB) / seconds / 1e9, usage.ru_maxrss / 1024);
  }
  DEED_ASSIGN_OR_RETURN(const NodeStatus status, node->GetStatus());
  fmt::print("retransmissions {}, hedged reads {}\n", status.counters.at("attempt.retransmissions"),
             status.counters.at("attempt.hedged_reads"));
  return {};
}

Status MeasureEncoders() {
  DEED_RETURN_IF_ERROR(MeasureEncoder(std::vector<uint64_t>(10, kKiB), 100'000));
  DEED_RETURN_IF_ERROR(MeasureEncoder(std::vector<uint64_t>(10, 3 * kKiB), 50'000));
  return MeasureEncoder({64 * kMiB}, 20);
}

}  // namespace
}  // namespace deed

int main(int argc, char** argv) {
  CLI::App app("Measures the encoder, or one large part on the pool that the environment names");
  uint64_t size_mib = 0;
  app.add_option("--part-mib", size_mib, "Publish and read a part of this size");
  uint64_t buffer_mib = deed::NodeOptions().buffer_limit_bytes / deed::kMiB;
  app.add_option("--buffer-mib", buffer_mib, "The node's buffer limit");
  CLI11_PARSE(app, argc, argv);
  const deed::Status status =
      size_mib == 0 ? deed::MeasureEncoders() : deed::MeasureLargePart(size_mib, buffer_mib);
  if (!status.ok()) {
    fmt::print(stderr, "{}\n", status.message());
  }
  return status.ok() ? 0 : 1;
}
