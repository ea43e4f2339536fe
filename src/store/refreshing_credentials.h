#pragma once

#include <memory>
#include <string>

#include "runtime/event_loop.h"
#include "store/credential_source.h"

namespace deed {

// Returns a provider that fetches on first use, and from then on in the background, at half of the
// remaining lifetime or when the store rejects the credentials, at most once a second. A request
// waits only if there are no valid credentials. While fetches fail, the last credentials stay in
// use, since only the store knows whether they have expired.
std::unique_ptr<CredentialsProvider> CreateCredentialsProvider(EventLoop& loop,
                                                               CredentialSource source,
                                                               std::string ca_file);

}  // namespace deed
