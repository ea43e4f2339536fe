#include "cli/backup/pool_reader.h"

#include <utility>

#include "base/errors.h"
#include "cli/migration/retries.h"
#include "deed/limits.h"

namespace deed {

Result<std::vector<std::string>> PoolReader::ListNamespaces(const std::string& prefix) const {
  std::vector<std::string> names;
  ListOptions options{.prefix = prefix, .limit = kMaxListLimit};
  for (bool is_truncated = true; is_truncated;) {
    DEED_ASSIGN_OR_RETURN(
        const NamespacePage page,
        RunWithRetries([&] { return node.ListNamespaces(options, timeout); }, timeout));
    names.insert(names.end(), page.namespace_names.begin(), page.namespace_names.end());
    options.start_after = names.empty() ? "" : names.back();
    is_truncated = page.is_truncated;
  }
  return names;
}

Status PoolReader::VisitParts(const std::string& namespace_name, ListOptions options,
                              const std::function<Status(PartInfo)>& visit) const {
  options.limit = kMaxListLimit;
  for (bool is_truncated = true; is_truncated;) {
    DEED_ASSIGN_OR_RETURN(
        PartPage page,
        RunWithRetries([&] { return node.ListParts(namespace_name, options, timeout); }, timeout));
    for (PartInfo& info : page.parts) {
      options.start_after = info.name;
      DEED_RETURN_IF_ERROR(visit(std::move(info)));
    }
    options.revision = page.revision;
    is_truncated = page.is_truncated;
  }
  return {};
}

Result<std::optional<Part>> PoolReader::FindPart(const std::string& namespace_name,
                                                 const std::string& name) const {
  Result<Part> part = RunWithRetries(
      [&] { return node.Resolve({namespace_name, name, std::nullopt, timeout}); }, timeout);
  if (part.code() == StatusCode::kNotFound) {
    return std::optional<Part>();
  }
  DEED_RETURN_IF_ERROR(part.status());
  return std::optional(*std::move(part));
}

Result<std::string> PoolReader::ReadFileOrEmpty(const std::string& namespace_name,
                                                const std::string& name,
                                                const std::string& path) const {
  DEED_ASSIGN_OR_RETURN(const std::optional<Part> part, FindPart(namespace_name, name));
  const auto read_file = [&]() -> Result<std::string> {
    std::string content;
    const auto append_bytes = [&](std::string_view bytes) {
      content += bytes;
      return Status();
    };
    DEED_RETURN_IF_ERROR(part ? node.ReadStream(*part, {path}, append_bytes, timeout) : Status());
    return content;
  };
  return RunWithRetries(read_file, timeout);
}

}  // namespace deed
