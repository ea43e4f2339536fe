#include "attempt/reader.h"

#include <gtest/gtest.h>

#include "emulator/model/model_store.h"
#include "sim/world/scheduler.h"

namespace deed {
namespace {

TEST(ReaderTest, ReadsEveryRangeThatExceedsTheReplyLimit) {
  sim::Scheduler scheduler(1);
  sim::SimRuntime runtime(scheduler);
  ModelServer server(runtime);
  ModelStore store(server, "client", /*max_reply_bytes=*/3);
  PoolAccess pool{runtime, store};
  const std::string body = "0123456789";
  ASSERT_TRUE(server.objects().Overwrite("key", Cord(body)).ok());
  const auto read = [&](ByteRange range) {
    const Result<GetReply> reply = runtime.Run(
        ReadVerified(pool, {"key", range}, [](const GetReply&) { return Status(); }, kNoDeadline));
    return reply.ok() ? std::string(reply->body) : reply.status().message();
  };
  for (size_t length = 1; length < 15; ++length) {
    EXPECT_EQ(read({.length = length}), body.substr(body.size() - std::min(length, body.size())));
    for (size_t offset = 0; offset <= body.size(); ++offset) {
      EXPECT_EQ(read({offset, length}), body.substr(offset, length));
    }
  }
}

}  // namespace
}  // namespace deed
