// Nodes of the public library on an in-process emulator.
#pragma once

#include <gtest/gtest.h>

#include "base/errors.h"
#include "deed/node.h"
#include "emulator/emulator.h"
#include "tests/data/test_files.h"
#include "tests/store/matchers.h"

namespace deed {

class NodeFixture : public testing::Test {
 protected:
  static constexpr const char* kNamespace = "db.table";

  NodeFixture() {
    const EmulatorCredentials credentials;
    options_.store = {.pool_url = "s3://deed/pool",
                      .endpoint = emulator_->GetEndpoint(),
                      .region = "us-east-1",
                      .access_key_id = credentials.access_key_id,
                      .secret_access_key = credentials.secret_access_key};
    options_.pool_settings.chunk_bytes = 2 * kMiB;
  }

  std::unique_ptr<Node> OpenNode(NodeMode mode = NodeMode::kServer) {
    options_.mode = mode;
    options_.server_id = "server-" + std::to_string(opened_node_count_++);
    Result<std::unique_ptr<Node>> node = Node::Open(options_);
    EXPECT_EQ(node.status().message(), "");
    return *std::move(node);
  }

  void FailWrites(std::string key_prefix) {
    emulator_->model().SetFaults({{.key_prefix = std::move(key_prefix), .error_before_apply = 1}});
  }

  static Result<Upload> Stage(Node& node, const TestFiles& files,
                              std::chrono::milliseconds timeout = 5min) {
    const std::unique_ptr<PartWriter> writer = node.CreatePartWriter(timeout);
    for (const auto& [path, content] : files) {
      DEED_RETURN_IF_ERROR(writer->BeginFile(path));
      DEED_RETURN_IF_ERROR(writer->Append(content));
    }
    return writer->Finish();
  }

  static Transaction MakePut(std::string name, Upload upload) {
    return {.mutations = {Put{kNamespace, std::move(name), std::move(upload)}}, .timeout = 5min};
  }

  static void Publish(Node& node, const std::string& name, const TestFiles& files) {
    Result<Upload> upload = Stage(node, files);
    ASSERT_EQ(upload.status().message(), "");
    const Result<Outcome> outcome = node.Commit(MakePut(name, *std::move(upload)));
    ASSERT_EQ(outcome.status().message(), "");
    EXPECT_EQ(outcome->kind, OutcomeKind::kCommitted) << outcome->message;
  }

  static Result<std::string> ReadToString(Node& node, const Part& part, const FileRange& range) {
    std::string content;
    DEED_RETURN_IF_ERROR(node.ReadStream(part, range, [&](std::string_view piece) {
      content += piece;
      return Status();
    }));
    return content;
  }

  static void ExpectFiles(Node& node, const std::string& name, const TestFiles& files) {
    const Result<Part> part = node.Resolve({kNamespace, name});
    ASSERT_EQ(part.status().message(), "");
    EXPECT_EQ(part->files.size(), files.size());
    for (const auto& [path, content] : files) {
      const Result<std::string> stored = ReadToString(node, *part, {path});
      ASSERT_EQ(stored.status().message(), "");
      EXPECT_TRUE(*stored == content) << path;
    }
  }

  std::unique_ptr<Emulator> emulator_ = *Emulator::Start({});
  NodeOptions options_;
  int opened_node_count_ = 0;
};

}  // namespace deed
