#include "copy/plain_part.h"

#include <algorithm>

#include "base/names.h"
#include "data/part_locations.h"

namespace deed {

uint64_t PlainPart::GetSize() const {
  uint64_t size = 0;
  for (const PlainFile& file : files) {
    size += file.size;
  }
  return size;
}

PlainPart DescribePlainPart(const Part& part) {
  PlainPart plain{.name = part.info.name,
                  .location = part.info.name,
                  .has_chunks = true,
                  .attributes = part.attributes,
                  .version = part.info.version,
                  .ttl_ms = part.info.ttl_ms,
                  .sequence = part.info.sequence};
  for (const pb::File& stored : part.locations->files.files()) {
    PlainFile& file = plain.files.emplace_back(stored.path());
    for (const pb::Extent& extent : stored.extents()) {
      file.size += extent.size();
      file.chunks.push_back({extent.size(), extent.hash()});
    }
  }
  return plain;
}

std::string GetOnlyFilePath(std::string_view key) {
  const std::string_view base_name = key.substr(key.rfind('/') + 1);
  return std::string(ValidateFilePath(base_name).ok() ? base_name : "data");
}

bool AncestorFinder::HasAncestor(std::string_view name) {
  while (!prefixes_.empty() && !name.starts_with(prefixes_.back())) {
    prefixes_.pop_back();
  }
  return std::ranges::any_of(prefixes_, [&](const std::string& prefix) {
    return name.substr(prefix.size()).starts_with('/');
  });
}

}  // namespace deed
