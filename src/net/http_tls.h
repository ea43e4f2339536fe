// Internal to the net layer: the certificates and handshakes of HTTPS.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>

#include "net/http_server.h"
#include "net/stream.h"

namespace deed {

// An empty `ca_file` selects the system's trust anchors.
Result<TlsContext> CreateVerifyingContext(const std::string& ca_file);

using TlsSession = std::shared_ptr<SSL_SESSION>;

// Verifies that the server's certificate names `host`, or resumes a `session` with that host.
Task<Status> RunClientHandshake(Stream& stream, TlsContext context, std::string host,
                                TlsSession session = nullptr);

// Returns null if the session of `stream` cannot be resumed. With TLS 1.3, a session arrives after
// the handshake, before the first response.
TlsSession CopyResumableSession(Stream& stream);

Task<Status> RunServerHandshake(Stream& stream, TlsContext context);

}  // namespace deed
