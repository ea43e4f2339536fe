// Keeps the processes of one table from rewriting the same parts. A merge holds the *claim* of its
// size class. A DELETE or an UPDATE holds a *pause*, which it can create only while no claim
// exists, and a merge waits for the pauses to end. So neither kind of work starves the other.
//
// This only avoids wasted work and conflicts. Every rewrite removes its sources with `if_version`,
// so no row depends on a lock.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "extensions/duckdb/pool.h"

namespace duckdb::deedstore {

// Small parts have their own claim, so that they do not accumulate during a long merge.
struct SizeClass {
  bool Contains(uint64_t bytes) const { return bytes >= min_bytes && bytes < limit_bytes; }

  const char* claim_name;
  uint64_t min_bytes;
  uint64_t limit_bytes;
};

inline constexpr std::array<SizeClass, 2> kSizeClasses = {
    {{"merge/small", 0, uint64_t{1} << 20},
     {"merge/large", uint64_t{1} << 20, uint64_t{64} << 20}}};

// An empty part with a TTL, which is renewed until the destructor starts its removal.
class MergeLock {
 public:
  // Returns null if another process has the claim, or the table is gone.
  static std::unique_ptr<MergeLock> AcquireClaim(Pool& pool, const std::string& namespace_name,
                                                 const SizeClass& size_class);
  // Waits for running merges, and cancels those that take too long. Returns null if the table is
  // gone.
  static std::unique_ptr<MergeLock> AcquirePause(Pool& pool, const std::string& namespace_name);

  static bool IsPause(const deed::PartInfo& part);
  static bool IsClaim(const std::string& part_name);
  // Removes the lock once this process has seen its version for longer than the TTL. A transient
  // leader removes no expired part.
  static void RemoveIfExpired(Pool& pool, const std::string& namespace_name,
                              const deed::PartInfo& part);

  MergeLock(Pool& pool, deed::BoundName part);
  ~MergeLock();

  // Ends the renewals, and returns the removal for the caller's transaction. That of a claim
  // refuses the transaction if the claim was lost.
  deed::Remove PrepareRelease();
  void ConfirmRelease() { is_released_ = true; }

 private:
  void RenewUntilStopped(const std::stop_token& stop_token);

  Pool& pool_;
  deed::BoundName part_;
  bool is_released_ = false;
  std::jthread renewal_thread_;
};

}  // namespace duckdb::deedstore
