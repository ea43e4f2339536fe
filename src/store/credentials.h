#pragma once

#include <string>

#include "deed/status.h"
#include "runtime/task.h"

namespace deed {

struct Credentials {
  bool operator==(const Credentials&) const = default;

  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // Empty for long-term credentials.
};

// The source of the credentials that sign requests.
class CredentialsProvider {
 public:
  virtual ~CredentialsProvider() = default;

  // Called for every request, so a provider of expiring credentials must cache them.
  virtual Task<Result<Credentials>> GetCredentials(TimePoint deadline) = 0;

  // Called when the store has rejected `expired`, which can precede the expiry by the local clock.
  // Asks the source again, and returns false if it is certain to have no other credentials.
  virtual Task<bool> RenewCredentials(Credentials expired, TimePoint deadline) = 0;
};

}  // namespace deed
