#include "deed/c_api.h"

#include <memory>
#include <string>
#include <vector>

#include "tests/library/node_fixture.h"

namespace deed {
namespace {

class CApiTest : public NodeFixture {
 protected:
  CApiTest() {
    const StoreOptions& store = options_.store;
    const DeedNodeOptions options{.pool_url = store.pool_url.c_str(),
                                  .endpoint = store.endpoint.c_str(),
                                  .region = store.region.c_str(),
                                  .access_key_id = store.access_key_id.c_str(),
                                  .secret_access_key = store.secret_access_key.c_str(),
                                  .server_id = "c"};
    node_ = CallFunction<DeedNode>(deed_open_node, &options);
  }

  // Frees the node first, as a finalizer of another language may.
  ~CApiTest() override {
    for (const void* object : objects_) {
      deed_free(object);
    }
  }

  std::string DescribeError(const DeedError* error) {
    objects_.push_back(error);
    return error == nullptr ? "" : std::string(error->code) + ": " + error->message;
  }

  template <typename Output>
  Output* CallFunction(auto function, auto... arguments) {
    Output* output = nullptr;
    EXPECT_EQ(DescribeError(function(arguments..., &output)), "");
    objects_.push_back(output);
    return output;
  }

  const DeedOutcome& CommitMutation(DeedMutation mutation, const char* operation_id = nullptr) {
    mutation.namespace_name = kNamespace;
    return *CallFunction<DeedOutcome>(deed_commit, node_, &mutation, 1, operation_id, 0);
  }

  DeedUpload* StageFile(const std::string& content) {
    auto* writer = CallFunction<DeedPartWriter>(deed_create_part_writer, node_, 0);
    EXPECT_EQ(DescribeError(deed_begin_file(writer, "file")), "");
    EXPECT_EQ(DescribeError(deed_append(writer, content.data(), content.size())), "");
    return CallFunction<DeedUpload>(deed_finish_part, writer);
  }

  std::string ListNames(const char* namespace_name, const char* revision = nullptr) {
    std::string names;
    DeedListOptions options{.revision = revision, .limit = 1};
    do {
      const auto* page =
          CallFunction<DeedPartPage>(deed_list_parts, node_, namespace_name, &options, 0);
      names += page->part_count == 0 ? "" : page->parts[0].name;
      options = {.page_token = page->next_page_token, .limit = 1};
    } while (options.page_token != nullptr);
    return names;
  }

  std::vector<const void*> objects_;
  DeedNode* node_ = nullptr;
};

TEST_F(CApiTest, KeepsBinaryContentAndAttributes) {
  const std::string bytes("a\0\xff", 3);
  const DeedAttribute attribute{"key", bytes.data(), bytes.size()};
  const DeedAttributes attributes{&attribute, 1};
  const auto* before = CallFunction<DeedPartPage>(deed_list_parts, node_, kNamespace, nullptr, 0);
  const DeedOutcome& outcome = CommitMutation(
      {.type = "put", .name = "a", .upload = StageFile(bytes), .attributes = &attributes});
  ASSERT_EQ(outcome.kind, kDeedCommitted);

  const auto* part = CallFunction<DeedPart>(deed_resolve, node_, kNamespace, "a", nullptr, 0);
  EXPECT_STREQ(part->info.version, outcome.parts[0].version);
  EXPECT_EQ(part->info.sequence, outcome.parts[0].sequence);
  std::string buffer(10, ' ');
  size_t size = buffer.size();
  EXPECT_EQ(DescribeError(deed_read(node_, part, "file", 1, 0, buffer.data(), &size)), "");
  EXPECT_EQ(buffer.substr(0, size), bytes.substr(1));

  const auto* page =
      CallFunction<DeedChangePage>(deed_read_changes, node_, kNamespace, before->revision, 0);
  ASSERT_EQ(page->change_count, 1);
  for (const DeedPartInfo& info : {part->info, page->changes[0].added[0]}) {
    ASSERT_EQ(info.attributes.count, 1);
    EXPECT_EQ(std::string(info.attributes.entries->value, info.attributes.entries->value_size),
              bytes);
  }
}

TEST_F(CApiTest, AppliesEachTypeOfMutationAndItsCondition) {
  const DeedProperties properties{.max_shard_count = 2};
  CommitMutation({.type = "set_properties", .properties = &properties});
  EXPECT_EQ(
      CallFunction<DeedProperties>(deed_get_properties, node_, kNamespace, 0)->max_shard_count, 2);
  const char* old_version =
      CommitMutation({.type = "put", .name = "a", .is_empty = true}).parts[0].version;
  CommitMutation({.type = "put", .name = "a", .overwrite = true, .is_empty = true});
  for (DeedMutation mutation :
       std::vector<DeedMutation>{{.type = "put", .name = "a", .is_empty = true},
                                 {.type = "remove", .name = "a"},
                                 {.type = "require", .name = "a"},
                                 {.type = "rename", .name = "a", .to_name = "b"},
                                 {.type = "clone", .name = "a", .to_name = "b"},
                                 {.type = "set_properties", .properties = &properties},
                                 {.type = "require_properties"},
                                 {.type = "delete_namespace"}}) {
    mutation.if_version = old_version;
    EXPECT_STREQ(CommitMutation(mutation).reason, "version_mismatch") << mutation.type;
  }
  CommitMutation({.type = "clone", .name = "a", .to_name = "b"});
  CommitMutation({.type = "rename", .name = "a", .to_name = "c"});
  CommitMutation({.type = "snapshot", .to_namespace = "copy"});
  const auto* view = CallFunction<DeedView>(deed_open_view, node_, kNamespace, 0, 0);
  CommitMutation({.type = "drop", .prefix = "b"});
  EXPECT_EQ(ListNames(kNamespace), "c");
  EXPECT_EQ(ListNames(kNamespace, view->revision), "bc");
  EXPECT_EQ(ListNames("copy"), "bc");
  EXPECT_EQ(DescribeError(deed_release_view(node_, kNamespace, view->id, 0)), "");
  EXPECT_THAT(DescribeError(deed_renew_view(node_, kNamespace, view->id, 0)),
              testing::StartsWith("expired"));
}

TEST_F(CApiTest, AbortRefusesALaterTry) {
  const DeedMutation put{
      .type = "put", .namespace_name = kNamespace, .name = "a", .is_empty = true};
  DeedOperationId id;
  ASSERT_EQ(DescribeError(deed_create_operation_id(node_, &put, 1, &id)), "");
  for (const auto function : {deed_abort_operation, deed_wait_for_operation}) {
    EXPECT_EQ(CallFunction<DeedOutcome>(function, node_, kNamespace, id.text, 0)->kind,
              kDeedRefused);
  }
  EXPECT_STREQ(CommitMutation(put, id.text).reason, "aborted");
}

TEST_F(CApiTest, AFirstNameExcludesAnotherOperation) {
  const DeedOperationId id =
      CommitMutation({.type = "put", .namespace_name = kNamespace, .name = "a", .is_empty = true})
          .operation_id;
  for (const auto function : {deed_abort_named_operation, deed_wait_for_named_operation}) {
    EXPECT_EQ(CallFunction<DeedOutcome>(function, node_, kNamespace, id.text, "a", 0)->kind,
              kDeedCommitted);
    DeedOutcome* outcome = nullptr;
    EXPECT_THAT(DescribeError(function(node_, kNamespace, id.text, "b", 0, &outcome)),
                testing::StartsWith("operation_id_reused"));
  }
}

TEST_F(CApiTest, PassesTheMemoryLimitOn) {
  const StoreOptions& store = options_.store;
  const DeedNodeOptions options{.pool_url = store.pool_url.c_str(),
                                .endpoint = store.endpoint.c_str(),
                                .access_key_id = store.access_key_id.c_str(),
                                .secret_access_key = store.secret_access_key.c_str(),
                                .server_id = "small",
                                .memory_limit_bytes = 1};
  DeedNode* node = nullptr;
  EXPECT_THAT(DescribeError(deed_open_node(&options, &node)),
              testing::HasSubstr("memory_limit_bytes is 1"));
}

TEST_F(CApiTest, RejectsNullPointers) {
  const DeedMutation drop{.type = "drop", .namespace_name = kNamespace};
  DeedOutcome* outcome = nullptr;
  DeedPartWriter* writer = nullptr;
  DeedPart* part = nullptr;
  EXPECT_EQ(DescribeError(deed_commit(nullptr, &drop, 1, nullptr, 0, &outcome)),
            "invalid_argument: node must not be null");
  const DeedAttributes attributes{.entries = nullptr, .count = 1};
  const DeedMutation put{.type = "put",
                         .namespace_name = kNamespace,
                         .name = "a",
                         .attributes = &attributes,
                         .is_empty = true};
  size_t size = 1;
  for (const DeedError* error : {
           deed_open_node(nullptr, nullptr),
           deed_create_part_writer(nullptr, 0, &writer),
           deed_begin_file(nullptr, "a"),
           deed_append(CallFunction<DeedPartWriter>(deed_create_part_writer, node_, 0), nullptr, 1),
           deed_commit(node_, nullptr, 1, nullptr, 0, &outcome),
           deed_commit(node_, &drop, 1, nullptr, 0, nullptr),
           deed_commit(node_, &put, 1, nullptr, 0, &outcome),
           deed_resolve(nullptr, kNamespace, "a", nullptr, 0, &part),
           deed_read(node_, nullptr, "a", 0, 0, nullptr, &size),
           deed_release_view(nullptr, kNamespace, "a", 0),
       }) {
    EXPECT_THAT(DescribeError(error), testing::EndsWith("must not be null"));
  }
}

TEST_F(CApiTest, AWriterRepeatsTheErrorOfANullBuffer) {
  auto* writer = CallFunction<DeedPartWriter>(deed_create_part_writer, node_, 0);
  EXPECT_EQ(DescribeError(deed_begin_file(writer, "file")), "");
  DeedUpload* upload = nullptr;
  for (const DeedError* error :
       {deed_append(writer, nullptr, 1), deed_append(writer, "x", 1),
        deed_begin_file(writer, "next"), deed_finish_part(writer, &upload)}) {
    EXPECT_EQ(DescribeError(error), "invalid_argument: bytes must not be null");
  }
}

TEST_F(CApiTest, RejectsAConditionThatTheMutationWouldIgnore) {
  const DeedMutation drop{.type = "drop", .namespace_name = kNamespace, .if_version = "1"};
  DeedOutcome* outcome = nullptr;
  EXPECT_EQ(DescribeError(deed_commit(node_, &drop, 1, nullptr, 0, &outcome)),
            "invalid_argument: mutations[0]: a drop has no field if_version");
  EXPECT_EQ(outcome, nullptr);
}

}  // namespace
}  // namespace deed
