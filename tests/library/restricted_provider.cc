// An OpenSSL provider that forwards all but two algorithms to the default provider.
#include "tests/library/restricted_provider.h"

#include <gtest/gtest.h>
#include <openssl/core_dispatch.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <array>
#include <string_view>
#include <vector>

namespace deed {
namespace {

struct ProviderState {
  OSSL_LIB_CTX* context = OSSL_LIB_CTX_new();
  OSSL_PROVIDER* delegate = OSSL_PROVIDER_load(context, "default");
  std::array<std::vector<OSSL_ALGORITHM>, OSSL_OP__HIGHEST + 1> algorithms;  // By operation.
};

ProviderState& GetState() {
  static auto* const kState = new ProviderState();
  return *kState;
}

std::vector<OSSL_ALGORITHM> FilterAlgorithms(int operation) {
  std::vector<OSSL_ALGORITHM> algorithms;
  int is_uncacheable = 0;
  for (const OSSL_ALGORITHM* algorithm =
           OSSL_PROVIDER_query_operation(GetState().delegate, operation, &is_uncacheable);
       algorithm != nullptr && algorithm->algorithm_names != nullptr; ++algorithm) {
    const std::string_view names = algorithm->algorithm_names;
    if (!names.contains("MD5") && !names.contains("X25519")) {
      algorithms.emplace_back(*algorithm).property_definition = "provider=restricted";
    }
  }
  algorithms.emplace_back();
  return algorithms;
}

const OSSL_ALGORITHM* QueryOperation(void* /*context*/, int operation, int* is_uncacheable) {
  *is_uncacheable = 0;
  return GetState().algorithms.at(operation).data();
}

int GetCapabilities(void* /*context*/, const char* name, OSSL_CALLBACK* callback, void* argument) {
  return OSSL_PROVIDER_get_capabilities(GetState().delegate, name, callback, argument);
}

int InitializeProvider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                       const OSSL_DISPATCH** functions, void** context) {
  static const std::array<OSSL_DISPATCH, 3> kFunctions = {
      {{OSSL_FUNC_PROVIDER_QUERY_OPERATION, reinterpret_cast<void (*)()>(QueryOperation)},
       {OSSL_FUNC_PROVIDER_GET_CAPABILITIES, reinterpret_cast<void (*)()>(GetCapabilities)}}};
  *functions = kFunctions.data();
  *context = OSSL_PROVIDER_get0_provider_ctx(GetState().delegate);
  return 1;
}

}  // namespace

void HideMd5AndX25519() {
  for (int operation = 1; operation <= OSSL_OP__HIGHEST; ++operation) {
    GetState().algorithms.at(operation) = FilterAlgorithms(operation);
  }
  ASSERT_EQ(OSSL_PROVIDER_add_builtin(nullptr, "restricted", InitializeProvider), 1);
  ASSERT_NE(OSSL_PROVIDER_load(nullptr, "restricted"), nullptr);
  ASSERT_EQ(EVP_set_default_properties(nullptr, "provider=restricted"), 1);
  ASSERT_EQ(EVP_MD_fetch(nullptr, "MD5", nullptr), nullptr);
  ASSERT_EQ(EVP_KEYMGMT_fetch(nullptr, "X25519", nullptr), nullptr);
}

}  // namespace deed
