// The link between a node's thread and its writers and uploads, which may outlive the node.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "data/upload_session.h"
#include "runtime/memory_budget.h"
#include "runtime/runtime_handle.h"

namespace deed {

class StagingArea;

// The error of every call that a closed node cannot serve.
inline Status MakeClosedError() { return {StatusCode::kUnavailable, "the node is closed"}; }

// The error of every call in a process other than the one that opened the node.
inline Status MakeInheritedError() {
  return {StatusCode::kInvalidArgument, "the node was opened before fork(); open another one"};
}

// A thread-safe handle of one UploadSession.
class Transfer : public std::enable_shared_from_this<Transfer>,
                 public boost::intrusive::list_base_hook<AutoUnlink> {
 public:
  // The session is destroyed on the node's thread, wherever the last reference is dropped.
  static std::shared_ptr<Transfer> Create(const std::shared_ptr<StagingArea>& area);

  // Use Create.
  explicit Transfer(std::shared_ptr<StagingArea> area) : area_(std::move(area)) {}

  // `reservation` ends when `object` is durable or abandoned.
  void AddObject(UnhashedObject object, MemoryReservation reservation);
  void SetPart(FinishedPart part);

  // Returns the first error of an object.
  Status GetError() const { return has_error_ ? error_ : Status(); }

  // On the node's thread, before StagingArea::Detach.
  UploadSession& GetSession();

 private:
  friend class StagingArea;

  void DispatchToSession(std::move_only_function<void(UploadSession&)> function);

  std::shared_ptr<StagingArea> area_;
  Status error_;  // Constant once `has_error_` is set.
  std::atomic<bool> has_error_ = false;
  std::optional<UploadSession> session_;
};

class StagingArea {
 public:
  // `uploader` must outlive the call of Detach.
  StagingArea(std::shared_ptr<RuntimeHandle> handle, Uploader& uploader,
              const EncoderOptions& encoder_options, std::shared_ptr<MemoryAccount> node_account)
      : handle_(std::move(handle)),
        encoder_options_(encoder_options),
        node_account_(std::move(node_account)),
        uploader_(&uploader) {}

  const EncoderOptions& encoder_options() const { return encoder_options_; }
  // For the bytes that no longer wait for their client.
  const std::shared_ptr<MemoryAccount>& node_account() const { return node_account_; }

  // On the node's thread, before Detach.
  TransferQueue& transfers() const { return uploader_->transfers(); }
  // On the node's thread. May be null.
  DiskCache* disk_cache() const { return uploader_ != nullptr ? uploader_->disk_cache() : nullptr; }

  // Fails after Close, and in a forked child. Thread-safe.
  Status CheckIsOpen() const;

  // On the node's thread. Fails the writers, and the waits for unfinished transfers.
  void Close();

  // On the node's thread. Closes the area and destroys every session, and so every Hold.
  void Detach();

 private:
  friend class Transfer;

  const std::shared_ptr<RuntimeHandle> handle_;
  const EncoderOptions encoder_options_;
  const std::shared_ptr<MemoryAccount> node_account_;
  std::atomic<bool> is_closed_ = false;

  // These belong to the node's thread.
  Uploader* uploader_;                                                   // Null after Detach.
  boost::intrusive::list<Transfer, VariableTimeSize> active_transfers_;  // Those with a session.
};

}  // namespace deed
