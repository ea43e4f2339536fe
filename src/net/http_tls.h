// Internal to the net layer: the certificates and handshakes of HTTPS.
#pragma once

#include <string>

#include "net/http_server.h"
#include "net/stream.h"

namespace deed {

// An empty `ca_file` selects the system's trust anchors.
Result<TlsContext> CreateVerifyingContext(const std::string& ca_file);

Result<TlsContext> CreateServerContext(const TlsFiles& files);

// Verifies that the server's certificate names `host`.
Task<Status> RunClientHandshake(Stream& stream, TlsContext context, std::string host);

Task<Status> RunServerHandshake(Stream& stream, TlsContext context);

}  // namespace deed
