// The options of ATTACH.
#pragma once

#include <chrono>
#include <string>

#include "deed/options.h"
#include "duckdb/main/attached_database.hpp"

namespace duckdb::deedstore {

struct AttachSettings {
  deed::NodeOptions node;
  std::chrono::milliseconds timeout = deed::kDefaultTimeout;
  bool merges_in_background = true;
};

// Throws BinderException for an unknown option or an invalid value.
AttachSettings ParseAttachOptions(ClientContext& context, const std::string& pool_url,
                                  const AttachOptions& options);

}  // namespace duckdb::deedstore
