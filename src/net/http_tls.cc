#include "net/http_tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <ctime>
#include <system_error>
#include <utility>

#include "base/errors.h"
#include "base/names.h"

namespace deed {
namespace {

// Those of Fedora and RHEL, of SUSE, and of Arch Linux and Gentoo.
constexpr std::array kTrustBundlePaths = {"/etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",
                                          "/etc/ssl/ca-bundle.pem",
                                          "/etc/ssl/certs/ca-certificates.crt"};

Status MakeLoadError(std::string_view content, const std::string& path) {
  const auto code = ERR_get_error();
  ERR_clear_error();
  const char* reason = ERR_reason_error_string(code);
  return MakeError(StatusCode::kInvalidArgument, "cannot load {} from {}: {}", content,
                   QuoteText(path),
                   ERR_SYSTEM_ERROR(code) ? std::generic_category().message(ERR_GET_REASON(code))
                   : reason != nullptr    ? reason
                                          : "malformed file");
}

// The tarball bundles Debian's OpenSSL, whose default directory other distributions lack.
bool LoadSystemTrustAnchors(SSL_CTX* context) {
  // NOLINTBEGIN(concurrency-mt-unsafe): OpenSSL reads the same variables.
  const bool has_default_anchors = std::getenv(X509_get_default_cert_file_env()) != nullptr ||
                                   std::getenv(X509_get_default_cert_dir_env()) != nullptr ||
                                   access(X509_get_default_cert_area(), F_OK) == 0;
  // NOLINTEND(concurrency-mt-unsafe)
  if (!has_default_anchors) {
    for (const char* path : kTrustBundlePaths) {
      if (access(path, R_OK) == 0) {
        return SSL_CTX_load_verify_file(context, path) == 1;
      }
    }
  }
  return SSL_CTX_set_default_verify_paths(context) == 1;
}

// OpenSSL invalidates the session of a connection that ends without a TLS shutdown.
TlsSession CopySession(const SSL_SESSION* session) {
  return {SSL_SESSION_dup(session), SSL_SESSION_free};
}

}  // namespace

Result<TlsContext> CreateVerifyingContext(const std::string& ca_file) {
  TlsContext context = CreateTlsContext();
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  if (ca_file.empty() ? !LoadSystemTrustAnchors(context.get())
                      : SSL_CTX_load_verify_file(context.get(), ca_file.c_str()) != 1) {
    return MakeError(StatusCode::kMisconfigured, "cannot load PEM certificates from ca_file {}",
                     QuoteText(ca_file));
  }
  return context;
}

Result<ServerCertificate> LoadServerCertificate(const TlsFiles& files) {
  TlsContext context = CreateTlsContext();
  ERR_clear_error();
  // OpenSSL's default would prompt on the terminal for the password of an encrypted key.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return -1; });
  if (SSL_CTX_use_certificate_chain_file(context.get(), files.certificate_file.c_str()) != 1) {
    return MakeLoadError("a PEM certificate chain", files.certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context.get(), files.key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return MakeLoadError("the certificate's unencrypted PEM key", files.key_file);
  }
  std::tm expiry{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(SSL_CTX_get0_certificate(context.get())), &expiry) != 1) {
    return MakeLoadError("the certificate's expiry time", files.certificate_file);
  }
  return ServerCertificate{std::move(context),
                           static_cast<uint64_t>(std::max<time_t>(timegm(&expiry), 0)) * 1000};
}

Task<Status> RunClientHandshake(Stream& stream, TlsContext context, std::string host,
                                TlsSession session) {
  SSL* tls = stream.EnableTls(context.get());
  SSL_set_connect_state(tls);
  if (session != nullptr) {
    SSL_set_session(tls, CopySession(session.get()).get());  // A failure costs a full handshake.
  }
  // An IP address is checked against the certificate's addresses, and is not a valid SNI value.
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls), host.c_str()) != 1) {
    SSL_set_hostflags(tls, X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS);
    if (SSL_set1_host(tls, host.c_str()) != 1 || SSL_set_tlsext_host_name(tls, host.c_str()) != 1) {
      co_return MakeError(StatusCode::kMisconfigured, "host name is not valid for TLS");
    }
  }
  co_return co_await stream.RunHandshake();
}

TlsSession CopyResumableSession(Stream& stream) {
  const SSL* tls = stream.GetTls();
  const SSL_SESSION* session = tls != nullptr ? SSL_get0_session(tls) : nullptr;
  return session != nullptr && SSL_SESSION_is_resumable(session) == 1 ? CopySession(session)
                                                                      : nullptr;
}

Task<Status> RunServerHandshake(Stream& stream, TlsContext context) {
  SSL_set_accept_state(stream.EnableTls(context.get()));
  co_return co_await stream.RunHandshake();
}

}  // namespace deed
