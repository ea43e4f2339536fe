// The link between a node's thread and its writers and uploads, which may outlive the node.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <set>

#include "data/upload_session.h"
#include "library/buffer_budget.h"
#include "runtime/event_loop.h"

namespace deed {

class StagingArea;

// A thread-safe handle of one UploadSession.
class Transfer : public std::enable_shared_from_this<Transfer> {
 public:
  // The session is destroyed on the node's thread, wherever the last reference is dropped.
  static std::shared_ptr<Transfer> Create(const std::shared_ptr<StagingArea>& area);

  Transfer(const Transfer&) = delete;
  Transfer& operator=(const Transfer&) = delete;
  ~Transfer();

  // `reservation` ends when `object` is durable or abandoned.
  void AddObject(UnhashedObject object, BufferReservation reservation);
  void SetPart(FinishedPart part);

  // Returns the first error of an object.
  Status GetError() const;

  // On the node's thread, before StagingArea::Detach.
  UploadSession& GetSession();

 private:
  friend class StagingArea;

  explicit Transfer(std::shared_ptr<StagingArea> area) : area_(std::move(area)) {}

  void PostToSession(std::move_only_function<void(UploadSession&)> function);

  std::shared_ptr<StagingArea> area_;
  mutable std::mutex error_mutex_;
  Status error_;
  std::optional<UploadSession> session_;
};

class StagingArea {
 public:
  // `loop` and `uploader` must outlive the call of Detach.
  StagingArea(EventLoop& loop, Uploader& uploader, const EncoderOptions& encoder_options,
              uint64_t buffer_limit_bytes);

  const EncoderOptions& encoder_options() const { return encoder_options_; }
  const std::shared_ptr<BufferBudget>& budget() const { return budget_; }
  bool is_closed() const { return is_closed_; }

  // On the node's thread. Fails the writers, and the waits for unfinished transfers.
  void Close();

  // On the node's thread, after Close. Destroys every session, and so every Hold.
  void Detach();

 private:
  friend class Transfer;

  // Drops `function` after Detach.
  void Post(std::move_only_function<void()> function);

  const EncoderOptions encoder_options_;
  const std::shared_ptr<BufferBudget> budget_;
  std::atomic<bool> is_closed_ = false;

  std::mutex loop_mutex_;
  EventLoop* loop_;  // Null after Detach.

  // These belong to the node's thread.
  Uploader* uploader_;                    // Null after Detach.
  std::set<Transfer*> active_transfers_;  // Those that have a session.
};

}  // namespace deed
