// Commits a part whose attribute "min_key" has the bytes of the first argument.
#include "_library.h"

int main(int /*argc*/, char** argv) {
  const std::unique_ptr<deed::Node> node = OpenNode();
  auto writer = node->CreatePartWriter();
  (void)writer->BeginFile("data");
  auto upload = writer->Finish();
  if (!upload.ok()) {
    return 2;
  }
  deed::Put put{"events", "all_1_1_0", *upload};
  put.attributes = {{"min_key", argv[1]}};
  const auto outcome = node->Commit({{put}});
  if (!outcome.ok()) {
    return outcome.status().code() == deed::StatusCode::kInvalidArgument ? 0 : 2;
  }
  return outcome->kind == deed::OutcomeKind::kCommitted ? 0 : 2;
}
