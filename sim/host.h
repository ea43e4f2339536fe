#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "runtime/condition.h"
#include "sim/context.h"

namespace deed::sim {

class Client;

// A delay of the store requests of one machine.
struct StoreDelay {
  std::string key_fragment;
  bool affects_reads = true;
  // If set, each reply takes this long. Otherwise each request waits until `end_time`.
  std::optional<Duration> reply_delay;
  TimePoint end_time;
};

// A machine that runs one node process with its clients, and restarts it after it has ended.
class Host {
 public:
  // The clients run until `end_time`. `name` prefixes the addresses of the processes.
  Host(Context& context, size_t node_index, std::string name, TimePoint end_time);
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;
  ~Host();

  // Null between two processes.
  SimNode* node() const { return node_; }
  const std::string& name() const { return name_; }
  size_t node_index() const { return node_index_; }

  // Returns the log that the process writes, if any.
  std::optional<LogId> GetLog() const;

  // Returns true if the node has started, and does not close.
  bool IsServing() const { return has_started_ && !is_ending_ && !is_close_requested_; }

  // Returns true if the node has started and its clients have ended.
  bool IsIdle() const { return is_idle_ && !is_ending_ && !is_close_requested_; }

  // These methods have no effect while there is no process. Durations end at `end_time` at the
  // latest.
  void Crash(Duration downtime);
  // A crash that peers notice only by a timeout.
  void CutPower(Duration downtime);
  void Close(Duration downtime);
  void Pause(Duration duration);
  void ShiftWallClock(Duration shift);

  // Replaces the previous delay, and also affects later processes.
  void SetStoreDelay(StoreDelay delay) { store_delay_ = std::move(delay); }

 private:
  Task<> Supervise();
  void StartProcess();
  Task<> RunProcess();
  Task<> RunClients();
  Task<> RunClient(Task<> (Client::*run)(TimePoint));
  Task<> ResolveChangedNames();
  Task<> ResolveName(PartRequest request);
  Task<> ResumeLater(uint64_t process_number, TimePoint time);
  Duration InterceptStoreEvent(const StoreEvent& event);

  Context& context_;
  const size_t node_index_;
  const std::string name_;
  const TimePoint end_time_;
  std::string address_;
  Duration clock_offset_{};
  StoreDelay store_delay_;
  SimNode* node_ = nullptr;
  uint64_t process_number_ = 0;
  Duration downtime_{};
  bool has_started_ = false;
  bool is_idle_ = false;
  bool is_close_requested_ = false;
  bool is_ending_ = false;
  Condition changed_;
  TaskScope tasks_;
};

}  // namespace deed::sim
