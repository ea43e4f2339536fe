// The sweep of an erasure in zonal buckets that list slowly or not at all.
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

// The first zonal bucket has applied the PUT of a segment after its deletion.
class ZonalSweepTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.EnableZonalLogs();
    node_ = &cluster_.StartNode("node");
    ASSERT_THAT(Publish(*node_, "table", "part", "secret"), IsCommitted());
    cluster_.scheduler().RunUntil([] { return false; }, 100ms);
    ObjectTable& objects = GetBucket().objects();
    Cord body;
    for (const std::string& key : objects.ListKeys()) {
      if (std::string(objects.Get(key)->body).contains("secret")) {
        key_ = key;
        body = objects.Get(key)->body;
      }
    }
    ASSERT_NE(key_, "");
    ASSERT_THAT(Commit(*node_, {{Remove{"table", "part"}}}), IsCommitted());
    ASSERT_EQ(Erase().message(), "");
    ASSERT_FALSE(objects.Contains(key_));
    ASSERT_TRUE(objects.Overwrite(key_, body).ok());
  }

  ModelServer& GetBucket() { return cluster_.zonal_buckets().server(0); }

  Status Erase() {
    const TimePoint deadline = cluster_.runtime().GetTime() + 10min;
    return node_->Run(node_->core().EraseGarbage(0s, deadline)).status();
  }

  sim::Cluster cluster_;
  sim::SimNode* node_ = nullptr;
  std::string key_;
};

TEST_F(ZonalSweepTest, ErasureWaitsForASlowListing) {
  node_->store().SetInterceptor([](const sim::StoreEvent& event) {
    const bool is_delayed = event.is_zonal && event.method == StoreMethod::kList && event.is_reply;
    return is_delayed ? Duration(1500ms) : Duration::zero();
  });
  EXPECT_EQ(Erase().message(), "");
  EXPECT_FALSE(GetBucket().objects().Contains(key_));
}

TEST_F(ZonalSweepTest, ErasureFailsWhileAListingFails) {
  GetBucket().SetFaults({{.methods = {StoreMethod::kList}, .error_before_apply = 1}});
  EXPECT_THAT(Erase().message(), testing::HasSubstr("--skip-sweep"));
  GetBucket().SetFaults({});
  EXPECT_EQ(Erase().message(), "");
  EXPECT_FALSE(GetBucket().objects().Contains(key_));
}

}  // namespace
}  // namespace deed
