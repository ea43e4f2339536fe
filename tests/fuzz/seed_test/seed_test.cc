#include <gtest/gtest.h>

#include "tests/fuzz/fuzz_target.h"

namespace deed::fuzz {
namespace {

// A seed that is rejected would leave the fuzzer at the first check of its parser.
TEST(FuzzSeedTest, EachTargetAcceptsItsSeedsAndRejectsGarbage) {
  for (const Target& target : GetAllTargets()) {
    const Seeds seeds = target.create_seeds();
    EXPECT_FALSE(seeds.empty()) << target.name;
    for (size_t index = 0; index < seeds.size(); ++index) {
      const Status status = target.run(seeds[index]);
      EXPECT_TRUE(status.ok()) << target.name << ", seed " << index << ": " << status.message();
    }
    EXPECT_FALSE(target.run(std::string(40, '\xff')).ok()) << target.name;
  }
}

}  // namespace
}  // namespace deed::fuzz
