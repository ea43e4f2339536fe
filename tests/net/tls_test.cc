#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <unistd.h>

#include <filesystem>

#include "net/http_server_connection.h"
#include "net/http_tls.h"
#include "net/listener.h"
#include "net/tls_peer_transport.h"
#include "runtime/combinators.h"
#include "tests/net/test_support.h"

namespace deed {
namespace {

using testing::HasSubstr;

// Runs an HTTPS echo server with a self-signed certificate.
class TlsTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(ca_file_); }

  void CreateCertificate(const char* alternative_name, int validity_seconds = 3600) {
    const std::shared_ptr<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
    const std::shared_ptr<X509> certificate(X509_new(), X509_free);
    X509* x509 = certificate.get();
    X509_set_version(x509, X509_VERSION_3);
    X509_gmtime_adj(X509_getm_notBefore(x509), -7200);
    X509_gmtime_adj(X509_getm_notAfter(x509), validity_seconds);
    X509_set_pubkey(x509, key.get());
    X509_NAME_add_entry_by_txt(X509_get_subject_name(x509), "O", MBSTRING_ASC,
                               reinterpret_cast<const unsigned char*>("test"), -1, -1, 0);
    X509_set_issuer_name(x509, X509_get_subject_name(x509));
    const std::shared_ptr<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, alternative_name),
        X509_EXTENSION_free);
    X509_add_ext(x509, extension.get(), -1);
    ASSERT_GT(X509_sign(x509, key.get(), EVP_sha256()), 0);
    const std::shared_ptr<BIO> file(BIO_new_file(ca_file_.c_str(), "w"), BIO_free);
    ASSERT_EQ(PEM_write_bio_X509(file.get(), x509), 1);
    context_ = CreateTlsContext();
    ASSERT_EQ(SSL_CTX_use_cert_and_key(context_.get(), x509, key.get(), nullptr, 1), 1);
  }

  // Serves one connection, so a second call succeeds only if the client reuses it.
  Task<> ServeConnection(Listener listener) { co_await ServeSocket(co_await listener.Accept()); }

  Task<> ServeSocket(Socket socket) {
    Stream stream(loop_, std::move(socket));
    SSL* tls = stream.EnableTls(context_.get());
    SSL_set_accept_state(tls);
    if ((co_await stream.RunHandshake()).ok()) {
      const char* name = SSL_get_servername(tls, TLSEXT_NAMETYPE_host_name);
      server_name_ = name != nullptr ? name : "";
      ClientRegistry clients(loop_,
                             std::make_shared<MemoryBudget>(HttpServerOptions().head_limit_bytes,
                                                            loop_.CreateHandle()));
      ClientRegistry::Connection connection(clients, stream);
      co_await ServeHttpConnection(loop_, connection, EchoBody);
    }
  }

  uint16_t StartServer(TaskScope& scope) {
    Listener listener = GetValue(Listener::Bind(loop_, "127.0.0.1:0"));
    const uint16_t port = listener.GetAddress().port;
    scope.Spawn(ServeConnection(std::move(listener)));
    return port;
  }

  Status EchoOverHttps(const std::string& host, const std::string& ca_file) {
    return loop_.RunBlocking([&]() -> Task<Status> {
      TaskScope scope(loop_);
      const std::string url = fmt::format("https://{}:{}", host, StartServer(scope));
      DEED_CO_ASSIGN_OR_RETURN(const auto client, HttpClient::Create(loop_, {url, ca_file}));
      for (const size_t size : {0, 10, 9 << 20}) {
        const Cord body = CreatePattern(size);
        DEED_CO_ASSIGN_OR_RETURN(const HttpResponse response,
                                 co_await client->Send({"PUT", "/", {}}, body, kNoDeadline));
        EXPECT_TRUE(response.body == body);
      }
      co_return Status();
    });
  }

  EventLoop loop_;
  TlsContext context_;
  std::string server_name_;
  std::string ca_file_ = fmt::format("{}deed_tls_test_{}.pem", testing::TempDir(), getpid());
};

TEST_F(TlsTest, BurstOfCallsReusesConnectionsInsteadOfStartingAHandshakeEach) {
  CreateCertificate("IP:127.0.0.1");
  constexpr size_t kCallCount = 400;
  loop_.RunBlocking([&]() -> Task<> {
    Listener listener = GetValue(Listener::Bind(loop_, "127.0.0.1:0"));
    const auto serve = [&]() -> Task<> {
      TaskScope connections(loop_);
      while (true) {
        connections.Spawn(ServeSocket(co_await listener.Accept()));
      }
    };
    TaskScope scope(loop_);
    scope.Spawn(serve());
    const auto client = GetValue(
        HttpClient::Create(loop_, {"https://" + FormatHostPort(listener.GetAddress()), ca_file_}));
    const auto send = [&](size_t /*index*/) -> Task<Status> {
      co_return (co_await client->Send({"GET", "/", {}}, {}, kNoDeadline)).status();
    };
    EXPECT_TRUE((co_await RunInParallel(loop_, kCallCount, kCallCount, send)).ok());
    EXPECT_LT(GetCounter(loop_, "net.http_connection_opened"), kCallCount / 2);
  });
}

TEST_F(TlsTest, OffloadedWriteYieldsToAnEarlyResponseAndOutlivesItsClient) {
  CreateCertificate("IP:127.0.0.1");
  loop_.RunBlocking([&]() -> Task<> {
    Listener listener = GetValue(Listener::Bind(loop_, "127.0.0.1:0"));
    const Cord body = CreatePattern(32 << 20);
    for (const bool is_destroyed : {false, true}) {
      auto client = GetValue(HttpClient::Create(
          loop_, {"https://" + FormatHostPort(listener.GetAddress()), ca_file_}));
      const uint64_t job_count = GetCounter(loop_, "net.transfer_jobs");
      TaskScope scope(loop_);
      const auto response = SpawnFuture(scope, client->Send({"PUT", "/", {}}, body, kNoDeadline));
      Stream stream(loop_, co_await listener.Accept());
      EXPECT_TRUE((co_await RunServerHandshake(stream, context_)).ok());
      co_await ReadText(stream, "\r\n\r\n");
      EXPECT_GT(GetCounter(loop_, "net.transfer_jobs"), job_count);
      if (is_destroyed) {
        client.reset();
        EXPECT_FALSE((co_await stream.ReadExactly(body.size())).ok());
        EXPECT_THAT((co_await response.Take()).status().message(), HasSubstr("destroyed"));
      } else {
        co_await WriteText(stream, "HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n");
        EXPECT_EQ(GetValue(co_await response.Take()).status, 403);
      }
    }
  });
}

TEST_F(TlsTest, IoThreadsKeepBodiesIntactWhileConnectionsAreCancelled) {
  CreateCertificate("IP:127.0.0.1");
  const Cord pattern = CreatePattern(size_t{2} << 20);
  loop_.RunBlocking([&]() -> Task<> {
    Listener listener = GetValue(Listener::Bind(loop_, "127.0.0.1:0"));
    TaskScope connections(loop_);
    const auto serve = [&]() -> Task<> {
      while (true) {
        connections.Spawn(ServeSocket(co_await listener.Accept()));
      }
    };
    TaskScope scope(loop_);
    scope.Spawn(serve());
    scope.Spawn(ToggleIoThreads(loop_));
    const auto client = GetValue(
        HttpClient::Create(loop_, {"https://" + FormatHostPort(listener.GetAddress()), ca_file_}));
    size_t failure_count = 0;
    const auto echo = [&](size_t index) -> Task<Status> {
      if (index % 50 == 49) {
        connections.CancelAll();
      }
      const Cord body = pattern.Subcord(index, (size_t{1} << index % 21) + index);
      Result<HttpResponse> response = co_await client->Send({"PUT", "/", {}}, body, kNoDeadline);
      for (; !response.ok() && failure_count < 1000; ++failure_count) {
        response = co_await client->Send({"PUT", "/", {}}, body, kNoDeadline);
      }
      EXPECT_TRUE(response.ok() && response->body == body) << index;
      co_return response.status();
    };
    EXPECT_TRUE((co_await RunInParallel(loop_, 600, 16, echo)).ok());
    EXPECT_GT(failure_count, 0);
    EXPECT_GT(GetCounter(loop_, "net.io_jobs"), 0);
  });
}

TEST_F(TlsTest, HostNameIsVerifiedAndSentAsSni) {
  CreateCertificate("DNS:localhost");
  EXPECT_EQ(EchoOverHttps("localhost", ca_file_).message(), "");
  EXPECT_EQ(server_name_, "localhost");
  EXPECT_THAT(EchoOverHttps("127.0.0.1", ca_file_).message(), HasSubstr("IP address mismatch"));
}

TEST_F(TlsTest, IpAddressIsVerifiedAndNotSentAsSni) {
  CreateCertificate("IP:127.0.0.1");
  EXPECT_EQ(EchoOverHttps("127.0.0.1", ca_file_).message(), "");
  EXPECT_EQ(server_name_, "");
  EXPECT_THAT(EchoOverHttps("localhost", ca_file_).message(), HasSubstr("hostname mismatch"));
}

TEST_F(TlsTest, UntrustedOrExpiredCertificateIsAConfigurationError) {
  CreateCertificate("IP:127.0.0.1");
  EXPECT_EQ(EchoOverHttps("127.0.0.1", "").code(), StatusCode::kMisconfigured);
  EXPECT_EQ(EchoOverHttps("127.0.0.1", ca_file_ + ".absent").code(), StatusCode::kMisconfigured);
  CreateCertificate("IP:127.0.0.1", -3600);
  EXPECT_THAT(EchoOverHttps("127.0.0.1", ca_file_).message(), HasSubstr("expired"));
}

TEST_F(TlsTest, PeerWithACertificateInsteadOfTheSecretIsRejected) {
  CreateCertificate("IP:127.0.0.1");
  loop_.RunBlocking([&]() -> Task<> {
    TaskScope scope(loop_);
    const auto transport =
        GetValue(CreateTlsPeerTransport(loop_, {"127.0.0.1:0", "", std::string(32, 's')}));
    const std::string address = FormatHostPort({"127.0.0.1", StartServer(scope)});
    const Result<Cord> reply = co_await transport->Call(address, Cord("a"), kNoDeadline);
    EXPECT_THAT(reply.status().message(), HasSubstr("did not use it"));
  });
}

TEST_F(TlsTest, SecondConnectionResumesTheSession) {
  CreateCertificate("IP:127.0.0.1");
  loop_.RunBlocking([&]() -> Task<> {
    Listener listener = GetValue(Listener::Bind(loop_, "127.0.0.1:0"));
    const auto client = GetValue(
        HttpClient::Create(loop_, {"https://" + FormatHostPort(listener.GetAddress()), ca_file_}));
    TaskScope scope(loop_);
    for (int count = 0; count < 3; ++count) {
      const auto sibling = client->CreateSibling(1, HttpClient::OverdueGetPolicy::kWait);
      const auto response = SpawnFuture(scope, sibling->Send({"GET", "/", {}}, {}, kNoDeadline));
      Stream stream(loop_, co_await listener.Accept());
      EXPECT_TRUE((co_await RunServerHandshake(stream, context_)).ok());
      co_await ReadText(stream, "\r\n\r\n");
      co_await WriteText(stream, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n");
      EXPECT_TRUE((co_await response.Take()).ok());
    }
    EXPECT_EQ(GetCounter(loop_, "net.tls_session_resumed"), 2);
  });
}

}  // namespace
}  // namespace deed
