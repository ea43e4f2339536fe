// The shared credentials and config files of AWS tools.
#pragma once

#include <map>
#include <string>

#include "deed/status.h"

namespace deed {

// Maps lowercase setting names to values. The name of an indented sub-setting includes its
// parent's, as in "s3.endpoint_url".
using AwsProfile = std::map<std::string, std::string>;

// Returns the content without a byte order mark, or an empty string for a missing file.
Result<std::string> ReadOptionalFile(const std::string& path);

// Returns the settings of the profile `name`, including those of its `services` section. The
// credentials file overrides the config file. A missing file counts as empty, and a missing profile
// is an error unless `name` is "default".
Result<AwsProfile> LoadAwsProfile(const std::string& name, const std::string& credentials_path,
                                  const std::string& config_path);

}  // namespace deed
