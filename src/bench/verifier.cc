#include "bench/verifier.h"

#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "deed/limits.h"
#include "runtime/combinators.h"

namespace deed::bench {
namespace {

constexpr size_t kConcurrency = 64;
constexpr int kTryCount = 12;

class Verifier {
 public:
  Verifier(Client& client, size_t node_count, size_t max_read_count)
      : client_(client), node_count_(node_count), max_read_count_(max_read_count) {}

  Task<Status> Verify(const std::vector<std::string>& namespaces) {
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(client_.GetLoop(), namespaces.size(), kConcurrency,
                               [&](size_t index) { return ListNamespace(namespaces[index]); }));
    co_return co_await RunInParallel(client_.GetLoop(), sample_.size(), kConcurrency,
                                     [&](size_t index) { return ReadPart(sample_[index]); });
  }

 private:
  NodeIndex DrawNode() { return NodeIndex{random_.DrawBelow(node_count_)}; }

  Task<Status> ListNamespace(const std::string& namespace_name) {
    for (std::string start_after;;) {
      const std::optional<history::Listing> page =
          co_await client_.List(DrawNode(), namespace_name, start_after, kMaxListLimit, kTryCount);
      if (!page) {
        co_return MakeError(StatusCode::kUnavailable, "cannot list {}", QuoteText(namespace_name));
      }
      for (const history::ObservedPart& part : page->parts) {
        AddToSample({.namespace_name = namespace_name, .name = part.name, .version = part.version});
      }
      // The checker reports a page that does not advance.
      if (!page->is_truncated || page->parts.empty() || page->parts.back().name <= start_after) {
        co_return Status();
      }
      start_after = page->parts.back().name;
    }
  }

  // Reservoir sampling.
  void AddToSample(history::Read read) {
    client_.GetStatistics().Count(Counter::kSurvivingPart);
    const size_t index = random_.DrawBelow(++part_count_);
    if (sample_.size() < max_read_count_) {
      sample_.push_back(std::move(read));
    } else if (index < max_read_count_) {
      sample_[index] = std::move(read);
    }
  }

  Task<Status> ReadPart(const history::Read& read) {
    if (!co_await client_.Read(DrawNode(), read, kTryCount)) {
      co_return MakeError(StatusCode::kUnavailable, "cannot read part {} of {}",
                          QuoteText(read.name), QuoteText(read.namespace_name));
    }
    client_.GetStatistics().Count(Counter::kVerifiedPart);
    co_return Status();
  }

  Client& client_;
  size_t node_count_;
  size_t max_read_count_;
  size_t part_count_ = 0;
  Random random_{client_.GetLoop().GenerateBelow(Random::max())};
  std::vector<history::Read> sample_;
};

}  // namespace

Task<> VerifyNamespaces(Client& client, size_t node_count, std::vector<std::string> namespaces,
                        size_t max_read_count, Duration timeout) {
  Verifier verifier(client, node_count, max_read_count);
  EventLoop& loop = client.GetLoop();
  const Status status =
      (co_await RunWithDeadline(loop, verifier.Verify(namespaces), loop.GetTime() + timeout))
          .value_or(MakeError(StatusCode::kUnavailable, "the verification exceeded {} s",
                              ToSeconds(timeout)));
  if (!status.ok()) {
    client.ReportError(AddContext(status, "after the load").message());
  }
}

}  // namespace deed::bench
