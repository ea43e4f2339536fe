#pragma once

#include <functional>
#include <memory>

#include "store/credentials.h"

namespace deed {

// Sends one CreateSession request to a directory bucket.
using SessionCreator = std::function<Task<Result<Credentials>>(TimePoint deadline)>;

// Returns a provider of the credentials of a session, which last five minutes. A request after half
// of that time renews them in the background, and waits only if they have expired.
std::unique_ptr<CredentialsProvider> CreateSessionProvider(Runtime& runtime,
                                                           SessionCreator create_session);

}  // namespace deed
