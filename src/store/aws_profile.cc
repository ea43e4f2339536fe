#include "store/aws_profile.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <memory>
#include <system_error>

#include "base/errors.h"
#include "base/names.h"

namespace deed {
namespace {

constexpr size_t kMaxFileBytes = size_t{4} << 20;

using Sections = std::map<std::string, AwsProfile>;

// Parses the INI dialect of AWS tools, in which indented settings belong to the setting above.
class SectionParser {
 public:
  // Returns false if `line` is malformed.
  bool ParseLine(absl::string_view line) {
    const absl::string_view text = absl::StripAsciiWhitespace(line);
    if (text.empty() || text.front() == '#' || text.front() == ';') {
      return true;
    }
    return text.front() == '[' ? ParseSectionHeader(text)
                               : ParseSetting(text, text.data() - line.data());
  }

  Sections TakeSections() { return std::move(sections_); }

 private:
  bool ParseSectionHeader(absl::string_view text) {
    const size_t end = text.find(']');
    if (end == absl::string_view::npos) {
      return false;
    }
    std::string name(text.substr(1, end - 1));
    absl::RemoveExtraAsciiWhitespace(&name);
    std::erase(name, '"');
    section_ = &sections_[name];
    parent_name_.clear();
    return true;
  }

  bool ParseSetting(absl::string_view text, size_t indentation) {
    const size_t separator = text.find_first_of("=:");
    if (section_ == nullptr || separator == absl::string_view::npos) {
      return false;
    }
    std::string name = absl::AsciiStrToLower(absl::StripAsciiWhitespace(text.substr(0, separator)));
    const absl::string_view value = absl::StripAsciiWhitespace(text.substr(separator + 1));
    if (!parent_name_.empty() && indentation > parent_indentation_) {
      name = parent_name_ + "." + name;
    } else {
      parent_name_ = value.empty() ? name : "";
      parent_indentation_ = indentation;
    }
    (*section_)[name] = std::string(value);
    return true;
  }

  Sections sections_;
  AwsProfile* section_ = nullptr;
  std::string parent_name_;
  size_t parent_indentation_ = 0;
};

Result<Sections> LoadSections(const std::string& path) {
  DEED_ASSIGN_OR_RETURN(const std::string content, ReadOptionalFile(path));
  if (content.contains('\0')) {
    return MakeError(StatusCode::kMisconfigured, "{} contains NUL bytes; save it as UTF-8",
                     QuoteText(path));
  }
  SectionParser parser;
  size_t line_number = 0;
  for (const auto line : absl::StrSplit(content, '\n')) {
    ++line_number;
    // The message omits the line, which may hold a secret.
    if (!parser.ParseLine(line)) {
      return MakeError(StatusCode::kMisconfigured,
                       "line {} of {} is neither a [SECTION] nor a NAME = VALUE inside a section",
                       line_number, QuoteText(path));
    }
  }
  return parser.TakeSections();
}

}  // namespace

Result<std::string> ReadOptionalFile(const std::string& path) {
  const std::unique_ptr<FILE, decltype(&fclose)> file(fopen(path.c_str(), "rbe"), fclose);
  if (!file && (errno == ENOENT || errno == ENOTDIR)) {
    return std::string();
  }
  std::string content;
  std::array<char, 4096> buffer{};
  while (file && feof(file.get()) == 0 && ferror(file.get()) == 0 &&
         content.size() <= kMaxFileBytes) {
    content.append(buffer.data(), fread(buffer.data(), 1, buffer.size(), file.get()));
  }
  if (!file || ferror(file.get()) != 0) {
    const std::error_code error(errno, std::generic_category());
    return MakeError(StatusCode::kMisconfigured, "cannot read {}: {}", QuoteText(path),
                     error.message());
  }
  if (content.size() > kMaxFileBytes) {
    return MakeError(StatusCode::kMisconfigured, "{} exceeds the limit of {} bytes",
                     QuoteText(path), kMaxFileBytes);
  }
  return std::string(absl::StripPrefix(content, "\xEF\xBB\xBF"));
}

Result<AwsProfile> LoadAwsProfile(const std::string& name, const std::string& credentials_path,
                                  const std::string& config_path) {
  DEED_ASSIGN_OR_RETURN(Sections credentials, LoadSections(credentials_path));
  DEED_ASSIGN_OR_RETURN(Sections config, LoadSections(config_path));
  const std::string config_section = "profile " + name;
  if (name != "default" && !credentials.contains(name) && !config.contains(config_section)) {
    return MakeError(StatusCode::kMisconfigured, "the profile {} is in neither {} nor {}",
                     QuoteText(name), QuoteText(credentials_path), QuoteText(config_path));
  }
  // A merge keeps the settings that the profile already has.
  AwsProfile profile = std::move(credentials[name]);
  profile.merge(config[config_section]);
  if (name == "default") {
    profile.merge(config[name]);
  }
  if (const auto services = profile.find("services"); services != profile.end()) {
    profile.merge(config["services " + services->second]);
  }
  return profile;
}

}  // namespace deed
