#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>
#include <mutex>

#include "deed/node.h"
#include "net/memory_budget.h"
#include "server/request_body.h"
#include "server/tar/tar_reader.h"

namespace boost::asio {
class thread_pool;  // NOLINT(readability-identifier-naming)
}

namespace deed {

struct StagedPart {
  Upload upload;
  uint64_t size = 0;
};

// Turns the body of a request into an Upload. A small part is decoded on the handler's thread,
// where a PartWriter does not block. A large one is streamed to one of a few blocking threads.
class PartStager {
 public:
  // Reads a whole body and passes its files on, like ReadTar.
  using Decoder = Status (*)(const ByteSource& source, FileSink& sink);

  PartStager(Node& node, MemoryBudget& budget, Decoder decoder);
  // Joins the threads. Cancel the calls of Stage first.
  ~PartStager();

  // `timeout` bounds the wait for a thread, and each wait for the node's buffer space.
  Task<Result<StagedPart>> Stage(BodySource source, std::chrono::milliseconds timeout);

 private:
  Task<Result<StagedPart>> StageOnThread(const BodySource& source, Cord prefix,
                                         std::chrono::milliseconds timeout);
  boost::asio::thread_pool& GetThreads();

  Node& node_;
  MemoryBudget& budget_;
  Decoder decoder_;
  std::atomic<size_t> job_count_ = 0;
  std::once_flag threads_flag_;
  std::unique_ptr<boost::asio::thread_pool> threads_;
};

}  // namespace deed
