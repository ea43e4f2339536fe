// The typed detail of the errors that an ObjectStore returns.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "deed/status.h"

namespace deed {

// Each kind describes one transmission, and proves nothing about other copies of the request (S2).
enum class StoreErrorKind {
  kThrottled,         // SlowDown, 429 and the like. The request rate must fall.
  kBodyTooLarge,      // 413 or EntityTooLarge. Each copy is rejected, but a smaller body may pass.
  kStorageFull,       // A full disk or quota. Each write is rejected until space is freed.
  kOtherResponse,     // Any other error response, including 404, 412 and 5xx.
  kTimeout,           // The deadline passed, or the transfer stalled.
  kConnectionFailed,  // A reset, a refused connection, or a failure of DNS or TLS.
};

// The fields other than `kind` are 0 or empty if the store did not send them.
struct StoreError {
  StoreErrorKind kind = StoreErrorKind::kOtherResponse;
  int http_status = 0;
  std::string code;
  std::string message;
  std::string request_id;
  std::optional<uint64_t> store_time_ms = std::nullopt;  // Of a missing object; see GetReply.
};

// Returns nullopt for success, and for an error that no store request caused.
inline std::optional<StoreErrorKind> GetStoreErrorKind(const Status& status) {
  const auto* error = status.GetDetail<StoreError>();
  return error == nullptr ? std::nullopt : std::optional(error->kind);
}

// Returns `status`, which has a StoreError, with the store's clock in its reply.
inline Status AddStoreTime(const Status& status, std::optional<uint64_t> store_time_ms) {
  StoreError error = *status.GetDetail<StoreError>();
  error.store_time_ms = store_time_ms;
  return status.WithDetail(std::move(error));
}

// Returns the store's clock in the reply that has caused a kMissingObject, if it is known.
inline std::optional<uint64_t> GetStoreTimeMs(const Status& status) {
  const auto* error = status.GetDetail<StoreError>();
  return error == nullptr ? std::nullopt : error->store_time_ms;
}

// Returns true if an immediate retransmission would be rejected too.
inline bool IsDefinitiveRejection(const Status& status) {
  const std::optional<StoreErrorKind> kind = GetStoreErrorKind(status);
  return kind == StoreErrorKind::kBodyTooLarge || kind == StoreErrorKind::kStorageFull;
}

}  // namespace deed
