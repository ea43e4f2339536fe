// deed-fuzz: all targets in one libFuzzer program, which ignores arguments that start with "--".
//
//   deed-fuzz --write-seeds DIRECTORY     writes DIRECTORY/TARGET/seed-N for each target
//   deed-fuzz --target=TARGET [libFuzzer arguments]
#include <fmt/format.h>
#include <google/protobuf/stubs/logging.h>
#include <spdlog/spdlog.h>

#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <tuple>

#include "tests/fuzz/fuzz_target.h"

namespace deed::fuzz {
namespace {

Status (*run_target)(std::string_view) = nullptr;

void WriteSeeds(const std::filesystem::path& directory) {
  for (const Target& target : GetAllTargets()) {
    std::filesystem::create_directories(directory / target.name);
    size_t index = 0;
    for (const std::string& seed : target.create_seeds()) {
      std::ofstream(directory / target.name / fmt::format("seed-{}", index++)) << seed;
    }
  }
}

void Initialize(const std::vector<std::string_view>& arguments) {
  spdlog::set_level(spdlog::level::off);
  google::protobuf::SetLogHandler(nullptr);
  if (arguments.size() == 2 && arguments[0] == "--write-seeds") {
    WriteSeeds(arguments[1]);
    std::exit(0);
  }
  for (const Target& target : GetAllTargets()) {
    if (!arguments.empty() && arguments[0] == fmt::format("--target={}", target.name)) {
      run_target = target.run;
      return;
    }
  }
  fmt::print(stderr, "the first argument must be --write-seeds or --target= with one of:\n");
  for (const Target& target : GetAllTargets()) {
    fmt::print(stderr, "  {}\n", target.name);
  }
  std::exit(2);
}

}  // namespace
}  // namespace deed::fuzz

// NOLINTNEXTLINE(readability-non-const-parameter): libFuzzer declares it.
extern "C" int LLVMFuzzerInitialize(int* argc, char*** argv) {
  deed::fuzz::Initialize({*argv + 1, *argv + *argc});
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::ignore = deed::fuzz::run_target({reinterpret_cast<const char*>(data), size});
  return 0;
}
