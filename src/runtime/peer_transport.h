#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "deed/status.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace deed {

inline constexpr size_t kMaxPeerMessageBytes = size_t{256} << 20;

// Authenticated request-reply messaging between the nodes of one pool.
class PeerTransport {
 public:
  using Handler = std::function<Task<Cord>(Cord request)>;
  using CloseObserver = std::function<void(const std::string& address)>;

  virtual ~PeerTransport() = default;

  // Returns the address that other nodes pass to Call.
  virtual const std::string& GetAddress() const = 0;

  // Serves each incoming request in its own Task. Replacing the handler cancels the running Tasks;
  // with a null handler, requests fail.
  virtual void SetHandler(Handler handler) = 0;

  // Sends `request` at most once. After an error it may or may not have been served. Calls to one
  // address are concurrent, so a slow handler delays no other call. Fails with kNotFound if the
  // address refuses the connection.
  virtual Task<Result<Cord>> Call(std::string address, Cord request, TimePoint deadline) = 0;

  // `observer` is called when a peer ends an established connection with a FIN, as the kernel does
  // for a process that exits. A firewall drops or resets a connection instead. It may be null.
  void SetCloseObserver(CloseObserver observer) { close_observer_ = std::move(observer); }

 protected:
  void ReportClose(const std::string& address) const {
    if (close_observer_) {
      close_observer_(address);
    }
  }

 private:
  CloseObserver close_observer_;
};

}  // namespace deed
