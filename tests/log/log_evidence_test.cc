#include "log/log_evidence.h"

#include <gtest/gtest.h>

#include "format/keys.h"
#include "log/log_tail.h"
#include "tests/attempt/store_fixture.h"

namespace deed {
namespace {

constexpr LogId kExaminedLog{7};

using LogEvidenceTest = StoreFixture;

// S30. No cut and no seal shows this loss, so only the registration can.
TEST_F(LogEvidenceTest, HeadIsLostOnlyIfItsLogHasARegistration) {
  const auto find_head = [this] {
    return second_.runtime.Run(FindHead(second_.pool, kExaminedLog, GetDeadline()));
  };
  ASSERT_TRUE(find_head().ok());
  EXPECT_FALSE(find_head()->exists());

  pb::Member member;
  member.set_log_id(kExaminedLog.value);
  ASSERT_TRUE(first_.runtime.Run(CreateRegistration(first_.pool, member, {}, GetDeadline())).ok());
  EXPECT_EQ(find_head().code(), StatusCode::kCorrupt);
  LogTail tail(second_.pool, kExaminedLog);
  EXPECT_EQ(second_.runtime.Run(tail.Seal(GetDeadline())).code(), StatusCode::kCorrupt);
  EXPECT_FALSE(server_.objects().Get(GetHeadKey(kExaminedLog)).ok());
}

}  // namespace
}  // namespace deed
