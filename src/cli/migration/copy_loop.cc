#include "cli/migration/copy_loop.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdio>

#include "base/errors.h"
#include "cli/output.h"
#include "library/embedded_node.h"

namespace deed {
namespace {

constexpr std::chrono::seconds kLogInterval{10};
// Even one part is read, hashed and written concurrently.
constexpr size_t kMinWorkerCount = 4;

void PrintLine(const std::string& text) {
  static_cast<void>(std::fputs((text + '\n').c_str(), stderr));
}

std::shared_ptr<RuntimeHandle> CreateHandle(EventLoop& loop) {
  return loop.Invoke([&] { return loop.CreateHandle(); });
}

}  // namespace

CopyLoop::CopyLoop(std::unique_ptr<EventLoop> loop)
    : loop_(std::move(loop)), handle_(CreateHandle(*loop_)) {}

Result<std::unique_ptr<CopyLoop>> CopyLoop::Create(size_t concurrency) {
  DEED_ASSIGN_OR_RETURN(std::unique_ptr<EventLoop> loop, EventLoop::Create());
  loop->Invoke([&] { loop->SetComputeThreadCount(std::max(concurrency, kMinWorkerCount)); });
  return std::unique_ptr<CopyLoop>(new CopyLoop(std::move(loop)));
}

RuntimeLink CopyLoop::CreateLink(EventLoop& target) {
  return {{*loop_, handle_}, {target, CreateHandle(target)}};
}

NodeClient CopyLoop::CreateClient(Node& node, std::chrono::milliseconds timeout) {
  const RuntimeLink link = CreateLink(GetServerHost(node).loop);
  return *static_cast<EmbeddedNode&>(node).RunBlocking(
      [&](LibraryComponents& components) -> Task<Result<NodeClient>> {
        co_return NodeClient(link, *components.service, *components.core, timeout);
      });
}

void CopyDisplay::PrintMessage(const std::string& message) {
  Erase();
  PrintLine("deed: " + message);
}

void CopyDisplay::ShowProgress(const CopyReport& report) {
  const Clock::time_point now = Clock::now();
  const auto format_text = [&] {
    const double seconds = std::max(std::chrono::duration<double>(now - start_time_).count(), 0.1);
    return fmt::format(
        "{}: {} parts copied, {} skipped, {} failed; {} read, {}/s", label_,
        report.copied_part_count, report.skipped_part_count, report.failed_part_count,
        FormatBytes(report.read_bytes),
        FormatBytes(static_cast<uint64_t>(static_cast<double>(report.read_bytes) / seconds)));
  };
  line_.Update(format_text);
  // A migration runs for hours, usually with its output in a file.
  if (!line_.is_terminal() && now >= last_log_time_ + kLogInterval) {
    last_log_time_ = now;
    PrintLine(format_text());
  }
}

}  // namespace deed
