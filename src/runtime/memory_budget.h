// The bound on the memory of all requests of one node. See journal/memory-budget.md.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <utility>

#include "deed/status.h"
#include "runtime/condition.h"
#include "runtime/runtime_handle.h"

namespace deed {

// Each class has a limit of its own, leaves some headroom to the classes before it, and serves its
// waiters in arrival order. An empty class admits one larger reservation, within the overdraft. So
// requests cannot deadlock, provided that none waits in a class in which it has a reservation, and
// that all acquire their classes in the order kBatchRequest, kBatchParts, kManifest, kUploadInput,
// kLargePart, kRead, kMessage, kBulkReply.
//
// A client can hold a reservation for as long as its transfer lasts. So the classes of reads and
// messages queue their large reservations separately, and neither queue waits for the other while
// the overdraft permits that.
enum class MemoryClass : uint8_t {
  kSmall,         // Up to kMaxSmallReservationBytes of any class, except for those of batch reads.
  kMediumPart,    // A part of up to kNonBlockingPartBytes.
  kMessage,       // A listing, or the JSON of a request or a response.
  kReport,        // The status, the fleet or the metrics as text. Nothing waits for it.
  kManifest,      // The files and extents of a part.
  kBatchRequest,  // The decoded body of a batch read.
  kBatchParts,    // The resolves and the locations of a batch read.
  kRead,          // File bytes for which a caller waits.
  kReadAhead,     // File bytes that a stream requests before its consumer does.
  kBulkReply,     // A page of the feed, an outcome, a list of views, or a resolve of wide parts.
  kUploadInput,   // The undecoded bytes of a streamed body.
  kOpenFiles,     // The incomplete chunks of files that are open together. Nothing waits for it.
  kLargePart,     // The chunks and packs of a larger part.
};

// The share of the budget that kOpenFiles may use.
inline constexpr uint64_t kOpenFilesPercent = 25;

// Covers a part of 256 KiB with its checksums or its tar headers.
inline constexpr uint64_t kMaxSmallReservationBytes = uint64_t{288} << 10;

// Thread-safe, except that the Tasks run on the thread of `handle`.
class MemoryBudget : public std::enable_shared_from_this<MemoryBudget> {
 public:
  // While no request has memory, a loan can reach `cache_limit_bytes`, even above `limit_bytes`.
  // The reservations that exceed the limit of their class do so by at most `max_overdraft_bytes`
  // together.
  MemoryBudget(uint64_t limit_bytes, std::shared_ptr<RuntimeHandle> handle,
               uint64_t cache_limit_bytes = 0, uint64_t max_overdraft_bytes = UINT64_MAX);

  uint64_t limit_bytes() const { return limit_bytes_; }
  uint64_t GetReservedBytes() const;
  // Returns the limit of the class plus the overdraft.
  uint64_t GetMaxReservationBytes(MemoryClass memory_class) const;

  // Counts the tries to reserve bytes of the class that have failed, with those of its waiters.
  uint64_t GetFailedTryCount(MemoryClass memory_class) const;
  // Returns the bytes of the class that can stay reserved without a delay for large reservations.
  uint64_t GetMaxOrdinaryBytes(MemoryClass memory_class) const {
    return classes_.at(std::to_underlying(memory_class)).max_ordinary_bytes;
  }

  // Returns once a request has been refused or has waited too long, since the previous call.
  Task<> WaitForShortage();

  // Records that the node's cache holds `size` bytes, and returns how many it may hold. That loan
  // of unreserved bytes delays no request.
  uint64_t RecordLoan(uint64_t size);
  // Returns when the reservations and the loan exceed the limit, or at `deadline`.
  Task<> WaitForRecall(TimePoint deadline);

 private:
  friend class MemoryReservation;

  struct Share {
    MemoryClass memory_class = MemoryClass::kSmall;
    uint64_t size = 0;
  };
  struct ClassState {
    bool IsLarge(uint64_t size) const { return size > max_ordinary_bytes; }
    std::list<Condition>& GetQueue(uint64_t size) {
      return IsLarge(size) ? large_waiters : waiters;
    }
    void AddShare(uint64_t size);
    void RemoveShare(uint64_t size);

    uint64_t max_class_bytes = 0;
    uint64_t max_total_bytes = 0;
    uint64_t max_ordinary_bytes = UINT64_MAX;  // A greater reservation is large.
    uint64_t reserved_bytes = 0;
    uint64_t large_bytes = 0;  // The part of `reserved_bytes` in large reservations.
    uint64_t failed_try_count = 0;
    std::list<Condition> waiters;
    std::list<Condition> large_waiters;
  };

  ClassState& GetState(MemoryClass memory_class) {
    return classes_.at(std::to_underlying(memory_class));
  }

  // `waiter` is the caller's entry in the queue of the new class, or null.
  bool TryReplace(Share old_share, Share new_share, const Condition* waiter);
  void Replace(Share old_share, Share new_share);
  // Divides `share` into one of `size` bytes and the rest.
  void Divide(Share share, uint64_t size);
  Task<bool> WaitAndReplace(Share old_share, Share new_share, Runtime& runtime, TimePoint deadline);
  // These three require `mutex_`.
  uint64_t SumReservedBytes() const;
  bool IsLoanExcessive() const;
  bool HasSpace(const ClassState& state, uint64_t size) const;
  void NotifyFirstWaiters(std::unique_lock<std::mutex> lock);
  void ReportShortage();

  const uint64_t limit_bytes_;
  const uint64_t shared_limit_bytes_;  // Of the reservations and the loan together.
  const uint64_t max_overdraft_bytes_;
  const std::shared_ptr<RuntimeHandle> handle_;
  mutable std::mutex mutex_;
  std::array<ClassState, std::to_underlying(MemoryClass::kLargePart) + 1> classes_;
  size_t waiter_count_ = 0;
  bool is_notification_pending_ = false;
  std::atomic<bool> has_shortage_ = false;
  Condition shortage_reported_;
  uint64_t lent_bytes_ = 0;
  Condition loan_recalled_;
};

// The reservations of one client. Thread-safe.
struct MemoryAccount {
  const std::shared_ptr<MemoryBudget> budget;
  std::atomic<uint64_t> reserved_bytes = 0;
};

// Bytes of a budget, which are returned on destruction. One thread uses it at a time.
class MemoryReservation {
 public:
  explicit MemoryReservation(std::shared_ptr<MemoryAccount> account)
      : account_(std::move(account)) {}
  MemoryReservation(MemoryReservation&& other) noexcept;
  MemoryReservation& operator=(MemoryReservation&& other) noexcept;
  ~MemoryReservation() { SetSize(0); }

  uint64_t size() const { return share_.size; }
  MemoryClass memory_class() const { return share_.memory_class; }
  const std::shared_ptr<MemoryAccount>& account() const { return account_; }

  // Returns false, and changes nothing, if it would have to wait.
  bool TryResize(MemoryClass memory_class, uint64_t size);

  // Keeps the present bytes while it waits. Fails with kOverloaded at `deadline`, and with
  // kTooLarge if `size` exceeds the limit of its class by more than the overdraft.
  Task<Status> Resize(Runtime& runtime, MemoryClass memory_class, uint64_t size,
                      TimePoint deadline);

  // Returns the bytes by which this alone exceeds the limit of its class.
  uint64_t GetOverdraftBytes() const;
  // States the overdraft that the other reservations of the request keep while this one waits.
  // Resize then fails with kTooLarge instead of waiting for it.
  void SetHeldOverdraft(uint64_t size) { held_overdraft_bytes_ = size; }

  // Returns the error for a request that fails because `size` bytes are not available.
  Status ReportRefusal(uint64_t size) const;

  // These check no limit. They are for memory that was freed or is already allocated.
  void SetSize(uint64_t size);
  void SetClass(MemoryClass memory_class);

  // Moves up to `size` bytes to a new reservation of `account`, which has the same budget.
  MemoryReservation Split(uint64_t size, std::shared_ptr<MemoryAccount> account);

 private:
  using Share = MemoryBudget::Share;

  static Share ClassifyShare(MemoryClass memory_class, uint64_t size);
  void RecordShare(Share share);

  std::shared_ptr<MemoryAccount> account_;
  Share share_;
  uint64_t held_overdraft_bytes_ = 0;  // A move does not pass it on.
};

}  // namespace deed
